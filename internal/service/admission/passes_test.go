package admission

import (
	"slices"
	"strconv"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestBatchIntervalFollowsTheLoad(t *testing.T) {
	var passes passSchedule
	for _, test := range []struct {
		rate        int64
		requestSize int
		expected    time.Duration
	}{{3000, 1, minBatchInterval}, {30_000, 1, maxBatchInterval}, {30_000, 100, minBatchInterval}, {0, 1, minBatchInterval}} {
		for range 50 {
			passes.verifiedCount.Add(test.rate / 50)
			passes.sampleRate(time.Second / 50)
		}
		if actual := passes.getBatchInterval(test.requestSize); actual != test.expected {
			t.Errorf("the interval after 1 s at %d a second is %v, expected %v", test.rate, actual, test.expected)
		}
	}
}

// No peer holds the batches, as if all were short of CPU time. Each submission arrives after the previous one's batch.
func TestLateDeliveriesMakeFewerBatches(t *testing.T) {
	c := newCluster(t, 3)
	c.getNode(2).stop()
	c.getNode(3).stop()
	entry, submissions := c.getNode(1), c.network.GenerateSubmissions(1, 3)
	var requests sync.WaitGroup
	defer requests.Wait()
	batchSubmission := func(index int) {
		requests.Go(func() { entry.Submit(t.Context(), encodeAll(submissions[index:][:1])) })
		c.waitUntil("the submission is batched or refused", func() bool {
			return entry.CountSubmissions(1) > index || entry.isBackedUp(1)
		})
	}
	batchSubmission(0)
	const delay = 2 * usualDeliveryTime
	c.waitUntil("the batch is late", func() bool { return time.Duration(entry.findLane(1).deliveryDelay.Load()) > delay })
	startTime := time.Now()
	batchSubmission(1)
	batchSubmission(2)
	if elapsed, expected := time.Since(startTime), (delay-usualDeliveryTime)/deliveryDelayDivisor; elapsed < expected && !entry.isBackedUp(1) {
		t.Errorf("two batches took %v, expected at least %v", elapsed, expected)
	}
}

func TestLaggingOperatorGivesItsClientsOnePeersShare(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		passes := passSchedule{receivePassEnded: make(chan struct{}, 1)}
		passes.endReceivePass(8)
		if size := passes.waitForBatcherShare(t.Context()); size != passSize/8 {
			t.Errorf("the share beside 8 waiting peers is %d, expected %d", size, passSize/8)
		}
		start := time.Now()
		time.AfterFunc(time.Second, func() { passes.endReceivePass(0) })
		if passes.waitForBatcherShare(t.Context()); time.Since(start) != time.Second {
			t.Errorf("the second share came after %v, expected after the receiver's pass of 1 s", time.Since(start))
		}
		if size := passes.waitForBatcherShare(t.Context()); size != passSize {
			t.Errorf("the share without waiting peers is %d, expected %d", size, passSize)
		}
	})
}

func TestOverdueRequestIsRefusedOnlyFromALongQueue(t *testing.T) {
	s := &verifier{requests: newFairQueue[requestClass, *request]()}
	overdue := &request{candidates: []*candidate{{}}, startTime: time.Now().Add(-2 * maxQueueDelay), isDone: make(chan struct{})}
	recent := &request{startTime: time.Now().Add(time.Hour)}
	s.requests.pushItem(requestClass{clientKey: "first"}, overdue, shortQueueSize-1, maxQueuedCount) // This exceeds its share.
	s.requests.pushItem(requestClass{clientKey: "second"}, recent, 1, maxQueuedCount)
	if s.refuseOverdueRequests(); overdue.candidates[0].problem != nil {
		t.Error("the request was refused from a short queue")
	}
	s.requests.pushItem(requestClass{clientKey: "second"}, recent, passSize, maxQueuedCount)
	s.refuseOverdueRequests()
	<-overdue.isDone
	if problem, queued := overdue.candidates[0].problem, s.requests.popItems(maxQueuedCount); problem != problemQueueFull || !slices.Equal(queued, []*request{recent, recent}) {
		t.Errorf("refusal %v and queue %v, expected %v and the recent requests", problem, queued, problemQueueFull)
	}
}

func TestOverdueRequestWithinItsShareSurvivesAFlood(t *testing.T) {
	// Beside the flood, each client has one overdue submission.
	for clientCount, expectedCount := range map[int]int{1: 1, shortQueueSize - 1: shortQueueSize - 1, shortQueueSize: 0} {
		s := &verifier{requests: newFairQueue[requestClass, *request]()}
		pushOverdue := func(clientKey string, size int) *candidate {
			overdue := &request{candidates: []*candidate{{}}, startTime: time.Now().Add(-2 * maxQueueDelay), isDone: make(chan struct{})}
			s.requests.pushItem(requestClass{clientKey: clientKey}, overdue, size, maxQueuedCount)
			return overdue.candidates[0]
		}
		flood := pushOverdue("flooder", passSize)
		for client := range clientCount {
			pushOverdue(strconv.Itoa(client), 1)
		}
		s.refuseOverdueRequests()
		if count := len(s.requests.popItems(maxQueuedCount)); flood.problem != problemQueueFull || count != expectedCount {
			t.Errorf("%d clients: the flood got %v and %d requests remain, expected %v and %d", clientCount, flood.problem, count, problemQueueFull, expectedCount)
		}
	}
}
