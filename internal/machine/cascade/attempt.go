package cascade

import (
	"slices"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/cascade/job"
	"petrel.example/petrel/internal/machine/cascade/sources"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

// attempt is an order of shufflers for the round's input set.
type attempt struct {
	ringID
	excluded     machine.OperatorSet
	order        []int
	predecessors []int      // All peers, also the excluded ones, going backward on the ring.
	lists        []job.File // lists[k] is L_k, from the input list to the last one.

	last           *stage    // The last signed stage of order, or nil.
	disputedStage  *stage    // The latest one whose list everybody has had to fetch.
	sinceLastStage stopwatch // Of a late round.
}

// getChain returns the attempt's chain once all its stages are signed, and otherwise nil.
func (a *attempt) getChain() *chain {
	if a.last == nil || a.last.Position < len(a.order) {
		return nil
	}
	return a.last.chain
}

// updateAttempt follows the exclusions, and drops the files that are no longer of use.
func (r *round) updateAttempt() {
	id, excluded, ring := ringID{epoch: r.exclusions.epoch}, r.exclusions.excluded, r.log.leaderRing
	id.isLeaderRing = ring != nil && id.epoch == 0 && !excluded.Contains(ring[0])
	if r.attempt.order != nil && r.attempt.ringID == id && r.attempt.excluded == excluded {
		return
	}
	if !id.isLeaderRing {
		ring = listRosterRing(r.env, r.number)
	}
	a := attempt{ringID: id, excluded: excluded, order: slices.DeleteFunc(slices.Clone(ring), excluded.Contains), predecessors: listPredecessors(ring, r.env.Self)}
	a.lists = NameLists(r.getInputFile(), id.encode(), a.order)
	var scopes []protocol.Hash
	for _, list := range a.lists {
		scopes = append(scopes, list.Scope)
	}
	if previous := r.attempt.getChain(); previous != nil && !r.isViable(previous) {
		r.openRun(previous).isAbandoned = true
	}
	for _, c := range r.log.chains {
		if r.isViable(c) || c.path == a.lists[len(a.order)].Scope {
			scopes = append(scopes, c.id)
			for _, s := range c.lineage {
				scopes = append(scopes, s.path)
			}
		}
	}
	if r.attempt.order != nil { // A peer that stayed in the old attempt would blame this operator for the deleted files.
		r.statuses.sendMissingRecords(r.log, a.predecessors)
	}
	r.attempt = a
	r.budgets.setEpoch(id.epoch)
	r.work.dropFilesExcept(scopes)
}

// followStages advances attempt.last over the stages that have been signed. It forwards each to the
// operators that are awaited next. A sender could otherwise spend their budgets by not telling them.
func (r *round) followStages() {
	a := &r.attempt
	for _, operator := range a.order[len(a.last.getLineage()):] {
		next := r.log.stageBySlot[r.getNextSlot(a.last, operator)]
		if next == nil {
			return
		}
		recipient := machine.AllPeers
		if a.last, a.sinceLastStage = next, (stopwatch{}); next.Position < len(a.order) {
			recipient = a.order[next.Position]
		}
		if operator != r.env.Self && recipient != r.env.Self {
			r.env.Send(recipient, Records{r.number, []Record{{Stage: &next.record}}})
		}
	}
}

// getNextSlot returns the stage of operator after parent, without its OutputList.
func (r *round) getNextSlot(parent *stage, operator int) roundrecord.Stage {
	if parent == nil {
		return r.input.FirstStage(r.attempt.encode(), operator)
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
	columnA.Kind = job.ColumnAFile
	successor := a.order[(index+1)%len(a.order)]
	r.work.offerFile(output, job.UrgencyCascade, successor)
	r.work.offerFile(a.lists[len(a.order)], job.UrgencyLastList, successor)
	if r.input.RowCount >= minLongListRowCount { // Its column A gives the idle cores of all later shufflers their shares to prepare.
		r.work.offerFile(a.lists[len(a.order)], job.UrgencyCascade, successor)
	}
	r.work.offerFile(columnA, job.UrgencyColumn, a.predecessors...)

	key := taskKey{kind: shuffleTask, file: output}
	if index < len(stages) {
		if shuffled := r.work.taskByKey[key]; !shuffled.isDone() || shuffled.Hashes[0] != stages[index].OutputList {
			r.accuseOperator(r.env.Self) // A restart or a damaged file has made the stage unprovable.
		} else if c := a.getChain(); c != nil {
			r.planOwnProof(c, stages[index])
		} else {
			r.offerToWitnesses(stages[index])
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
	shuffled := r.work.planTask(key, func(t *task) job.Job {
		if last := r.work.fileByKey[a.lists[len(a.order)]]; last != nil && last.supply.hasBytes {
			r.work.dropFile(last.File) // Those bytes derive from the output that this job replaces.
		}
		t.inputs, t.outputs = []job.File{input}, []job.File{output, columnA}
		r.timeline.record(EventShuffleStarted, r.env.Self, output.Scope)
		if r.isReceivingLongList() { // Intake has left no time for it before the cutoff.
			r.env.Start(job.WarmUp{Peers: []int{input.Operator}})
		}
		return job.Shuffle{Task: t.Task, Input: input, Output: output, ColumnA: columnA}
	})
	if isInputSigned && shuffled.isDone() {
		own := r.getNextSlot(parent, r.env.Self)
		own.OutputList = shuffled.Hashes[0]
		r.log.announceRecord(Record{Stage: &roundrecord.SignedStage{Stage: own, Signature: r.env.Keys.Sign(own.Statement())}}, parent)
	} else if isInputSigned && shuffled.isRejected() && parent != nil {
		r.statuses.complaint = parent.id
	}
}

// planOwnInput fetches the list that this operator shuffles, and reports whether it
// is the one that parent signed. parent is nil until then.
func (r *round) planOwnInput(input job.File, parent *stage) bool {
	d, failed := download{file: input, origin: input.Operator, isPrivate: true}, r.downloads.selector.GetFailedPeers()
	if parent != nil {
		if d.hash = parent.OutputList; r.work.getHash(input) != d.hash && failed.Contains(d.origin) {
			r.statuses.complaint = parent.id
		}
	}
	// Once a peer has the list, it charges this operator, whose budget has no turn for a relay.
	if newOperatorSet(r.statuses.listHolders(input, d.hash, r.attempt.predecessors)...)&^failed == 0 {
		d.relay = r.findBypass(d.origin, r.env.Self)
	}
	return r.downloads.request(d) == sources.Held
}

// From minLongListRowCount rows on, the columns A of several senders outlast a router's queue.
const minLongListRowCount = 200_000

// isReceivingLongList reports whether other downloads would cost the list that this operator
// shuffles its share of the link, and lost packets.
func (r *round) isReceivingLongList() bool {
	index := slices.Index(r.attempt.order, r.env.Self)
	return r.input.RowCount >= minLongListRowCount && index >= max(len(r.attempt.last.getLineage()), 1) && !r.work.isHeld(r.attempt.lists[index])
}

// planPrefetch starts the transfers and computations that need no signed chain.
func (r *round) planPrefetch() {
	a, stages := &r.attempt, r.attempt.last.getLineage()
	last := a.lists[len(a.order)]
	r.downloads.request(download{file: last, origin: last.Operator, relay: r.findRelay(last.Operator, 0), isFirstColumnOnly: r.isReceivingLongList()})
	r.planBypasses()
	files := []job.File{a.lists[0], last}
	// A shuffler's link is free for its column A once its successor has signed.
	for _, s := range stages[:max(len(stages)-1, 0)] {
		if !r.isReceivingLongList() {
			r.downloads.requestFromProducer(s.getFile(job.ColumnAFile))
		}
		files = append(files, s.getFile(job.ColumnAFile))
	}
	if r.isProving() {
		return
	}
	for _, file := range files {
		r.work.planPreload(file)
	}
	if a.getChain() != nil && r.work.isHeld(last) {
		return // EncryptShare would wait for a preparation at its low priority.
	}
	for index, rows := range ListSlices(last.RowCount, len(a.order)) {
		if r.defaultSharers.listSharers(a.order, index).Contains(r.env.Self) {
			r.work.planTask(taskKey{kind: prepareShareTask, file: job.File{Scope: last.Scope, Slice: index}}, func(t *task) job.Job {
				t.inputs = []job.File{last}
				return job.PrepareShare{Task: t.Task, List: last, Slice: rows}
			})
		}
	}
}
