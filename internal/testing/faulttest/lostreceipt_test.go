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

// All three signers of a receipt fail at once, which is beyond the fault model of five operators.
func TestLostReceiptBecomesEvidenceAndHaltsNothing(t *testing.T) {
	t.Parallel()
	parameters := clustertest.NewParameters()
	parameters.RoundDuration = 4 * time.Second
	c := newClusterOfSize(t, 5, parameters)
	c.StartOperators(1, 2, 3, 4, 5)
	c.KillOperators(2, 3)
	snapshots := map[string]string{}
	for _, path := range []string{c.getDataPath(2, "state"), c.getDataPath(3, "state")} {
		snapshots[path] = c.copyDirectory(path)
	}
	c.StartOperators(2, 3)
	c.WaitForRound(1, c.Client.GetOpenRound())
	c.KillOperators(4, 5)
	submission := c.obtainReceipt(1)
	c.RequireSuccess(c.GetProcess(1).Pause())
	c.KillOperators(2, 3)
	for path, snapshot := range snapshots {
		c.replaceDirectory(path, snapshot)
	}
	c.StartOperators(2, 3, 4, 5)
	c.WaitForRound(4, submission.Label()+1)
	c.RequireSuccess(c.GetProcess(1).Resume())

	c.WaitUntil(func() error {
		if c.readMetrics(1)["petrel_evidence"] == 0 {
			return errors.New("petrel_evidence is 0")
		}
		return nil
	})
	items, err := c.Client.ExportEvidence(c.NewContext(), c.FormatURL(1, "/v1/evidence"), t.TempDir())
	c.RequireSuccess(err)
	c.RequireSuccess(verify.Evidence(t.Context(), c.Network, items[0], nil))
	evidence, err := roundrecord.DecodeEvidence(items[0])
	if err != nil || evidence.Kind != protocol.EvidenceLostReceipt || evidence.Receipt.SubmissionID != submission.ID(c.Network.ID) {
		t.Errorf("evidence %+v, expected the lost receipt", items[0])
	}
	c.WaitForRound(1, c.Client.GetOpenRound())
}
