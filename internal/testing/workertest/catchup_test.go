package workertest

import (
	"fmt"
	"testing"

	"petrel.example/petrel/client"
	"petrel.example/petrel/internal/testing/clustertest"
)

func TestWorkersFetchAndVerifyMissedRounds(t *testing.T) {
	const roundCount, rowCount = 4, 1000
	t.Parallel()
	c := clustertest.NewCluster(t, 3, clustertest.NewParameters(), 2, 0, 0)
	startProcesses(c)
	c.KillOperators(1)
	wallet := client.New(c.Network, client.Options{RetryTimeout: clustertest.Timeout})
	defer wallet.Close()
	firstRound := c.Client.GetOpenRound()
	for range roundCount {
		label := c.Client.GetOpenRound() + 1
		submissions, err := c.Client.Encrypt(label, createPayloads(rowCount), c.IssuerKey)
		c.RequireSuccess(err)
		c.WaitForRound(2, label-1)
		_, err = wallet.GetOperator(2).SubmitBatch(c.NewContext(), submissions)
		c.RequireSuccess(err)
	}
	lastRound := c.WaitForRound(2, c.Client.GetOpenRound()+1).Round

	c.StartOperators(1)
	c.WaitUntil(func() error {
		status, pendingCopies := c.GetStatus(1), listSamples(fetchMetrics(c, 1), "petrel_archive_pending_copies")[0]
		if status.LatestRound < lastRound || status.Transcripts.MissingCount > 0 || pendingCopies > 0 {
			return fmt.Errorf("at round %d with %+v and %g pending copies",
				status.LatestRound, status.Transcripts, pendingCopies)
		}
		return nil
	})
	var totalRowCount int
	for round := firstRound; round <= lastRound; round++ {
		totalRowCount += c.WaitForRound(1, round).InputCount
	}
	c.WaitForLog("fetched and verified all missing transcripts", 1)
	// The coordinator keeps the IDs. Outputs, with 256 bytes a row, pass through it only if no worker can start at once.
	// The whole transcript has about 1,400 bytes a row.
	rowSize := countLANBytes(c, 1) / float64(totalRowCount)
	if t.Logf("%d rows, %.0f LAN bytes a row", totalRowCount, rowSize); totalRowCount < rowCount || rowSize > 700 {
		t.Errorf("expected at least %d rows, with at most 700 bytes each", rowCount)
	}

	// No peer is left to supply what the lost worker had.
	c.KillOperators(2, 3)
	c.FindProcess(c.ListWorkers()[0]).Kill()
	for round := firstRound; round <= lastRound; round++ {
		c.VerifyTranscript(1, round)
	}
}
