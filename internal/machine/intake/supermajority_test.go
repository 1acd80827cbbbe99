package intake

import (
	"testing"

	"petrel.example/petrel/internal/testing/testnet"
	"petrel.example/petrel/protocol"
)

func TestSupermajorityReceiptNeedsAcksThatSignOneTarget(t *testing.T) {
	c := newClusterOfNetwork(t, testnet.New(testOperatorCount, testnet.SetThreshold(7)))
	c.isolateNodes(1)
	tip := c.submitBatch(NewLane(1, 1, 1), 1)
	c.nodes[1].StopAcks(1)
	c.runFor(stepDuration)
	deliverAck := func(signer int, target, signedTarget uint64) {
		signature := c.network.GetKeys(signer).Sign(Ack{Tip: tip, Target: signedTarget}.Statement(c.network))
		c.nodes[1].HandleMessage(signer, Ack{tip, signature, firstNonce, target})
		c.runFor(stepDuration)
	}
	for signer := 2; signer <= 6; signer++ {
		deliverAck(signer, 2, 2)
	}
	deliverAck(7, 1, 1)
	deliverAck(7, 2, 1)
	deliverAck(8, AnyTarget, AnyTarget)
	deliverAck(9, 3, 3)
	if acks := c.nodes[1].receipts[tip]; acks != nil {
		t.Fatalf("a receipt with %d acks, expected none before six peers sign target 2", len(acks))
	}
	deliverAck(7, 2, 2)
	statement := tip.AckStatement()
	statement.Slot = 1
	if err := protocol.VerifyQuorum(c.network, statement, c.nodes[1].receipts[tip]); err != nil {
		t.Error(err)
	}
}

func TestSupermajorityAckWaitsForNoHolders(t *testing.T) {
	c := newClusterOfNetwork(t, testnet.New(testOperatorCount, testnet.SetThreshold(7)))
	c.isolateNodes(8, 9)
	tip := c.submitBatch(NewLane(1, 1, 1), 1)
	c.runFor(MaxReplicationTimeout / urgentGossipDivisor)
	c.checkReceipt(1, tip, true)
}
