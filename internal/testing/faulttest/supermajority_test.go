package faulttest

import (
	"testing"
	"time"

	"petrel.example/petrel/internal/machine/agreement"
	"petrel.example/petrel/internal/testing/clustertest"
	"petrel.example/petrel/internal/testing/testnet"
	"petrel.example/petrel/protocol"
)

func TestFourOfThirteenKilledAddNoReleaseWait(t *testing.T) {
	t.Parallel()
	parameters := clustertest.NewParameters()
	// With a majority quorum, each round would wait twice the release delay.
	parameters.Threshold, parameters.RoundDuration, parameters.ReleaseDelay = 9, 4*time.Second, 40*time.Second
	c := newClusterOfSize(t, 13, parameters)
	c.StartOperators(testnet.ListOperators(13)...)
	load := c.StartLoad(clustertest.NewWorkload())
	onTime := c.obtainReceipt(13)
	c.KillOperators(10, 11, 12, 13)

	// The acks of a submission that follows its cutoff have the next round as their target.
	var late trackedSubmission
	c.WaitUntil(func() error {
		late = c.encryptSubmission(c.Client.GetOpenRound())
		c.waitForEvent(late.Label(), agreement.EventClosed, 1)
		receipt, err := c.Client.GetOperator(1).Submit(t.Context(), late.Submission)
		if err != nil {
			return err
		}
		statement := receipt.Batch.AckStatement()
		statement.Slot = 1
		return protocol.VerifyQuorum(c.Network, statement, receipt.Signatures)
	})
	for _, number := range []uint64{onTime.Label(), late.Label() + 1} {
		round := c.WaitForRound(1, number)
		latency := round.PublishedAt.Sub(round.Cutoff)
		t.Logf("round %d with %d inputs: published %v after its cutoff", number, round.InputCount, latency)
		if latency >= parameters.ReleaseDelay {
			t.Errorf("round %d was published %v after its cutoff, expected less than release_delay", number, latency)
		}
		c.VerifyTranscript(1, number)
	}
	c.checkShufflers(c.waitForMixedRound(1), testnet.ListOperators(9))
	load.Finish(recordReceipts(onTime, late))
}
