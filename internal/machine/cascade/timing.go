package cascade

import (
	"time"

	"petrel.example/petrel/internal/machine/cascade/sources"
)

const (
	// The stall timeout and the shortest step are these fractions of the failure detector's timeout.
	stallDivisor   = 4
	minStepDivisor = 6
	// proofStepCount is the time for a proof, which shares the cores with the verification.
	proofStepCount = 2
	// minBudgetTurnCount keeps the budgets of a small roster long enough for a busy machine.
	minBudgetTurnCount = 5
)

// timing holds the two durations from which every wait of a round is derived.
type timing struct {
	// step is the time for one list to cross a link, or for one shuffle, whichever is longer.
	step time.Duration
	// stall is the total delay after which a source of downloads is replaced.
	stall         time.Duration
	maxFaultCount int
	isLate        bool // See late.go.
}

func (t timing) getStatusInterval() time.Duration {
	if t.isLate {
		return lateStatusInterval
	}
	return statusInterval
}

// getImplicitComplaintCharge returns the charge above which a shuffler counts as complaining. A malicious
// one may complain to only some operators.
func (t timing) getImplicitComplaintCharge() time.Duration {
	if t.isLate {
		return 0
	}
	return t.getBudget() / 2
}

// getBroadcastTime returns the time for copyCount copies of a list at the measured link rate.
func (t timing) getBroadcastTime(copyCount int) time.Duration {
	return time.Duration(minRateFraction * float64(copyCount) * float64(t.step))
}

// getTurn returns the longest time that one faulty source can waste.
func (t timing) getTurn() time.Duration { return t.step + t.stall }

// getBudget lets an honest shuffler try every faulty source, and then an honest one.
func (t timing) getBudget() time.Duration {
	return time.Duration(max(t.maxFaultCount+1, minBudgetTurnCount)) * t.getTurn()
}

// getQueueTime returns how long a sender may need for the other recipients of a broadcast file.
func (t timing) getQueueTime() time.Duration { return time.Duration(t.maxFaultCount) * t.step / 2 }

// updateTiming uses only what a quorum has achieved, or this operator itself. So an evenly slow
// network gets long waits, and no minority can extend them.
func (r *round) updateTiming() {
	timeout, growth := max(r.peers.GetTimeout(), r.env.Network.MaxMessageDelay, stallDivisor*r.roundTrip), r.history.growth
	quorumShuffleTime := r.stragglers.getQuorumShuffleTime(r.input.RowCount)
	minStep := max(timeout/minStepDivisor, quorumShuffleTime, r.work.initialStep)
	step, copyCount := max(minStep, r.stragglers.probes.getListTime(r.input.RowCount), r.work.getStep()), r.env.OperatorCount()-1
	isLate := r.isLate(minStep)
	if isLate {
		step, copyCount = min(step, MaxLateStep), copyCount-r.exclusions.excluded.Len()
	}
	previous := r.timing
	r.timing = timing{step: growth * step, stall: growth * timeout / stallDivisor, maxFaultCount: getMaxFaultCount(r.env), isLate: isLate}
	if isLate && !previous.isLate && previous.getTurn() > r.timing.getTurn() {
		r.budgets.scaleCharges(float64(r.timing.getTurn()) / float64(previous.getTurn()))
	}

	r.updateUnreachable()
	avoided := r.unreachable
	avoided.Add(r.env.Self)
	r.downloads.selector.Advance(r.env.Uptime, sources.Timing{Transfer: r.timing.step, Queue: r.timing.getQueueTime(), Stall: r.timing.stall,
		ListCopy: r.timing.getBroadcastTime(1), ListBroadcast: r.timing.getBroadcastTime(copyCount), IsLate: isLate}, avoided)
}
