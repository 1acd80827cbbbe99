package worker

import (
	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/peer/transport"
	"petrel.example/petrel/internal/platform/machineusage"
	"petrel.example/petrel/internal/pool/lan"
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

// newMeter returns the meter of a worker process, whose link carries both its peer and its LAN traffic.
func newMeter(peers *transport.Transport, lanTraffic *lan.Traffic, dataPath string) machineusage.Meter {
	return machineusage.Meter{
		Paths: []string{dataPath},
		GetTraffic: func() (receivedSize, sentSize uint64) {
			usage := MeasureUsage(peers.GetPeerStatuses())
			return usage.BytesReceived + lanTraffic.ReceivedBytes.Load(), usage.BytesSent + lanTraffic.SentBytes.Load()
		},
		GetLinkRate: func() uint64 { return peers.GetScheduler().GetRates().Report.Capacity },
	}
}
