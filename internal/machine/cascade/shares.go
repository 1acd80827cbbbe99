package cascade

import (
	"cmp"
	"slices"
	"time"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/protocol"
)

// share is an announced decryption share.
type share struct {
	protocol.ShareV1
	id           protocol.Hash
	isInvalid    bool
	timeoutCount int
}

func (s *share) getFile() File { return File{ShareFile, s.RowCount, s.File} }

// combination is the quorum of shares that is being combined.
type combination struct {
	last      *stage
	shares    []*share
	startedAt time.Duration
	serial    int // Distinguishes the Combine tasks of a round.
}

func (r *round) holdsOwnShare(last *stage) bool {
	return slices.ContainsFunc(last.shares, func(s *share) bool { return s.Operator == r.env.Self && r.isHeld(s.getFile()) })
}

func (r *round) isUnusable(s *share) bool {
	return s.isInvalid || !r.isObtainable(s.getFile(), s.Operator)
}

// selectShares returns up to a quorum of shares by distinct operators: those that
// are held, then those that timed out least, then those of the nearest
// predecessors, so that in a healthy round every operator sends equally many.
func (r *round) selectShares(last *stage) []*share {
	getCost := func(s *share) int {
		if r.isHeld(s.getFile()) {
			return -1
		}
		return s.timeoutCount
	}
	getDistance := func(s *share) int { return r.getNeighbor(r.env.Self, 1-s.Operator) }
	shares := slices.DeleteFunc(slices.Clone(last.shares), r.isUnusable)
	slices.SortStableFunc(shares, func(a, b *share) int {
		return cmp.Or(cmp.Compare(getCost(a), getCost(b)), cmp.Compare(getDistance(a), getDistance(b)))
	})
	var operators machine.OperatorSet
	return slices.DeleteFunc(shares, func(s *share) bool {
		isExtra := operators.Contains(s.Operator) || operators.Len() >= r.env.Quorum()
		operators.Add(s.Operator)
		return isExtra
	})
}

// listPreferredShares returns the announced shares of this operator and of its
// nearest responsive predecessors, a quorum of operators in all.
func (r *round) listPreferredShares(last *stage) []*share {
	var shares []*share
	for offset, count := 0, 0; offset < r.env.OperatorCount() && count < r.env.Quorum(); offset++ {
		operator := r.getNeighbor(r.env.Self, -offset)
		if offset > 0 && !r.isResponsive(operator) {
			continue
		}
		count++
		isPreferred := func(s *share) bool { return s.Operator == operator && s.timeoutCount == 0 && !r.isUnusable(s) }
		if index := slices.IndexFunc(last.shares, isPreferred); index >= 0 {
			shares = append(shares, last.shares[index])
		}
	}
	return shares
}

// planCombination combines shares of a gated chain, and reports whether that is
// expected to finish the round.
func (r *round) planCombination(best *stage) bool {
	r.reviewCombination()
	current := r.combination
	if current.last == nil && best != nil {
		current.shares = r.listPreferredShares(best)
	}
	isTimely := true
	for _, s := range current.shares {
		r.planFetch(s.getFile(), s.Operator)
		isTimely = isTimely && (s.timeoutCount == 0 || r.isHeld(s.getFile()))
	}
	if current.last == nil {
		return false
	}
	r.planTask(taskKey{kind: combineTask, serial: current.serial}, func(t Task) machine.Job {
		job := Combine{Task: t}
		for _, s := range current.last.chain {
			job.Chain = append(job.Chain, *s.shuffle)
		}
		for _, s := range current.shares {
			job.Shares = append(job.Shares, s.ShareV1)
		}
		return job
	})
	return isTimely
}

// reviewCombination replaces shares that are invalid, lost or late, or starts a
// combination once a gated chain has enough shares.
func (r *round) reviewCombination() {
	if current := r.combination; current.last != nil {
		isLate := r.env.Uptime-current.startedAt > r.getTimeout()
		if isLate {
			r.combination.startedAt, isLate = r.env.Uptime, false
			for _, s := range current.shares {
				if !r.isHeld(s.getFile()) {
					s.timeoutCount++
					isLate = true
				}
			}
		}
		if isLate || slices.ContainsFunc(current.shares, r.isUnusable) {
			r.setCombination(current.last, r.selectShares(current.last))
		}
		if !isLate {
			return
		}
	}
	// A chain whose shares keep timing out must not hide one whose shares arrive.
	var last *stage
	var shares []*share
	for _, s := range r.stages {
		if len(s.shares) < r.env.Quorum() {
			continue
		}
		selected := r.selectShares(s)
		if _, err := r.openGate(s); err == nil && len(selected) == r.env.Quorum() && (last == nil || countTimeouts(selected) < countTimeouts(shares)) {
			last, shares = s, selected
		}
	}
	if last == nil {
		return
	}
	if preferred := r.listPreferredShares(last); len(preferred) == r.env.Quorum() {
		r.setCombination(last, preferred)
	} else if r.input.RowCount < minRelayedRowCount || r.quorumTimer.measure(last, r.env.Uptime) > r.getStepDuration() {
		r.setCombination(last, shares)
	}
}

func countTimeouts(shares []*share) (count int) {
	for _, s := range shares {
		count += s.timeoutCount
	}
	return count
}

func (r *round) setCombination(last *stage, shares []*share) {
	slices.SortFunc(shares, func(a, b *share) int { return cmp.Compare(a.Operator, b.Operator) })
	if len(shares) < r.env.Quorum() {
		last, shares = nil, nil
	}
	if !slices.Equal(shares, r.combination.shares) {
		r.combination = combination{last, shares, r.env.Uptime, r.combination.serial + 1}
	}
}
