package simulator

import (
	"time"

	"petrel.example/petrel/internal/machine/intake"
	"petrel.example/petrel/protocol"
)

// receiptChecker is the checker's state for the promises that a receipt makes to its holder.
type receiptChecker struct {
	receipts []protocol.SubmissionID
	// isOnTime marks the IDs whose receipt was complete before the cutoff, by every honest clock.
	isOnTime map[protocol.SubmissionID]bool
	// maxClockOffset is the most that an honest clock has been ahead.
	maxClockOffset time.Duration
	// configuration has the amendments of the published rounds, as a client would learn them.
	configuration *protocol.Configuration
}

func (c *checker) observeReceipt(receipt intake.IssueReceipts) {
	if err := protocol.VerifyAcks(c.getKeys(0), receipt.Tip.AckStatement(), receipt.Acks); err != nil {
		c.failf("receipt: %w", err)
	}
	c.addReceipts(c.batches[receipt.Tip.Hash])
}

// observeAck counts a receipt as soon as an entry could build it. A malicious entry combines
// any acks that sign one statement.
func (c *checker) observeAck(signer int, ack intake.Ack) {
	acked := c.batches[ack.Tip.Hash]
	for offset := range acked.ackers {
		targeted := intake.Ack{Tip: ack.Tip, Target: ack.Tip.Label + uint64(offset)}
		isValid := c.getKeys(0).Verify(targeted.Statement(c.network), ack.Signature) == nil
		if isValid && (c.coalition.members != 0 || ack.Target == intake.AnyTarget || ack.Target == targeted.Target) {
			acked.ackers[offset].Add(signer)
			acked.ackedAt[offset][signer] = c.now
		}
		for acker := range acked.ackers[offset].All() {
			if c.ignoresUnusedAcks && c.now-acked.ackedAt[offset][acker] >= intake.AckTimeout {
				acked.ackers[offset].Remove(acker)
			}
		}
		if (acked.ackers[offset] | c.coalition.members).Len() >= c.network.Quorum() {
			c.addReceipts(acked)
		}
	}
}

func (c *checker) addReceipts(acked *batch) {
	if acked.hasReceipts {
		return
	}
	acked.hasReceipts, c.receipts = true, append(c.receipts, acked.ids...)
	clockOffset := c.maxClockOffset
	if c.timely != 0 {
		// No faulty clock and no step of one timely clock may close a round early.
		clockOffset = min(clockOffset, delta/2)
	}
	for _, id := range acked.ids {
		c.isOnTime[id] = c.isOnTime[id] || c.now+clockOffset < c.getCutoff(id.Label)
	}
	c.checkReceipts(acked.ids)
}

func (c *checker) checkReceipts(ids []protocol.SubmissionID) {
	for _, id := range ids {
		switch round, latestRound := c.publishedIn[id], uint64(len(c.headers)); {
		case c.isForkAllowed || id.Label > latestRound || c.headers[id.Label-1].IsKeyLost:
		case round == 0 && id.Label < latestRound:
			c.failf("P1: submission %s has a receipt and is in neither round %d nor %d", id, id.Label, id.Label+1)
		case round != id.Label && c.isOnTime[id] && c.configuration.Settings(id.Label).IsOnTimeEnforced:
			c.failf("P6: submission %s had its receipt before the cutoff and is not in round %d", id, id.Label)
		}
	}
}
