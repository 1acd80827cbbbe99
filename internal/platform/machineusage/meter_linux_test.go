package machineusage

import (
	"context"
	"runtime"
	"sync/atomic"
	"testing"
	"time"
)

func TestRecordingShowsTheWorkOfTheProcess(t *testing.T) {
	var sentSize atomic.Uint64
	sentSize.Store(1000)
	ctx, stop := context.WithCancel(t.Context())
	const workTime = 300 * time.Millisecond
	started := make(chan struct{}, 1)
	go func() {
		<-started
		startTime, _ := MeasureProcess()
		for cpuTime := startTime; cpuTime < startTime+workTime; {
			cpuTime, _ = MeasureProcess()
		}
		sentSize.Add(77)
		stop()
	}()
	samples := Meter{Paths: []string{t.TempDir()}, GetTraffic: func() (uint64, uint64) {
		defer func() {
			select {
			case started <- struct{}{}:
			default:
			}
		}()
		return 0, sentSize.Load()
	}}.Record(ctx)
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
