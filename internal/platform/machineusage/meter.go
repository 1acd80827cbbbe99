// Package machineusage samples what a process and its machine consume during a round. It knows
// nothing of rounds, so the process of an operator and that of a worker use it alike.
package machineusage

import (
	"math"
	"runtime"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
	"github.com/prometheus/procfs/blockdevice"
	"golang.org/x/sys/unix"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/platform/parallel"
)

// Meter reads the counters of this process and machine. Those from /proc stay 0 where it is missing.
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
	totals.BusySeconds, totals.StolenSeconds = measureCores()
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

var listAllowedCores = sync.OnceValue(func() []uint64 {
	process, _ := procfs.Self()
	status, _ := process.NewStatus()
	return status.CpusAllowedList
})

// measureCores returns the means over the cores that the process may use.
func measureCores() (busySeconds, stolenSeconds float64) {
	files, err := procfs.NewDefaultFS()
	if err != nil {
		return 0, 0
	}
	stat, _ := files.Stat()
	var count float64
	for index, core := range stat.CPU {
		if slices.Contains(listAllowedCores(), uint64(index)) {
			count++
			busySeconds += core.User + core.Nice + core.System + core.IRQ + core.SoftIRQ
			stolenSeconds += core.Steal
		}
	}
	return busySeconds / max(count, 1), stolenSeconds / max(count, 1)
}

// measureDisks returns how long the block devices of paths have had requests in progress, added up.
func measureDisks(paths []string) (busySeconds float64) {
	files, err := blockdevice.NewDefaultFS()
	if err != nil {
		return 0
	}
	var devices []uint64
	for _, path := range paths {
		var stat unix.Stat_t
		if unix.Stat(path, &stat) == nil {
			devices = append(devices, uint64(stat.Dev))
		}
	}
	disks, _ := files.ProcDiskstats()
	for _, disk := range disks {
		if slices.Contains(devices, unix.Mkdev(disk.MajorNumber, disk.MinorNumber)) {
			busySeconds += float64(disk.IOsTotalTicks) / 1000
		}
	}
	return busySeconds
}
