package congestion

import (
	"testing"
	"time"
)

func TestDelayMeterSeparatesTheDirections(t *testing.T) {
	const ms = time.Millisecond
	var meter DelayMeter
	now, clockOffset := time.Second, time.Hour
	expectDelay := func(outgoing, incoming time.Duration, expected Delay) {
		t.Helper()
		meter.AddReading(now, now+outgoing+clockOffset, now+outgoing+incoming)
		if delay, isKnown := meter.CollectDelay(now); !isKnown || delay != expected {
			t.Errorf("delay %v at %v, expected %v", delay, now, expected)
		}
		now += time.Second
	}
	expectDelay(30*ms, 50*ms, Delay{})
	expectDelay(130*ms, 50*ms, Delay{Outgoing: 100 * ms})
	expectDelay(50*ms, 350*ms, Delay{20 * ms, 300 * ms})

	// The peer restarts. No clock can show more delay than the round trip has.
	clockOffset = 2 * time.Hour
	expectDelay(30*ms, 60*ms, Delay{Outgoing: 10 * ms})
	expectDelay(30*ms, 50*ms, Delay{})
	expectDelay(30*ms, 60*ms, Delay{Incoming: 10 * ms})

	// The route becomes longer.
	now += baseLifetime
	expectDelay(90*ms, 50*ms, Delay{Outgoing: 60 * ms})
	now += baseLifetime
	expectDelay(90*ms, 50*ms, Delay{})
}
