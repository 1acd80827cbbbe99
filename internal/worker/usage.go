package worker

import (
	"runtime"
	"syscall"
	"time"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/peer/transport"
)

// MeasureUsage returns the CPU time and peak memory of the process, and its peer traffic.
func MeasureUsage(peers []transport.PeerStatus) wire.Usage {
	var resources syscall.Rusage
	syscall.Getrusage(syscall.RUSAGE_SELF, &resources) // It fails only for invalid arguments.
	usage := wire.Usage{
		CPUSeconds:   time.Duration(resources.Utime.Nano() + resources.Stime.Nano()).Seconds(),
		PeakRSSBytes: uint64(resources.Maxrss),
	}
	if runtime.GOOS == "linux" {
		usage.PeakRSSBytes *= 1024
	}
	for _, peer := range peers {
		usage.BytesReceived += peer.BytesReceived
		usage.BytesSent += peer.BytesSent
	}
	return usage
}
