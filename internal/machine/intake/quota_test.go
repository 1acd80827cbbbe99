package intake

import (
	"math"
	"slices"
	"testing"
	"time"

	"petrel.example/petrel/internal/machine/machinetest"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

// checkSealed fails unless the seal of operator covers tip, which operator 2 acks.
// That ack and four malicious ones are a receipt.
func (c *cluster) checkSealed(operator int, tip roundrecord.Tip) {
	c.t.Helper()
	if held := c.nodes[2].findHeld(tip); held == nil || held.ack == nil {
		c.t.Fatal("operator 2 has not acked the batch")
	}
	n := c.nodes[operator]
	sealed := n.NewBuildInputSet(2, protocol.Hash{}, protocol.Hash{}, n.GetTips(tip.Label)).Batches
	if !slices.ContainsFunc(sealed, func(header protocol.BatchHeader) bool { return roundrecord.NewTip(header) == tip }) {
		c.t.Fatalf("the seal of operator %d omits a batch that operator 2 has acked", operator)
	}
}

// startAgreement seals round, with no round decided.
func (n *node) startAgreement(round uint64) {
	n.env.ConfiguredLabel = protocol.AmendmentDelay
	n.SealClosingTips(round, n.Close(round), true)
}

// The source shows operator 2 one lane, and operator 3 first a sibling of each batch.
func TestSiblingsDoNotExhaustTipQuotaOfHonestPeer(t *testing.T) {
	c := newCluster(t)
	c.isolateNodes(1, 4, 5, 6, 7, 8, 9)
	lane := NewLane(1, 1, 1)
	for range 3 * maxTipsPerSource {
		c.setClock(stepDuration) // The label stays open.
		sibling := c.pushBatch(c.signBatch(new(*lane), 1), 3)
		c.nodes[3].HandleMessage(1, TipGossip{Tips: []roundrecord.Tip{sibling}})
		tip := c.pushBatch(c.signBatch(lane, 1), 2)
		c.runFor(3 * maxGossipInterval)
		c.restartNode(3)
		c.checkSealed(3, tip)
	}
	if tipCount := len(c.nodes[3].GetTips(1)); tipCount > 3*maxTipsPerSource {
		t.Errorf("%d tips from three endorsers, expected at most %d", tipCount, 3*maxTipsPerSource)
	}
}

// The proposal of an honest leader includes malicious seals, which can exceed its quotas.
func TestProposalDoesNotExhaustQuotaForAcksOfLeader(t *testing.T) {
	c := newCluster(t)
	c.isolateNodes(1, 2, 4, 5, 6, 7, 8, 9)
	tip := c.pushBatch(c.signBatch(NewLane(1, 1, 0), 1), 2)
	c.nodes[3].startAgreement(1)
	for laneID := range uint64(10 * (testOperatorCount + 1)) {
		signed := c.signBatch(NewLane(1, 1, 1+laneID), testMaxRoundSize/10)
		c.nodes[3].Fetch(2, []roundrecord.Tip{roundrecord.NewTip(signed.Header)})
		c.pushBatch(signed, 3)
	}
	c.nodes[3].Fetch(2, newUnknownTips(1, roundrecord.MaxSealTips))
	c.isolateNodes(1, 4, 5, 6, 7, 8, 9)
	c.runFor(3 * maxGossipInterval)
	c.checkSealed(3, tip)
}

// Four operators flood one after another, which keeps their accounts open longest, and
// all four name each batch in a seal or in gossip.
func TestFloodOfFourOperatorsIsBounded(t *testing.T) {
	const maliciousCount, batchesPerQuota = 4, 10
	// Each source has two accounts, and 3 + 2 + 1 accomplices have not flooded yet.
	for sealedRound, expectedQuotaCount := range []int{2*maliciousCount + 6, 2*maliciousCount + 6*(1+5)} {
		c := newCluster(t)
		victim := c.nodes[9]
		victim.startAgreement(uint64(sealedRound))
		for source := 1; source <= maliciousCount; source++ {
			for index := range 2 * maliciousCount * batchesPerQuota * (testOperatorCount + 1) {
				signed, peer := c.signBatch(NewLane(1, source, uint64(index)), testMaxRoundSize/batchesPerQuota), 1+index/2%maliciousCount
				clear(victim.getOrCreateLabel(1).fetchCounts) // A flood in long lanes needs few fetches.
				if tips := []roundrecord.Tip{roundrecord.NewTip(signed.Header)}; index%2 == 0 {
					victim.Fetch(peer, tips)
				} else {
					victim.HandleMessage(peer, TipGossip{Tips: tips})
				}
				c.pushBatch(signed, 9)
			}
		}
		if count := len(victim.labels[1].batches); count != expectedQuotaCount*batchesPerQuota {
			t.Errorf("sealed round %d: %d batches are stored, expected %d", sealedRound, count, expectedQuotaCount*batchesPerQuota)
		}
	}
}

// pushLane sends operator 3 a new lane of source 1 with quotaCount quotas, for a seal of operator 2.
func (c *cluster) pushLane(quotaCount int) (isHeld bool) {
	lane, batches := NewLane(1, 1, c.batchCount), make([]roundrecord.SignedBatchHeader, 10*quotaCount)
	for index := range batches {
		batches[index] = c.signBatch(lane, testMaxRoundSize/10)
	}
	tips := []roundrecord.Tip{roundrecord.NewTip(batches[len(batches)-1].Header)}
	c.nodes[3].Fetch(2, tips)
	for _, signed := range slices.Backward(batches) {
		c.pushBatch(signed, 3)
	}
	return c.nodes[3].AreHeld(tips)
}

// Malicious seals can make every honest leader's proposal larger than its allowance.
func TestAllowanceGrowsOnlyWhileRoundIsUndecided(t *testing.T) {
	c := newCluster(t)
	n := c.nodes[3]
	advanceTime := func() {
		n.env.Uptime += quotaDoublingInterval
		n.Tick()
	}
	n.startAgreement(0)
	advanceTime()
	n.startAgreement(2)
	if !c.pushLane(1+5) || c.pushLane(1) {
		t.Fatal("expected an allowance of 5 quotas")
	}
	if advanceTime(); !c.pushLane(4) {
		t.Fatal("the allowance has not doubled")
	}
	if n.env.ConfiguredLabel += 2; c.pushLane(1) {
		t.Error("the allowance outlasts the decisions")
	}
	if n.Forget(2); n.labels[1] != nil {
		t.Error("the flooded label is retained after its last round")
	}
}

func TestGossipedBatchWaitsForSealOfItsLastRound(t *testing.T) {
	c := newCluster(t)
	n := c.nodes[3]
	c.pushLane(1)
	signed := c.signBatch(NewLane(1, 1, math.MaxUint64), 1)
	tip := roundrecord.NewTip(signed.Header)
	n.HandleMessage(2, TipGossip{Tips: []roundrecord.Tip{tip}})
	c.pushBatch(signed, 3)
	if n.HandleMessage(2, TipGossip{Tips: []roundrecord.Tip{tip}}); slices.Contains(n.SealWithoutClose(1), tip) || !slices.Contains(n.SealWithoutClose(2), tip) {
		t.Errorf("seals %v and %v, expected %v only in the second", n.SealWithoutClose(1), n.SealWithoutClose(2), tip)
	}
}

func TestSmallBatchesExhaustQuota(t *testing.T) {
	n := newCluster(t).nodes[2]
	lane, maxBatchCount := NewLane(2, 1, 1), n.getWindow().GetMaxBatchCount(2)
	for range maxBatchCount + 1 {
		n.HandleResult(BatchVerified{Sender: 3, Batch: lane.Append(machinetest.Keys{Self: 1}, 1, protocol.Hash{}, protocol.Hash{})})
	}
	if count := len(n.labels[2].batches); count != maxBatchCount || count >= testMaxRoundSize {
		t.Errorf("%d batches are stored, expected %d", count, maxBatchCount)
	}
}

func newUnknownTips(label uint64, count int) (tips []roundrecord.Tip) {
	for index := range count {
		tips = append(tips, roundrecord.Tip{Label: label, Hash: protocol.Hash{byte(index), byte(index >> 8)}})
	}
	return tips
}

func TestUnknownTipsCostBoundedState(t *testing.T) {
	n := newCluster(t).nodes[1]
	for _, label := range []uint64{1, n.env.ConfiguredLabel + 1, math.MaxUint64} {
		n.Fetch(2, newUnknownTips(label, roundrecord.MaxSealTips))
		n.HandleMessage(2, TipGossip{Tips: newUnknownTips(label, roundrecord.MaxSealTips)})
	}
	if len(n.labels) != 1 || len(n.labels[1].fetches) > 2*MaxFetchesPerAccount {
		t.Errorf("%d labels and %d fetches, expected 1 and at most %d", len(n.labels), len(n.labels[1].fetches), 2*MaxFetchesPerAccount)
	}
}

// Each tip in a message starts such a search, on the event loop.
func TestSearchForMissingAncestorIsNotRepeated(t *testing.T) {
	c := newCluster(t)
	lane := NewLane(1, 2, 1)
	withheld := []roundrecord.SignedBatchHeader{c.signBatch(lane, 1), c.signBatch(lane, 1)}
	var chain []roundrecord.Tip
	for range 100 {
		chain = append(chain, c.pushBatch(c.signBatch(lane, 1), 1))
	}
	label := c.nodes[1].labels[1]
	delete(label.batches, chain[50].Hash) // A search that visits every batch ends here.
	for _, expected := range slices.Backward(withheld) {
		if missing, _ := label.findMissing(chain[99].Hash); missing != expected.Header.Hash() {
			t.Fatalf("the search ended at %s, expected sequence %d", missing, expected.Header.Sequence)
		}
		c.pushBatch(expected, 1)
	}
}

func TestFloodsAreNotFetchedWhileSealWaits(t *testing.T) {
	c := newCluster(t)
	c.isolateNodes(3)
	n := c.nodes[3]
	n.env.ConfiguredLabel = protocol.AmendmentDelay
	n.getOrCreateLabel(2).hasExcess = true
	n.HandleMessage(2, TipGossip{Tips: newUnknownTips(2, 1)})
	n.Close(1)
	for _, isSealed := range []bool{false, true} {
		if c.runFor(maxFetchDeferral); (c.fetchRequestCount > 0) != isSealed {
			t.Errorf("sealed %t: %d requests for the flooded next label", isSealed, c.fetchRequestCount)
		}
		if isHeld := c.pushLane(3); isHeld != isSealed {
			t.Errorf("sealed %t: the excess of a peer's seal is held: %t", isSealed, isHeld)
		}
		n.startAgreement(1)
	}
}

func TestDecisionsFarAheadOfPublicationOpenNoLabel(t *testing.T) {
	window := Window{Configuration: protocol.NewConfiguration(getTestNetwork().Network), ConfiguredLabel: 150, ClosedRound: 147, PublishedRound: 3}
	if lastLabel := window.PublishedRound + maxUnpublishedLabels; !window.CanStore(lastLabel) || window.CanStore(lastLabel+1) {
		t.Errorf("expected label %d to be the last that is stored", lastLabel)
	}
}

func TestFloodingPeerIsServedOnceOthersHaveItsFlood(t *testing.T) {
	c := newCluster(t)
	n := c.nodes[9]
	flood := c.pushBatch(c.signBatch(NewLane(1, 1, 1), testMaxRoundSize), 9)
	honest, excess := c.pushBatch(c.signBatch(NewLane(1, 2, 1), 1), 9), c.signBatch(NewLane(1, 1, 2), 1)
	n.FetchCertified([]roundrecord.Tip{roundrecord.NewTip(excess.Header)})
	c.pushBatch(excess, 9)
	for step, test := range []struct {
		delay    time.Duration
		peer     int
		tip      roundrecord.Tip
		isServed bool
	}{{0, 1, flood, true}, {0, 3, flood, true}, {0, 1, flood, false}, {0, 1, honest, true}, {maxCongestionInterval, 1, flood, true}} {
		n.env.Uptime += test.delay
		n.env.TakeEffects()
		n.HandleMessage(test.peer, FetchRequest{Tip: test.tip})
		if isServed := len(n.env.TakeEffects().Jobs) > 0; isServed != test.isServed {
			t.Errorf("step %d: served %t, expected %t", step, isServed, test.isServed)
		}
	}
}
