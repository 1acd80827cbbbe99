package faulttest

import (
	"errors"
	"net/http"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"petrel.example/petrel/client"
	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/testing/clustertest"
	"petrel.example/petrel/protocol"
)

// submitToAll sends submission to all operators at once, and follows retry hints.
// Each must return a valid receipt, unless the label expires first.
func (c *Cluster) submitToAll(submission trackedSubmission) (hasExpired bool) {
	c.T.Helper()
	var requests errgroup.Group
	ctx := c.NewContext()
	for _, operator := range allOperators {
		requests.Go(func() error {
			for ; ; time.Sleep(10 * clustertest.PollInterval) {
				if _, err := c.Client.GetOperator(operator).Submit(ctx, submission.Submission); !client.GetProblemCode(err).IsRetryable() {
					return err
				}
			}
		})
	}
	err := requests.Wait()
	if client.GetProblemCode(err) == wire.CodeExpired && time.Since(c.Network.Cutoff(submission.Label())) >= c.Network.RoundDuration/2 {
		return true
	}
	c.RequireSuccess(err)
	return false
}

func TestExactCopiesGiveOneOutput(t *testing.T) {
	t.Parallel()
	parameters := clustertest.NewParameters()
	parameters.RoundDuration = 8 * time.Second // A label stays open across a restart.
	c := NewCluster(t, parameters)
	c.StartOperators(allOperators...)
	load := c.StartLoad(clustertest.NewWorkload())
	var label uint64
	var early trackedSubmission
	var receipted []trackedSubmission
	// A slow machine may need longer than a label lasts. The receipts of such an attempt are checked too.
	c.WaitUntil(func() error {
		label = c.Client.GetOpenRound() + 1
		early = c.encryptSubmission(label)
		late := c.encryptSubmission(label)
		c.sleepUntilCutoff(label-1, -parameters.RoundDuration/3)
		if c.submitToAll(early) {
			return errors.New("the label expired before the first receipts")
		}
		if receipted = append(receipted, early); c.Client.GetOpenRound() > label {
			return errors.New("the first receipts came after the cutoff")
		}
		c.KillOperators(allOperators...)
		c.StartOperators(allOperators...)
		hasExpired := c.submitToAll(early)

		// Both can still enter round label+1, although round label has the early one.
		c.sleepUntilCutoff(label, 100*time.Millisecond)
		if hasExpired || c.submitToAll(early) || c.submitToAll(late) {
			return errors.New("the label expired after the restart")
		}
		receipted = append(receipted, late)
		return nil
	})
	load.Finish(recordReceipts(receipted...))

	for _, operator := range allOperators {
		c.checkRefusal(c.postSubmission(operator, early), http.StatusGone, wire.CodeExpired)
	}
	if lookup, err := c.Client.Lookup(c.NewContext(), early.record.ID); err != nil || lookup.Round != label {
		t.Errorf("the lookup returned round %d and error %v, expected round %d", lookup.Round, err, label)
	}
}

// The clocks move only when the test says so. So no label can expire early, and no step is repeated.
func TestExactCopiesGiveOneOutputInTheFirstAttempt(t *testing.T) {
	t.Parallel()
	parameters := clustertest.NewParameters()
	parameters.RoundDuration = time.Hour
	c := steppedCluster{newClusterOfSize(t, 3, parameters)}
	startOperators := func() {
		for operator := 1; operator <= 3; operator++ {
			c.RequireSuccess(c.StartCommand(operator, c.newSkewedCommand(operator, 0)))
		}
		c.WaitForReadiness(1, 2, 3)
	}
	submitCopies := func(submissions ...trackedSubmission) {
		for operator := 1; operator <= 3; operator++ {
			for _, submission := range submissions {
				c.checkReceipts(operator, []*protocol.Submission{submission.Submission})
			}
		}
	}
	startOperators()
	early, late := c.encryptSubmission(1), c.encryptSubmission(1)
	submitCopies(early)
	c.KillOperators(1, 2, 3)
	startOperators()
	submitCopies(early)
	c.closeRound(1, 1)
	submitCopies(early, late)
	c.closeRound(2, 1)
	for operator := 1; operator <= 3; operator++ {
		c.checkRefusal(c.postSubmission(operator, early), http.StatusGone, wire.CodeExpired)
	}
}
