package link

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/semaphore"

	"petrel.example/petrel/internal/peer/congestion"
)

const testSubmissionSize, testReceiptSize, testRefusalSize = 530, 1800, 650

// startEntry returns a scheduler in front of l, and a function that queues one submission for eight peers.
func (l *testLink) startEntry() (scheduler *Scheduler, broadcastSubmission func()) {
	var connections [8]lossyConnection
	var queuedSizes [8]atomic.Int64
	scheduler = NewScheduler(Config{Self: 9, OperatorCount: 9, Measure: func() congestion.Measurement {
		measurement, delay := congestion.Measurement{Delays: map[int]congestion.Delay{}, Deliveries: map[int]congestion.Delivery{}}, l.measureDelay()
		for index := range connections {
			delivery := connections[index].collectDelivery()
			delivery.BatchBacklogSize = delivery.BacklogSize + queuedSizes[index].Load()
			measurement.AcknowledgedSize += delivery.AcknowledgedSize
			measurement.Delays[index+1], measurement.Deliveries[index+1] = delay, delivery
		}
		return measurement
	}})
	for index := range connections {
		connections[index] = lossyConnection{link: l, window: semaphore.NewWeighted(256 << 10), deliveredSize: new(atomic.Int64)}
		go func() {
			for flow, data := (Flow{Scheduler: scheduler, Peer: index + 1, Class: Batches}), make([]byte, minWriteSize); l.t.Context().Err() == nil; {
				if size := min(queuedSizes[index].Load(), minWriteSize); size > 0 {
					flow.Write(l.t.Context(), &connections[index], data[:size])
					queuedSizes[index].Add(-size)
				}
				select {
				case <-time.After(4 * time.Millisecond):
				case <-l.t.Context().Done():
				}
			}
		}()
	}
	l.startMeasuring(scheduler)
	return scheduler, func() {
		for index := range queuedSizes {
			queuedSizes[index].Add(testSubmissionSize)
		}
	}
}

// At 1,300 submissions a second, batches and receipts need 63 Mbit/s.
func TestThrottledEntryLeavesRoomForReplies(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const requestInterval = time.Second / 1300
		l := &testLink{t: t}
		l.setCapacity(gigabit)
		scheduler, broadcastSubmission := l.startEntry()
		for _, phase := range []struct {
			capacity                          float64
			duration                          time.Duration
			minAcceptedShare, maxDroppedShare float64
		}{
			{gigabit, time.Second, 1, 0},
			{0.03 * gigabit, 1200 * time.Millisecond, 0, 1}, // The third retransmission of a lost reply comes later.
			{0.03 * gigabit, 15 * time.Second, 0.25, 0.02},
			{gigabit, 3 * time.Second, 0.25, 0},
			{gigabit, time.Second, 1, 0},
		} {
			l.setCapacity(phase.capacity)
			requestCount, acceptedCount, droppedCount := float64(phase.duration/requestInterval), 0.0, 0.0
			for range int(requestCount) {
				replySize := testRefusalSize
				if time.Sleep(requestInterval); !scheduler.GetRates().IsCongested {
					broadcastSubmission()
					acceptedCount, replySize = acceptedCount+1, testReceiptSize
				}
				if scheduler.CountPublicBytes(replySize); l.queueBytes(0) > testQueueLimit {
					droppedCount++
				} else {
					l.queueBytes(replySize)
				}
			}
			if acceptedCount < phase.minAcceptedShare*requestCount || droppedCount > phase.maxDroppedShare*requestCount {
				t.Errorf("%v accepted and %v dropped of %v requests, expected %+v", acceptedCount, droppedCount, requestCount, phase)
			}
		}
	})
}
