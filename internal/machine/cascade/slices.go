package cascade

import (
	"cmp"
	"crypto/sha256"
	"slices"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

// slice is a range of a chain's last list. The shuffler at the same index combines
// it for everybody. If that fails, each operator combines it for itself.
type slice struct {
	roundrecord.Slice
	chain *chain
	index int

	shares      []roundrecord.Share
	checkShares []roundrecord.CheckShare
	// invalidCheckShares has at most one share of each operator, whose others are then ignored.
	invalidCheckShares []roundrecord.CheckShare
	// isTakenOver is set once this operator no longer relies on the combiner.
	isTakenOver bool
	combination
}

// ListSlices tiles rowCount rows with one non-empty slice for each shuffler, as far as the rows go.
func ListSlices(rowCount, shufflerCount int) []roundrecord.Slice {
	rows := make([]roundrecord.Slice, min(rowCount, shufflerCount))
	for i := range rows {
		rows[i] = roundrecord.Slice{Start: i * rowCount / len(rows), End: (i + 1) * rowCount / len(rows)}
	}
	return rows
}

func (s *slice) getCombiner() int { return s.chain.order[s.index] }

func (s *slice) getFile(kind FileKind, operator int) File {
	return File{Kind: kind, RowCount: s.End - s.Start, Scope: s.chain.id, Operator: operator, Slice: s.index}
}

// requestSliceFiles has requests waiting at the peers for the moment their gates open.
func (r *round) requestSliceFiles(c *chain) {
	for _, s := range c.slices {
		if s.getCombiner() != r.env.Self {
			r.fetchFromProducer(s.getFile(PlaintextFile, s.getCombiner()))
			continue
		}
		for _, operator := range c.order {
			if r.isDefaultSharer(c.order, s.index, operator) {
				r.fetchFromProducer(s.getFile(ShareFile, operator))
			}
		}
	}
}

// fetchFromProducer downloads a file that is checked by its content, and not by a signed hash.
func (r *round) fetchFromProducer(file File) {
	if file.Operator != r.env.Self {
		r.planFetch(download{file: file, origin: file.Operator})
	}
}

// planDecryption decrypts all slices of one gated chain, and then fixes the round's output.
func (r *round) planDecryption(c *chain, list GatedList) {
	r.recordEvent(EventGateOpened, 0, c.id)
	c.sinceGated.getStart(r.clock)
	var files []File
	var hashes []byte
	var decrypted []roundrecord.DecryptedSlice
	for _, s := range c.slices {
		file, shares := r.planSlice(s, list)
		if hash := r.getHash(file); !hash.IsZero() {
			files, hashes = append(files, file), append(hashes, hash[:]...)
			if shares != nil {
				decrypted = append(decrypted, roundrecord.DecryptedSlice{Slice: s.Slice, Plaintexts: hash, Shares: shares})
			}
		}
	}
	if 2*len(files) > len(c.slices) {
		c.sinceQuorumCombined.getStart(r.clock)
	}
	if r.hasOutput || len(files) < len(c.slices) {
		return
	}
	// Sorting overlaps the checks. The key ties its result to the plaintexts that it read.
	sorted := r.planTask(taskKey{kind: sortTask, file: File{Scope: sha256.Sum256(hashes)}}, func(t *task) Job {
		t.inputs = files
		return SortOutputs{t.Task, files}
	})
	if len(decrypted) < len(c.slices) {
		return
	}
	r.recordEvent(EventSlicesChecked, 0, c.id)
	if sorted.isDone() {
		r.setOutput(roundrecord.Mix{Stages: c.listSignedStages(), Proofs: c.listProofs(), Slices: decrypted}, sorted.OutputRoot)
	}
}

func (r *round) setOutput(mix roundrecord.Mix, outputRoot protocol.Hash) {
	var hashes []protocol.Hash
	for _, entry := range mix.ListFiles() {
		hashes = append(hashes, entry.Hash)
	}
	if files := r.findFiles(hashes); files != nil {
		r.hasOutput, r.outputRoot = true, outputRoot
		r.env.Start(SetMix{r.number, mix, files, outputRoot})
		r.recordEvent(EventDecrypted, 0, outputRoot)
	}
}

// planSlice returns the most promising plaintext file of s, and the shares of its
// check row once it has passed the check.
func (r *round) planSlice(s *slice, list GatedList) (File, []roundrecord.CheckShare) {
	if r.isShareNeeded(s) {
		r.planShare(s, list)
	}
	for _, share := range s.invalidCheckShares {
		r.planEvidence(s.getFile(ShareFile, 0), share.Operator, func() roundrecord.Evidence { return roundrecord.NewBadCheckShareEvidence(s.chain.listStages(), share) })
	}
	combiner, own := s.getCombiner(), s.getFile(PlaintextFile, r.env.Self)
	if combiner != r.env.Self && !r.isHeld(own) {
		received := s.getFile(PlaintextFile, combiner)
		r.fetchFromProducer(received)
		shares, isWrong := r.planCheck(s, list, received)
		isLost := !r.isHeld(received) && r.peers.IsSuspected(combiner)
		s.isTakenOver = s.isTakenOver || isWrong || isLost || r.isCombinerLate(s.chain, r.isHeld(received))
		if shares != nil || !s.isTakenOver {
			return received, shares
		}
	}
	r.planCombination(s, list, own)
	shares, isWrong := r.planCheck(s, list, own)
	if isWrong { // Verified shares give the right plaintexts, so this machine has a fault.
		r.dropFile(own)
		r.retryAt = r.env.Uptime + retryDelay
	}
	return own, shares
}

// isCombinerLate gives up on a slice after the timeout. It does so earlier if most
// other slices have arrived and this one has not, since that blames nobody.
func (r *round) isCombinerLate(c *chain, hasArrived bool) bool {
	quorum := c.sinceQuorumCombined
	return r.hasWaited(c.sinceGated.startedAt, recordTimeoutCount) ||
		!hasArrived && quorum.isStarted && r.clock-quorum.startedAt > 2*(quorum.startedAt-c.sinceGated.startedAt)+r.getTimeout()/4
}

// isCombiningForPeers reports whether this operator's own slice lacks only computation.
func (r *round) isCombiningForPeers(c *chain) bool {
	index := slices.Index(c.order[:len(c.slices)], r.env.Self)
	if index < 0 {
		return false
	}
	t := r.taskByKey[taskKey{kind: combineTask, file: c.slices[index].getFile(PlaintextFile, r.env.Self)}]
	return t != nil && t.state == taskRunning && !slices.ContainsFunc(t.inputs, func(file File) bool { return !r.isHeld(file) })
}

// planCheck answers the check row of a held plaintext file, and verifies a quorum of
// answers. It returns those if the plaintexts are right.
func (r *round) planCheck(s *slice, list GatedList, file File) (shares []roundrecord.CheckShare, isWrong bool) {
	plaintexts := Plaintexts{list, s.Slice, file, r.getHash(file)}
	if plaintexts.Hash.IsZero() {
		return nil, false
	}
	if file.Operator == r.env.Self {
		r.recordEvent(EventSliceCombined, file.Operator, s.chain.id)
	} else {
		r.recordEvent(EventSliceReceived, file.Operator, s.chain.id)
	}
	inputs := []File{list.file, file}

	// A share for other plaintexts says nothing about these.
	var checkers machine.OperatorSet
	hasAnswered := false
	for _, share := range s.checkShares {
		if share.Plaintexts == plaintexts.Hash && !checkers.Contains(share.Operator) {
			hasAnswered = hasAnswered || share.Operator == r.env.Self
			if len(shares) < r.env.Quorum() && findCheckShare(s.invalidCheckShares, share.Operator) < 0 {
				checkers.Add(share.Operator)
				shares = append(shares, share)
			}
		}
	}
	if !hasAnswered {
		answered := r.planTask(taskKey{kind: checkShareTask, file: file}, func(t *task) Job {
			t.inputs = inputs
			return CreateCheckShare{t.Task, plaintexts}
		})
		if answered.isDone() {
			share := roundrecord.CheckShare{Round: r.number, Chain: s.chain.id, Slice: s.Slice, Plaintexts: plaintexts.Hash, Operator: r.env.Self, Data: answered.CheckShare}
			share.Signature = r.env.Keys.Sign(share.Statement())
			r.announceRecord(Record{CheckShare: &share}, nil)
		}
	}

	if r.isCombiningForPeers(s.chain) && r.taskByKey[taskKey{kind: checkSliceTask, file: file}] == nil {
		return nil, false // Only this operator waits for its checks.
	}
	planCheckSlice := func(checkers machine.OperatorSet, shares []roundrecord.CheckShare) *task {
		return r.planTask(taskKey{kind: checkSliceTask, file: file, variant: uint64(checkers)}, func(t *task) Job {
			t.inputs = inputs
			return CheckSlice{t.Task, plaintexts, shares}
		})
	}
	if row := planCheckSlice(0, nil); !row.isDone() || len(shares) < r.env.Quorum() {
		return nil, row.isRejected()
	}
	slices.SortFunc(shares, func(a, b roundrecord.CheckShare) int { return cmp.Compare(a.Operator, b.Operator) })
	checked := planCheckSlice(checkers, shares)
	switch {
	case checked.isDone():
		return shares, false
	case checked.isRejected() && checked.rejectedOperator != 0:
		s.invalidCheckShares = append(s.invalidCheckShares, shares[findCheckShare(shares, checked.rejectedOperator)])
		return nil, false
	}
	return nil, checked.isRejected()
}

func findCheckShare(shares []roundrecord.CheckShare, operator int) int {
	return slices.IndexFunc(shares, func(share roundrecord.CheckShare) bool { return share.Operator == operator })
}
