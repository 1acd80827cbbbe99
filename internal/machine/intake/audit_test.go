package intake

import (
	"testing"
	"time"

	"petrel.example/petrel/internal/machine"
)

func TestAcksOfReceiptAreStoredBeforeItIsIssued(t *testing.T) {
	c := newCluster(t)
	tip := c.submitBatch(NewLane(1, 1, 1), 1)
	c.runFor(time.Second)
	acks, n := c.nodes[1].findHeld(tip).Acks, c.nodes[2]
	n.acks.issueReceipts(tip, acks)
	var stored headerRecord
	for _, write := range n.env.TakeEffects().Writes {
		if write.Key == formatKey(headerPrefix, tip) {
			if err := machine.Decode(write.Value, &stored); err != nil {
				t.Fatal(err)
			}
		}
	}
	if len(stored.Acks) != c.network.Quorum() {
		t.Errorf("the step that issues the receipts stores %d acks, expected %d", len(stored.Acks), c.network.Quorum())
	}
}
