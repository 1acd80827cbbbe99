package operator

import (
	"runtime"
	"syscall"
	"time"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/peer/transport"
)

// measureUsage returns the CPU time and peak memory of the process, and its peer traffic.
func measureUsage(peers *transport.Transport) wire.Usage {
	var resources syscall.Rusage
	syscall.Getrusage(syscall.RUSAGE_SELF, &resources) // It fails only for invalid arguments.
	usage := wire.Usage{
		CPUSeconds:   time.Duration(resources.Utime.Nano() + resources.Stime.Nano()).Seconds(),
		PeakRSSBytes: uint64(resources.Maxrss),
	}
	if runtime.GOOS == "linux" {
		usage.PeakRSSBytes *= 1024
	}
	for _, peer := range peers.GetPeerStatuses() {
		usage.BytesReceived += peer.BytesReceived
		usage.BytesSent += peer.BytesSent
	}
	return usage
}
