package admission

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/machine/intake"
	"petrel.example/petrel/internal/operator/api"
	"petrel.example/petrel/protocol"
)

// Peers ack in order at a fixed rate, after a fixed latency. The clock is virtual.
func TestBacklogLimitsDelayAndKeepsThroughput(t *testing.T) {
	const duration, maxDelay = time.Minute, 2 * time.Second
	for name, test := range map[string]struct {
		offeredRate, ackRate int
		latency              time.Duration
	}{
		"below capacity":          {30_000, 40_000, 100 * time.Millisecond},
		"slow disks at low load":  {100, 40_000, 1900 * time.Millisecond},
		"twice a high capacity":   {40_000, 20_000, 100 * time.Millisecond},
		"twice a low capacity":    {1500, 750, 100 * time.Millisecond},
		"four times the capacity": {20_000, 5000, 100 * time.Millisecond},
	} {
		var lane ownLane
		var maxWait time.Duration
		start, batchSize := time.Now(), test.offeredRate/int(time.Second/loadCheckInterval)
		idleTime, ackTimes, acceptedCount := start, map[*indexedBatch]time.Time{}, 0
		for now := start; now.Sub(start) < duration; now = now.Add(loadCheckInterval) {
			for batch, ackTime := range ackTimes {
				if !now.Before(ackTime) {
					close(batch.hasAcks)
					delete(ackTimes, batch)
				}
			}
			if lane.assessBacklog(now, true, maxDelay) != nil {
				continue
			}
			batch := newIndexedBatch(protocol.BatchHeader{Count: batchSize}, nil, nil, nil)
			lane.addBatch(sentBatch{indexedBatch: batch, sendTime: now})
			idleTime = now.Add(max(idleTime.Sub(now), 0) + time.Duration(batchSize)*time.Second/time.Duration(test.ackRate))
			ackTimes[batch] = idleTime.Add(test.latency)
			acceptedCount, maxWait = acceptedCount+batchSize, max(maxWait, ackTimes[batch].Sub(now))
		}
		if expected := min(test.offeredRate, test.ackRate) * int(duration/time.Second); acceptedCount < expected || maxWait > replyTimeout {
			t.Errorf("%s: %d accepted and a wait of %v, expected at least %d and at most %v", name, acceptedCount, maxWait, expected, replyTimeout)
		}
	}
}

func TestWaitForMinimumIsNoBacklog(t *testing.T) {
	var lane ownLane
	start := time.Now()
	lane.addBatch(sentBatch{indexedBatch: newIndexedBatch(protocol.BatchHeader{Count: 50_000}, nil, nil, nil), sendTime: start})
	coverTime := start.Add(5 * time.Minute)
	if lane.assessBacklog(coverTime, false, time.Second) != nil || lane.assessBacklog(coverTime.Add(loadCheckInterval), true, time.Second) != nil {
		t.Error("the lane is backed up by its wait for cover")
	}
	if lane.assessBacklog(coverTime.Add(2*time.Second), true, time.Second) == nil {
		t.Error("the lane is not backed up 2 s after it got cover")
	}
}

func TestBackedUpEntryRefusesAndRecoversWithoutRequests(t *testing.T) {
	c := newCluster(t, 3)
	c.getNode(2).stop()
	c.getNode(3).stop()
	n, submissions := c.getNode(1), c.network.GenerateSubmissions(1, 2)
	c.checkSubmit(1, wire.CodeOverloaded, submissions[0])
	c.waitUntil("the entry is backed up", func() bool { return n.isBackedUp(1) })
	if problem := n.Submit(t.Context(), encodeAll(submissions[1:]))[0].Problem; problem != problemBackedUp || n.CountSubmissions(1) != 1 {
		t.Errorf("refusal %v with %d stored submissions, expected %v with 1", problem, n.CountSubmissions(1), problemBackedUp)
	}

	c.skippedUptime.Add(int64(intake.AckTimeout))
	n.runStep((*intake.Machine).Tick)
	c.startNode(2)
	c.waitUntil("the entry has recovered", func() bool { return !n.isBackedUp(1) })
	c.checkSubmit(1, codeReceipt, submissions...)
}

func TestCongestedLinkRefusesNewAndWaitingSubmissions(t *testing.T) {
	c := newCluster(t, 3)
	n, submissions := c.getNode(1), c.network.GenerateSubmissions(1, 3)
	c.checkSubmit(1, codeReceipt, submissions[0])
	c.getNode(2).stop()
	c.getNode(3).stop()
	waiting := make(chan *wire.Problem)
	go func() { waiting <- n.Submit(t.Context(), encodeAll(submissions[1:2]))[0].Problem }()
	c.waitUntil("the second submission is stored", func() bool { return n.CountSubmissions(1) == 2 })

	n.health.Store(&Health{HasQuorum: true, IsLinkCongested: true, MayLoseReplies: true})
	if problem := n.Submit(t.Context(), encodeAll(submissions[2:]))[0].Problem; problem != problemBackedUp || n.CountSubmissions(1) != 2 {
		t.Errorf("refusal %v with %d stored submissions, expected %v with 2", problem, n.CountSubmissions(1), problemBackedUp)
	}
	if problem := <-waiting; problem != problemCongested {
		t.Errorf("the waiting submission got %v, expected %v", problem, problemCongested)
	}
	c.checkSubmit(1, codeReceipt, submissions[0])

	n.health.Store(&Health{HasQuorum: true})
	c.startNode(2)
	c.waitUntil("the refused submissions have receipts", func() bool { return n.Submit(t.Context(), encodeAll(submissions))[2].Problem == nil })
}

func TestBatchThatAQuorumHoldsIsNoBacklog(t *testing.T) {
	for _, isDelivered := range []bool{false, true} {
		service, sendTime := &Service{index: newIndex(1)}, time.Now()
		lane, batch := new(ownLane), newIndexedBatch(protocol.BatchHeader{Label: 1}, nil, nil, nil)
		service.index.addBatch(batch)
		batch.header.Count = 2 * maxBatchSize
		lane.addBatch(sentBatch{batch, nil, sendTime, sendTime.Add(time.Hour)})
		if isDelivered {
			service.Start(intake.MarkDelivered{Tip: batch.tip})
		}
		now := sendTime.Add(750 * time.Millisecond)
		if count := lane.countInTransit(now); (count == 0) != isDelivered || (lane.assessBacklog(now, true, 2*time.Second) == nil) != isDelivered {
			t.Errorf("delivered %t: %d submissions in transit, backed up %t", isDelivered, count, lane.isBackedUp.Load())
		}
	}
}

func TestFirstRequestGetsAReceiptOnLinksWithinMaxMessageDelay(t *testing.T) {
	for delay, expected := range map[time.Duration]wire.Code{700 * time.Millisecond: codeReceipt, 950 * time.Millisecond: codeReceipt, 1040 * time.Millisecond: wire.CodeOverloaded} {
		synctest.Test(t, func(t *testing.T) {
			c := newCluster(t, 3, func(proposal *protocol.NetworkProposal) { proposal.MaxMessageDelay = time.Second })
			c.checkSubmit(1, codeReceipt, c.network.GenerateSubmissions(1, 1)...)
			c.linkDelay.Store(int64(delay))
			time.Sleep(5 * time.Second)
			start := time.Now()
			c.checkSubmit(1, expected, c.network.GenerateSubmissions(1, 1)...)
			if elapsed := time.Since(start); elapsed > 2800*time.Millisecond {
				t.Errorf("link delay %v: reply after %v, expected at most 2.8 s", delay, elapsed)
			}
		})
	}
}

// submitBackend serves only submissions.
type submitBackend struct {
	api.Backend
	service *Service
}

func (b submitBackend) Submit(ctx context.Context, submissions [][]byte) []wire.SubmitResult {
	return b.service.Submit(ctx, submissions)
}

func TestSlowUploadGetsAReceiptThatFitsTheReplyTime(t *testing.T) {
	for _, test := range []struct {
		uploadTime, linkDelay time.Duration
		expectedStatus        int
	}{
		{150 * time.Millisecond, 700 * time.Millisecond, http.StatusOK},
		{700 * time.Millisecond, 500 * time.Millisecond, http.StatusOK},
		{1400 * time.Millisecond, 400 * time.Millisecond, http.StatusOK},
		{700 * time.Millisecond, 740 * time.Millisecond, http.StatusTooManyRequests},
	} {
		synctest.Test(t, func(t *testing.T) {
			c := newCluster(t, 3, func(proposal *protocol.NetworkProposal) { proposal.MaxMessageDelay = time.Second })
			submissions := c.network.GenerateSubmissions(1, 2)
			c.checkSubmit(1, codeReceipt, submissions[0])
			c.linkDelay.Store(int64(test.linkDelay))
			time.Sleep(5 * time.Second)

			body, upload := io.Pipe()
			time.AfterFunc(test.uploadTime, func() { upload.Write(submissions[1][:]); upload.Close() })
			start, response := time.Now(), httptest.NewRecorder()
			server := api.New(api.Config{Network: c.network.Network, Backend: submitBackend{service: c.getNode(1).Service}})
			server.ServeHTTP(response, httptest.NewRequest(http.MethodPost, "/v1/submissions", body))
			if elapsed := time.Since(start); response.Code != test.expectedStatus || elapsed > 2800*time.Millisecond {
				t.Errorf("upload of %v, link delay %v: status %d after %v, expected %d within 2.8 s", test.uploadTime, test.linkDelay, response.Code, elapsed, test.expectedStatus)
			}
		})
	}
}

func TestEntryThatLacksCPUTimeDoesNotExtendAReply(t *testing.T) {
	for lag, expected := range map[time.Duration]time.Duration{maxTimeoutLag: maxReplyExtension - maxTimeoutLag, 2 * maxTimeoutLag: 0} {
		synctest.Test(t, func(t *testing.T) {
			start, batch := time.Now(), newIndexedBatch(protocol.BatchHeader{}, nil, nil, nil)
			batch.deliveryTime.Store(&start)
			if (&Service{verifier: new(verifier)}).waitForDeferredAcks([]*candidate{{entry: entry{batch: batch}}}, start.Add(-lag), maxReplyExtension); time.Since(start) != expected {
				t.Errorf("lag %v: waited for %v, expected %v", lag, time.Since(start), expected)
			}
		})
	}
}
