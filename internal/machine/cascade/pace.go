package cascade

import (
	"slices"
	"time"
)

const (
	// A step times out after baseTimeout plus paceMultiplier times its expected duration.
	baseTimeout    = 2500 * time.Millisecond
	paceMultiplier = 3
	// maxHopPerRow bounds the hop duration that slow peers can make this operator expect.
	maxHopPerRow = 200 * time.Microsecond

	// A chain stops growing after extensionDeadline, which leaves a minute of P4's
	// three to decrypt. It scales up beyond extensionDeadlineWork shuffled rows.
	extensionDeadline     = 120 * time.Second
	extensionDeadlineWork = 9 * 60_000
)

// pace estimates how long one step takes in this round: a hop, a proof or a share.
type pace struct {
	hopEstimate time.Duration   // From the local machine and link.
	hops        []time.Duration // Observed, in ascending order.
	longestJob  time.Duration   // Of the local jobs that only compute.
}

func (p *pace) addHop(duration time.Duration) {
	index, _ := slices.BinarySearch(p.hops, duration)
	p.hops = slices.Insert(p.hops, index, duration)
}

// getStepDuration returns the expected duration of a step. Local jobs count
// while they run, so on an evenly overloaded cluster it grows with the delay.
func (r *round) getStepDuration() time.Duration {
	duration := max(r.pace.hopEstimate, r.pace.longestJob)
	if hops := r.pace.hops; len(hops) > 0 {
		duration = max(duration, min(hops[(len(hops)-1)/2], time.Second+maxHopPerRow*time.Duration(r.input.RowCount)))
	}
	for _, t := range r.tasks {
		if t.isComputeOnly() {
			duration = max(duration, r.env.Uptime-t.startedAt)
		}
	}
	return duration
}

func (r *round) getTimeout() time.Duration {
	return max(baseTimeout, 2*r.env.Network.MaxMessageDelay) + paceMultiplier*r.getStepDuration()
}

func (r *round) getExtensionDeadline() time.Duration {
	work := float64(r.env.OperatorCount() * r.input.RowCount)
	return time.Duration(float64(extensionDeadline) * max(1, work/extensionDeadlineWork))
}

// timer measures how long one thing has been awaited.
type timer[Key comparable] struct {
	key       Key
	startedAt time.Duration
}

// measure returns the time since the first of the consecutive calls with key.
func (t *timer[Key]) measure(key Key, now time.Duration) time.Duration {
	if t.key != key {
		t.key, t.startedAt = key, now
	}
	return now - t.startedAt
}
