package decryption

import (
	"maps"
	"slices"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/cascade/gossip"
	"petrel.example/petrel/internal/machine/cascade/job"
	"petrel.example/petrel/internal/machine/cascade/recordlog"
	"petrel.example/petrel/internal/machine/cascade/timing"
	"petrel.example/petrel/internal/machine/cascade/workspace"
	"petrel.example/petrel/internal/roundrecord"
)

// combination is this operator's choice of shares for a slice that it combines.
type combination struct {
	sharers    machine.OperatorSet // Empty, or a quorum.
	sinceStart timing.Stopwatch
	// isRacing is set once a share is late. All shares are then fetched, and the first complete ones are used.
	isRacing bool
	// rejectedSharers sent an invalid share. It may join the bytes or the key of two valid
	// ones from before and after a restart, so they are asked again as a last resort.
	rejectedSharers machine.OperatorSet
	// readmittedSharers were rejected until their signed share proved valid. That happens once for each.
	readmittedSharers machine.OperatorSet
	// hasSkippedProofs is set if the latest combination left the shares to the check row. After isInDoubt, none does.
	hasSkippedProofs, isInDoubt bool
}

// planCombination combines s into the file output, from the first shares that are announced.
func (d *Decryption) planCombination(s *sliceRun, output job.File) {
	d.planShareEvidence(s)
	if d.Work.IsHeld(output) {
		return
	}
	key := workspace.TaskKey{Kind: workspace.CombineTask, File: output}
	d.updateShareForms(s)
	d.reviewCombination(s, d.Work.FindTask(key))
	if s.sharers == 0 {
		s.sharers = d.selectSharers(s)
	}
	var shares []job.File
	defaultCount := 0
	for operator := 1; operator <= d.Env.OperatorCount(); operator++ {
		isWithdrawn := s.plainSharers.Contains(operator) && !s.isShareAnnounced(operator)
		isDefault := d.isDefaultSharer(s, operator) && !isWithdrawn && !d.hasSharerFailed(s, operator)
		if isDefault {
			defaultCount++
		}
		if s.sharers.Contains(operator) {
			shares = append(shares, s.getShareFile(operator))
			if !s.hasKey(operator) {
				s.usePlainShare(operator)
			}
		}
		if s.sharers.Contains(operator) || s.sharers == 0 &&
			(d.isShareExpected(s, operator) && !d.hasSharerFailed(s, operator) || s.isRacing) {
			d.requestShare(s, operator)
		}
	}
	if s.isRacing || s.rejectedSharers != 0 || defaultCount < d.Env.Quorum() || s.sharers == 0 && d.areSharersLate() {
		d.requestAllShares(s)
	}
	if s.sharers != 0 {
		d.Work.PlanTask(key, func(t *workspace.Task) job.Job {
			list := d.chain.GetFile(job.ListFile)
			t.Inputs, t.Outputs = append(slices.Clone(shares), list), []job.File{output}
			if s.GetCombiner() == d.Env.Self {
				d.Work.OfferFile(output, job.UrgencyPlaintext, recordlog.ListRosterRing(d.Env, d.chain.Round)...)
			}
			s.hasSkippedProofs = s.GetCombiner() == d.Env.Self && !s.isInDoubt && s.sharers&*d.InvalidSharers == 0
			return job.CombineSlice{Task: t.Task, Last: d.chain.Stage, List: list, Slice: s.Slice, Shares: shares,
				Keys:   maps.Clone(s.keys),
				Output: output, SkipsProofs: s.hasSkippedProofs}
		})
	}
}

func (d *Decryption) requestAllShares(s *sliceRun) {
	d.Statuses.RequestShares(gossip.ShareRequest{Chain: d.chain.StageID, Slice: s.Index}, s.plainSharers)
}

// areSharersLate reports whether a stall timeout has passed since a quorum opened their gates. A large
// round waits half a step, because the requested shares would not be ready sooner.
func (d *Decryption) areSharersLate() bool {
	return d.gatedOperators.Len() >= d.Env.Quorum() &&
		d.sinceSharersGated.GetElapsed(d.Timing.Now) > max(d.Timing.Stall, d.Timing.Step/2)
}

// selectSharers returns a quorum of operators that have announced a share, or none.
// It prefers the shares that are held, and then the default sharers.
func (d *Decryption) selectSharers(s *sliceRun) (sharers machine.OperatorSet) {
	for preference := range 3 {
		for operator := range d.Env.SelectOperators(s.isShareAnnounced).All() {
			isEligible := [...]bool{d.Work.IsHeld(s.getShareFile(operator)), d.isDefaultSharer(s, operator), true}[preference]
			if isEligible && !d.hasSharerFailed(s, operator) {
				sharers.Add(operator)
				if sharers.Len() == d.Env.Quorum() {
					return sharers
				}
			}
		}
	}
	return 0
}

// hasSharerFailed reports whether the share of operator is invalid, or is missing and not worth waiting for.
func (d *Decryption) hasSharerFailed(s *sliceRun, operator int) bool {
	isSlow := s.isRacing || operator != d.Env.Self && d.Downloads.GetFailedPeers().Contains(operator)
	return s.rejectedSharers.Contains(operator) || isSlow && !d.Work.IsHeld(s.getShareFile(operator))
}

// reviewCombination ends a combination with a lost, late or invalid share.
func (d *Decryption) reviewCombination(s *sliceRun, combining *workspace.Task) {
	elapsed := s.sinceStart.GetElapsed(d.Timing.Now)
	hasTooFewSources := (d.Downloads.GetFailedPeers() &^ machine.NewOperatorSet(d.Env.Self)).Len() > d.Timing.MaxFaultCount
	s.isRacing = s.isRacing || hasTooFewSources || elapsed > d.Timing.GetQueueTime()+d.Timing.GetTurn()
	if elapsed > 2*d.Timing.GetBudget() && s.sharers == 0 {
		for operator := range s.rejectedSharers.All() {
			d.Work.DropFile(s.GetFile(job.ShareFile, operator))
		}
		s.rejectedSharers, s.sinceStart = 0, timing.Stopwatch{}
	}
	if combining.IsRejected() {
		s.rejectedSharers.Add(combining.RejectedOperator)
		d.InvalidSharers.Add(combining.RejectedOperator)
		s.usePlainShare(combining.RejectedOperator)
	}
	for operator := range s.sharers.All() {
		hasChangedForm := combining != nil && !slices.Contains(combining.Inputs, s.getShareFile(operator))
		if hasChangedForm || d.hasSharerFailed(s, operator) {
			s.sharers = 0
			d.Work.RemoveTask(combining)
		}
	}
}

// planShareEvidence completes the download of each invalid share, to keep it as evidence.
// If that evidence is refuted, the signed share is valid, and the next combination may use it.
func (d *Decryption) planShareEvidence(s *sliceRun) {
	for operator := range s.rejectedSharers.All() {
		// One slice suffices. Checking each would occupy the cores for longer than a wait budget.
		if slices.ContainsFunc(d.Work.ListTasks(), func(t *workspace.Task) bool {
			isShareEvidence := t.Key.Kind == workspace.EvidenceTask && t.Key.File.Kind == job.ShareFile &&
				t.Key.File.Operator == operator
			return isShareEvidence && t.Key.File != s.GetFile(job.ShareFile, operator) && !t.IsDone()
		}) {
			continue
		}
		file := s.GetFile(job.ShareFile, operator)
		d.Downloads.RequestFromProducer(file)
		share := d.findShareRecord(s, operator)
		newEvidence := func() roundrecord.Evidence {
			return roundrecord.NewBadSliceShareEvidence(d.chain.ListStages(), *share)
		}
		isRefuted := share != nil && d.Work.PlanEvidence(file, operator, []job.File{d.chain.GetFile(job.ListFile), file},
			newEvidence)
		if isRefuted && !s.readmittedSharers.Contains(operator) {
			s.readmittedSharers.Add(operator)
			s.rejectedSharers &^= machine.NewOperatorSet(operator)
		}
	}
}
