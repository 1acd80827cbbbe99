package faulttest

import (
	"fmt"
	"testing"
	"time"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/testing/testnet"
	"petrel.example/petrel/protocol"
)

// steppedCluster is three operators with the default round duration and minimum. A test moves
// their clocks, so the speed of the machine does not decide which submissions are on time.
type steppedCluster struct{ *Cluster }

func startSteppedCluster(t *testing.T) steppedCluster {
	t.Parallel()
	parameters := protocol.NewDefaultParameters()
	parameters.ReleaseDelay = 2 * parameters.MaxMessageDelay
	c := steppedCluster{newClusterOfSize(t, 3, parameters)}
	for operator := 1; operator <= 3; operator++ {
		c.RequireSuccess(c.StartCommand(operator, c.newSkewedCommand(operator, 0)))
	}
	c.WaitForReadiness(1, 2, 3)
	return c
}

// closeRound moves the clocks to the cutoff of round, and checks its size and transcript.
func (c steppedCluster) closeRound(round uint64, expectedCount int) {
	c.T.Helper()
	offset := time.Until(c.Network.Cutoff(round))
	for operator := 1; operator <= 3; operator++ {
		c.setClockOffset(operator, offset)
	}
	for operator := 1; operator <= 3; operator++ {
		if count := c.WaitForRound(operator, round).InputCount; count != expectedCount {
			c.T.Fatalf("round %d has %d inputs, expected %d", round, count, expectedCount)
		}
	}
	c.VerifyTranscript(1, round)
	c.WaitForReadiness(1, 2, 3) // The clocks step in turn, so the last operator can be catching up.
}

func (c steppedCluster) encryptBatch(label uint64, count int) []*protocol.Submission {
	submissions, err := c.Client.Encrypt(label, testnet.GeneratePayloads(count), c.IssuerKey)
	c.RequireSuccess(err)
	return submissions
}

// submitUntil sends submissions to entry until isExpected accepts every result.
func (c steppedCluster) submitUntil(entry int, submissions []*protocol.Submission, isExpected func(wire.SubmitResult) bool) {
	c.T.Helper()
	c.WaitUntil(func() error {
		results, err := c.Client.GetOperator(entry).SubmitBatch(c.T.Context(), submissions)
		for _, result := range results {
			if !isExpected(result) {
				return fmt.Errorf("unexpected result %+v", result)
			}
		}
		return err
	})
}

func (c steppedCluster) checkReceipts(entry int, submissions []*protocol.Submission) {
	c.T.Helper()
	c.submitUntil(entry, submissions, func(result wire.SubmitResult) bool { return result.Receipt != nil })
}

func (c steppedCluster) checkAwaiting(entry int, submissions []*protocol.Submission, coverCount int) {
	c.T.Helper()
	c.submitUntil(entry, submissions, func(result wire.SubmitResult) bool {
		if result.Receipt != nil {
			c.T.Fatalf("a receipt with a cover of %d, expected none below %d", coverCount, c.Network.MinRoundSize)
		}
		return result.Problem.Reason == wire.ReasonAwaitingSubmissions && result.Problem.SubmissionCount == coverCount
	})
}

func TestLoneLateSubmissionGetsNoReceiptAndIsNotDecrypted(t *testing.T) {
	c := startSteppedCluster(t)
	onTime := c.encryptBatch(1, 120)
	c.checkReceipts(1, onTime)
	c.closeRound(1, 120)
	c.checkAwaiting(1, c.encryptBatch(1, 1), 1)
	// These two learn from their archives that round 1 has the copies.
	c.KillOperators(2, 3)
	for operator := 2; operator <= 3; operator++ {
		c.RequireSuccess(c.StartCommand(operator, c.newSkewedCommand(operator, time.Until(c.Network.Cutoff(1)))))
	}
	c.checkReceipts(2, onTime)
	c.closeRound(2, 0)
}

func TestTwoSmallLabelsArePublishedTogether(t *testing.T) {
	c := startSteppedCluster(t)
	first := c.encryptBatch(1, 60)
	c.checkAwaiting(1, first, 60)
	c.closeRound(1, 0)
	c.checkReceipts(2, c.encryptBatch(2, 60))
	c.checkReceipts(3, first)
	c.closeRound(2, 120)
}
