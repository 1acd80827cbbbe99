package cascade

import (
	"slices"
	"time"

	"petrel.example/petrel/internal/machine"
)

// lateFilePenalty weighs a late file above a missed turn, which may only mean
// that the operator was following another chain.
const lateFilePenalty = 2

// turn is the wait for operator to extend the chain that ends at parent.
type turn struct {
	parent   *stage
	operator int
	// announcedAt is when the turn began. startedAt is when parent's list had
	// arrived here, so that operator is not charged for a slow predecessor.
	announcedAt, startedAt time.Duration
}

// getTurnIndex returns operator's index in the round's order, which is the ring
// rotated by one operator each round.
func (r *round) getTurnIndex(operator int) int {
	return r.getNeighbor(operator, 1-r.getFirstShuffler()) - 1
}

func (r *round) getFirstShuffler() int { return int((r.number-1)%uint64(r.env.OperatorCount())) + 1 }

// findNextShuffler returns the first responsive operator after last on the ring
// that has not shuffled in its chain, or 0.
func (r *round) findNextShuffler(last *stage) int {
	start, shufflers := r.getFirstShuffler(), machine.OperatorSet(0)
	if last != nil {
		start, shufflers = last.Operator, last.shufflers
	}
	for offset := range r.env.OperatorCount() {
		if operator := r.getNeighbor(start, offset); !shufflers.Contains(operator) && r.isResponsive(operator) {
			return operator
		}
	}
	return 0
}

// planShuffle shuffles if it is this operator's turn after best. It reports
// whether best is final: long enough, and not to be extended.
func (r *round) planShuffle(best *stage, isCombining bool) (isFinal bool) {
	// A released list always gets its proof, and only one set of secrets is in use.
	proving := r.findProvingTask()
	if proving != nil {
		proving.isPlanned = true
	}
	if isCombining {
		return false
	}
	next := r.advanceTurn(best)
	if best != nil && best.Position >= r.env.Quorum() {
		hasShare := slices.ContainsFunc(best.shares, func(s *share) bool { return !s.isInvalid })
		if next == 0 || hasShare || r.env.Uptime-r.openedAt > r.getExtensionDeadline() {
			return true
		}
	}
	switch {
	case next == 0:
		r.hasStalled = true
		r.recallOperator(best)
	case next == r.env.Self && proving == nil:
		r.planTask(taskKey{kind: shuffleTask, stage: best}, func(t Task) machine.Job {
			r.mark(EventShuffleStarted, r.env.Self)
			if best == nil {
				return Shuffle{t, r.input.FirstStageV1(r.env.Self)}
			}
			return Shuffle{t, best.NextStage(r.env.Self)}
		})
	}
	return false
}

// recallOperator gives another turn to one skipped operator, because best is too
// short without them: to this operator, or else to the one with the lowest penalty.
func (r *round) recallOperator(best *stage) {
	recalled := 0
	for _, operator := range append(r.listPredecessors(), r.env.Self) {
		isEligible := r.skipped.Contains(operator) && !r.cheaters.Contains(operator) && !r.isSuspected(operator) &&
			(best == nil || !best.shufflers.Contains(operator))
		if isEligible && (recalled == 0 || operator == r.env.Self || r.penalties[operator] <= r.penalties[recalled]) {
			recalled = operator
		}
	}
	if recalled != 0 {
		r.skipped.Remove(recalled)
	}
}

// advanceTurn skips an operator whose turn has timed out, and returns the
// operator whose turn it is after best, or 0.
func (r *round) advanceTurn(best *stage) int {
	now, current := r.env.Uptime, &r.turn
	if current.parent != nil && !r.isHeld(current.parent.getListFile()) {
		current.startedAt = now
	}
	elapsed := now - current.startedAt
	isExtended := best != nil && best.parent == current.parent
	switch {
	case current.operator == 0:
	case isExtended && best.Operator == current.operator:
		r.pace.addHop(now - current.announcedAt)
	case isExtended && elapsed > r.getTimeout()/2:
		// The timer of a later operator fired just before this one.
		r.skip(current.operator)
	case best == current.parent && current.operator != r.env.Self && elapsed > r.getTimeout() && r.isDecided:
		// Before the decision, the operator may not have seen this input set.
		r.skip(current.operator)
	}
	if next := r.findNextShuffler(best); best != current.parent || next != current.operator {
		*current = turn{best, next, now, now}
	}
	return current.operator
}

// skipLateStage skips the producer of the first missing file of the chain
// being followed, once that file has been the first for a whole timeout.
func (r *round) skipLateStage() {
	if r.turn.parent == nil {
		r.fileTimer = timer[File]{}
		return
	}
	for _, s := range r.turn.parent.chain {
		if s.isAbsorbed || r.isComplete(s) || r.isProving(s) {
			continue
		}
		// The key stays the same when the proof is announced.
		missing := File{Kind: ListFile, Hash: s.id}
		if r.isHeld(s.getListFile()) {
			missing.Kind = ProofFile
		}
		if r.fileTimer.measure(missing, r.env.Uptime) > r.getTimeout() {
			r.skipFileOwner(s.Operator)
		}
		return
	}
	r.fileTimer = timer[File]{}
}

func (r *round) skipFileOwner(operator int) {
	r.skip(operator)
	r.penalties[operator] += lateFilePenalty
	for _, s := range r.stages {
		s.isLate = s.isLate || s.Operator == operator
	}
}
