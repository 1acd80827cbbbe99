package decryption

import (
	"slices"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/cascade/job"
	"petrel.example/petrel/internal/machine/cascade/recordlog"
	"petrel.example/petrel/internal/machine/cascade/workspace"
)

const (
	// spareSharerCount keeps the operator whose gate opens last from delaying other combiners.
	spareSharerCount = 1
	// From minIdleShareRowCount rows on, a slow operator delays the cascade for longer than a share takes.
	minIdleShareRowCount = 200_000
)

// listDefaultSharers returns the operators that make a share of the slice at index without
// a request: its combiner and the shufflers just before it.
func listDefaultSharers(env *machine.Env, order []int, index int) (sharers machine.OperatorSet) {
	for distance := range min(env.Quorum()+spareSharerCount, len(order)) {
		sharers.Add(order[(index-distance+len(order))%len(order)])
	}
	return sharers
}

func getPreparationKey(lastList job.File, index int) workspace.TaskKey {
	return workspace.TaskKey{Kind: workspace.PrepareShareTask, File: job.File{Scope: lastList.Scope, Slice: index}}
}

// PlanPreparedShares computes this operator's default shares of lastList on spare cores. If time is left, it
// goes on with the other slices, one at a time. A slow operator causes both that idle time and the need for them.
func PlanPreparedShares(env *machine.Env, work *workspace.Workspace, order []int, lastList job.File) {
	rows := recordlog.ListSlices(lastList.RowCount, len(order))
	planSlice := func(index int) (isDone bool) {
		return work.PlanTask(getPreparationKey(lastList, index), func(t *workspace.Task) job.Job {
			t.Inputs = []job.File{lastList}
			return job.PrepareShare{Task: t.Task, List: lastList, Slice: rows[index]}
		}).IsDone()
	}
	position := slices.Index(order, env.Self)
	isIdle := position >= 0 && lastList.RowCount >= minIdleShareRowCount
	// The default slices come first in this order.
	for distance := range order {
		index := (max(position, 0) + distance) % len(order)
		if index < len(rows) && (isIdle || listDefaultSharers(env, order, index).Contains(env.Self)) {
			isIdle = planSlice(index) && isIdle
		}
	}
}

func (d *Decryption) isDefaultSharer(s *sliceRun, operator int) bool {
	return listDefaultSharers(d.Env, d.chain.Order, s.Index).Contains(operator)
}

// isSharePrepared reports whether this operator's share of s lacks only its proofs.
func (d *Decryption) isSharePrepared(s *sliceRun) bool {
	return d.Work.FindTask(getPreparationKey(d.chain.GetFile(job.ListFile), s.Index)).IsDone()
}
