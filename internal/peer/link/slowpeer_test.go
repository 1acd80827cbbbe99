package link

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/semaphore"

	"petrel.example/petrel/internal/peer/congestion"
)

const (
	testQueueLimit = 50 * time.Millisecond
	slowPeer       = 9
)

// lossyConnection ends behind a router that drops packets when its queue is full. Like BBR, it keeps its window after a loss.
type lossyConnection struct {
	link                                             *testLink
	window                                           *semaphore.Weighted // In bytes.
	deliveredSize                                    *atomic.Int64
	acknowledgedSize, retransmittedSize, backlogSize atomic.Int64
}

func (c *lossyConnection) collectDelivery() congestion.Delivery {
	return congestion.Delivery{AcknowledgedSize: c.acknowledgedSize.Swap(0), RetransmittedSize: c.retransmittedSize.Swap(0), BacklogSize: c.backlogSize.Load()}
}

func (c *lossyConnection) Write(data []byte) (int, error) {
	if err := c.window.Acquire(c.link.t.Context(), int64(len(data))); err != nil {
		return 0, err
	}
	c.backlogSize.Add(int64(len(data)))
	c.sendPacket(len(data))
	return len(data), nil
}

func (c *lossyConnection) sendPacket(size int) {
	if c.link.queueBytes(0) > testQueueLimit {
		c.retransmittedSize.Add(int64(size))
		time.AfterFunc(testRoundTrip, func() { c.sendPacket(size) })
		return
	}
	time.AfterFunc(c.link.queueBytes(size)+testRoundTrip, func() {
		c.acknowledgedSize.Add(int64(size))
		c.deliveredSize.Add(int64(size))
		c.backlogSize.Add(-int64(size))
		c.window.Release(int64(size))
	})
}

// newReports returns the reports of slowPeer, and of others whose links have capacity.
func newReports(capacity, receivedRate float64) map[int]congestion.Report {
	reports := map[int]congestion.Report{slowPeer: {Capacity: uint64(receivedRate), ReceivedRate: uint64(receivedRate)}}
	for peer := 2; peer < slowPeer; peer++ {
		reports[peer] = congestion.Report{Capacity: uint64(capacity), ReceivedRate: 1}
	}
	return reports
}

// startSenders lets eight operators with fast links send to slowPeer without end. It returns the count of delivered bytes.
func (l *testLink) startSenders(class Class) *atomic.Int64 {
	deliveredSize, data := new(atomic.Int64), make([]byte, testWriteSize)
	// The receiver reports the rate that it measures, which the senders' limits keep below its capacity.
	var measuredSize int64
	receiver := NewScheduler(Config{Self: slowPeer, OperatorCount: slowPeer, Measure: func() congestion.Measurement {
		size := deliveredSize.Load() - measuredSize
		measuredSize += size
		return congestion.Measurement{ReceivedSize: size}
	}})
	go receiver.MeasureCapacity(l.t.Context())
	for sender := 1; sender < slowPeer; sender++ {
		connection := &lossyConnection{link: l, window: semaphore.NewWeighted(1 << 20), deliveredSize: deliveredSize}
		scheduler := NewScheduler(Config{Self: sender, OperatorCount: slowPeer, Measure: func() congestion.Measurement {
			return congestion.Measurement{
				Delays:     map[int]congestion.Delay{slowPeer: l.measureDelay()},
				Deliveries: map[int]congestion.Delivery{slowPeer: connection.collectDelivery()},
				Reports:    newReports(gigabit, float64(receiver.GetRates().Report.ReceivedRate)),
			}
		}})
		l.startMeasuring(scheduler)
		go func() {
			for flow := (Flow{Scheduler: scheduler, Peer: slowPeer, Class: class}); l.t.Context().Err() == nil; {
				flow.Write(l.t.Context(), connection, data)
			}
		}()
	}
	return deliveredSize
}

func TestEightSendersLeaveRoomOnASlowLink(t *testing.T) {
	for _, class := range []Class{Round, Spare} {
		synctest.Test(t, func(t *testing.T) {
			l := &testLink{t: t, capacity: 0.03 * gigabit}
			deliveredSize := l.startSenders(class)
			time.Sleep(6 * time.Second) // The eight windows drain first.
			const requestCount = 3000
			droppedCount := 0
			for range requestCount {
				if time.Sleep(7 * time.Millisecond); l.queueBytes(0) > testQueueLimit {
					droppedCount++
				}
			}
			t.Logf("class %d: %d requests dropped, and %d bytes delivered", class, droppedCount, deliveredSize.Load())
			if droppedCount > requestCount/50 {
				t.Errorf("class %d: the queue was full for %d of %d client requests, expected at most 2%%", class, droppedCount, requestCount)
			}
			l.expectShare(deliveredSize, 0, 0.5)
			l.setCapacity(gigabit)
			l.expectShare(deliveredSize, 20*time.Second, 0.7)
		})
	}
}
