package cascade

import (
	"slices"
	"time"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/cascade/exclusion"
	"petrel.example/petrel/internal/machine/cascade/recordlog"
	"petrel.example/petrel/internal/roundrecord"
)

// An operator withdraws from the first epoch if it needs over maxOwnRoundTime for the round, and a quorum is
// minQuorumSpeedup times as fast. A machine of the reference cluster needs that time for about maxRowsPerWorker rows.
// A pool with one worker at half speed delays a round by less than a shuffle is worth.
const (
	maxOwnRoundTime  = time.Minute
	minQuorumSpeedup = 3
)

// Without its input set, a shuffler cannot start, and neither can its successors. So its exclusion discards no work.
// Without only its input list, it can shuffle but not sign. From the stage before its own, it then gets
// inputListTimeoutFactor times as long, which is what repeating the shuffles costs.
const (
	minInputTimeout        = 4 * time.Second
	inputListTimeoutFactor = 5
)

// accuser signs this operator's accusations.
type accuser struct {
	*components
	verifier *verifier
	delayers machine.OperatorSet // See Cascade.ReportDelayers.
	blocked  machine.OperatorSet // They were undialable when the input was set.
}

// accuse signs an accusation against a shuffler of the current attempt, once. It adds delay, in budgets, to its total.
func (a *accuser) accuse(operator int, delay float64) {
	isCurrent := a.attempt.Epoch == a.exclusions.GetEpoch() && !a.exclusions.GetExcluded().Contains(operator)
	if isCurrent && !a.hasAccused(operator) {
		a.delays.AddDelay(operator, delay)
		accusation := exclusion.Accusation{Epoch: a.attempt.Epoch, Accused: operator}
		accusation.Signature = a.env.Keys.Sign(accusation.Statement(a.number))
		a.log.AnnounceRecord(recordlog.Record{Accusation: &accusation}, nil)
	}
}

// withdraw excludes this operator, unless it counts as down and has signed its proof. Only the
// peers that lack that proof's files then need a new attempt, and they accuse it themselves.
func (a *accuser) withdraw() {
	c, self := a.attempt.GetChain(), a.env.Self
	hasProved := c != nil && slices.ContainsFunc(c.ListProofs(),
		func(proof roundrecord.ShuffleProof) bool { return proof.Operator == self })
	if !hasProved || !a.silences.GetUnreachable().Contains(self) {
		a.accuse(self, 0)
	}
}

func (a *accuser) hasAccused(operator int) bool {
	return a.exclusions.GetAccusers(operator).Contains(a.env.Self)
}

// accuseFailedOperators has every cause for an accusation, except for wrong bytes from a file's origin.
func (a *accuser) accuseFailedOperators() {
	a.delays.MarkInterrupted(a.silences.GetUnreachable() &^ a.env.SelectOperators(a.hasAccused))
	a.silences.DetectFalseAccusations(a.delays)
	crashed := a.silences.GetCrashed()
	for _, operator := range a.attempt.Order {
		switch {
		case a.work.HasCheated(operator) || a.exclusions.IsEquivocator(operator):
			a.accuse(operator, exclusion.ProvenDelay)
		case a.delays.HasSpentBudget(operator),
			crashed.Contains(operator) && (a.exclusions.LacksOneAccuser(operator) || !a.holdsProofOf(operator)):
			if operator == a.env.Self {
				a.withdraw()
			} else {
				a.accuse(operator, 0)
			}
		}
	}
	for _, operator := range a.attempt.Order {
		delay, isSlow := a.predictDelay(operator)
		if isSlow && a.leavesQuorum(operator) {
			a.accuse(operator, delay)
		}
	}
}

// predictDelay reports whether operator is expected to delay the current epoch, and what that adds to its total.
func (a *accuser) predictDelay(operator int) (delay float64, isSlow bool) {
	switch {
	case a.attempt.Epoch > 0:
		// Before a round is late, malicious operators can make an honest one an outlier. With its exclusion and
		// their own, they could end every epoch.
		return 0, a.delays.IsOutlier(operator) && (!a.timing.IsLate || a.attempt.Epoch > a.firstLateEpoch)
	case a.timing.IsLate && a.delayers.Contains(operator):
		return exclusion.ProvenDelay, true
	case a.isUndersized(operator):
		return 0, a.attempt.CountStages() == 0
	case a.lacksInput(operator):
		return 0, true
	}
	isPredicted := a.isStraggler(operator, a.number, a.input.RowCount) || a.blocked.Contains(operator)
	return exclusion.PredictedDelay, isPredicted && !a.holdsProofOf(operator)
}

// isUndersized reports whether all would wait long for operator, by its own report. Malicious operators cannot make
// that true of one whose capacity suffices. Its peers do not wait for its withdrawal, since it gets the batches last.
func (a *accuser) isUndersized(operator int) bool {
	rowTime := a.peers.GetConclusiveRowTime(operator)
	return rowTime > maxOwnRoundTime/time.Duration(max(a.input.RowCount, 1)) && rowTime/minQuorumSpeedup >= a.peers.GetRowTime()
}

// lacksInput reports whether the stage of operator waits for its input set or input list, long after this operator
// has opened those of a large round. It is then behind on batches, for a time that nobody can predict.
func (a *accuser) lacksInput(operator int) bool {
	index, stageCount := slices.Index(a.attempt.Order, operator), a.attempt.CountStages()
	if a.input.RowCount < minLongListRowCount || operator == a.env.Self || index < stageCount {
		return false
	}
	timeout := max(minInputTimeout, a.meter.GetQuorumShuffleTime(a.input.RowCount))
	if hasInputSet := a.statuses.GetStatus(operator).Round != 0; !hasInputSet {
		return a.timing.Now.Since(0) > timeout
	}
	return index == stageCount && a.attempt.SinceLastStage.GetElapsed(a.timing.Now) > inputListTimeoutFactor*timeout &&
		a.statuses.ListHolders(a.getInputFile(), a.input.List, []int{operator}) == nil
}

// leavesQuorum reports whether enough shufflers would remain without operator.
func (a *accuser) leavesQuorum(operator int) bool {
	lost := a.exclusions.GetExcluded() | a.silences.GetUnreachable() | a.env.SelectOperators(a.hasAccused)
	lost.Add(operator)
	return lost.Len() <= a.timing.MaxFaultCount
}

// holdsProofOf reports whether, as far as this operator knows, no more is needed of operator to verify a chain.
// An earlier chain may lack a quorum of sharers, and a peer may announce a file that it does not serve. So those
// count only until operator has been charged one turn.
func (a *accuser) holdsProofOf(operator int) bool {
	current := a.attempt.GetChain()
	if current != nil && a.verifier.listHeldProvers(current).Contains(operator) {
		return true
	}
	return a.delays.GetCharge(operator) <= a.timing.GetTurn() && slices.ContainsFunc(a.log.ListChains(),
		func(c *recordlog.Chain) bool {
			if c == current && a.input.RowCount >= minLongListRowCount {
				return a.verifier.listAvailableProvers(c).Contains(operator)
			}
			return a.verifier.isViable(c) && a.verifier.listHeldProvers(c).Len() == c.Position
		})
}

// updateBackoffs runs once the round is published.
func (a *accuser) updateBackoffs() {
	for _, peer := range a.attempt.Predecessors {
		if !a.exclusions.GetExcluded().Contains(peer) {
			a.backoffs[peer].Decrease()
		} else if a.delays.HasSpentBudget(peer) && !a.silences.GetUnreachable().Contains(peer) {
			a.backoffs[peer].Increase(a.number)
			a.meter.RequireProbe(peer)
		}
	}
}
