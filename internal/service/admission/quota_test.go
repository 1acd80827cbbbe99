package admission

import (
	"context"
	"encoding/json"
	"strings"
	"testing"
	"time"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/machine/intake"
	"petrel.example/petrel/internal/testing/knownbug"
	"petrel.example/petrel/protocol"
)

// submitNew sends one new submission of label 1 to operator 1.
func (c *cluster) submitNew() wire.SubmitResult {
	return c.getNode(1).Submit(c.t.Context(), encodeAll(c.network.GenerateSubmissions(1, 1)))[0]
}

func TestEntryGivesReceiptsAfterMoreRestartsThanItsTipQuota(t *testing.T) {
	c := newCluster(t, 3)
	restartAndSubmit := func(prepare func(*intake.Machine)) protocol.BatchHeader {
		c.getNode(1).stop()
		c.startNode(1)
		c.getNode(1).runStep(prepare)
		result := c.submitNew()
		if result.Problem != nil {
			t.Fatalf("refusal after %d submissions: %v", c.countBatched(1, 1), result.Problem)
		}
		return result.Receipt.Batch
	}
	var previous protocol.BatchHeader
	for index := range 40 {
		header := restartAndSubmit((*intake.Machine).Tick)
		if isContinued := index >= 24; header.IsChildOf(previous) != isContinued || (header.Lane == previous.Lane) != isContinued {
			t.Fatalf("batch %d is %+v after %+v", index, header, previous)
		}
		previous = header
	}
	header := restartAndSubmit(func(m *intake.Machine) { m.SetAbstaining(false, true); m.SetAbstaining(false, false) })
	if !header.IsChildOf(previous) {
		t.Error("the lane was not continued after an abstention for missing bodies")
	}
	header = restartAndSubmit(func(m *intake.Machine) { m.SetAbstaining(true, false); m.SetAbstaining(false, false) })
	if header.Lane == previous.Lane {
		t.Error("the lane was continued after a loss of data")
	}
}

func TestEntryGivesReceiptsAfterMoreLossesOfDataThanItsTipQuota(t *testing.T) {
	c := newCluster(t, 3)
	for range intake.GetMaxTipCount(3) {
		frame := encodeFrame(c.network.NewBatch(1, c.network.GenerateSubmissions(1, 1)))
		c.getNode(2).ReceiveFrame(1, frame)
		c.getNode(3).ReceiveFrame(1, frame)
	}
	c.waitUntil("the peers hold those lanes", func() bool { return min(c.countBatched(2, 1), c.countBatched(3, 1)) == intake.GetMaxTipCount(3) })
	c.waitUntil("a receipt", func() bool { return c.submitNew().Problem == nil })
}

func TestIdleEntryGivesReceiptsThroughoutALongRound(t *testing.T) {
	c := newCluster(t, 3, func(proposal *protocol.NetworkProposal) { proposal.RoundDuration = 12 * time.Hour })
	n := c.getNode(1)
	c.checkSubmit(1, codeReceipt, c.network.GenerateSubmissions(1, 1)...)
	n.index.mutex.Lock()
	n.index.labels[1].ownBatchCount = 8192
	n.index.mutex.Unlock()
	var violation error
	if problem := c.submitNew().Problem; problem != nil {
		if expected := problemBatchQuota.WithRetryAfter(3 * time.Second); *problem != *expected || n.CountSubmissions(1) != 1 {
			t.Fatalf("refusal %+v with %d stored submissions, expected %+v with 1", problem, n.CountSubmissions(1), expected)
		}
		violation = problem
	}
	c.elapsed.Add(int64(8 * time.Second))
	c.checkSubmit(1, codeReceipt, c.network.GenerateSubmissions(1, 1)...)
	knownbug.ExpectFailure(t, "idle-entry-refuses-in-long-rounds", problemBatchQuota.Detail, violation)
}

func TestCopiesOpenABoundedNumberOfAckCollections(t *testing.T) {
	c := newCluster(t, 3)
	c.getNode(2).stop()
	c.getNode(3).stop()
	n, submissions := c.getNode(1), c.network.GenerateSubmissions(1, 4*maxAckRequestCount)
	for index := range submissions {
		n.ReceiveFrame(2, encodeFrame(c.network.NewBatch(2, submissions[index:][:1])))
	}
	c.waitUntil("the batches are indexed", func() bool { return n.CountSubmissions(1) == len(submissions) })
	requestCount, start := 0, time.Now()
	c.waitUntil("acks are requested", func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), rebatchDelay/2)
		defer cancel()
		n.Submit(ctx, encodeAll(submissions))
		for _, submission := range submissions {
			if n.index.findEntry(submission.ID(c.network.ID)).batch.ackRequestTime.Load() != nil {
				requestCount++
			}
		}
		return requestCount > 0
	})
	if limit := 1 + maxAckRequestCount*int(1+time.Since(start)/rebatchDelay); requestCount > limit {
		t.Errorf("%d collections were opened, expected at most %d", requestCount, limit)
	}
}

func TestLateSubmissionsCountWhileTheirRoundIsUndecided(t *testing.T) {
	c := newCluster(t, 3, func(proposal *protocol.NetworkProposal) { proposal.MinRoundSize = 2 })
	for operator := 1; operator <= 3; operator++ {
		c.getNode(operator).runStep(func(m *intake.Machine) { m.StopAcks(1) })
	}
	c.elapsed.Store(int64(c.network.RoundDuration))
	for _, expected := range []*wire.Problem{wire.NewAwaitingSubmissionsProblem(2, 1, 2), problemTimeout} {
		if problem := c.submitNew().Problem; problem == nil || *problem != *expected {
			t.Errorf("refusal %v, expected %v", problem, expected)
		}
	}
}

func TestOnlyAwaitingSubmissionsEncodesACountOfZero(t *testing.T) {
	for problem, expected := range map[*wire.Problem]bool{wire.NewAwaitingSubmissionsProblem(2, 0, 100): true, problemTimeout: false} {
		if text, err := json.Marshal(problem); err != nil || strings.Contains(string(text), `"submission_count":0`) != expected {
			t.Errorf("encoding %s and error %v", text, err)
		}
	}
}

func TestWrongClockCallsNoLabelExpiredOrEarly(t *testing.T) {
	c := newCluster(t, 3)
	c.elapsed.Store(int64(3 * c.network.RoundDuration))
	c.getNode(1).health.Store(&Health{HasQuorum: true, UnreadyReason: wire.UnreadyWrongClock})
	c.checkSubmit(1, wire.CodeRecovering, c.network.GenerateSubmissions(1, 1)[0], c.network.GenerateSubmissions(9, 1)[0])
}
