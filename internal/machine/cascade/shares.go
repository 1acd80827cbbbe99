package cascade

import (
	"cmp"
	"slices"
	"time"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/roundrecord"
)

// combination is this operator's choice of shares for a slice that it combines.
type combination struct {
	sharers    machine.OperatorSet // Empty, or a quorum.
	selectedAt time.Duration       // On the progress clock.
	penalties  map[int]int         // By operator: how often its share was late or invalid.
	// rejectedSharers sent an invalid share. It may be a splice of two valid ones
	// from before and after a restart, so they are asked again as a last resort.
	rejectedSharers machine.OperatorSet
}

// isDefaultSharer reports whether operator is among the quorum of shufflers that ends
// with the combiner of the slice at index. So all shufflers send equally many shares.
func (r *round) isDefaultSharer(order []int, index, operator int) bool {
	position := slices.Index(order, operator)
	return position >= 0 && (index-position+len(order))%len(order) < r.env.Quorum()
}

func (r *round) isShareNeeded(s *slice) bool {
	isRequest := func(request ShareRequest) bool {
		return request.Slice == s.index && request.Sharers.Contains(r.env.Self) && request.Chain == s.chain.id
	}
	// A share that has been started is finished, so that requests cannot repeat the work.
	return r.isDefaultSharer(s.chain.order, s.index, r.env.Self) || r.fileByKey[s.getFile(ShareFile, r.env.Self)] != nil ||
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

// planCombination combines s into the file output, and replaces shares that are lost, late or invalid.
func (r *round) planCombination(s *slice, list GatedList, output File) {
	r.planShareEvidence(s)
	if r.isHeld(output) {
		return
	}
	key := taskKey{kind: combineTask, file: output}
	if r.hasFailedSharer(s, r.taskByKey[key]) || s.sharers == 0 {
		previous := s.sharers
		if r.selectSharers(s); s.sharers != previous {
			r.removeTask(r.taskByKey[key])
		}
	}
	if s.sharers == 0 {
		return
	}
	var shares []File
	isRequestNeeded := false
	for _, operator := range r.ring {
		if s.sharers.Contains(operator) {
			shares = append(shares, s.getFile(ShareFile, operator))
			r.fetchFromProducer(s.getFile(ShareFile, operator))
			isRequestNeeded = isRequestNeeded || !r.isDefaultSharer(s.chain.order, s.index, operator)
		}
	}
	if isRequestNeeded {
		r.requests = append(r.requests, ShareRequest{s.chain.id, s.index, s.sharers})
	}
	r.planShare(s, list)
	r.planTask(key, func(t *task) Job {
		t.inputs, t.outputs = append(slices.Clone(shares), list.file), []File{output}
		return CombineSlice{t.Task, list, s.Slice, shares, output}
	})
}

// hasFailedSharer penalizes the selected sharers that have failed, and reports whether there is one.
func (r *round) hasFailedSharer(s *slice, combining *task) (hasFailed bool) {
	if s.penalties == nil {
		s.penalties = map[int]int{}
	}
	if combining.isRejected() {
		s.rejectedSharers.Add(combining.rejectedOperator)
		r.removeTask(combining)
	}
	isLate := r.hasWaited(s.selectedAt, recordTimeoutCount)
	for _, operator := range r.ring {
		if !s.sharers.Contains(operator) {
			continue
		}
		isMissing := operator != r.env.Self && !r.isHeld(s.getFile(ShareFile, operator))
		if s.rejectedSharers.Contains(operator) || isMissing && (isLate || r.peers.IsSuspected(operator)) {
			s.penalties[operator]++
			hasFailed = true
		}
	}
	return hasFailed
}

// selectSharers chooses a quorum: this operator, the shares that are held, and then
// the operators with the fewest penalties, default sharers and shufflers first.
func (r *round) selectSharers(s *slice) {
	isUsable := func(operator int) bool {
		return r.isHeld(s.getFile(ShareFile, operator)) && !s.rejectedSharers.Contains(operator)
	}
	getCost := func(operator int) int {
		switch {
		case isUsable(operator):
			return -1
		case r.isDefaultSharer(s.chain.order, s.index, operator):
			return 3 * s.penalties[operator]
		case !r.excluded.Contains(operator):
			return 3*s.penalties[operator] + 1
		}
		return 3*s.penalties[operator] + 2
	}
	peers := slices.DeleteFunc(r.listPredecessors(r.ring), func(peer int) bool { return r.peers.IsSuspected(peer) && !isUsable(peer) })
	slices.SortStableFunc(peers, func(a, b int) int { return cmp.Compare(getCost(a), getCost(b)) })
	s.sharers, s.selectedAt = 0, r.clock
	if len(peers) < r.env.Quorum()-1 {
		return
	}
	for _, operator := range append(peers[:r.env.Quorum()-1], r.env.Self) {
		s.sharers.Add(operator)
		if file := s.getFile(ShareFile, operator); s.rejectedSharers.Contains(operator) {
			s.rejectedSharers.Remove(operator)
			r.dropFile(file)
			r.openFile(file).retryAt = r.env.Uptime + retryDelay
		}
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
