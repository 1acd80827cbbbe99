package intake

import (
	"slices"
	"testing"
	"time"

	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

// newMinimumCluster returns a cluster with min_round_size 3.
func newMinimumCluster(t *testing.T) *cluster {
	c := newCluster(t)
	c.network = new(*c.network)
	c.network.Network = new(*c.network.Network)
	c.network.MinRoundSize = 3
	c.restartAll()
	return c
}

func (c *cluster) restartAll() {
	for operator := 1; operator <= testOperatorCount; operator++ {
		c.restartNode(operator)
	}
}

// pushIDs delivers to recipient a batch with an ID for each of numbers.
func (c *cluster) pushIDs(lane *Lane, recipient int, numbers ...byte) roundrecord.Tip {
	var ids []protocol.SubmissionID
	for _, number := range numbers {
		ids = append(ids, protocol.SubmissionID{Label: lane.next.Label, Hash: protocol.Hash{number}})
	}
	signed := c.signBatch(lane, len(ids))
	c.nodes[recipient].HandleResult(BatchVerified{Sender: signed.Header.Source, Batch: signed, IDs: roundrecord.EncodeIDs(ids)})
	return roundrecord.NewTip(signed.Header)
}

func TestAcksWaitForDistinctIDs(t *testing.T) {
	c := newMinimumCluster(t)
	first, copies := c.pushIDs(NewLane(1, 1, 1), 1, 1, 2), c.pushIDs(NewLane(1, 2, 1), 2, 1, 2, 2)
	c.pushIDs(NewLane(2, 3, 1), 3, 3, 4, 5)
	c.runFor(time.Second)
	c.checkReceipt(1, first, false)

	last := c.pushIDs(NewLane(1, 3, 1), 3, 3)
	c.runFor(4 * stepDuration) // The batch, its announcements, the acks, and the job.
	c.checkReceipt(1, first, true)
	c.checkReceipt(2, copies, true)
	c.checkReceipt(3, last, true)
}

func TestDistinctIDCountSurvivesRestart(t *testing.T) {
	c := newMinimumCluster(t)
	for index, number := range []byte{1, 2, 1, 3, 1} {
		tip := c.pushIDs(NewLane(1, 1, uint64(index)), 1, number)
		c.runFor(time.Second)
		c.checkReceipt(1, tip, index >= 3)
		c.restartAll()
	}
}

// Operator 2 alone seals what only the gossip of operator 1 endorses, and a decision may omit its seal.
func TestIDsThatOnlyPeerEndorsesDoNotCount(t *testing.T) {
	c := newMinimumCluster(t)
	c.isolateNodes(1)
	var tip roundrecord.Tip
	for laneID := range uint64(maxTipsPerSource) {
		tip = c.pushIDs(NewLane(1, 1, laneID), 2, 1)
	}
	c.nodes[2].HandleMessage(1, TipGossip{Tips: []roundrecord.Tip{c.pushIDs(NewLane(1, 1, maxTipsPerSource), 2, 2, 3)}})
	c.nodes[3].HandleResult(ReceiptRequested{Tip: tip})
	c.runFor(2 * time.Second)
	if c.nodes[2].findHeld(tip).ack != nil || c.nodes[3].GetSubmissionCount(1) != maxTipsPerSource {
		t.Error("operator 2 acked a label of which the other honest seals have one ID")
	}
}

func TestReceiptNeedsFiveAcksWithOneTarget(t *testing.T) {
	c := newCluster(t)
	c.isolateNodes(1)
	tip := c.submitBatch(NewLane(1, 1, 1), 1)
	c.nodes[1].StopAcks(1)
	c.runFor(MaxReplicationTimeout + stepDuration)
	deliverAck := func(signer int, target uint64) {
		c.nodes[1].HandleMessage(signer, Ack{tip, c.network.GetKeys(signer).Sign(tip.AckStatement()), firstNonce, target})
		c.runFor(stepDuration)
	}
	for offset, target := range []uint64{1, 1, 1, AnyTarget, 2, 2, 3, 3} {
		deliverAck(2+offset, target)
	}
	c.checkReceipt(1, tip, false)
	if tips := c.nodes[1].Close(1); len(tips) > 0 {
		t.Errorf("closing tips %v, expected none before the entry's own ack", tips)
	}
	deliverAck(2, 2)
	c.checkReceipt(1, tip, true)
	var signers []int
	for _, ack := range c.nodes[1].receipts[tip] {
		signers = append(signers, ack.Operator)
	}
	if expected := []int{1, 2, 5, 6, 7}; !slices.Equal(signers, expected) || !slices.Contains(c.nodes[1].Close(2), tip) {
		t.Errorf("signers %v and closing tips %v, expected %v and the batch", signers, c.nodes[1].Close(2), expected)
	}
}

func TestAbstainingOperatorGivesNoAck(t *testing.T) {
	for _, lacksBodies := range []bool{false, true} {
		c := newCluster(t)
		c.isolateNodes(6, 7, 8, 9)
		c.nodes[5].SetAbstaining(!lacksBodies, lacksBodies)
		tip := c.submitBatch(NewLane(1, 1, 1), 1)
		c.runFor(time.Second)
		c.checkReceipt(1, tip, false)
		c.nodes[5].SetAbstaining(false, false)
		c.runFor(time.Second)
		c.checkReceipt(1, tip, true)
	}
}
