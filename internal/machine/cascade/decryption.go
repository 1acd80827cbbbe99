package cascade

import (
	"cmp"
	"crypto/sha256"
	"slices"

	"petrel.example/petrel/internal/crypto/decrypt"
	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/cascade/job"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

// decryption decrypts the last list of one chain. The shuffler at each index combines that
// slice for everybody. If that fails, each operator combines the slice for itself. Any quorum
// can do so, and therefore nobody is accused here.
type decryption struct {
	*components
	chain  *chain
	list   job.GatedList // Set by plan.
	slices []*sliceRun
	// gatedOperators are the announcers of all slices.
	gatedOperators machine.OperatorSet
	extraSlice     *sliceRun // Whose extra share is being made, or nil.

	sinceGated, sinceSharersGated, sinceMostChecked stopwatch
	areCombinersLate                                bool
}

// sliceRun is how far this operator has come with a slice.
type sliceRun struct {
	*slice
	// invalidCheckShares has at most one share of each operator, whose others are then ignored.
	invalidCheckShares []roundrecord.CheckShare
	// isTakenOver is set once this operator no longer relies on the combiner.
	isTakenOver bool
	announcers  machine.OperatorSet // They have released a share of the slice.
	combination
	shareForms
}

func newDecryption(shared *components, c *chain) *decryption {
	d := &decryption{components: shared, chain: c}
	for _, s := range c.slices {
		d.slices = append(d.slices, &sliceRun{slice: s, shareForms: shareForms{keys: map[int]decrypt.TransferKey{}}})
	}
	return d
}

// planBeforeGate has requests waiting at the peers for the moment their gates open. It combines
// this operator's slice if a quorum of peers has released shares, so that nobody waits for the
// slowest verifier. That reveals nothing: those peers serve their shares to every operator.
func (d *decryption) planBeforeGate() {
	d.updateAnnouncers()
	for _, s := range d.slices {
		if s.getCombiner() != d.env.Self {
			d.downloads.requestFromProducer(s.getFile(job.PlaintextFile, s.getCombiner()))
			continue
		}
		if d.updateShareForms(s); d.selectSharers(s) != 0 {
			d.planCombination(s, s.getFile(job.PlaintextFile, d.env.Self))
			continue
		}
		if d.areSharersLate() {
			d.requestAllShares(s)
		}
		for _, operator := range d.chain.order {
			if d.isShareExpected(s, operator) {
				d.requestShare(s, operator)
			}
		}
	}
}

// plan decrypts all slices of list. If needsOutput is set, it returns the round's transcript once they have passed their checks.
func (d *decryption) plan(list job.GatedList, needsOutput bool) *job.SetMix {
	d.list = list
	d.updateAnnouncers()
	d.planExtraShare()
	d.timeline.record(EventGateOpened, 0, d.chain.id)
	var files []job.File
	var hashes []byte
	var decrypted []roundrecord.DecryptedSlice
	for _, s := range d.slices {
		file, shares := d.planSlice(s)
		if hash := d.work.getHash(file); !hash.IsZero() {
			files, hashes = append(files, file), append(hashes, hash[:]...)
			if shares != nil {
				decrypted = append(decrypted, roundrecord.DecryptedSlice{Slice: s.Slice, Plaintexts: hash, Shares: shares})
			}
		}
	}
	d.areCombinersLate = d.sinceGated.getElapsed(d.budgets.now) > d.timing.getBudget() ||
		2*len(decrypted) > len(d.slices) && d.sinceMostChecked.getElapsed(d.budgets.now) > d.timing.getTurn()
	if !needsOutput || len(files) < len(d.slices) {
		return nil
	}
	// Sorting overlaps the checks. The key ties its result to the plaintexts that it read.
	sorted := d.work.planTask(taskKey{kind: sortTask, content: sha256.Sum256(hashes)}, func(t *task) job.Job {
		t.inputs = files
		return job.SortOutputs{Task: t.Task, Plaintexts: files}
	})
	if len(decrypted) < len(d.slices) {
		return nil
	}
	if d.timeline.record(EventSlicesChecked, 0, d.chain.id); !sorted.isDone() {
		return nil
	}
	return d.newTranscript(decrypted, files, sorted.OutputRoot)
}

// newTranscript returns nil if a file of the transcript is missing.
func (d *decryption) newTranscript(decrypted []roundrecord.DecryptedSlice, plaintexts []job.File, outputRoot protocol.Hash) *job.SetMix {
	mix := roundrecord.Mix{Stages: d.chain.listSignedStages(), Proofs: d.chain.listProofs(), Slices: decrypted}
	var hashes []protocol.Hash
	for _, entry := range mix.ListFiles() {
		hashes = append(hashes, entry.Hash)
	}
	if files := d.chain.listTranscriptFiles(plaintexts); d.work.holdsFiles(files, hashes) {
		return &job.SetMix{Round: d.number, Mix: mix, Files: files, OutputRoot: outputRoot}
	}
	return nil
}

// planSlice returns the most promising plaintext file of s, and the shares of its
// check row once it has passed the check.
func (d *decryption) planSlice(s *sliceRun) (job.File, []roundrecord.CheckShare) {
	d.planRequestedShare(s, d.planOwnKey(s), d.listKeyReaders())
	for _, share := range s.invalidCheckShares {
		d.work.planEvidence(s.getFile(job.ShareFile, 0), share.Operator, []job.File{d.list.GetFile()}, func() roundrecord.Evidence {
			return roundrecord.NewBadCheckShareEvidence(d.chain.listStages(), share)
		})
	}
	combiner, own := s.getCombiner(), s.getFile(job.PlaintextFile, d.env.Self)
	if combiner != d.env.Self && !d.work.isHeld(own) {
		received := s.getFile(job.PlaintextFile, combiner)
		d.downloads.requestFromProducer(received)
		// A check share needs only the hash of the plaintexts, which the combiner's own one announces.
		// Only its first hash counts, so that it cannot make this operator reach the record limit.
		if index := findCheckShare(s.checkShares, combiner); index >= 0 {
			announced := job.Plaintexts{List: d.list, Slice: s.Slice, File: received, Hash: s.checkShares[index].Plaintexts}
			if d.planCheckShare(s, announced); !d.work.isHeld(received) {
				d.planCheckRow(announced)
			}
		}
		shares, isWrong := d.planCheck(s, received)
		lacksSharers := d.statuses.byPeer[combiner].FailedSources.Len() > d.timing.maxFaultCount
		isLost := !d.work.isHeld(received) && (d.unreachable.Contains(combiner) || lacksSharers)
		s.isTakenOver = s.isTakenOver || isWrong || isLost || d.areCombinersLate
		if shares != nil || !s.isTakenOver {
			return received, shares
		}
	}
	d.planCombination(s, own)
	shares, isWrong := d.planCheck(s, own)
	// Peers that have other plaintexts may never answer the check row of these.
	isContested := shares == nil && d.work.isHeld(own) &&
		slices.ContainsFunc(s.checkShares, func(share roundrecord.CheckShare) bool { return share.Plaintexts != d.work.getHash(own) })
	if s.hasSkippedProofs && (isWrong || isContested) {
		s.isInDoubt = true
		d.work.dropFile(own)
		d.planCombination(s, own)
	} else if isWrong { // Verified shares give the right plaintexts, so this machine has a fault.
		d.work.dropFile(own)
		d.work.delayJobs()
	}
	return own, shares
}

// isCombiningForPeers reports whether this operator's own slice lacks only computation.
func (d *decryption) isCombiningForPeers() bool {
	index := slices.Index(d.chain.order[:len(d.slices)], d.env.Self)
	if index < 0 {
		return false
	}
	t := d.work.taskByKey[taskKey{kind: combineTask, file: d.slices[index].getFile(job.PlaintextFile, d.env.Self)}]
	return t != nil && t.state == taskRunning && !slices.ContainsFunc(t.inputs, func(file job.File) bool { return !d.work.isHeld(file) })
}

// planCheck answers the check row of a held plaintext file, and verifies a quorum of
// answers. It returns those if the plaintexts are right.
func (d *decryption) planCheck(s *sliceRun, file job.File) (shares []roundrecord.CheckShare, isWrong bool) {
	plaintexts := job.Plaintexts{List: d.list, Slice: s.Slice, File: file, Hash: d.work.getHash(file)}
	if plaintexts.Hash.IsZero() {
		return nil, false
	}
	if file.Operator == d.env.Self {
		d.timeline.record(EventSliceCombined, file.Operator, d.chain.id)
	} else {
		d.timeline.record(EventSliceReceived, file.Operator, d.chain.id)
	}
	d.planCheckShare(s, plaintexts)
	checkers, shares := s.selectCheckShares(plaintexts.Hash, d.env.Quorum())
	if row := d.planCheckRow(plaintexts); !row.isDone() || len(shares) < d.env.Quorum() {
		return nil, row.isRejected()
	}
	checked := d.planCheckSlice(plaintexts, checkers, shares)
	switch {
	case checked.isDone():
		return shares, false
	case checked.isRejected() && checked.rejectedOperator != 0:
		s.invalidCheckShares = append(s.invalidCheckShares, shares[findCheckShare(shares, checked.rejectedOperator)])
		return nil, false
	}
	return nil, checked.isRejected()
}

// planCheckRow sums the check row while the plaintexts arrive. The task's key has their claimed
// hash, so planCheck finds the result only if the complete file has that hash.
func (d *decryption) planCheckRow(plaintexts job.Plaintexts) *task {
	if d.work.taskByKey[taskKey{kind: checkSliceTask, file: plaintexts.File, content: plaintexts.Hash}] == nil && d.isCombiningForPeers() {
		return nil // Only this operator waits for its checks.
	}
	return d.planCheckSlice(plaintexts, 0, nil)
}

func (d *decryption) planCheckSlice(plaintexts job.Plaintexts, checkers machine.OperatorSet, shares []roundrecord.CheckShare) *task {
	return d.work.planTask(taskKey{kind: checkSliceTask, file: plaintexts.File, content: plaintexts.Hash, operators: checkers}, func(t *task) job.Job {
		t.inputs = []job.File{d.list.GetFile(), plaintexts.File}
		return job.CheckSlice{Task: t.Task, Plaintexts: plaintexts, Shares: shares}
	})
}

// planCheckShare signs this operator's share of the check row of plaintexts, once.
func (d *decryption) planCheckShare(s *sliceRun, plaintexts job.Plaintexts) {
	if slices.ContainsFunc(s.checkShares, func(share roundrecord.CheckShare) bool {
		return share.Operator == d.env.Self && share.Plaintexts == plaintexts.Hash
	}) {
		return
	}
	answered := d.work.planTask(taskKey{kind: checkShareTask, file: s.getFile(job.PlaintextFile, 0), content: plaintexts.Hash}, func(t *task) job.Job {
		t.inputs = []job.File{d.list.GetFile()}
		return job.CreateCheckShare{Task: t.Task, Plaintexts: plaintexts}
	})
	if answered.isDone() {
		share := roundrecord.CheckShare{Round: d.number, Chain: d.chain.id, Slice: s.Slice, Plaintexts: plaintexts.Hash, Operator: d.env.Self, Data: answered.CheckShare}
		share.Signature = d.env.Keys.Sign(share.Statement())
		d.log.announceRecord(Record{CheckShare: &share}, nil)
	}
}

// selectCheckShares returns the first count usable shares for the plaintexts with hash, sorted
// by operator. A share for other plaintexts says nothing about these.
func (s *sliceRun) selectCheckShares(hash protocol.Hash, count int) (checkers machine.OperatorSet, shares []roundrecord.CheckShare) {
	for _, share := range s.checkShares {
		if len(shares) < count && share.Plaintexts == hash && !checkers.Contains(share.Operator) && findCheckShare(s.invalidCheckShares, share.Operator) < 0 {
			checkers.Add(share.Operator)
			shares = append(shares, share)
		}
	}
	slices.SortFunc(shares, func(a, b roundrecord.CheckShare) int { return cmp.Compare(a.Operator, b.Operator) })
	return checkers, shares
}

func findCheckShare(shares []roundrecord.CheckShare, operator int) int {
	return slices.IndexFunc(shares, func(share roundrecord.CheckShare) bool { return share.Operator == operator })
}
