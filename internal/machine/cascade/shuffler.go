package cascade

import (
	"slices"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/cascade/decryption"
	"petrel.example/petrel/internal/machine/cascade/job"
	"petrel.example/petrel/internal/machine/cascade/recordlog"
	"petrel.example/petrel/internal/machine/cascade/timeline"
	"petrel.example/petrel/internal/machine/cascade/transfer"
	"petrel.example/petrel/internal/machine/cascade/transfer/sources"
	"petrel.example/petrel/internal/machine/cascade/workspace"
	"petrel.example/petrel/internal/roundrecord"
)

// shuffler plans this operator's own stage and proof, and the work that can precede the chain.
type shuffler struct {
	*components
	accuser *accuser
}

// planOwnStage shuffles the predecessor's list while it arrives, signs the stage, and proves it.
func (s *shuffler) planOwnStage() {
	a, stages := &s.attempt, s.attempt.Last.GetLineage()
	index := slices.Index(a.Order, s.env.Self)
	if index < 0 {
		return
	}
	input, output, columnA := a.Lists[index], a.Lists[index+1], a.Lists[index+1]
	columnA.Kind = job.ColumnAFile
	successor := a.Order[(index+1)%len(a.Order)]
	s.work.OfferFile(output, job.UrgencyCascade, successor)
	s.work.OfferFile(a.GetLastList(), job.UrgencyLastList, successor)
	// Its column A gives the idle cores of all later shufflers their shares to prepare.
	if s.input.RowCount >= minLongListRowCount {
		s.work.OfferFile(a.GetLastList(), job.UrgencyCascade, successor)
	}
	s.work.OfferFile(columnA, job.UrgencyColumn, a.Predecessors...)

	key := workspace.TaskKey{Kind: workspace.ShuffleTask, File: output}
	if index < len(stages) {
		if shuffled := s.work.FindTask(key); !shuffled.IsDone() || shuffled.Hashes[0] != stages[index].OutputList {
			s.accuser.withdraw() // A restart or a damaged file has made the stage unprovable.
		} else if c := a.GetChain(); c != nil {
			s.planOwnProof(c, stages[index])
		} else {
			s.disputes.OfferToWitnesses(stages[index])
		}
		return
	}

	var parent *recordlog.LinkedStage
	isInputSigned := index == 0 && !s.input.List.IsZero()
	if index > 0 {
		if index == len(stages) {
			parent = a.Last
		}
		isInputSigned = s.planOwnInput(input, parent)
	}
	// If the input turns out to differ from the signed list, dropping it removes this
	// task. So a finished task has consumed exactly the bytes that are held.
	shuffled := s.work.PlanTask(key, func(t *workspace.Task) job.Job {
		if last := s.work.FindFile(a.GetLastList()); last != nil && last.HasBytes {
			s.work.DropFile(last.File) // Those bytes derive from the output that this job replaces.
		}
		t.Inputs, t.Outputs = []job.File{input}, []job.File{output, columnA}
		s.timeline.Record(timeline.EventShuffleStarted, s.env.Self, output.Scope)
		if s.isShufflingLongList() { // Intake has left no time for it before the cutoff.
			s.env.Start(job.WarmUp{Peers: []int{input.Operator}})
		}
		return job.Shuffle{Task: t.Task, Input: input, Output: output, ColumnA: columnA}
	})
	if isInputSigned && shuffled.IsDone() {
		own := s.attempt.GetNextSlot(s.input, parent, s.env.Self)
		own.OutputList = shuffled.Hashes[0]
		s.log.AnnounceRecord(recordlog.Record{Stage: &roundrecord.SignedStage{Stage: own,
			Signature: s.env.Keys.Sign(own.Statement())}}, parent)
	} else if isInputSigned && shuffled.IsRejected() && parent != nil {
		s.statuses.Complain(parent.StageID, true)
	}
}

// planOwnInput fetches the list that this operator shuffles, and reports whether it
// is the one that parent signed. parent is nil until then.
func (s *shuffler) planOwnInput(input job.File, parent *recordlog.LinkedStage) bool {
	d, failed := transfer.Download{File: input, Origin: input.Operator, IsPrivate: true}, s.downloads.GetFailedPeers()
	if parent != nil {
		d.Hash = parent.OutputList
		if s.work.GetHash(input) != d.Hash && failed.Contains(d.Origin) {
			s.statuses.Complain(parent.StageID, false)
		}
	}
	// Once a peer has the list, it charges this operator, whose budget has no turn for a relay.
	if machine.NewOperatorSet(s.statuses.ListHolders(input, d.Hash, s.attempt.Predecessors)...)&^failed == 0 {
		d.Relay = s.relays.FindBypass(d.Origin, s.env.Self)
	}
	return s.downloads.Request(d) == sources.Held
}

// From minLongListRowCount rows on, the columns A of several senders outlast a router's queue.
const minLongListRowCount = 200_000

// isShufflingLongList reports whether other downloads would cost the list that this operator
// shuffles its share of the link, and lost packets. On a slow machine they would also take the shuffle's cores.
func (s *shuffler) isShufflingLongList() bool {
	index := slices.Index(s.attempt.Order, s.env.Self)
	return s.input.RowCount >= minLongListRowCount && index >= max(s.attempt.CountStages(), 1) &&
		!s.work.IsHeld(s.attempt.Lists[index+1])
}

// planPrefetch starts the transfers and computations that need no signed chain.
func (s *shuffler) planPrefetch() {
	a, stages := &s.attempt, s.attempt.Last.GetLineage()
	last := a.GetLastList()
	s.downloads.Request(transfer.Download{File: last, Origin: last.Operator, Relay: s.relays.FindRelay(last.Operator, 0),
		IsFirstColumnOnly: s.isShufflingLongList()})
	s.relays.PlanBypasses()
	files := []job.File{a.Lists[0], last}
	// A shuffler's link is free for its column A once its successor has signed.
	for _, stage := range stages[:max(len(stages)-1, 0)] {
		if !s.isShufflingLongList() {
			s.downloads.RequestFromProducer(stage.GetFile(job.ColumnAFile))
		}
		files = append(files, stage.GetFile(job.ColumnAFile))
	}
	// Only the proof of a long list waits long enough for its exchanges to leave spare cores.
	if s.work.IsProving() && s.input.RowCount < minLongListRowCount {
		return
	}
	for _, file := range files {
		s.work.PlanPreload(file)
	}
	if a.GetChain() == nil || !s.work.IsHeld(last) || s.work.IsProving() {
		decryption.PlanPreparedShares(s.env, s.work, a.Order, last)
	}
}

// planOwnProof proves the stage own, whose secrets the mixer holds, for the chain c.
func (s *shuffler) planOwnProof(c *recordlog.Chain, own *recordlog.LinkedStage) {
	files := c.ListProofFiles(own.Position - 1)
	key := workspace.TaskKey{Kind: workspace.ProveTask, File: files[0].File}
	if c.Proofs[own.Position-1] != nil {
		if !s.work.FindTask(key).IsDone() {
			s.accuser.withdraw() // A file is damaged, and a second proof would be an equivocation.
		}
		return
	}
	proved := s.work.PlanTask(key, func(t *workspace.Task) job.Job {
		spec := job.Prove{Task: t.Task, Stages: c.ListStages(), Position: own.Position, Proof: key.File}
		t.Inputs, t.Outputs = []job.File{own.GetFile(job.ListFile)}, []job.File{spec.Proof}
		if own != c.LinkedStage {
			spec.ColumnB = files[1].File
			t.Outputs = append(t.Outputs, spec.ColumnB)
		}
		if own.Position == 1 {
			spec.Hint = c.GetHintFile()
			t.Outputs = append(t.Outputs, spec.Hint)
		}
		for _, file := range t.Outputs {
			s.work.OfferFile(file, job.UrgencyProof, s.attempt.Predecessors...)
			// Until one peer has a whole copy, the loss of this operator discards every proof of c.
			// That peer is the next shuffler but never the last one, which does not serve the files of others.
			if s.input.RowCount >= minLongListRowCount && file != spec.Hint {
				s.work.OfferFile(file, job.UrgencyLastList, c.Order[own.Position%max(len(c.Order)-1, 1)])
			}
		}
		return spec
	})
	if proved.IsDone() {
		proof := roundrecord.ShuffleProof{Round: s.number, Chain: c.StageID, Position: own.Position, Operator: s.env.Self,
			Input: proved.Input, Output: proved.Output, Proof: proved.Hashes[0]}
		proof.Signature = s.env.Keys.Sign(proof.Statement())
		s.log.AnnounceRecord(recordlog.Record{Proof: &proof}, c.LinkedStage)
	}
}
