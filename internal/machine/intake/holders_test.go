package intake

import (
	"slices"
	"testing"
	"time"

	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

func isHeldTips(content any) bool {
	_, isMatch := content.(HeldTips)
	return isMatch
}

// Operators 1 to 4 announce a batch that only operator 9 has, and keep pushing others to defer its fetch.
func TestAckFollowsASecondHonestHolder(t *testing.T) {
	c := newCluster(t)
	c.runFor(2 * heldTipsTimeout)
	tip, otherLane := c.pushBatch(c.signBatch(NewLane(1, 1, 1), 1), 9), NewLane(1, 2, 1)
	c.isDropped = func(sender, _ int, _ any) bool { return sender <= 4 }
	for liar := 1; liar <= 4; liar++ {
		c.nodes[9].HandleMessage(liar, HeldTips{Tips: []roundrecord.Tip{tip}})
	}
	start := c.elapsed
	for !c.nodes[9].findHeld(tip).IsAcked && c.elapsed < start+time.Second {
		c.pushBatch(c.signBatch(otherLane, 1), 5, 6, 7, 8)
		c.runFor(stepDuration)
	}
	if tips := c.nodes[5].Close(1); !slices.Contains(tips, tip) || c.elapsed-start >= MaxReplicationTimeout {
		t.Errorf("after %v, operator 5 has the closing tips %v, expected %v before the timeout", c.elapsed-start, tips, tip)
	}
}

func TestReceiptWaitsOnlyForPeersThatSendHeldTips(t *testing.T) {
	for name, test := range map[string]struct {
		isDropped     func(sender, recipient int, content any) bool
		expectedDelay time.Duration
	}{
		"four are down":          {func(sender, recipient int, _ any) bool { return max(sender, recipient) > 5 }, 0},
		"four run release 0.3.0": {func(sender, _ int, content any) bool { return sender > 5 && isHeldTips(content) }, 0},
		"three get no batch":     {func(_, recipient int, _ any) bool { return recipient > 6 }, 0},
		"four get no batch":      {func(_, recipient int, _ any) bool { return recipient > 5 }, MaxReplicationTimeout},
	} {
		t.Run(name, func(t *testing.T) {
			c, lane := newCluster(t), NewLane(1, 1, 1)
			c.isDropped = test.isDropped
			c.submitBatch(lane, 1)
			c.runFor(2 * heldTipsTimeout)
			tip := c.submitBatch(lane, 1)
			c.runFor(test.expectedDelay + stepDuration)
			c.checkReceipt(1, tip, false)
			c.runFor(4 * stepDuration)
			c.checkReceipt(1, tip, true)
		})
	}
}

func TestAnnouncementsThatPrecedeTheirBatchesCountAndAreBounded(t *testing.T) {
	c := newCluster(t)
	n, signed := c.nodes[9], c.signBatch(NewLane(1, 1, 1), 1)
	for peer := 2; peer <= 6; peer++ {
		n.HandleMessage(peer, HeldTips{Tips: []roundrecord.Tip{roundrecord.NewTip(signed.Header)}})
	}
	for index := range 2 * maxEarlyTipCount {
		n.HandleMessage(7, HeldTips{Tips: []roundrecord.Tip{{Label: 1, Hash: protocol.Hash{byte(index), byte(index >> 8)}}}})
	}
	if tip := c.pushBatch(signed, 9); !n.findHeld(tip).IsAcked || len(n.labels[1].earlyHolders) != maxEarlyTipCount {
		t.Errorf("IsAcked %t with %d early tips, expected true with %d", n.findHeld(tip).IsAcked, len(n.labels[1].earlyHolders), maxEarlyTipCount)
	}
}

func TestBatchIsDeliveredOnceAQuorumHoldsIt(t *testing.T) {
	for holderCount := 4; holderCount <= 6; holderCount++ {
		c := newCluster(t)
		c.isDropped = func(_, recipient int, _ any) bool { return recipient > holderCount }
		c.submitBatch(NewLane(1, 1, 1), 1)
		c.runFor(5 * stepDuration)
		for _, n := range c.nodes[1:3] {
			if expected := min(holderCount-4, 1); len(n.delivered) != expected {
				t.Errorf("%d holders: operator %d reports %d deliveries, expected %d", holderCount, n.env.Self, len(n.delivered), expected)
			}
		}
	}
}

// Operators 6 to 9 return, and get the new batches but not the earlier ones.
func TestReceiptWaitsForNoPeerThatIsCatchingUp(t *testing.T) {
	c, lane := newCluster(t), NewLane(1, 1, 1)
	c.isDropped = func(sender, recipient int, _ any) bool { return max(sender, recipient) > 5 }
	c.submitBatch(lane, 1)
	c.runFor(2 * heldTipsTimeout)
	c.isDropped = func(sender, _ int, content any) bool {
		_, isRequest := content.(FetchRequest)
		return isRequest
	}
	c.runFor(2 * maxGossipInterval)
	tip := c.submitBatch(lane, 1)
	c.runFor(5 * stepDuration)
	c.checkReceipt(1, tip, true)

	c.runFor(maxCatchUpTime + heldTipsTimeout)
	if absent := c.nodes[1].holders.absentPeers & c.nodes[1].env.GetPeers(); absent != 0 {
		t.Errorf("peers %b are absent after maxCatchUpTime, expected none", absent)
	}
}
