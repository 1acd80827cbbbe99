// Package decryption plans the shares, combinations and checks that decrypt the last list of a chain.
// Every job that releases a share takes a list from package gate.
package decryption

import (
	"cmp"
	"crypto/sha256"
	"slices"
	"time"

	"petrel.example/petrel/internal/crypto/decrypt"
	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/cascade/exclusion"
	"petrel.example/petrel/internal/machine/cascade/gossip"
	"petrel.example/petrel/internal/machine/cascade/job"
	"petrel.example/petrel/internal/machine/cascade/recordlog"
	"petrel.example/petrel/internal/machine/cascade/timeline"
	"petrel.example/petrel/internal/machine/cascade/timing"
	"petrel.example/petrel/internal/machine/cascade/transfer"
	"petrel.example/petrel/internal/machine/cascade/workspace"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

// minSliceTimeout applies to an operator whose gate opens after most slices have arrived.
const minSliceTimeout = 2 * time.Second

// Round holds the parts of a round that the decryptions of its chains use.
type Round struct {
	Env       *machine.Env
	Timing    *timing.Timing
	Timeline  *timeline.Timeline
	Log       *recordlog.Log
	Statuses  *gossip.Exchange
	Work      *workspace.Workspace
	Downloads *transfer.Downloader
	Silences  *exclusion.Silences
	// InvalidSharers have sent an invalid share in any round. Their shares are verified before use.
	InvalidSharers *machine.OperatorSet
}

// Decryption decrypts the last list of one chain. The shuffler at each index combines that
// slice for everybody. If that fails, each operator combines the slice for itself. Any quorum
// can do so, and therefore nobody is accused here.
type Decryption struct {
	Round
	chain  *recordlog.Chain
	list   job.GatedList // Set by plan.
	slices []*sliceRun
	// gatedOperators are the announcers of all slices.
	gatedOperators machine.OperatorSet
	extraSlice     *sliceRun // Whose extra share is being made, or nil.

	sinceGated, sinceSharersGated, sinceMostChecked timing.Stopwatch
	areCombinersLate                                bool
}

// sliceRun is how far this operator has come with a slice.
type sliceRun struct {
	*recordlog.ChainSlice
	// invalidCheckShares has at most one share of each operator, whose others are then ignored.
	invalidCheckShares []roundrecord.CheckShare
	// isTakenOver is set once this operator no longer relies on the combiner.
	isTakenOver bool
	announcers  machine.OperatorSet // They have released a share of the slice.
	combination
	shareForms
}

// New returns the decryption of c, which has not started.
func New(round Round, c *recordlog.Chain) *Decryption {
	d := &Decryption{Round: round, chain: c}
	for _, s := range c.Slices {
		d.slices = append(d.slices, &sliceRun{ChainSlice: s, shareForms: shareForms{keys: map[int]decrypt.TransferKey{}}})
	}
	return d
}

// CountOpenGates returns the number of operators that have released a share.
func (d *Decryption) CountOpenGates() int { return d.gatedOperators.Len() }

// PlanBeforeGate has requests waiting at the peers for the moment their gates open. It combines
// this operator's slice if a quorum of peers has released shares, so that nobody waits for the
// slowest verifier. That reveals nothing: those peers serve their shares to every operator.
func (d *Decryption) PlanBeforeGate() {
	d.updateAnnouncers()
	for _, s := range d.slices {
		if s.GetCombiner() != d.Env.Self {
			d.Downloads.RequestFromProducer(s.GetFile(job.PlaintextFile, s.GetCombiner()))
			continue
		}
		d.updateShareForms(s)
		if d.selectSharers(s) != 0 {
			d.planCombination(s, s.GetFile(job.PlaintextFile, d.Env.Self))
			continue
		}
		if d.areSharersLate() {
			d.requestAllShares(s)
		}
		for _, operator := range d.chain.Order {
			if d.isShareExpected(s, operator) {
				d.requestShare(s, operator)
			}
		}
	}
}

// Plan decrypts all slices of list. If needsOutput is set, it returns the round's transcript once they have passed
// their checks.
func (d *Decryption) Plan(list job.GatedList, needsOutput bool) *job.SetMix {
	d.list = list
	d.updateAnnouncers()
	d.planExtraShare()
	d.Timeline.Record(timeline.EventGateOpened, 0, d.chain.StageID)
	var files []job.File
	var hashes []byte
	var decrypted []roundrecord.DecryptedSlice
	for _, s := range d.slices {
		file, shares := d.planSlice(s)
		if hash := d.Work.GetHash(file); !hash.IsZero() {
			files, hashes = append(files, file), append(hashes, hash[:]...)
			if shares != nil {
				decrypted = append(decrypted, roundrecord.DecryptedSlice{Slice: s.Slice, Plaintexts: hash, Shares: shares})
			}
		}
	}
	d.areCombinersLate = d.sinceGated.GetElapsed(d.Timing.Now) > d.Timing.GetBudget() ||
		2*len(decrypted) > len(d.slices) && d.areLastSlicesLate()
	if !needsOutput || len(files) < len(d.slices) {
		return nil
	}
	// Sorting overlaps the checks. The key ties its result to the plaintexts that it read.
	key := workspace.TaskKey{Kind: workspace.SortTask, Content: sha256.Sum256(hashes)}
	sorted := d.Work.PlanTask(key, func(t *workspace.Task) job.Job {
		t.Inputs = files
		return job.SortOutputs{Task: t.Task, Plaintexts: files}
	})
	if len(decrypted) < len(d.slices) {
		return nil
	}
	d.Timeline.Record(timeline.EventSlicesChecked, 0, d.chain.StageID)
	if !sorted.IsDone() {
		return nil
	}
	return d.newTranscript(decrypted, files, sorted.OutputRoot)
}

// areLastSlicesLate requires that most slices are checked. A turn of a large round is several times as long as
// combining a slice, so such a round waits only as long again as those slices have taken since the gate.
func (d *Decryption) areLastSlicesLate() bool {
	elapsed, timeout := d.sinceMostChecked.GetElapsed(d.Timing.Now), d.Timing.GetTurn()
	if d.chain.RowCount >= minIdleShareRowCount {
		timeout = min(timeout, max(d.sinceGated.GetElapsed(d.Timing.Now)-elapsed, minSliceTimeout))
	}
	return elapsed > timeout
}

// newTranscript returns nil if a file of the transcript is missing.
func (d *Decryption) newTranscript(decrypted []roundrecord.DecryptedSlice, plaintexts []job.File,
	outputRoot protocol.Hash) *job.SetMix {
	mix := roundrecord.Mix{Stages: d.chain.ListSignedStages(), Proofs: d.chain.ListProofs(), Slices: decrypted}
	var hashes []protocol.Hash
	for _, entry := range mix.ListFiles() {
		hashes = append(hashes, entry.Hash)
	}
	if files := d.chain.ListTranscriptFiles(plaintexts); d.Work.HoldsFiles(files, hashes) {
		return &job.SetMix{Round: d.chain.Round, Mix: mix, Files: files, OutputRoot: outputRoot}
	}
	return nil
}

// planSlice returns the most promising plaintext file of s, and the shares of its
// check row once it has passed the check.
func (d *Decryption) planSlice(s *sliceRun) (job.File, []roundrecord.CheckShare) {
	d.planRequestedShare(s, d.planOwnKey(s), d.listKeyReaders())
	for _, share := range s.invalidCheckShares {
		d.Work.PlanEvidence(s.GetFile(job.ShareFile, 0), share.Operator, []job.File{d.list.GetFile()},
			func() roundrecord.Evidence {
				return roundrecord.NewBadCheckShareEvidence(d.chain.ListStages(), share)
			})
	}
	combiner, own := s.GetCombiner(), s.GetFile(job.PlaintextFile, d.Env.Self)
	if combiner != d.Env.Self && !d.Work.IsHeld(own) {
		received := s.GetFile(job.PlaintextFile, combiner)
		d.Downloads.RequestFromProducer(received)
		// A check share needs only the hash of the plaintexts, which the combiner's own one announces.
		// Only its first hash counts, so that it cannot make this operator reach the record limit.
		if index := findCheckShare(s.CheckShares, combiner); index >= 0 {
			announced := job.Plaintexts{List: d.list, Slice: s.Slice, File: received, Hash: s.CheckShares[index].Plaintexts}
			d.planCheckShare(s, announced)
			if !d.Work.IsHeld(received) {
				d.planCheckRow(announced)
			}
		}
		shares, isWrong := d.planCheck(s, received)
		lacksSharers := d.Statuses.GetStatus(combiner).FailedSources.Len() > d.Timing.MaxFaultCount
		isLost := !d.Work.IsHeld(received) && (d.Silences.GetUnreachable().Contains(combiner) || lacksSharers)
		s.isTakenOver = s.isTakenOver || isWrong || isLost || d.areCombinersLate
		if shares != nil || !s.isTakenOver {
			return received, shares
		}
	}
	d.planCombination(s, own)
	shares, isWrong := d.planCheck(s, own)
	// Peers that have other plaintexts may never answer the check row of these.
	isContested := shares == nil && d.Work.IsHeld(own) &&
		slices.ContainsFunc(s.CheckShares, func(share roundrecord.CheckShare) bool {
			return share.Plaintexts != d.Work.GetHash(own)
		})
	if s.hasSkippedProofs && (isWrong || isContested) {
		s.isInDoubt = true
		d.Work.DropFile(own)
		d.planCombination(s, own)
	} else if isWrong { // Verified shares give the right plaintexts, so this machine has a fault.
		d.Work.DropFile(own)
		d.Work.DelayJobs()
	}
	return own, shares
}

// isCombiningForPeers reports whether this operator's own slice lacks only computation.
func (d *Decryption) isCombiningForPeers() bool {
	index := slices.Index(d.chain.Order[:len(d.slices)], d.Env.Self)
	if index < 0 {
		return false
	}
	t := d.Work.FindTask(workspace.TaskKey{Kind: workspace.CombineTask,
		File: d.slices[index].GetFile(job.PlaintextFile, d.Env.Self)})
	return t.IsRunning() && !slices.ContainsFunc(t.Inputs, func(file job.File) bool { return !d.Work.IsHeld(file) })
}

// planCheck answers the check row of a held plaintext file, and verifies a quorum of
// answers. It returns those if the plaintexts are right.
func (d *Decryption) planCheck(s *sliceRun, file job.File) (shares []roundrecord.CheckShare, isWrong bool) {
	plaintexts := job.Plaintexts{List: d.list, Slice: s.Slice, File: file, Hash: d.Work.GetHash(file)}
	if plaintexts.Hash.IsZero() {
		return nil, false
	}
	if file.Operator == d.Env.Self {
		d.Timeline.Record(timeline.EventSliceCombined, file.Operator, d.chain.StageID)
	} else {
		d.Timeline.Record(timeline.EventSliceReceived, file.Operator, d.chain.StageID)
	}
	d.planCheckShare(s, plaintexts)
	checkers, shares := s.selectCheckShares(plaintexts.Hash, d.Env.Quorum())
	if row := d.planCheckRow(plaintexts); !row.IsDone() || len(shares) < d.Env.Quorum() {
		return nil, row.IsRejected()
	}
	checked := d.planCheckSlice(plaintexts, checkers, shares)
	switch {
	case checked.IsDone():
		return shares, false
	case checked.IsRejected() && checked.RejectedOperator != 0:
		s.invalidCheckShares = append(s.invalidCheckShares, shares[findCheckShare(shares, checked.RejectedOperator)])
		return nil, false
	}
	return nil, checked.IsRejected()
}

// planCheckRow sums the check row while the plaintexts arrive. The task's key has their claimed
// hash, so planCheck finds the result only if the complete file has that hash.
func (d *Decryption) planCheckRow(plaintexts job.Plaintexts) *workspace.Task {
	if d.Work.FindTask(workspace.TaskKey{Kind: workspace.CheckSliceTask, File: plaintexts.File,
		Content: plaintexts.Hash}) == nil && d.isCombiningForPeers() {
		return nil // Only this operator waits for its checks.
	}
	return d.planCheckSlice(plaintexts, 0, nil)
}

func (d *Decryption) planCheckSlice(plaintexts job.Plaintexts, checkers machine.OperatorSet,
	shares []roundrecord.CheckShare) *workspace.Task {
	key := workspace.TaskKey{Kind: workspace.CheckSliceTask, File: plaintexts.File, Content: plaintexts.Hash,
		Operators: checkers}
	return d.Work.PlanTask(key, func(t *workspace.Task) job.Job {
		t.Inputs = []job.File{d.list.GetFile(), plaintexts.File}
		return job.CheckSlice{Task: t.Task, Plaintexts: plaintexts, Shares: shares}
	})
}

// planCheckShare signs this operator's share of the check row of plaintexts, once.
func (d *Decryption) planCheckShare(s *sliceRun, plaintexts job.Plaintexts) {
	if slices.ContainsFunc(s.CheckShares, func(share roundrecord.CheckShare) bool {
		return share.Operator == d.Env.Self && share.Plaintexts == plaintexts.Hash
	}) {
		return
	}
	key := workspace.TaskKey{Kind: workspace.CheckShareTask, File: s.GetFile(job.PlaintextFile, 0),
		Content: plaintexts.Hash}
	answered := d.Work.PlanTask(key, func(t *workspace.Task) job.Job {
		t.Inputs = []job.File{d.list.GetFile()}
		return job.CreateCheckShare{Task: t.Task, Plaintexts: plaintexts}
	})
	if answered.IsDone() {
		share := roundrecord.CheckShare{Round: d.chain.Round, Chain: d.chain.StageID, Slice: s.Slice,
			Plaintexts: plaintexts.Hash, Operator: d.Env.Self, Data: answered.CheckShare}
		share.Signature = d.Env.Keys.Sign(share.Statement())
		d.Log.AnnounceRecord(recordlog.Record{CheckShare: &share}, nil)
	}
}

// selectCheckShares returns the first count usable shares for the plaintexts with hash, sorted
// by operator. A share for other plaintexts says nothing about these.
func (s *sliceRun) selectCheckShares(hash protocol.Hash, count int) (checkers machine.OperatorSet,
	shares []roundrecord.CheckShare) {
	for _, share := range s.CheckShares {
		if len(shares) < count && share.Plaintexts == hash && !checkers.Contains(share.Operator) &&
			findCheckShare(s.invalidCheckShares, share.Operator) < 0 {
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
