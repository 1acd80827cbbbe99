package machineusage

import (
	"runtime"
	"testing"
	"time"
)

func TestRecordingShowsTheWorkOfTheProcess(t *testing.T) {
	const workTime = 300 * time.Millisecond
	sentSize := uint64(1000)
	meter := Meter{Paths: []string{t.TempDir()}, GetTraffic: func() (uint64, uint64) { return 0, sentSize }}
	samples := meter.Record(func() bool {
		startTime, _ := MeasureProcess()
		for cpuTime := startTime; cpuTime <= startTime+workTime; {
			cpuTime, _ = MeasureProcess()
		}
		sentSize += 77
		return true
	})
	last := samples[len(samples)-1]
	elapsed := last.Time.Sub(samples[0].Time).Seconds()
	// The kernel counts the time of cores in ticks of 10 ms.
	minBusySeconds := workTime.Seconds() / 2 / float64(runtime.NumCPU())
	if last.CPUSeconds < workTime.Seconds() || last.BytesSent != 77 || last.BusySeconds < minBusySeconds || last.BusySeconds > 2*elapsed {
		t.Errorf("last sample %+v after %.2f s, expected %v of work and 77 bytes", last, elapsed, workTime)
	}
}

func BenchmarkMeasureTotals(b *testing.B) {
	meter := Meter{Paths: []string{b.TempDir()}, GetTraffic: func() (uint64, uint64) { return 0, 0 }}
	for b.Loop() {
		meter.MeasureTotals(time.Time{})
	}
}
