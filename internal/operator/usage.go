package operator

import (
	"petrel.example/petrel/internal/operator/health"
	"petrel.example/petrel/internal/peer/transport"
	"petrel.example/petrel/internal/platform/machineusage"
	"petrel.example/petrel/internal/service/archive"
)

// newMeter returns the meter of this process, whose traffic is that with its peers.
func (o *Operator) newMeter(peers *transport.Transport) machineusage.Meter {
	return machineusage.Meter{
		Paths: []string{o.getDataPath(), o.getDataPath(health.WorkName), o.getDataPath(archive.RoundsName)},
		GetTraffic: func() (receivedSize, sentSize uint64) {
			for _, peer := range peers.GetPeerStatuses() {
				receivedSize += peer.BytesReceived
				sentSize += peer.BytesSent
			}
			return receivedSize, sentSize
		},
		GetLinkRate: func() uint64 { return peers.GetScheduler().GetRates().Report.Capacity },
	}
}
