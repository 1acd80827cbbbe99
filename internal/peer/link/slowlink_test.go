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
	link                                *testLink
	window                              *semaphore.Weighted // In bytes.
	deliveredSize                       *atomic.Int64
	acknowledgedSize, retransmittedSize atomic.Int64
}

func (c *lossyConnection) Write(data []byte) (int, error) {
	if err := c.window.Acquire(c.link.t.Context(), int64(len(data))); err != nil {
		return 0, err
	}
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
		c.window.Release(int64(size))
	})
}

// startSenders lets eight operators with fast links send to slowPeer without end. It returns the count of delivered bytes.
func (l *testLink) startSenders(class Class) *atomic.Int64 {
	deliveredSize, data := new(atomic.Int64), make([]byte, testWriteSize)
	for sender := 1; sender < slowPeer; sender++ {
		connection := &lossyConnection{link: l, window: semaphore.NewWeighted(1 << 20), deliveredSize: deliveredSize}
		scheduler := NewScheduler(Config{Self: sender, OperatorCount: slowPeer, Measure: func() Measurement {
			delay := l.queueBytes(0)
			time.AfterFunc(delay+testRoundTrip, func() { l.reportedDelay.Store(int64(delay)) })
			return Measurement{
				Delays:     map[int]Delay{slowPeer: {Outgoing: time.Duration(l.reportedDelay.Load())}},
				Deliveries: map[int]Delivery{slowPeer: {connection.acknowledgedSize.Swap(0), connection.retransmittedSize.Swap(0)}},
			}
		}})
		go scheduler.MeasureCapacity(l.t.Context())
		go func() {
			for flow := (Flow{scheduler, slowPeer, class}); l.t.Context().Err() == nil; {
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
			time.Sleep(6 * time.Second) // The limits start after 2 s, and the eight windows drain in under 3 s.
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
			l.routerMutex.Lock()
			l.capacity = gigabit
			l.routerMutex.Unlock()
			l.expectShare(deliveredSize, slowLinkLifetime, 0.7)
		})
	}
}

func TestOnlyLastingLossAtALowRateStartsTheLimit(t *testing.T) {
	for _, test := range []struct {
		name     string
		delivery Delivery // In each sample.
		duration time.Duration
		isActive bool
	}{
		{"slow and lossy", Delivery{20e3, 10e3}, 2 * time.Second, true},
		{"brief loss", Delivery{20e3, 10e3}, time.Second, false},
		{"delay without loss", Delivery{20e3, 0}, time.Minute, false},
		{"random loss", Delivery{100e3, 2e3}, time.Minute, false},
		{"fast and lossy", Delivery{1e6, 2e5}, time.Minute, false},
		{"cut off", Delivery{0, 10e3}, time.Minute, false},
	} {
		var limit slowLinkLimit
		for range test.duration / SampleInterval {
			limit.addSample(testQueueLimit, test.delivery)
		}
		if limit.isActive() != test.isActive {
			t.Errorf("%s: the limit's rate is %g, expected active = %t", test.name, limit.rate, test.isActive)
		}
	}
}

func TestEvenlySlowNetworkLimitsNoPeer(t *testing.T) {
	for ownRate, isLimitExpected := range map[float64]bool{gigabit: true, 0.1 * gigabit: false, maxGain * 0.2 * gigabit: false} {
		scheduler := NewScheduler(Config{Self: 1, OperatorCount: slowPeer})
		scheduler.rate = ownRate
		for range 2 * time.Second / SampleInterval {
			scheduler.updateSlowLinks(Measurement{Deliveries: map[int]Delivery{slowPeer: {20e3, 10e3}}}, 0)
		}
		if rate := scheduler.GetPacingRate(slowPeer); (rate > 0) != isLimitExpected {
			t.Errorf("own rate %g: the peer's rate is %d, expected a limit = %t", ownRate, rate, isLimitExpected)
		}
	}
}
