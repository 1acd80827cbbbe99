package gossip

import (
	"petrel.example/petrel/internal/machine/cascade/recordlog"
	"petrel.example/petrel/internal/machine/cascade/timing"
)

// A peer whose messages are queued reports as missing many records that it will soon find there. If every
// operator answered each such Status, the replies would lengthen that queue without limit.

func (e *Exchange) countHeardRecords() []int {
	counts := make([]int, len(e.byPeer))
	for peer := range e.env.GetPeers().All() {
		counts[peer] = len(e.byPeer[peer].RecordIDs) / recordlog.RecordIDSize
	}
	return counts
}

// listRelayedRecords returns the reply to status. It has the records that sender still lacks after it has heard of them
// from this operator. Those that decide the attempt are also sent once before that, unlike the far more numerous shares.
func (e *Exchange) listRelayedRecords(sender int, status Status) []recordlog.Record {
	records, heardCount := e.log.ListRecords(), 0
	if e.env.Uptime-e.sentAt > 2*timing.StatusInterval { // This operator announces no more, as after publication.
		heardCount = len(records)
	} else if e.env.Self < len(status.HeardRecordCounts) {
		heardCount = status.HeardRecordCounts[e.env.Self]
	}
	return e.log.ListMissingRecords(status.RecordIDs, func(index int) bool {
		isShare := records[index].Share != nil || records[index].CheckShare != nil
		return index < heardCount || index >= e.relayedCounts[sender] && !isShare
	})
}
