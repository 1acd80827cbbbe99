package operator

import (
	"math"
	"runtime"
	"syscall"
	"time"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/machine/cascade"
	"petrel.example/petrel/internal/platform/parallel"
)

// measureUsage returns the CPU time and peak memory of the process, and the node's peer traffic.
func (n *node) measureUsage() wire.Usage {
	var resources syscall.Rusage
	syscall.Getrusage(syscall.RUSAGE_SELF, &resources) // It fails only for invalid arguments.
	usage := wire.Usage{
		CPUSeconds:   time.Duration(resources.Utime.Nano() + resources.Stime.Nano()).Seconds(),
		PeakRSSBytes: uint64(resources.Maxrss),
	}
	if runtime.GOOS == "linux" {
		usage.PeakRSSBytes *= 1024
	}
	for _, peer := range n.transport.GetPeerStatuses() {
		usage.BytesReceived += peer.BytesReceived
		usage.BytesSent += peer.BytesSent
	}
	return usage
}

// reportUsage gives the replica the counters that a diagnosis needs.
func (n *node) reportUsage() {
	totals := n.measureUsage()
	usage := cascade.Usage{SentSize: totals.BytesSent, ReceivedSize: totals.BytesReceived,
		BusyTime: time.Duration(totals.CPUSeconds*float64(time.Second)) / time.Duration(parallel.CountWorkers(math.MaxInt))}
	if start := n.syncStart.Load(); start != nil {
		usage.SyncTime = time.Since(*start)
	}
	n.replica.ObserveUsage(usage)
}
