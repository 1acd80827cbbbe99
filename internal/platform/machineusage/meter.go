// Package machineusage samples what a process and its machine consume during a round. It knows
// nothing of rounds, so the process of an operator and that of a worker use it alike.
package machineusage

import (
	"fmt"
	"math"
	"os"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/platform/parallel"
)

// Meter reads the counters of this process and machine. Those from /proc and /sys stay 0 where these are missing.
type Meter struct {
	// Paths are the directories whose disks count.
	Paths []string
	// GetTraffic returns the bytes that the process has received and sent so far.
	GetTraffic func() (receivedSize, sentSize uint64)
	// GetLinkRate returns the capacity of the link in bytes a second.
	GetLinkRate func() uint64
}

// DescribeMachine returns the capacities that the samples are compared with.
func (m Meter) DescribeMachine() wire.Machine {
	return wire.Machine{CoreCount: parallel.CountWorkers(math.MaxInt), LinkRate: m.GetLinkRate()}
}

// MeasureTotals returns the counters since the start of the process or the machine.
func (m Meter) MeasureTotals(now time.Time) wire.UsageSample {
	cpuTime, _ := MeasureProcess()
	totals := wire.UsageSample{Time: now.UTC(), CPUSeconds: cpuTime.Seconds(), DiskSeconds: measureDisks(m.Paths)}
	totals.BytesReceived, totals.BytesSent = m.GetTraffic()
	totals.BusySeconds, totals.StolenSeconds = MeasureCores()
	return totals
}

// MeasureProcess returns the CPU time and the peak resident set size of the process.
func MeasureProcess() (cpuTime time.Duration, peakRSSBytes uint64) {
	var resources syscall.Rusage
	syscall.Getrusage(syscall.RUSAGE_SELF, &resources) // It fails only for invalid arguments.
	peakRSSBytes = uint64(resources.Maxrss)
	if runtime.GOOS == "linux" {
		peakRSSBytes *= 1024
	}
	return time.Duration(resources.Utime.Nano() + resources.Stime.Nano()), peakRSSBytes
}

// MeasureStolenTime returns how long the host has suspended an average core of the process since the machine started.
func MeasureStolenTime() time.Duration {
	_, stolenSeconds := MeasureCores()
	return time.Duration(stolenSeconds * float64(time.Second))
}

var listAllowedCores = sync.OnceValue(func() []uint64 {
	process, _ := procfs.Self()
	status, _ := process.NewStatus()
	return status.CpusAllowedList
})

// MeasureCores returns the means over the cores that the process may use. It parses /proc/stat itself, because
// procfs.Stat takes several times as long, and every process calls it twenty times a second.
func MeasureCores() (busySeconds, stolenSeconds float64) {
	const user, nice, system, irq, softIRQ, steal, ticksPerSecond = 0, 1, 2, 5, 6, 7, 100
	content, _ := os.ReadFile("/proc/stat")
	var count, busyTicks, stolenTicks float64
	for line := range strings.Lines(string(content)) {
		name, counters, _ := strings.Cut(line, " ")
		core, err := strconv.ParseUint(strings.TrimPrefix(name, "cpu"), 10, 64)
		if err == nil && slices.Contains(listAllowedCores(), core) {
			ticks := parseCounters(counters)
			count++
			busyTicks += ticks[user] + ticks[nice] + ticks[system] + ticks[irq] + ticks[softIRQ]
			stolenTicks += ticks[steal]
		}
	}
	return busyTicks / ticksPerSecond / max(count, 1), stolenTicks / ticksPerSecond / max(count, 1)
}

// measureDisks returns how long the block devices of paths have had requests in progress, added up.
func measureDisks(paths []string) (busySeconds float64) {
	const busyMilliseconds = 9
	var devices []uint64
	for _, path := range paths {
		var stat unix.Stat_t
		if unix.Stat(path, &stat) == nil && !slices.Contains(devices, uint64(stat.Dev)) {
			devices = append(devices, uint64(stat.Dev))
		}
	}
	for _, device := range devices {
		content, _ := os.ReadFile(fmt.Sprintf("/sys/dev/block/%d:%d/stat", unix.Major(device), unix.Minor(device)))
		busySeconds += parseCounters(string(content))[busyMilliseconds] / 1000
	}
	return busySeconds
}

// parseCounters returns the first decimal numbers of line, and 0 for those that it lacks.
func parseCounters(line string) (counters [10]float64) {
	index := 0
	for field := range strings.FieldsSeq(line) {
		if index < len(counters) {
			counters[index], _ = strconv.ParseFloat(field, 64)
		}
		index++
	}
	return counters
}
