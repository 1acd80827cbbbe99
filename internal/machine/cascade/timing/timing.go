// Package timing derives every wait of a round from two durations, the step and the stall timeout.
package timing

import "time"

const (
	// PlanInterval is how often waits and suspicions are checked. Messages and results take effect at once.
	PlanInterval = 50 * time.Millisecond
	// StatusInterval is the longest time between two statuses of the active round.
	StatusInterval     = 500 * time.Millisecond
	lateStatusInterval = 100 * time.Millisecond

	// ProofStepCount is the time for a proof, which shares the cores with the verification.
	ProofStepCount = 2
	// DecodesPerStep is the cost of a proof, or of a shuffle with its pads, in decodings of one list.
	DecodesPerStep = 6
	// MinRateFraction is the part of the measured link rate at which a list may cross a link.
	MinRateFraction = 2.0 / 3
	// minBudgetTurnCount keeps the budgets of a small roster long enough for a busy machine.
	minBudgetTurnCount = 5
	// minShortBudget exceeds the whole budget of a small round, and the pauses of a busy machine.
	minShortBudget = 10 * time.Second
)

// Timing holds the clock and the durations of a round.
type Timing struct {
	Now ProgressTime
	// Step is the time for one list to cross a link, or for one shuffle, whichever is longer.
	Step time.Duration
	// Stall is the total delay after which a source of downloads is replaced.
	Stall         time.Duration
	MaxFaultCount int
	// IsLate selects the stricter rules from which the bound against malicious operators follows.
	IsLate bool
}

// GetStatusInterval returns the longest time between two statuses.
func (t Timing) GetStatusInterval() time.Duration {
	if t.IsLate {
		return lateStatusInterval
	}
	return StatusInterval
}

// GetImplicitComplaintCharge returns the charge above which a shuffler counts as complaining. A malicious
// one may complain to only some operators.
func (t Timing) GetImplicitComplaintCharge() time.Duration {
	if t.IsLate {
		return 0
	}
	return t.GetBudget() / 2
}

// GetBroadcastTime returns the time for copyCount copies of a list at the measured link rate.
func (t Timing) GetBroadcastTime(copyCount int) time.Duration {
	return time.Duration(MinRateFraction * float64(copyCount) * float64(t.Step))
}

// GetTurn returns the longest time that one faulty source can waste.
func (t Timing) GetTurn() time.Duration { return t.Step + t.Stall }

// GetBudget lets an honest shuffler try every faulty source, and then an honest one.
func (t Timing) GetBudget() time.Duration {
	return time.Duration(max(t.MaxFaultCount+1, minBudgetTurnCount)) * t.GetTurn()
}

// GetShortBudget replaces GetBudget for a delay that no faulty source explains. Five turns of a large round would
// cost more than a new attempt, and miss the deadline.
func (t Timing) GetShortBudget() time.Duration {
	return min(t.GetBudget(), max(t.GetTurn(), minShortBudget))
}

// GetQueueTime returns how long a sender may need for the other recipients of a broadcast file.
func (t Timing) GetQueueTime() time.Duration { return time.Duration(t.MaxFaultCount) * t.Step / 2 }
