package worker

import (
	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/peer/transport"
	"petrel.example/petrel/internal/platform/machineusage"
)

// MeasureUsage returns the CPU time and peak memory of the process, and its peer traffic.
func MeasureUsage(peers []transport.PeerStatus) wire.Usage {
	cpuTime, peakRSSBytes := machineusage.MeasureProcess()
	usage := wire.Usage{CPUSeconds: cpuTime.Seconds(), PeakRSSBytes: peakRSSBytes}
	for _, peer := range peers {
		usage.BytesReceived += peer.BytesReceived
		usage.BytesSent += peer.BytesSent
	}
	return usage
}
