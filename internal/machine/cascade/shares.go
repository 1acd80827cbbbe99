package cascade

import (
	"slices"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/roundrecord"
)

// combination is this operator's choice of shares for a slice that it combines.
type combination struct {
	sharers    machine.OperatorSet // Empty, or a quorum.
	sinceStart stopwatch
	// isRacing is set after a timeout. All shares are then fetched, and the first complete ones are used.
	isRacing bool
	// rejectedSharers sent an invalid share. It may be a splice of two valid ones
	// from before and after a restart, so they are asked again as a last resort.
	rejectedSharers machine.OperatorSet
}

// spareSharerCount keeps the operator whose gate opens last from delaying other combiners.
const spareSharerCount = 1

// isDefaultSharer reports whether operator is the combiner of the slice at index or
// one of the shufflers just before it. So all shufflers make equally many shares.
func (r *round) isDefaultSharer(order []int, index, operator int) bool {
	position := slices.Index(order, operator)
	return position >= 0 && (index-position+len(order))%len(order) < r.env.Quorum()+spareSharerCount
}

// hasEnoughShares reports whether a quorum has announced shares of s. A slow operator then saves the work of its own.
func (r *round) hasEnoughShares(s *slice) bool {
	var sharers machine.OperatorSet
	for _, share := range s.shares {
		if !r.peers.IsSuspected(share.Operator) {
			sharers.Add(share.Operator)
		}
	}
	return sharers.Len() >= r.env.Quorum() && !sharers.Contains(r.env.Self)
}

func (r *round) isShareNeeded(s *slice) bool {
	isRequest := func(request ShareRequest) bool {
		return request.Slice == s.index && request.Chain == s.chain.id
	}
	// A share that has been started is finished, so that requests cannot repeat the work.
	return r.isDefaultSharer(s.chain.order, s.index, r.env.Self) && !r.hasEnoughShares(s) || s.sharers.Contains(r.env.Self) ||
		r.fileByKey[s.getFile(ShareFile, r.env.Self)] != nil ||
		slices.ContainsFunc(r.peerStatuses, func(status Status) bool { return slices.ContainsFunc(status.Requests, isRequest) })
}

func (r *round) planShare(s *slice, list GatedList) {
	file := s.getFile(ShareFile, r.env.Self)
	created := r.planTask(taskKey{kind: shareTask, file: file}, func(t *task) Job {
		t.inputs, t.outputs = []File{list.file}, []File{file}
		return CreateShare{t.Task, list, s.Slice, file}
	})
	if created.isDone() && r.findShareRecord(s, r.env.Self) == nil {
		share := roundrecord.Share{Round: r.number, Chain: s.chain.id, Slice: s.Slice, Operator: r.env.Self, File: created.Hashes[0]}
		share.Signature = r.env.Keys.Sign(share.Statement())
		r.announceRecord(Record{Share: &share}, nil)
		r.recordEvent(EventShared, r.env.Self, s.chain.id)
	}
}

// findShareRecord returns the signed record of the share of operator that is held, or nil.
func (r *round) findShareRecord(s *slice, operator int) *roundrecord.Share {
	hash := r.getHash(s.getFile(ShareFile, operator))
	for i := range s.shares {
		if s.shares[i].Operator == operator && s.shares[i].File == hash && !hash.IsZero() {
			return &s.shares[i]
		}
	}
	return nil
}

// planCombination combines s into the file output, from the first shares that are announced.
func (r *round) planCombination(s *slice, list GatedList, output File) {
	r.planShareEvidence(s)
	if r.isHeld(output) {
		return
	}
	key := taskKey{kind: combineTask, file: output}
	if r.reviewCombination(s, r.taskByKey[key]); s.sharers == 0 {
		s.sharers = r.selectSharers(s)
	}
	var shares []File
	defaultCount := 0
	for operator := 1; operator <= r.env.OperatorCount(); operator++ {
		file := s.getFile(ShareFile, operator)
		isDefault := r.isDefaultSharer(s.chain.order, s.index, operator) && !r.hasSharerFailed(s, operator)
		if isDefault {
			defaultCount++
		}
		if s.sharers.Contains(operator) {
			shares = append(shares, file)
		}
		if s.sharers.Contains(operator) || s.sharers == 0 && (isDefault || s.isRacing) {
			r.fetchFromProducer(file)
		}
	}
	if s.isRacing || s.rejectedSharers != 0 || defaultCount < r.env.Quorum() {
		r.requests = append(r.requests, ShareRequest{s.chain.id, s.index})
		r.planShare(s, list)
	}
	if s.sharers != 0 {
		r.planTask(key, func(t *task) Job {
			t.inputs, t.outputs = append(slices.Clone(shares), list.file), []File{output}
			return CombineSlice{t.Task, list, s.Slice, shares, output, false}
		})
	}
}

// selectSharers returns a quorum of operators that have announced a share, or none.
// It prefers the shares that are held, and then the default sharers.
func (r *round) selectSharers(s *slice) (sharers machine.OperatorSet) {
	for preference := range 3 {
		for _, share := range s.shares {
			isHeld := r.isHeld(s.getFile(ShareFile, share.Operator))
			isEligible := [...]bool{isHeld, r.isDefaultSharer(s.chain.order, s.index, share.Operator), true}[preference]
			if isEligible && !r.hasSharerFailed(s, share.Operator) {
				if sharers.Add(share.Operator); sharers.Len() == r.env.Quorum() {
					return sharers
				}
			}
		}
	}
	return 0
}

func (r *round) hasSharerFailed(s *slice, operator int) bool {
	return s.rejectedSharers.Contains(operator) || (s.isRacing || r.peers.IsSuspected(operator)) && !r.isHeld(s.getFile(ShareFile, operator))
}

// reviewCombination ends a combination with a lost, late or invalid share.
func (r *round) reviewCombination(s *slice, combining *task) {
	if r.hasWaited(s.sinceStart.getStart(r.clock), recordTimeoutCount) {
		for _, operator := range r.ring {
			if s.rejectedSharers.Contains(operator) && s.isRacing && s.sharers == 0 {
				s.rejectedSharers.Remove(operator)
				r.dropFile(s.getFile(ShareFile, operator))
			}
		}
		s.isRacing, s.sinceStart = true, stopwatch{}
	}
	if combining.isRejected() {
		s.rejectedSharers.Add(combining.rejectedOperator)
	}
	if slices.ContainsFunc(r.ring, func(operator int) bool { return s.sharers.Contains(operator) && r.hasSharerFailed(s, operator) }) {
		s.sharers = 0
		r.removeTask(combining)
	}
}

// planShareEvidence completes the download of each invalid share, to keep it as evidence.
func (r *round) planShareEvidence(s *slice) {
	for _, operator := range r.ring {
		if file := s.getFile(ShareFile, operator); s.rejectedSharers.Contains(operator) {
			r.fetchFromProducer(file)
			if share := r.findShareRecord(s, operator); share != nil {
				r.planEvidence(file, operator, func() roundrecord.Evidence { return roundrecord.NewBadSliceShareEvidence(s.chain.listStages(), *share) })
			}
		}
	}
}
