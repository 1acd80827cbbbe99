package cascade

import (
	"maps"
	"slices"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/cascade/job"
	"petrel.example/petrel/internal/roundrecord"
)

// combination is this operator's choice of shares for a slice that it combines.
type combination struct {
	sharers    machine.OperatorSet // Empty, or a quorum.
	sinceStart stopwatch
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
func (d *decryption) planCombination(s *sliceRun, output job.File) {
	d.planShareEvidence(s)
	if d.work.isHeld(output) {
		return
	}
	key := taskKey{kind: combineTask, file: output}
	d.updateShareForms(s)
	if d.reviewCombination(s, d.work.taskByKey[key]); s.sharers == 0 {
		s.sharers = d.selectSharers(s)
	}
	var shares []job.File
	defaultCount := 0
	for operator := 1; operator <= d.env.OperatorCount(); operator++ {
		isWithdrawn := s.plainSharers.Contains(operator) && !s.isShareAnnounced(operator)
		isDefault := d.isDefaultSharer(s, operator) && !isWithdrawn && !d.hasSharerFailed(s, operator)
		if isDefault {
			defaultCount++
		}
		if s.sharers.Contains(operator) {
			if shares = append(shares, s.getShareFile(operator)); !s.hasKey(operator) {
				s.usePlainShare(operator)
			}
		}
		if s.sharers.Contains(operator) || s.sharers == 0 && (d.isShareExpected(s, operator) && !d.hasSharerFailed(s, operator) || s.isRacing) {
			d.requestShare(s, operator)
		}
	}
	if s.isRacing || s.rejectedSharers != 0 || defaultCount < d.env.Quorum() || s.sharers == 0 && d.areSharersLate() {
		d.requestAllShares(s)
	}
	if s.sharers != 0 {
		d.work.planTask(key, func(t *task) job.Job {
			list := d.chain.getFile(job.ListFile)
			t.inputs, t.outputs = append(slices.Clone(shares), list), []job.File{output}
			if s.getCombiner() == d.env.Self {
				d.work.offerFile(output, job.UrgencyPlaintext, listRosterRing(d.env, d.number)...)
			}
			s.hasSkippedProofs = s.getCombiner() == d.env.Self && !s.isInDoubt && s.sharers&d.invalidSharers == 0
			return job.CombineSlice{Task: t.Task, Last: d.chain.Stage, List: list, Slice: s.Slice, Shares: shares, Keys: maps.Clone(s.keys),
				Output: output, SkipsProofs: s.hasSkippedProofs}
		})
	}
}

func (d *decryption) requestAllShares(s *sliceRun) {
	d.statuses.requests = append(d.statuses.requests, ShareRequest{d.chain.id, s.index})
	d.statuses.plainSharers |= s.plainSharers
}

// areSharersLate reports whether a stall timeout has passed since a quorum opened their gates. A large
// round waits half a step, because the requested shares would not be ready sooner.
func (d *decryption) areSharersLate() bool {
	return d.gatedOperators.Len() >= d.env.Quorum() && d.sinceSharersGated.getElapsed(d.budgets.now) > max(d.timing.stall, d.timing.step/2)
}

// selectSharers returns a quorum of operators that have announced a share, or none.
// It prefers the shares that are held, and then the default sharers.
func (d *decryption) selectSharers(s *sliceRun) (sharers machine.OperatorSet) {
	for preference := range 3 {
		for operator := range selectOperators(d.env, s.isShareAnnounced).All() {
			isEligible := [...]bool{d.work.isHeld(s.getShareFile(operator)), d.isDefaultSharer(s, operator), true}[preference]
			if isEligible && !d.hasSharerFailed(s, operator) {
				if sharers.Add(operator); sharers.Len() == d.env.Quorum() {
					return sharers
				}
			}
		}
	}
	return 0
}

// hasSharerFailed reports whether the share of operator is invalid, or is missing and not worth waiting for.
func (d *decryption) hasSharerFailed(s *sliceRun, operator int) bool {
	isSlow := s.isRacing || operator != d.env.Self && d.downloads.selector.GetFailedPeers().Contains(operator)
	return s.rejectedSharers.Contains(operator) || isSlow && !d.work.isHeld(s.getShareFile(operator))
}

// reviewCombination ends a combination with a lost, late or invalid share.
func (d *decryption) reviewCombination(s *sliceRun, combining *task) {
	elapsed := s.sinceStart.getElapsed(d.budgets.now)
	hasTooFewSources := (d.downloads.selector.GetFailedPeers() &^ newOperatorSet(d.env.Self)).Len() > d.timing.maxFaultCount
	s.isRacing = s.isRacing || hasTooFewSources || elapsed > d.timing.getQueueTime()+d.timing.getTurn()
	if elapsed > 2*d.timing.getBudget() && s.sharers == 0 {
		for operator := range s.rejectedSharers.All() {
			d.work.dropFile(s.getFile(job.ShareFile, operator))
		}
		s.rejectedSharers, s.sinceStart = 0, stopwatch{}
	}
	if combining.isRejected() {
		s.rejectedSharers.Add(combining.rejectedOperator)
		d.invalidSharers.Add(combining.rejectedOperator)
		s.usePlainShare(combining.rejectedOperator)
	}
	for operator := range s.sharers.All() {
		hasChangedForm := combining != nil && !slices.Contains(combining.inputs, s.getShareFile(operator))
		if hasChangedForm || d.hasSharerFailed(s, operator) {
			s.sharers = 0
			d.work.removeTask(combining)
		}
	}
}

// planShareEvidence completes the download of each invalid share, to keep it as evidence.
// If that evidence is refuted, the signed share is valid, and the next combination may use it.
func (d *decryption) planShareEvidence(s *sliceRun) {
	for operator := range s.rejectedSharers.All() {
		// One slice suffices. Checking each would occupy the cores for longer than a wait budget.
		if slices.ContainsFunc(d.work.tasks, func(t *task) bool {
			isShareEvidence := t.key.kind == evidenceTask && t.key.file.Kind == job.ShareFile && t.key.file.Operator == operator
			return isShareEvidence && t.key.file != s.getFile(job.ShareFile, operator) && !t.isDone()
		}) {
			continue
		}
		file := s.getFile(job.ShareFile, operator)
		d.downloads.requestFromProducer(file)
		share := d.findShareRecord(s, operator)
		newEvidence := func() roundrecord.Evidence { return roundrecord.NewBadSliceShareEvidence(d.chain.listStages(), *share) }
		if share != nil && d.work.planEvidence(file, operator, []job.File{d.chain.getFile(job.ListFile), file}, newEvidence) && !s.readmittedSharers.Contains(operator) {
			s.readmittedSharers.Add(operator)
			s.rejectedSharers &^= newOperatorSet(operator)
		}
	}
}
