package link

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/semaphore"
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

func (c *lossyConnection) collectDelivery() Delivery {
	return Delivery{AcknowledgedSize: c.acknowledgedSize.Swap(0), RetransmittedSize: c.retransmittedSize.Swap(0), BacklogSize: c.backlogSize.Load()}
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

// startSenders lets eight operators with fast links send to slowPeer without end. It returns the count of delivered bytes.
func (l *testLink) startSenders(class Class) *atomic.Int64 {
	deliveredSize, data := new(atomic.Int64), make([]byte, testWriteSize)
	for sender := 1; sender < slowPeer; sender++ {
		connection := &lossyConnection{link: l, window: semaphore.NewWeighted(1 << 20), deliveredSize: deliveredSize}
		scheduler := NewScheduler(Config{Self: sender, OperatorCount: slowPeer, Measure: func() Measurement {
			return Measurement{
				Delays:     map[int]Delay{slowPeer: l.measureDelay()},
				Deliveries: map[int]Delivery{slowPeer: connection.collectDelivery()},
			}
		}})
		go scheduler.MeasureCapacity(l.t.Context())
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
			l.expectShare(deliveredSize, slowPeerLifetime, 0.7)
		})
	}
}

func TestOnlyLastingLossAtALowRateMakesAPeerSlow(t *testing.T) {
	for _, test := range []struct {
		name                                             string
		acknowledgedSize, retransmittedSize, backlogSize int64 // In each sample.
		linkRate                                         float64
		duration                                         time.Duration
		isSlow                                           bool
	}{
		{"slow and lossy", 20e3, 10e3, 1e6, gigabit, 500 * time.Millisecond, true},
		{"brief loss", 20e3, 10e3, 1e6, gigabit, 200 * time.Millisecond, false},
		{"brief loss without a backlog", 20e3, 10e3, 50e3, gigabit, 600 * time.Millisecond, false},
		{"lasting loss without a backlog", 20e3, 10e3, 50e3, gigabit, time.Second, true},
		{"delay without loss", 20e3, 0, 1e6, gigabit, time.Minute, false},
		{"random loss", 100e3, 2e3, 1e6, gigabit, time.Minute, false},
		{"fast and lossy", 1e6, 2e5, 1e7, gigabit, time.Minute, false},
		{"cut off", 0, 10e3, 1e6, gigabit, time.Minute, false},
		{"an equal share of 100 Mbit/s", 75e3, 40e3, 1e6, 0.1 * gigabit, time.Minute, false},
		{"an equal share of 200 Mbit/s", 160e3, 80e3, 2e6, maxGain * 0.2 * gigabit, time.Minute, false},
	} {
		var limit peerLimit
		var meter lossMeter
		delivery := Delivery{AcknowledgedSize: test.acknowledgedSize, RetransmittedSize: test.retransmittedSize, BacklogSize: test.backlogSize}
		for range test.duration / SampleInterval {
			limit.addSample(meter.addSample(delivery, testQueueLimit), pathState{}, test.linkRate)
		}
		if limit.isSlow() != test.isSlow || limit.appliesTo(Round) != test.isSlow {
			t.Errorf("%s: the limit's rate is %g, expected isSlow = %t", test.name, limit.rate, test.isSlow)
		}
	}
}

func TestFastPeerRecoversSoonFromABriefOverflow(t *testing.T) {
	for _, linkRate := range []float64{0.1 * gigabit, gigabit} {
		var limit peerLimit
		for !limit.isSlow() {
			limit.addSample(pathState{deliveredRate: linkRate / 100, lossFraction: 0.5}, pathState{}, linkRate)
		}
		for range 1600 * time.Millisecond / SampleInterval {
			limit.hasDelayedWrite = true
			limit.addSample(pathState{deliveredRate: 0.6 * limit.rate}, pathState{}, linkRate)
		}
		if limit.isSlow() {
			t.Errorf("link rate %g: lists are limited to %g after 1.6 s without a queue, expected no limit", linkRate, limit.rate)
		}
	}
}

// The peer takes too much to count as slow, and the loss has stalled the readings of its clock.
func TestSlowSenderYieldsToTheLossOfASlowPeer(t *testing.T) {
	const linkRate = 0.03 * gigabit
	var limit peerLimit
	for range time.Second / SampleInterval {
		limit.addSample(pathState{deliveredRate: linkRate / 2, lossFraction: 0.25, hasNewLoss: true}, pathState{}, linkRate)
	}
	if limit.rate != linkRate/maxPeerDivisor {
		t.Errorf("the limit's rate is %g, expected %g", limit.rate, linkRate/maxPeerDivisor)
	}
}
