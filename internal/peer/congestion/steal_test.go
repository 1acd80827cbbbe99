package congestion

import (
	"testing"
	"time"
)

// runWithDelay gives controller 2 s in which each of peers takes 2 MB a second, behind delay.
func runWithDelay(controller *testController, peers []int, delay time.Duration, delivery Delivery, own, peer float64) {
	measurement := Measurement{
		Deliveries: map[int]Delivery{}, Delays: map[int]Delay{}, Reports: map[int]Report{},
		StolenTime: time.Duration(own * float64(SampleInterval)),
	}
	for index := 2; index <= 9; index++ {
		measurement.Deliveries[index], measurement.Delays[index] = Delivery{}, Delay{}
	}
	for _, index := range peers {
		measurement.AcknowledgedSize += delivery.AcknowledgedSize
		measurement.Deliveries[index], measurement.Delays[index] = delivery, Delay{Outgoing: delay}
		measurement.Reports[index] = Report{Capacity: gigabit, ReceivedRate: gigabit, StolenPercent: uint8(100 * peer)}
	}
	for range 2 * time.Second / SampleInterval {
		controller.addMeasurement(measurement)
	}
}

func TestStolenTimeLowersNoCapacity(t *testing.T) {
	for _, test := range []struct {
		name           string
		stolenFraction float64
		delay          time.Duration
		lostSize       int64
		isLowered      bool
	}{
		{"a queue", 0, 80 * time.Millisecond, 0, true},
		{"a queue on a quiet host", 0.03, 80 * time.Millisecond, 0, true},
		{"a busy host", 0.45, 80 * time.Millisecond, 0, false},
		{"a busy host, with a long delay and some loss", 0.45, 300 * time.Millisecond, 20e3, false},
		{"a busy host and a throttled link", 0.2, 300 * time.Millisecond, 100e3, true},
	} {
		controller := newTestController()
		delivery := newDelivery(100e3, test.lostSize, 0)
		runWithDelay(controller, []int{2, 3, 4, 5, 6, 7, 8, 9}, test.delay, delivery, test.stolenFraction, 0)
		if capacity := controller.rates.Report.Capacity; (capacity < InitialCapacity) != test.isLowered {
			t.Errorf("%s: the capacity is %d, expected isLowered to be %t", test.name, capacity, test.isLowered)
		}
	}
}

func TestStolenTimeOfAPeerStartsNoLimit(t *testing.T) {
	for stolenFraction, isLimitExpected := range map[float64]bool{0: true, 0.4: false} {
		controller := newTestController()
		runWithDelay(controller, []int{slowPeer}, 80*time.Millisecond, newDelivery(100e3, 0, 0), 0, stolenFraction)
		if limit := controller.rates.Peers[slowPeer].Limit; (limit > 0) != isLimitExpected {
			t.Errorf("stolen fraction %g: the limit is %g, expected one: %t", stolenFraction, limit, isLimitExpected)
		}
	}
}
