package faulttest

import (
	"errors"
	"testing"
	"time"

	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/internal/testing/clustertest"
	"petrel.example/petrel/protocol"
	"petrel.example/petrel/verify"
)

// loseReceipt gets a receipt from operators 1 to 3, pauses operator 1, and rolls the
// other two back to before their acks. Operators 4 and 5 must have seen none of the lost
// signatures, or recovery would detect the rollback and wait for operator 1.
func (c *Cluster) loseReceipt() (trackedSubmission, error) {
	publishedRound := c.Client.GetOpenRound()
	for operator := 1; operator <= 5; operator++ {
		c.WaitForRound(operator, publishedRound)
	}
	c.KillOperators(4, 5)
	var snapshots []func()
	for _, operator := range []int{2, 3} {
		c.RequireSuccess(c.GetProcess(operator).Pause())
		snapshots = append(snapshots, c.takeSnapshot(operator))
		c.RequireSuccess(c.GetProcess(operator).Resume())
	}
	submission := c.obtainReceipt(1)
	c.KillOperators(2, 3)
	if c.Client.GetOpenRound() != publishedRound+1 {
		c.StartOperators(2, 3, 4, 5)
		return submission, errors.New("another round has closed, so the rollback would also lose votes")
	}
	c.RequireSuccess(c.GetProcess(1).Pause())
	for _, restore := range snapshots {
		restore()
	}
	c.StartOperators(2, 3, 4, 5)
	return submission, nil
}

// All three signers of a receipt fail at once, which is beyond the fault model of five operators.
func TestLostReceiptBecomesEvidenceAndHaltsNothing(t *testing.T) {
	t.Parallel()
	parameters := clustertest.NewParameters()
	parameters.RoundDuration = 4 * time.Second
	c := newClusterOfSize(t, 5, parameters)
	c.StartOperators(1, 2, 3, 4, 5)
	var submission trackedSubmission
	c.WaitUntil(func() (err error) {
		submission, err = c.loseReceipt()
		return err
	})
	c.WaitForRound(4, submission.Label()+1)
	c.RequireSuccess(c.GetProcess(1).Resume())

	c.WaitUntil(func() error {
		if c.readMetrics(1)["petrel_evidence"] == 0 {
			return errors.New("petrel_evidence is 0")
		}
		return nil
	})
	items, err := c.Client.Transcripts().ExportEvidence(c.NewContext(), c.FormatURL(1, "/v1/evidence"), t.TempDir())
	c.RequireSuccess(err)
	c.RequireSuccess(verify.Evidence(t.Context(), c.Network, items[0], nil))
	evidence, err := roundrecord.DecodeEvidence(items[0])
	if err != nil || evidence.Kind != protocol.EvidenceLostReceipt || evidence.Receipt.SubmissionID != submission.ID(c.Network.ID) {
		t.Errorf("evidence %+v, expected the lost receipt", items[0])
	}
	c.WaitForRound(1, c.Client.GetOpenRound())
}
