package cascade

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

// stage is a signed shuffle.
type stage struct {
	roundrecord.Stage
	record  roundrecord.SignedStage
	id      protocol.Hash
	path    protocol.Hash
	lineage []*stage // From position 1 to this stage.
	chain   *chain   // The chain that ends here. Nil below a quorum.
}

// findStage returns the stage of operator among s and its ancestors, or nil.
func (s *stage) findStage(operator int) *stage {
	for _, ancestor := range s.getLineage() {
		if ancestor.Operator == operator {
			return ancestor
		}
	}
	return nil
}

// getLineage also accepts nil, which stands for the input list.
func (s *stage) getLineage() []*stage {
	if s == nil {
		return nil
	}
	return s.lineage
}

func (s *stage) getFile(kind FileKind) File {
	return File{Kind: kind, RowCount: s.RowCount, Scope: s.path, Operator: s.Operator}
}

// A path is a hash of an input root, an epoch and the shufflers so far. It names
// a list before any stage is signed. Attempts share the paths of their common prefix.
func startPath(root protocol.Hash, epoch uint64) protocol.Hash {
	return sha256.Sum256(binary.BigEndian.AppendUint64(root[:], epoch))
}

func extendPath(path protocol.Hash, operator int) protocol.Hash {
	return sha256.Sum256(append(path[:], byte(operator)))
}

// NameLists returns the input list, followed by the output list of each shuffler in order.
func NameLists(input File, epoch uint64, order []int) []File {
	lists, path := []File{input}, startPath(input.Scope, epoch)
	for _, operator := range order {
		path = extendPath(path, operator)
		lists = append(lists, File{Kind: ListFile, RowCount: input.RowCount, Scope: path, Operator: operator})
	}
	return lists
}

// attempt is an order of shufflers for the round's input set.
type attempt struct {
	epoch      uint64
	stageEpoch uint64
	excluded   machine.OperatorSet
	order      []int
	lists      []File // lists[k] is L_k, from the input list to the last one.
	last       *stage // The last signed stage of order, or nil.
	wait       stageWait
}

// getChain returns the attempt's chain once all its stages are signed, and otherwise nil.
func (a *attempt) getChain() *chain {
	if len(a.last.getLineage()) < len(a.order) {
		return nil
	}
	return a.last.chain
}

// updateAttempt follows the exclusions, and drops the files that are no longer of use.
func (r *round) updateAttempt() {
	if r.attempt.order != nil && r.attempt.epoch == r.epoch && r.attempt.excluded == r.excluded {
		return
	}
	stageEpoch := r.updateRing()
	a := attempt{epoch: r.epoch, stageEpoch: stageEpoch, excluded: r.excluded, order: slices.DeleteFunc(slices.Clone(r.ring), r.excluded.Contains)}
	a.lists = NameLists(r.getInputFile(), a.stageEpoch, a.order)
	var scopes []protocol.Hash
	for _, list := range a.lists {
		scopes = append(scopes, list.Scope)
	}
	for _, c := range r.chains {
		if r.isViable(c) || c.path == a.lists[len(a.order)].Scope {
			scopes = append(scopes, c.id)
			for _, s := range c.lineage {
				scopes = append(scopes, s.path)
			}
		}
	}
	r.attempt = a
	r.dropFilesExcept(scopes)
}

// followStages advances attempt.last over the stages that have been signed.
func (r *round) followStages() {
	for _, operator := range r.attempt.order[len(r.attempt.last.getLineage()):] {
		next := r.stageBySlot[r.getNextSlot(r.attempt.last, operator)]
		if next == nil {
			return
		}
		r.attempt.last = next
	}
}

// getNextSlot returns the stage of operator after parent, without its OutputList.
func (r *round) getNextSlot(parent *stage, operator int) roundrecord.Stage {
	if parent == nil {
		return r.input.FirstStage(r.attempt.stageEpoch, operator)
	}
	return parent.NextStage(operator)
}

// planOwnStage shuffles the predecessor's list while it arrives, signs the stage, and proves it.
func (r *round) planOwnStage() {
	a, stages := &r.attempt, r.attempt.last.getLineage()
	index := slices.Index(a.order, r.env.Self)
	if index < 0 {
		return
	}
	input, output, columnA := a.lists[index], a.lists[index+1], a.lists[index+1]
	columnA.Kind = ColumnAFile
	key := taskKey{kind: shuffleTask, file: output}
	if index < len(stages) {
		if shuffled := r.taskByKey[key]; !shuffled.isDone() || shuffled.Hashes[0] != stages[index].OutputList {
			r.accuseOperator(r.env.Self) // A restart or a damaged file has made the stage unprovable.
		} else if c := a.getChain(); c != nil {
			r.planOwnProof(c, stages[index])
		}
		return
	}

	var parent *stage
	isInputSigned := index == 0 && !r.input.List.IsZero()
	if index > 0 {
		if index == len(stages) {
			parent = a.last
		}
		isInputSigned = r.planOwnInput(input, parent)
	}
	// If the input turns out to differ from the signed list, dropping it removes this
	// task. So a finished task has consumed exactly the bytes that are held.
	shuffled := r.planTask(key, func(t *task) Job {
		t.inputs, t.outputs = []File{input}, []File{output, columnA}
		r.recordEvent(EventShuffleStarted, r.env.Self, output.Scope)
		return Shuffle{t.Task, input, output, columnA}
	})
	if isInputSigned && shuffled.isDone() {
		own := r.getNextSlot(parent, r.env.Self)
		own.OutputList = shuffled.Hashes[0]
		r.announceRecord(Record{Stage: &roundrecord.SignedStage{Stage: own, Signature: r.env.Keys.Sign(own.Statement())}}, parent)
	} else if isInputSigned && shuffled.isRejected() && parent != nil {
		r.complaint = parent.id
	}
}

// planOwnInput fetches the list that this operator shuffles, and reports whether it
// is the one that parent signed. parent is nil until then.
func (r *round) planOwnInput(input File, parent *stage) bool {
	d := download{file: input, origin: input.Operator}
	if parent != nil {
		d.hash = parent.OutputList
		// Without a complaint, peers accuse this operator after a second timeout.
		state := r.openFile(input)
		if r.peers.IsSuspected(d.origin) || state.hasFailed || state.expectedHash == d.hash && r.hasWaited(state.dueAt, recordTimeoutCount) {
			r.complaint = parent.id
		}
		if r.complaint == parent.id {
			d.relay = r.findRelay(0, d.origin)
		}
	}
	return r.planFetch(d)
}

// planPrefetch starts the transfers and computations that need no signed chain.
func (r *round) planPrefetch() {
	a, stages := &r.attempt, r.attempt.last.getLineage()
	last := a.lists[len(a.order)]
	r.planFetch(download{file: last, origin: last.Operator, relay: r.findRelay(last.Operator, 0)})
	r.planPreload(a.lists[0])
	r.planPreload(last)
	// A shuffler's link is free for its column A once its successor has signed.
	for _, s := range stages[:max(len(stages)-1, 0)] {
		r.planFetch(download{file: s.getFile(ColumnAFile), origin: s.Operator})
		r.planPreload(s.getFile(ColumnAFile))
	}
	for index, rows := range ListSlices(last.RowCount, len(a.order)) {
		if c := a.getChain(); r.isDefaultSharer(a.order, index, r.env.Self) && (c == nil || !r.hasEnoughShares(c.slices[index])) {
			r.planTask(taskKey{kind: prepareShareTask, file: last, variant: uint64(index)}, func(t *task) Job {
				t.inputs = []File{last}
				return PrepareShare{t.Task, last, rows}
			})
		}
	}
}
