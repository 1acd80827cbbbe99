package cascade

import (
	"slices"

	"petrel.example/petrel/internal/machine/cascade/job"
	"petrel.example/petrel/internal/roundrecord"
)

// accuseOperator signs an accusation against a shuffler of the current attempt, once.
func (r *round) accuseOperator(operator int) {
	isCurrent := r.attempt.epoch == r.exclusions.epoch && !r.exclusions.excluded.Contains(operator)
	if isCurrent && !r.hasAccused(operator) {
		accusation := Accusation{Epoch: r.attempt.epoch, Accused: operator}
		accusation.Signature = r.env.Keys.Sign(accusation.Statement(r.number))
		r.log.announceRecord(Record{Accusation: &accusation}, nil)
	}
}

func (r *round) hasAccused(operator int) bool {
	return r.exclusions.getAccusers(operator).Contains(r.env.Self)
}

// accuseFailedOperators has every cause for which this operator accuses a peer.
func (r *round) accuseFailedOperators() {
	hasQuorum, down := r.unreachable.Len() <= r.timing.maxFaultCount, r.unreachable&^r.listAwaitedPeers()&^r.history.falselyAccused
	for _, operator := range r.attempt.order {
		hasCheated := r.work.cheaters.Contains(operator) || r.exclusions.isEquivocator(operator)
		// This operator suspects itself while it cannot finish a round.
		isDown := hasQuorum && down.Contains(operator) && (operator != r.env.Self || r.attempt.epoch == 0)
		if hasCheated || r.isBudgetSpent(operator) || isDown && (r.exclusions.lacksOneAccuser(operator) || !r.holdsProofOf(operator)) {
			r.accuseOperator(operator)
		}
	}
	for _, operator := range r.attempt.order {
		if hasQuorum && r.isKnownSlow(operator) &&
			(r.exclusions.excluded|r.unreachable|selectOperators(r.env, r.hasAccused)|newOperatorSet(operator)).Len() <= r.timing.maxFaultCount {
			if r.exclusions.epoch == 0 && !r.hasAccused(operator) && !r.delayers.Contains(operator) {
				r.history.observations[0].Predicted.Add(operator)
			}
			r.accuseOperator(operator)
		}
	}
}

// isKnownSlow reports whether operator is expected to delay the current epoch. The accusations of the first epoch enter the history.
func (r *round) isKnownSlow(operator int) bool {
	if r.attempt.epoch > 0 {
		return r.history.latePeers.Contains(operator)
	}
	isPredicted := r.stragglers.contains(operator, r.number, r.input.RowCount) || r.blocked.Contains(operator)
	return isPredicted && !r.holdsProofOf(operator) || r.timing.isLate && r.delayers.Contains(operator)
}

func (r *round) isBudgetSpent(operator int) bool {
	return operator != r.env.Self && r.budgets.hasSpent(operator, r.timing.getBudget())
}

// holdsProofOf reports whether, as far as this operator knows, no more is needed of operator to verify a chain.
// An earlier chain may lack a quorum of sharers, so it counts only until operator has been charged one turn.
func (r *round) holdsProofOf(operator int) bool {
	current := r.attempt.getChain()
	return current != nil && r.listHeldProvers(current).Contains(operator) || !r.budgets.hasSpent(operator, r.timing.getTurn()) &&
		slices.ContainsFunc(r.log.chains, func(c *chain) bool { return r.isViable(c) && r.listHeldProvers(c).Len() == c.Position })
}

// settleDebts runs once the round is published.
func (r *round) settleDebts() {
	for _, peer := range r.attempt.predecessors {
		if !r.exclusions.excluded.Contains(peer) {
			r.stragglers.reduceDebt(peer)
		} else if r.isBudgetSpent(peer) && !r.unreachable.Contains(peer) {
			r.stragglers.addDebt(peer, r.number)
		}
	}
}

// planProofEvidence checks each proof of a rejected chain alone, so that all operators accuse the same provers.
func (r *round) planProofEvidence(c *chain) {
	for index, s := range c.lineage {
		if r.openRun(c).isRejected && c.isLinked(index) {
			r.work.planEvidence(c.getChainFile(job.ProofFile, s.Operator), s.Operator, c.listVerifierInputs(index, r.getInputFile()), func() roundrecord.Evidence {
				return roundrecord.NewBadShuffleProofEvidence(c.listStages(), *c.proofs[index])
			})
		}
	}
}
