package admission

import (
	"testing"

	"petrel.example/petrel/internal/machine/intake"
	"petrel.example/petrel/protocol"
)

func TestInterruptedAuditYieldsItsEvidenceAfterARestart(t *testing.T) {
	for _, publishedRound := range []uint64{2, 5} { // Round 5 also ends the retention of label 1.
		c := newCluster(t, 3)
		submission := c.network.GenerateSubmissions(1, 1)[0]
		c.checkSubmit(1, codeReceipt, submission)
		c.getNode(1).runStep(func(m *intake.Machine) { m.Forget(publishedRound) })
		for _, areRoundsReadable := range []bool{false, true} {
			c.getNode(1).stop()
			c.areRoundsReadable.Store(areRoundsReadable)
			c.startNode(1)
		}
		n := c.getNode(1)
		c.waitUntil("the lost receipt is reported", func() bool { return len(n.evidence) > 0 })
		if evidence := <-n.evidence; evidence.Kind != protocol.EvidenceLostReceipt || evidence.Receipt.SubmissionID != submission.ID(c.network.ID) {
			t.Errorf("round %d: the evidence is %+v", publishedRound, evidence)
		}

		n.runStep(func(m *intake.Machine) { m.Forget(5) })
		c.waitUntil("only the progress record is left", func() bool {
			recordCount := 0
			c.requireNoError(n.Scan("intake/", func(string, []byte) error { recordCount++; return nil }))
			return recordCount == 1
		})
	}
}
