package cascade

import (
	"slices"
	"time"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/cascade/job"
)

// Relays and resumed downloads make the usual round fast, but malicious operators can use them to cause
// delays that are attributed to nobody. A late round disables both, so that GetMixBound holds.

const (
	// LateRoundAge is the time from the cutoff after which a round is late.
	LateRoundAge = 20 * time.Second
	// MaxLateStep limits the step of a late round, which peers could lengthen by slowing probes and causing work.
	MaxLateStep = 470 * time.Millisecond
	// lateStatusInterval replaces statusInterval in a late round.
	lateStatusInterval = 100 * time.Millisecond
	// No stage takes maxStageBudgetCount budgets under the assumptions of GetMixBound.
	maxStageBudgetCount = 5
)

// isLate exempts a round for which MaxLateStep is too short even at the full measured speed. Large rounds
// and slow networks reach LateRoundAge without a fault, and need relays. Peers cannot lengthen minStep.
func (r *round) isLate(minStep time.Duration) bool {
	step := max(minStep, r.stragglers.probes.getShortestListTime(r.input.RowCount))
	return r.history.growth == 1 && minRateFraction*float64(step) <= float64(MaxLateStep) && r.env.Wall.Sub(r.env.Network.Cutoff(r.number)) >= LateRoundAge
}

// ReportDelayers names the operators that have delayed the agreement on a round. If that round
// is late, they are accused, so that no operator can delay both its decision and its mix.
func (c *Cascade) ReportDelayers(number uint64, delayers machine.OperatorSet) {
	if r := c.findRound(number); r != nil {
		r.delayers = delayers
	}
}

// offerLateFile puts the shufflers' copies of file before those of excluded operators.
func (r *round) offerLateFile(file job.File) {
	if r.timing.isLate {
		r.work.offerFile(file, job.UrgencyLateCopy, r.attempt.order...)
	}
}

// listEligibleHolders returns the peers that may be asked for another operator's file, in order of preference.
// An excluded operator can be the only honest holder. It then accuses nobody, so it is asked in the end.
func (r *round) listEligibleHolders() []int {
	if !r.timing.isLate || r.attempt.sinceLastStage.getElapsed(r.budgets.now) > maxStageBudgetCount*r.timing.getBudget() {
		return r.attempt.predecessors
	}
	return slices.DeleteFunc(slices.Clone(r.attempt.predecessors), r.attempt.excluded.Contains)
}
