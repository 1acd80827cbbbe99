package link

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/semaphore"
)

const testSubmissionSize, testReceiptSize, testRefusalSize = 530, 1800, 650

// startEntry returns a scheduler in front of l, and a function that queues one submission for eight peers.
func (l *testLink) startEntry() (scheduler *Scheduler, broadcastSubmission func()) {
	var connections [8]lossyConnection
	var queuedSizes [8]atomic.Int64
	scheduler = NewScheduler(Config{Self: 9, OperatorCount: 9, Measure: func() Measurement {
		measurement, delay := Measurement{Delays: map[int]Delay{}, Deliveries: map[int]Delivery{}}, l.measureDelay()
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
	go scheduler.MeasureCapacity(l.t.Context())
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
				if time.Sleep(requestInterval); !scheduler.IsCongested() {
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

func TestMinorityCannotMakeTheLinkCongested(t *testing.T) {
	for stalledCount, expected := range map[int]bool{4: false, 5: true} {
		scheduler, measurement := NewScheduler(Config{Self: 9, OperatorCount: 9}), Measurement{Deliveries: map[int]Delivery{}}
		for peer := 1; peer <= 8; peer++ {
			if measurement.Deliveries[peer] = (Delivery{}); peer <= stalledCount {
				measurement.Deliveries[peer] = Delivery{BatchBacklogSize: 64 << 20}
			}
		}
		if scheduler.addMeasurement(measurement); scheduler.IsCongested() != expected {
			t.Errorf("%d peers take no batches: IsCongested is %t, expected %t", stalledCount, !expected, expected)
		}
	}
}

func TestBacklogFromBeforeAThrottleIsPacedAndCongestsOnlyAnOutlier(t *testing.T) {
	const capacity = 0.03 * gigabit
	for peerCapacity, isCongestionExpected := range map[float64]bool{gigabit: true, capacity: false} {
		synctest.Test(t, func(t *testing.T) {
			scheduler := NewScheduler(Config{Self: 1, OperatorCount: 9})
			repeatSample := func(delivery Delivery, delay time.Duration) {
				measurement := Measurement{AcknowledgedSize: 8 * delivery.AcknowledgedSize, Deliveries: map[int]Delivery{}, Delays: map[int]Delay{}, Reports: newReports(peerCapacity, peerCapacity)}
				for peer := 2; peer <= 9; peer++ {
					measurement.Deliveries[peer], measurement.Delays[peer] = delivery, Delay{Outgoing: delay}
				}
				for range lossSampleCount {
					time.Sleep(SampleInterval)
					scheduler.addMeasurement(measurement)
				}
			}
			repeatSample(lossyDelivery, testQueueLimit)
			if rate := scheduler.GetPacingRate(2); rate == 0 || 8*rate > capacity || scheduler.IsCongested() != isCongestionExpected {
				t.Errorf("peers of capacity %g: pacing rate %g and IsCongested %t, expected a share of %g and %t", peerCapacity, rate, scheduler.IsCongested(), capacity, isCongestionExpected)
			}
			if repeatSample(Delivery{}, 0); scheduler.GetPacingRate(2) != 0 || scheduler.IsCongested() {
				t.Errorf("peers of capacity %g: the link is paced or congested without a backlog", peerCapacity)
			}
		})
	}
}
