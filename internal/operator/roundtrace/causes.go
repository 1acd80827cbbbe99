package roundtrace

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/machine/agreement"
	"petrel.example/petrel/internal/machine/cascade/timeline"
)

const (
	// minDelay is the shortest delay that a round stores.
	minDelay = 100 * time.Millisecond
	// maxTickGap is the longest time between two calls of ObserveState that is no pause.
	maxTickGap     = time.Second
	maxPeriodCount = 1024
)

// Causes explains why rounds were late, and why operators were left out. It is safe
// for concurrent use. The zero value is ready.
type Causes struct {
	mutex                 sync.Mutex
	startTime, observedAt time.Time // Of the first and the last ObserveState.
	periods               []period  // The last maxPeriodCount.
	publishedAt           time.Time // Of the last published round.
	skipReasons           map[skipKey]wire.SkipReason
}

// period is a time in which this operator could not work on any round.
type period struct {
	cause      wire.DelayCause
	start, end time.Time
}

type skipKey struct {
	round    uint64
	operator int
}

// ObserveState records the time since its last call. reason is empty while the operator is ready.
func (c *Causes) ObserveState(now time.Time, reason wire.UnreadyReason) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.startTime = cmp.Or(c.startTime, now)
	next := period{wire.DelayCause(reason), cmp.Or(c.observedAt, now), now}
	c.observedAt = now
	if now.Sub(next.start) > maxTickGap {
		next.cause = wire.DelayPaused
	}
	switch last := len(c.periods) - 1; {
	case next.cause == "":
	case last >= 0 && c.periods[last].cause == next.cause && c.periods[last].end.Equal(next.start):
		c.periods[last].end = now
	default:
		c.periods = append(c.periods[max(0, len(c.periods)+1-maxPeriodCount):], next)
	}
}

// AddSkipReason keeps the first reason for operator in round, except that evidence replaces any other.
func (c *Causes) AddSkipReason(round uint64, operator int, reason wire.SkipReason) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.skipReasons == nil {
		c.skipReasons = map[skipKey]wire.SkipReason{}
	}
	if key := (skipKey{round, operator}); c.skipReasons[key] == "" || reason == wire.SkipMisbehaved {
		c.skipReasons[key] = reason
	}
}

// GetSkipReason returns the reason that AddSkipReason has kept, or else wire.SkipAccused.
func (c *Causes) GetSkipReason(round uint64, operator int) wire.SkipReason {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return cmp.Or(c.skipReasons[skipKey{round, operator}], wire.SkipAccused)
}

// FinishThrough forgets the rounds up to lastRound, which was published at publishedAt.
func (c *Causes) FinishThrough(lastRound uint64, publishedAt time.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.publishedAt = publishedAt
	for key := range c.skipReasons {
		if key.round <= lastRound {
			delete(c.skipReasons, key)
		}
	}
}

// ListDelays returns the delays of a round between cutoff and now, the longest first.
func (c *Causes) ListDelays(cutoff, now time.Time, events []wire.Event) (delays []wire.Delay) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	durations := map[wire.Delay]time.Duration{}
	addPeriod := func(p period, operator int) {
		durations[wire.Delay{Cause: p.cause, Operator: operator}] += max(0, min(p.end.Sub(cutoff), now.Sub(cutoff))-max(p.start.Sub(cutoff), 0))
	}
	addPeriod(period{wire.DelayNotRunning, cutoff, c.startTime}, 0)
	addPeriod(period{wire.DelayEarlierRound, cutoff, c.publishedAt}, 0)
	for _, p := range c.periods {
		addPeriod(p, 0)
	}
	for _, wait := range listWaits(cutoff, events) {
		// A wait is not the peer's fault while this operator was unready or paused.
		for _, p := range c.periods {
			if p.end.After(wait.start) && p.start.Before(wait.end) {
				wait.start = p.end
			}
		}
		addPeriod(wait.period, wait.operator)
	}
	for delay, duration := range durations {
		if duration >= minDelay {
			delay.Seconds = duration.Round(time.Millisecond).Seconds()
			delays = append(delays, delay)
		}
	}
	slices.SortFunc(delays, func(a, b wire.Delay) int {
		return cmp.Or(cmp.Compare(b.Seconds, a.Seconds), cmp.Compare(a.Cause, b.Cause), cmp.Compare(a.Operator, b.Operator))
	})
	return delays
}

type wait struct {
	period
	operator int
}

// listWaits returns the waits that a timeout has ended. Each starts at the last progress before it.
func listWaits(cutoff time.Time, events []wire.Event) (waits []wait) {
	progressTime := cutoff
	for _, event := range events {
		switch event.Name {
		case agreement.EventSealDelayed:
			isSealed := func(later wire.Event) bool { return later.Name == agreement.EventSealed }
			end := event.Time
			if index := slices.IndexFunc(events, isSealed); index >= 0 {
				end = events[index].Time
			}
			waits = append(waits, wait{period{wire.DelayMissingBatch, progressTime, end}, event.Operator})
			continue
		case agreement.EventViewChanged:
			waits = append(waits, wait{period{wire.DelayViewChange, progressTime, event.Time}, 0})
		case timeline.EventSkipped:
			waits = append(waits, wait{period{wire.DelayExclusion, progressTime, event.Time}, event.Operator})
		case agreement.EventClosed, agreement.EventSealed, timeline.EventInputOpened, timeline.EventShuffled, timeline.EventProved:
		default:
			continue
		}
		progressTime = event.Time
	}
	return waits
}
