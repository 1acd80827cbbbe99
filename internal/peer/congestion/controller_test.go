package congestion

import (
	"testing"
	"time"
)

const (
	gigabit        = 125e6
	testQueueLimit = 50 * time.Millisecond
	slowPeer       = 9
)

// testController belongs to one of nine operators that has nothing to send.
type testController struct {
	*Controller
	now time.Time
}

func newTestController() *testController {
	return &testController{NewController(9, 4), time.Unix(0, 0)}
}

func (c *testController) addMeasurement(measurement Measurement) {
	c.now = c.now.Add(SampleInterval)
	c.AddSample(c.now, measurement, Demand{})
}

// newReports returns the reports of slowPeer, and of others whose links have capacity.
func newReports(capacity, receivedRate float64) map[int]Report {
	reports := map[int]Report{slowPeer: {Capacity: uint64(receivedRate), ReceivedRate: uint64(receivedRate)}}
	for peer := 2; peer < slowPeer; peer++ {
		reports[peer] = Report{Capacity: uint64(capacity), ReceivedRate: 1}
	}
	return reports
}

// addSamples repeats one delivery to slowPeer for duration, and reports whether its lists are then limited.
func addSamples(controller *testController, duration time.Duration, delivery Delivery, reports map[int]Report) bool {
	for range duration / SampleInterval {
		controller.addMeasurement(Measurement{Deliveries: map[int]Delivery{slowPeer: delivery}, Delays: map[int]Delay{slowPeer: {Outgoing: testQueueLimit}}, Reports: reports})
	}
	return controller.rates.Peers[slowPeer].Pacing > 0 || controller.rates.Peers[slowPeer].IsSlow
}

func newDelivery(acknowledgedSize, retransmittedSize, backlogSize int64) Delivery {
	return Delivery{AcknowledgedSize: acknowledgedSize, RetransmittedSize: retransmittedSize, BacklogSize: backlogSize}
}

var lossyDelivery = newDelivery(20e3, 10e3, 1e6)

func TestLossWithoutAQueueMakesNoPeerSlow(t *testing.T) {
	for _, isClockStalled := range []bool{false, true} {
		controller, delivery := newTestController(), lossyDelivery
		delivery.IsClockStalled = isClockStalled
		for range time.Second / SampleInterval {
			controller.addMeasurement(Measurement{Deliveries: map[int]Delivery{slowPeer: delivery}, Reports: newReports(gigabit, 3e6)})
		}
		if controller.rates.Peers[slowPeer].IsSlow != isClockStalled {
			t.Errorf("IsClockStalled is %t, but IsSlow is %t", isClockStalled, !isClockStalled)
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
		controller := newTestController()
		if isSlow := addSamples(controller, test.duration, test.delivery, newReports(gigabit, test.receivedRate)); isSlow != test.isSlow {
			t.Errorf("%s: isSlow is %t, expected %t", test.name, isSlow, test.isSlow)
		}
		if addSamples(controller, SampleInterval, test.delivery, newReports(gigabit, gigabit)) {
			t.Errorf("%s: the peer is slow after it has reported a high rate", test.name)
		}
	}
}

func TestIdlePeerStopsBeingSlow(t *testing.T) {
	controller, reports := newTestController(), newReports(gigabit, 3e6)
	wasSlow := addSamples(controller, time.Second, lossyDelivery, reports)
	for range slowPeerLifetime/SampleInterval + 1 {
		controller.addMeasurement(Measurement{Deliveries: map[int]Delivery{slowPeer: {}}, Reports: reports})
	}
	if isSlow := controller.rates.Peers[slowPeer].IsSlow; !wasSlow || isSlow {
		t.Errorf("isSlow is %t after the loss and %t after slowPeerLifetime, expected true and false", wasSlow, isSlow)
	}
}

func TestEndOfAPartitionIsNoOverflow(t *testing.T) {
	controller, reports := newTestController(), newReports(gigabit, 3e6)
	if addSamples(controller, time.Second, newDelivery(0, 10e3, 1e6), reports) || addSamples(controller, partitionResendDuration, lossyDelivery, reports) {
		t.Error("the peer is slow while TCP resends what the partition has dropped")
	}
	if !addSamples(controller, lossDuration, lossyDelivery, reports) {
		t.Error("the peer is not slow although the loss has continued")
	}
}

func TestCatchUpAfterARestartStartsSlowlyAndIgnoresBusyCores(t *testing.T) {
	controller := newTestController()
	limit := &controller.peerLimits[slowPeer]
	if addSamples(controller, SampleInterval, Delivery{HasRestarted: true}, nil) || limit.rate == 0 || limit.rate > 2*minPeerRate {
		t.Errorf("the limit is %+v, expected about %d for all but batches and lists", limit, minPeerRate)
	}
	if addSamples(controller, 2*time.Second, Delivery{}, nil); limit.rate < gigabit/maxPeerDivisor {
		t.Errorf("the rate is %g after 2 s of delay without loss, expected at least %g", limit.rate, gigabit/maxPeerDivisor)
	}
}

func TestEvenlySlowNetworkLimitsNoPeer(t *testing.T) {
	receivedRate := 8 * float64(lossyDelivery.AcknowledgedSize) / SampleInterval.Seconds()
	for capacity, expected := range map[float64]bool{gigabit: true, 0.1 * gigabit: false, 0.2 * gigabit: false} {
		controller := newTestController()
		if isSlow := addSamples(controller, 2*time.Second, lossyDelivery, newReports(capacity, receivedRate)); isSlow != expected {
			t.Errorf("a quorum has the capacity %g: isSlow is %t, expected %t", capacity, isSlow, expected)
		}
	}
}

// The peer takes too much to count as slow, and the loss has stalled the readings of its clock.
func TestSlowSenderYieldsToTheLossOfASlowPeer(t *testing.T) {
	const linkRate = 0.03 * gigabit
	var limit peerLimit
	for range time.Second / SampleInterval {
		limit.addSample(pathState{deliveredRate: linkRate / 2, lossFraction: 0.25, hasNewLoss: true}, pathState{}, PeerDemand{}, linkRate, linkRate)
	}
	if limit.rate != linkRate/maxPeerDivisor {
		t.Errorf("the limit's rate is %g, expected %g", limit.rate, linkRate/maxPeerDivisor)
	}
}

func TestMinorityCannotMakeTheLinkCongested(t *testing.T) {
	for stalledCount, expected := range map[int]bool{4: false, 5: true} {
		controller, measurement := newTestController(), Measurement{Deliveries: map[int]Delivery{}}
		for peer := 1; peer <= 8; peer++ {
			if measurement.Deliveries[peer] = (Delivery{}); peer <= stalledCount {
				measurement.Deliveries[peer] = Delivery{BatchBacklogSize: 64 << 20}
			}
		}
		if controller.addMeasurement(measurement); controller.rates.IsCongested != expected {
			t.Errorf("%d peers take no batches: IsCongested is %t, expected %t", stalledCount, !expected, expected)
		}
	}
}

func TestBacklogFromBeforeAThrottleIsPacedAndCongestsOnlyAnOutlier(t *testing.T) {
	const capacity = 0.03 * gigabit
	for peerCapacity, isCongestionExpected := range map[float64]bool{gigabit: true, capacity: false} {
		controller := newTestController()
		repeatSample := func(delivery Delivery, delay time.Duration) {
			measurement := Measurement{AcknowledgedSize: 8 * delivery.AcknowledgedSize, Deliveries: map[int]Delivery{}, Delays: map[int]Delay{}, Reports: newReports(peerCapacity, peerCapacity)}
			for peer := 2; peer <= 9; peer++ {
				measurement.Deliveries[peer], measurement.Delays[peer] = delivery, Delay{Outgoing: delay}
			}
			for range lossSampleCount {
				controller.addMeasurement(measurement)
			}
		}
		repeatSample(lossyDelivery, testQueueLimit)
		if rate := controller.rates.Peers[2].Pacing; rate == 0 || 8*rate > capacity || controller.rates.IsCongested != isCongestionExpected {
			t.Errorf("peers of capacity %g: pacing rate %g and IsCongested %t, expected a share of %g and %t", peerCapacity, rate, controller.rates.IsCongested, capacity, isCongestionExpected)
		}
		if repeatSample(Delivery{}, 0); controller.rates.Peers[2].Pacing != 0 || controller.rates.IsCongested {
			t.Errorf("peers of capacity %g: the link is paced or congested without a backlog", peerCapacity)
		}
	}
}
