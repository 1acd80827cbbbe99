package recordlog

import (
	"slices"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/cascade/job"
	"petrel.example/petrel/internal/machine/cascade/timing"
	"petrel.example/petrel/internal/roundrecord"
)

// Attempt is an order of shufflers for the round's input set. The zero value precedes the first one.
type Attempt struct {
	RingID
	Excluded     machine.OperatorSet
	Order        []int
	Predecessors []int      // All peers, also the excluded ones, going backward on the ring.
	Lists        []job.File // Lists[k] is L_k, from the input list to the last one.

	StartedAt      timing.ProgressTime
	Last           *LinkedStage // The last signed stage of Order, or nil.
	SinceLastStage timing.Stopwatch
}

// GetChain returns the attempt's chain once all its stages are signed, and otherwise nil.
func (a *Attempt) GetChain() *Chain {
	if a.Last == nil || a.Last.Position < len(a.Order) {
		return nil
	}
	return a.Last.Chain
}

// CountStages returns the number of stages that have been signed.
func (a *Attempt) CountStages() int { return len(a.Last.GetLineage()) }

// GetLastList returns the name of the last shuffler's output.
func (a *Attempt) GetLastList() job.File { return a.Lists[len(a.Order)] }

// GetNextSlot returns the stage of operator after parent, without its OutputList. parent is nil at position 1.
func (a *Attempt) GetNextSlot(input roundrecord.ChainInput, parent *LinkedStage, operator int) roundrecord.Stage {
	if parent == nil {
		return input.FirstStage(a.Encode(), operator)
	}
	return parent.NextStage(operator)
}

func (l *Log) getRingID() RingID {
	epoch := l.exclusions.GetEpoch()
	return RingID{epoch, l.leaderRing != nil && epoch == 0 && !l.exclusions.GetExcluded().Contains(l.leaderRing[0])}
}

// IsCurrent reports whether a is the attempt that follows from the records.
func (l *Log) IsCurrent(a *Attempt) bool {
	return a.Order != nil && a.RingID == l.getRingID() && a.Excluded == l.exclusions.GetExcluded()
}

// NewAttempt returns the attempt that follows from the records, for the list input. It starts at now.
func (l *Log) NewAttempt(input job.File, now timing.ProgressTime) Attempt {
	a, ring := Attempt{RingID: l.getRingID(), Excluded: l.exclusions.GetExcluded(), StartedAt: now}, l.leaderRing
	if !a.isLeaderRing {
		ring = ListRosterRing(l.env, l.round)
	}
	a.Order, a.Predecessors = slices.DeleteFunc(slices.Clone(ring), a.Excluded.Contains),
		ListPredecessors(ring, l.env.Self)
	a.Lists = NameLists(input, a.Encode(), a.Order)
	return a
}

// FollowStages advances a.Last over the stages that have been signed. It forwards each to the operators
// that are awaited next. A sender could otherwise spend their budgets by not telling them.
func (l *Log) FollowStages(a *Attempt, input roundrecord.ChainInput) {
	for _, operator := range a.Order[a.CountStages():] {
		next := l.stageBySlot[a.GetNextSlot(input, a.Last, operator)]
		if next == nil {
			return
		}
		a.Last, a.SinceLastStage = next, timing.Stopwatch{}
		recipient := machine.AllPeers
		if next.Position < len(a.Order) {
			recipient = a.Order[next.Position]
		}
		if operator != l.env.Self && recipient != l.env.Self {
			l.env.Send(recipient, Records{l.round, []Record{{Stage: &next.Record}}})
		}
	}
}
