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

// newReports returns the reports of slowPeer, and of others whose links have capacity.
func newReports(capacity, receivedRate float64) map[int]Report {
	reports := map[int]Report{slowPeer: {uint64(receivedRate), uint64(receivedRate)}}
	for peer := 2; peer < slowPeer; peer++ {
		reports[peer] = Report{uint64(capacity), 1}
	}
	return reports
}

// startSenders lets eight operators with fast links send to slowPeer without end. It returns the count of delivered bytes.
func (l *testLink) startSenders(class Class) *atomic.Int64 {
	deliveredSize, data := new(atomic.Int64), make([]byte, testWriteSize)
	// The receiver reports the rate that it measures, which the senders' limits keep below its capacity.
	var measuredSize int64
	receiver := NewScheduler(Config{Self: slowPeer, OperatorCount: slowPeer, Measure: func() Measurement {
		size := deliveredSize.Load() - measuredSize
		measuredSize += size
		return Measurement{ReceivedSize: size}
	}})
	go receiver.MeasureCapacity(l.t.Context())
	for sender := 1; sender < slowPeer; sender++ {
		connection := &lossyConnection{link: l, window: semaphore.NewWeighted(1 << 20), deliveredSize: deliveredSize}
		scheduler := NewScheduler(Config{Self: sender, OperatorCount: slowPeer, Measure: func() Measurement {
			return Measurement{
				Delays:     map[int]Delay{slowPeer: l.measureDelay()},
				Deliveries: map[int]Delivery{slowPeer: connection.collectDelivery()},
				Reports:    newReports(gigabit, float64(receiver.GetReport().ReceivedRate)),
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

// addSamples repeats one delivery to slowPeer for duration, and reports whether its lists are then limited.
func addSamples(scheduler *Scheduler, duration time.Duration, delivery Delivery, reports map[int]Report) bool {
	for range duration / SampleInterval {
		scheduler.addMeasurement(Measurement{Deliveries: map[int]Delivery{slowPeer: delivery}, Delays: map[int]Delay{slowPeer: {Outgoing: testQueueLimit}}, Reports: reports})
	}
	return scheduler.GetPacingRate(slowPeer) > 0 || scheduler.peerLimits[slowPeer].appliesTo(Round)
}

func newDelivery(acknowledgedSize, retransmittedSize, backlogSize int64) Delivery {
	return Delivery{AcknowledgedSize: acknowledgedSize, RetransmittedSize: retransmittedSize, BacklogSize: backlogSize}
}

var lossyDelivery = newDelivery(20e3, 10e3, 1e6)

func TestLossWithoutAQueueMakesNoPeerSlow(t *testing.T) {
	for _, isClockStalled := range []bool{false, true} {
		scheduler, delivery := NewScheduler(Config{Self: 1, OperatorCount: slowPeer}), lossyDelivery
		delivery.IsClockStalled = isClockStalled
		for range time.Second / SampleInterval {
			scheduler.addMeasurement(Measurement{Deliveries: map[int]Delivery{slowPeer: delivery}, Reports: newReports(gigabit, 3e6)})
		}
		if scheduler.HasSlowPeer() != isClockStalled {
			t.Errorf("IsClockStalled is %t, but HasSlowPeer is %t", isClockStalled, !isClockStalled)
		}
	}
}

func TestOnlyLastingLossAtALowRateStartsTheLimit(t *testing.T) {
	for _, test := range []struct {
		name         string
		delivery     Delivery // In each sample.
		receivedRate float64
		duration     time.Duration
		isSlow       bool
	}{
		{"slow and lossy", lossyDelivery, 3e6, 300 * time.Millisecond, true},
		{"brief loss", lossyDelivery, 3e6, 150 * time.Millisecond, false},
		{"brief loss without a backlog", newDelivery(20e3, 10e3, 50e3), 3e6, 300 * time.Millisecond, false},
		{"lasting loss without a backlog", newDelivery(20e3, 10e3, 50e3), 3e6, time.Second, true},
		{"delay without loss", newDelivery(20e3, 0, 1e6), 3e6, time.Minute, false},
		{"random loss", newDelivery(100e3, 2e3, 1e6), 3e6, time.Minute, false},
		{"cut off", newDelivery(0, 10e3, 1e6), 3e6, time.Minute, false},
		{"a fast link that other senders fill", lossyDelivery, gigabit, time.Minute, false},
		{"fast and lossy, with a stale report", newDelivery(1e6, 2e5, 1e7), 3e6, time.Minute, false},
		{"no report", lossyDelivery, 0, time.Minute, false},
	} {
		scheduler := NewScheduler(Config{Self: 1, OperatorCount: slowPeer})
		if isSlow := addSamples(scheduler, test.duration, test.delivery, newReports(gigabit, test.receivedRate)); isSlow != test.isSlow {
			t.Errorf("%s: isSlow is %t, expected %t", test.name, isSlow, test.isSlow)
		}
		if addSamples(scheduler, SampleInterval, test.delivery, newReports(gigabit, gigabit)) {
			t.Errorf("%s: the peer is slow after it has reported a high rate", test.name)
		}
	}
}

func TestIdlePeerStopsBeingSlow(t *testing.T) {
	scheduler, reports := NewScheduler(Config{Self: 1, OperatorCount: slowPeer}), newReports(gigabit, 3e6)
	wasSlow := addSamples(scheduler, time.Second, lossyDelivery, reports)
	for range slowPeerLifetime/SampleInterval + 1 {
		scheduler.addMeasurement(Measurement{Deliveries: map[int]Delivery{slowPeer: {}}, Reports: reports})
	}
	if isSlow := scheduler.HasSlowPeer(); !wasSlow || isSlow {
		t.Errorf("isSlow is %t after the loss and %t after slowPeerLifetime, expected true and false", wasSlow, isSlow)
	}
}

func TestEndOfAPartitionIsNoOverflow(t *testing.T) {
	scheduler, reports := NewScheduler(Config{Self: 1, OperatorCount: slowPeer}), newReports(gigabit, 3e6)
	if addSamples(scheduler, time.Second, newDelivery(0, 10e3, 1e6), reports) || addSamples(scheduler, partitionResendDuration, lossyDelivery, reports) {
		t.Error("the peer is slow while TCP resends what the partition has dropped")
	}
	if !addSamples(scheduler, lossDuration, lossyDelivery, reports) {
		t.Error("the peer is not slow although the loss has continued")
	}
}

func TestCatchUpAfterARestartStartsSlowlyAndIgnoresBusyCores(t *testing.T) {
	scheduler := NewScheduler(Config{Self: 1, OperatorCount: slowPeer})
	limit := &scheduler.peerLimits[slowPeer]
	if addSamples(scheduler, SampleInterval, Delivery{HasRestarted: true}, nil) || limit.rate == 0 || limit.rate > 2*minPeerRate {
		t.Errorf("the limit is %+v, expected about %d for all but batches and lists", limit, minPeerRate)
	}
	if addSamples(scheduler, 2*time.Second, Delivery{}, nil); limit.rate < gigabit/maxPeerDivisor {
		t.Errorf("the rate is %g after 2 s of delay without loss, expected at least %g", limit.rate, gigabit/maxPeerDivisor)
	}
}

func TestEvenlySlowNetworkLimitsNoPeer(t *testing.T) {
	receivedRate := 8 * float64(lossyDelivery.AcknowledgedSize) / SampleInterval.Seconds()
	for capacity, expected := range map[float64]bool{gigabit: true, 0.1 * gigabit: false, 0.2 * gigabit: false} {
		scheduler := NewScheduler(Config{Self: 1, OperatorCount: slowPeer})
		if isSlow := addSamples(scheduler, 2*time.Second, lossyDelivery, newReports(capacity, receivedRate)); isSlow != expected {
			t.Errorf("a quorum has the capacity %g: isSlow is %t, expected %t", capacity, isSlow, expected)
		}
	}
}

// The peer takes too much to count as slow, and the loss has stalled the readings of its clock.
func TestSlowSenderYieldsToTheLossOfASlowPeer(t *testing.T) {
	const linkRate = 0.03 * gigabit
	var limit peerLimit
	for range time.Second / SampleInterval {
		limit.addSample(pathState{deliveredRate: linkRate / 2, lossFraction: 0.25, hasNewLoss: true}, pathState{}, linkRate, linkRate)
	}
	if limit.rate != linkRate/maxPeerDivisor {
		t.Errorf("the limit's rate is %g, expected %g", limit.rate, linkRate/maxPeerDivisor)
	}
}
