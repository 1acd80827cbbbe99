package intake

import (
	"slices"
	"testing"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/internal/testing/testnet"
	"petrel.example/petrel/protocol"
)

func TestFetchesOfOneLaneDoNotOverlap(t *testing.T) {
	const batchCount = 40
	network := testnet.New(3)
	newMachine := func(self int) *Machine {
		return New(&machine.Env{Self: self, Network: network.Network, Keys: network.GetKeys(self),
			Configuration: protocol.NewConfiguration(network.Network), ConfiguredLabel: 3})
	}
	lagging, holder, lane := newMachine(1), newMachine(2), NewLane(1, 2, 0)
	for index := range batchCount {
		signed := lane.Append(network.GetKeys(2), 1, protocol.Hash{}, protocol.Hash{})
		holder.HandleResult(BatchVerified{Sender: 2, Batch: signed})
		if index%5 == 4 {
			lagging.HandleMessage(2, TipGossip{Tips: []roundrecord.Tip{roundrecord.NewTip(signed.Header)}})
		}
	}
	holder.env.TakeEffects()
	lagging.env.Uptime = maxFetchDeferral
	lagging.Tick()
	for _, envelope := range lagging.env.TakeEffects().Messages {
		holder.HandleMessage(1, envelope.Message)
	}
	sentCount := 0
	for _, job := range holder.env.TakeEffects().Jobs {
		sentCount += len(job.(SendBatches).Hashes)
	}
	if sentCount != batchCount {
		t.Errorf("the holder sent %d batches, expected %d", sentCount, batchCount)
	}
}

func TestDuplicatesLimitRequestsToEachPeer(t *testing.T) {
	network := testnet.New(3)
	lagging := New(&machine.Env{Self: 1, Network: network.Network, Keys: network.GetKeys(1),
		Configuration: protocol.NewConfiguration(network.Network), ConfiguredLabel: 3})
	lagging.Fetch(2, []roundrecord.Tip{{Label: 1, Hash: protocol.Hash{1}}, {Label: 1, Hash: protocol.Hash{2}}})
	for step, expectedCount := range []int{1, 1, 2} {
		lagging.env.Uptime += maxCongestionInterval
		if expectedCount == 1 {
			lagging.HandleResult(DuplicatesReceived{})
		}
		lagging.Tick()
		requests := slices.DeleteFunc(lagging.env.TakeEffects().Messages, func(e machine.Envelope) bool {
			_, isRequest := e.Message.(FetchRequest)
			return !isRequest
		})
		if count := len(requests); count != expectedCount {
			t.Errorf("step %d: %d requests, expected %d", step, count, expectedCount)
		}
	}
}

// Peer 3 lists tips of the seal of peer 2 as its closing tips. They exceed a quota, so no reply is stored.
func TestSealTipsDoNotDisplaceClosingTipsOfSamePeer(t *testing.T) {
	network := testnet.New(3)
	closing := New(&machine.Env{Self: 1, Network: network.Network, Keys: network.GetKeys(1),
		Configuration: protocol.NewConfiguration(network.Network), ConfiguredLabel: 3})
	var excessTips []roundrecord.Tip
	for index := range byte(32) {
		excessTips = append(excessTips, roundrecord.Tip{Label: 1, Hash: protocol.Hash{1, index}})
	}
	ackedTip := roundrecord.Tip{Label: 1, Hash: protocol.Hash{2}}
	closing.Close(1)
	closing.Fetch(2, excessTips)
	closing.AdoptClosingTips(3, excessTips)
	closing.AdoptClosingTips(2, []roundrecord.Tip{ackedTip})
	for ; closing.env.Uptime < network.BatchTimeout()/2; closing.env.Uptime += fetchDelay {
		closing.HandleResult(DuplicatesReceived{})
		closing.Tick()
		for _, envelope := range closing.env.TakeEffects().Messages {
			if request, isRequest := envelope.Message.(FetchRequest); isRequest && request.Tip == ackedTip {
				return
			}
		}
	}
	t.Errorf("no request for the closing tip of peer 2 in %v", closing.env.Uptime)
}
