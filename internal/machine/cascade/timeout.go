package cascade

import "time"

// The round has one timeout: for control messages, plus one list transfer, plus computation.
const (
	baseTimeout = 2500 * time.Millisecond
	// transferTimePerRow moves one list at 85 Mbit/s, or eight at 700 Mbit/s.
	transferTimePerRow = 30 * time.Microsecond
	// A peer may compute slowdownFactor times as slowly as this operator.
	slowdownFactor = 3
	// decodesPerStep is the cost of a proof, or of a shuffle with its pads, in decodings of one list.
	decodesPerStep = 6
	// The timeout doubles with each epoch, up to maxDoublingCount times.
	maxDoublingCount = 2
)

// How many timeouts each wait takes before this operator accuses a peer.
const (
	recordTimeoutCount = 1
	// A file gets one timeout at its origin, and one at another holder.
	fileTimeoutCount = 2
	// A relayed list also gets one at the relay.
	listTimeoutCount = 3
)

// progressClock measures the waits of a round.
type progressClock struct {
	// clock runs only while peers can be expected to make progress.
	clock      time.Duration
	decodeTime time.Duration // Of one list on this machine.
	longestJob time.Duration // Of the local jobs whose duration no peer influences.
	// quorumProofTime is how long the proofs of a quorum took to arrive, in the latest chain.
	quorumProofTime time.Duration
	filesCheckedAt  time.Duration
}

func (r *round) advanceClock(elapsed time.Duration) {
	// Before the decision, a peer may not have seen this input set.
	if r.isDecided && !r.input.List.IsZero() && r.hasQuorum() && r.env.Uptime >= r.graceEndsAt {
		r.clock += elapsed
	}
	for _, t := range r.tasks {
		if t.state == taskRunning {
			r.observeJobDuration(t)
		}
	}
}

// observeJobDuration extends the timeout while local jobs are slow, so that an
// evenly overloaded network excludes nobody.
func (r *round) observeJobDuration(t *task) {
	if t.key.kind == proveTask || t.key.kind == preloadTask && t.key.file.Operator == 0 {
		r.longestJob = max(r.longestJob, r.env.Uptime-t.startedAt)
	}
}

// getMessageTimeout is enough for a record to reach this operator through a relay.
func (r *round) getMessageTimeout() time.Duration {
	return max(baseTimeout, 2*r.env.Network.MaxMessageDelay+statusInterval)
}

func (r *round) getTimeout() time.Duration {
	timeout := r.getMessageTimeout() +
		transferTimePerRow*time.Duration(r.input.RowCount) +
		slowdownFactor*max(decodesPerStep*r.decodeTime, r.longestJob)
	return timeout << min(r.epoch, maxDoublingCount)
}

// hasWaited reports whether timeoutCount timeouts have passed since start, on the progress clock.
func (r *round) hasWaited(start time.Duration, timeoutCount int) bool {
	return r.clock-start > time.Duration(timeoutCount)*r.getTimeout()
}

// stopwatch remembers when a wait began.
type stopwatch struct {
	isStarted bool
	startedAt time.Duration
}

// getStart returns the value of now at the first call.
func (s *stopwatch) getStart(now time.Duration) time.Duration {
	if !s.isStarted {
		s.isStarted, s.startedAt = true, now
	}
	return s.startedAt
}
