package simulation

import (
	"crypto/sha256"
	"maps"
	"time"

	"petrel.example/petrel/internal/crypto/decrypt"
	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/cascade"
	"petrel.example/petrel/internal/machine/cascade/gate"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

// This file models package mixer. A file is only a hash, and world.contents holds
// the truth about it, which the replicas cannot see.

const downloadRetryInterval = 100 * time.Millisecond

// content describes a file or a check share. An input list has the hash of its input
// root, and so has a correct output.
type content struct {
	prover      *process           // Of a proof.
	sharedStage *roundrecord.Stage // Of an encrypted share whose key has not been sent.
	isInvalid   bool               // A list does not decode, or a proof does not hold.
	plaintexts  protocol.Hash      // Of a list or a slice: the input root, unless rows were altered.
	shufflers   machine.OperatorSet
	verifiers   machine.OperatorSet // The operators that have verified a chain to this list.
	parent      protocol.Hash       // The list that was really shuffled.
}

// mixerState is the part of a process that runs cascade jobs.
type mixerState struct {
	partialDownloads map[cascade.File]partialDownload
	tasks            map[cascade.Task]*task
	files            map[cascade.File]*workFile
	shuffledList     protocol.Hash // The output of the shuffle whose secrets are held.
	provedList       protocol.Hash // The output of the latest proved shuffle that has a projection.
	preparedWork

	// What an all-knowing coalition reads of the process's attempt.
	inputList cascade.File
	excluded  map[uint64]machine.OperatorSet // By round.
}

func newMixerState() mixerState {
	return mixerState{
		partialDownloads: map[cascade.File]partialDownload{}, tasks: map[cascade.Task]*task{}, files: map[cascade.File]*workFile{}, excluded: map[uint64]machine.OperatorSet{},
		preparedWork: preparedWork{preparations: map[preparationKey]*flow{}}}
}

func (p *process) observeCascadeEvent(event machine.Event) {
	if event.Name == cascade.EventSkipped {
		p.excluded[event.Round] |= newSet(event.Operator)
	}
	if p.observeEvent != nil {
		p.observeEvent(p.node, event)
	}
}

// task is a cascade job that has not ended or been cancelled.
type task struct {
	verdict gate.Verdict // Of a VerifyChain.
	// pendingCount is the number of computations that a VerifyChain still needs.
	pendingCount int
}

type workFile struct {
	hash    protocol.Hash // Zero until complete.
	waiters []func()

	// The other fields serve the resource model, in which a file is read while it grows.
	available float64 // The fraction of the bytes.
	// versions point to the final hashes of the job outputs from which the bytes come.
	versions  []*protocol.Hash
	isAltered bool // A source has changed some of the bytes.
	dropCount int
}

func deriveHash(domain byte, first, second protocol.Hash) protocol.Hash {
	return sha256.Sum256(append(append(first[:], second[:]...), domain))
}

func projectList(list protocol.Hash, last roundrecord.Stage) roundrecord.Projection {
	return roundrecord.Projection{A: deriveHash('A', list, list), B: deriveHash('B', list, last.OutputList)}
}

// decryptSlice returns the hash of the right plaintexts.
func (w *world) decryptSlice(list protocol.Hash, slice roundrecord.Slice) protocol.Hash {
	hash := deriveHash('M', list, protocol.Hash{byte(slice.Start), byte(slice.Start >> 8)})
	w.contents[hash] = content{plaintexts: w.contents[list].plaintexts, parent: list}
	return hash
}

func (w *world) createContent(c content) protocol.Hash {
	hash := w.newHash()
	if c != (content{}) {
		w.contents[hash] = c
	}
	return hash
}

// shuffleList returns the hash of a shuffle of input by operator.
func (w *world) shuffleList(input protocol.Hash, operator int, altersRows, isInvalid bool) protocol.Hash {
	shuffled := content{isInvalid: isInvalid, plaintexts: w.contents[input].plaintexts, shufflers: w.contents[input].shufflers, parent: input}
	shuffled.shufflers.Add(operator)
	if altersRows {
		shuffled.plaintexts = w.newHash()
	}
	return w.createContent(shuffled)
}

// drawCheat reports whether p is malicious and uses tactic this time.
func (p *process) drawCheat(tactic mixTactic) bool {
	return p.isMalicious() && (p.cheatCounts[tactic] > 0 || p.drawBool(p.coalition.mixPercents[tactic]))
}

func (p *process) openFile(name cascade.File) *workFile {
	if p.files[name] == nil {
		p.files[name] = new(workFile)
	}
	return p.files[name]
}

func (p *process) writeFile(name cascade.File, hash protocol.Hash) protocol.Hash {
	file := p.openFile(name)
	waiters := file.waiters
	file.hash, file.waiters, file.available = hash, nil, 1
	for _, resume := range waiters {
		resume()
	}
	return hash
}

func (p *process) dropFile(name cascade.File) {
	file := p.openFile(name)
	*file = workFile{waiters: file.waiters, dropCount: file.dropCount + 1}
	delete(p.preparations, preparationKey{file: name})
	delete(p.partialDownloads, name)
	p.renewOffers(name)
}

// alterContent returns the hash of other bytes than those with hash.
func (w *world) alterContent(name cascade.File, hash protocol.Hash) protocol.Hash {
	altered := w.contents[hash]
	altered.plaintexts, altered.isInvalid = w.newHash(), name.Kind != cascade.ListFile
	return w.createContent(altered)
}

func (p *process) waitForFiles(names []cascade.File, resume func()) {
	for _, name := range names {
		if file := p.openFile(name); file.hash.IsZero() {
			file.waiters = append(file.waiters, func() { p.waitForFiles(names, resume) })
			return
		}
	}
	resume()
}

// continueTask runs step after delay unless the task has been cancelled.
func (p *process) continueTask(id cascade.Task, delay time.Duration, step func()) {
	if p.tasks[id] != nil {
		p.scheduleStep(delay, func() {
			if p.tasks[id] != nil {
				step()
			}
		})
	}
}

func (p *process) endTask(id cascade.Task, result machine.Result) {
	delete(p.tasks, id)
	p.replica.HandleResult(result)
}

// runTask delivers the result of compute once inputs are complete and job has had its duration.
func (p *process) runTask(job taskJob, compute func() machine.Result, inputs ...cascade.File) {
	id := job.GetTask()
	p.tasks[id] = new(task)
	finish := func() { p.endTask(id, compute()) }
	if p.hasResourceModel { // The computation follows its inputs while they arrive.
		p.computeJob(job, finish, inputs...)
	} else {
		p.waitForFiles(inputs, func() { p.computeJob(job, finish) })
	}
}

func newDone(id cascade.Task, hashes ...protocol.Hash) cascade.Done {
	return cascade.Done{Task: id, Hashes: hashes}
}

func (p *process) runCascadeJob(job machine.Job) {
	if p.isMalicious() && p.coalition.assistsDecryption {
		return
	}
	switch job := job.(type) {
	case cascade.WarmUp:
	case cascade.SetMix:
		p.checkTranscriptFiles(job)
	case cascade.Offer:
		p.offerFile(job)
	case cascade.Precompute:
		p.precomputePads(job.RowCount)
	case cascade.PrepareShare:
		if p.hasResourceModel {
			p.runTask(job, func() machine.Result { return newDone(job.Task) })
		}
	case cascade.Preload:
		if job.File.Operator == 0 || p.hasResourceModel {
			p.runTask(job, func() machine.Result { return newDone(job.Task) })
		}
	case cascade.Probe:
		if p.hasResourceModel {
			p.exchangePadding(job, func(result cascade.ProbeEnded) { p.replica.HandleResult(result) })
			return
		}
		peer := p.getNode(job.Peer)
		duration := peer.drawJobDuration()
		p.scheduleResult(min(duration, job.Timeout), cascade.ProbeEnded{DiagnosedRound: job.DiagnosedRound, Peer: job.Peer, IsComplete: duration < job.Timeout && p.canDownloadFrom(peer)})
	case cascade.MeasureSpeed:
		if startedAt := p.now; p.hasResourceModel {
			p.compute(getDecodeCost(cascade.File{Kind: cascade.ListFile, RowCount: job.RowCount}), func() {
				p.replica.HandleResult(cascade.SpeedMeasured{RowDecodeTime: (p.now - startedAt) / time.Duration(job.RowCount), DiagnosedRound: job.DiagnosedRound})
			})
		} else {
			p.scheduleResult((p.slowdown-1)*maxJobDuration/2, cascade.SpeedMeasured{DiagnosedRound: job.DiagnosedRound})
		}
	case cascade.CheckFiles:
		p.runTask(job, func() machine.Result { return newDone(job.Task) })
	case cascade.Discard:
		maps.DeleteFunc(p.tasks, func(id cascade.Task, _ *task) bool { return id.Round <= job.LastRound })
	case cascade.Cancel:
		delete(p.tasks, job.Task)
	case cascade.DropFile:
		p.dropFile(job.File)
	case cascade.OpenInput:
		root := job.Output.Scope
		p.inputList = job.Output
		p.contents[root] = content{plaintexts: root}
		p.runTask(job, func() machine.Result {
			done := newDone(job.Task, p.writeFile(job.Output, root))
			if p.hasResourceModel {
				done.DecodeTime = scaleCost(getDecodeCost(job.Output), 1/p.cpu.rate)
			}
			return done
		})
	case cascade.CopyFile:
		p.runTask(job, func() machine.Result { return newDone(job.Task, p.writeFile(job.Output, p.openFile(job.Input).hash)) })
	case cascade.Fetch:
		if p.tasks[job.Task] = new(task); p.hasResourceModel {
			p.streamFile(job)
		} else {
			p.downloadFile(job)
		}
	case cascade.Shuffle:
		p.shuffledList = protocol.Hash{}
		if !p.drawCheat(withholdStage) {
			p.runTask(job, func() machine.Result { return p.shuffleInput(job) }, job.Input)
		}
	case cascade.Prove:
		if !p.drawCheat(withholdProof) {
			p.runTask(job, func() machine.Result { return p.proveShuffle(job) })
		}
	case cascade.VerifyChain:
		p.tasks[job.Task] = &task{pendingCount: job.Last.Position, verdict: gate.Verdict{Chain: job.Last.ID(),
			FirstList: p.openFile(job.FirstList).hash, LastList: p.openFile(job.LastList).hash, Proofs: make([]roundrecord.ShuffleProof, job.Last.Position)}}
		if p.hasResourceModel {
			p.tasks[job.Task].pendingCount++
			p.computeJob(job, func() { p.advanceVerification(job.Task) })
		}
		p.expectFile(job.LastList, job.Last.OutputList)
	case cascade.AddProof:
		p.computeJob(job, func() { p.verifyProof(job) })
	case cascade.CheckEvidence:
		p.runTask(job, func() machine.Result { return p.checkEvidence(job) })
	case cascade.CreateShare:
		p.checker.observeShare(p.node, job.List.GetStage())
		p.runTask(job, func() machine.Result {
			return newDone(job.Task, p.writeFile(job.Output, p.createContent(content{isInvalid: p.drawCheat(sendInvalidShare)})))
		})
	case cascade.EncryptShare:
		p.runTask(job, func() machine.Result { return p.encryptShare(job) })
	case cascade.CombineSlice:
		p.runTask(job, func() machine.Result { return p.combineSlice(job) }, job.Shares...)
	case cascade.CreateCheckShare:
		p.checker.observeShare(p.node, job.List.GetStage())
		p.runTask(job, func() machine.Result {
			return cascade.Done{Task: job.Task, CheckShare: p.createCheckShare(p.drawCheat(sendInvalidShare))}
		})
	case cascade.CheckSlice:
		p.runTask(job, func() machine.Result { return p.checkSlice(job) }, job.File)
	case cascade.SortOutputs:
		p.runTask(job, func() machine.Result { return p.sortOutputs(job) })
	default:
		p.failf("operator %d started a job of type %T, which has no model", p.index, job)
	}
}

func (p *process) expectFile(name cascade.File, hash protocol.Hash) {
	if p.openFile(name).hash != hash {
		p.failf("operator %d uses %+v without the signed hash", p.index, name)
	}
}

func (p *process) checkTranscriptFiles(job cascade.SetMix) {
	for index, entry := range job.Mix.ListFiles() {
		file, isSlice := job.Files[index], index >= len(job.Files)-len(job.Mix.Slices)
		if p.expectFile(file, entry.Hash); file.Holder != 0 || file.Kind == cascade.HintFile || (file.Kind == cascade.PlaintextFile) != isSlice {
			p.failf("operator %d uses %+v as %s", p.index, file, entry.Name)
		}
	}
}

// partialDownload is the progress that a download keeps when its source is replaced, as in package bulk.
type partialDownload struct {
	fraction float64 // At startTime.
	// duration is how long the current source needs for the whole file, or 0 before it answers.
	startTime, duration time.Duration
}

func (d partialDownload) getFraction(now time.Duration) float64 {
	if d.duration == 0 {
		return d.fraction
	}
	return min(1, d.fraction+float64(now-d.startTime)/float64(d.duration))
}

func (p *process) downloadFile(job cascade.Fetch) {
	peer := p.getNode(job.Source)
	source, isAnswered := peer.process, false
	heldFraction := p.partialDownloads[job.File].getFraction(p.now)
	p.partialDownloads[job.File] = partialDownload{fraction: heldFraction}
	if !p.canDownloadFrom(peer) {
		p.continueTask(job.Task, downloadRetryInterval, func() { p.downloadFile(job) })
		return
	}
	served := source.chooseServedFile(job.File.GetOriginal())
	source.waitForFiles([]cascade.File{served}, func() {
		isAnswered = true
		hash := source.files[served].hash
		if source.drawCheat(serveOtherBytes) {
			hash = p.alterContent(job.File, hash)
		}
		duration := peer.drawJobDuration() / 2
		p.partialDownloads[job.File] = partialDownload{heldFraction, p.now, duration}
		p.continueTask(job.Task, p.links[job.Source][p.index].delay+time.Duration((1-heldFraction)*float64(duration)), func() {
			delete(p.partialDownloads, job.File)
			if peer.process == source && p.canDownloadFrom(peer) {
				p.endTask(job.Task, newDone(job.Task, p.writeFile(job.File, hash)))
			} else {
				p.downloadFile(job)
			}
		})
	})
	var watchConnection func()
	watchConnection = func() {
		if !isAnswered && source.hasCrashed {
			p.endTask(job.Task, cascade.Rejected{Task: job.Task})
		} else if !isAnswered {
			p.continueTask(job.Task, time.Second, watchConnection)
		}
	}
	watchConnection()
}

func (p *process) shuffleInput(job cascade.Shuffle) machine.Result {
	input := p.files[job.Input].hash
	if p.contents[input].isInvalid {
		return cascade.Rejected{Task: job.Task}
	}
	p.shuffledList = p.shuffleList(input, p.index, p.drawCheat(tagColumn), p.drawCheat(signUndecodableList))
	if p.drawCheat(signInputAsOutput) {
		p.shuffledList = input
	}
	return newDone(job.Task, p.writeFile(job.Output, p.shuffledList), p.writeFile(job.ColumnA, projectList(p.shuffledList, roundrecord.Stage{}).A))
}

func (p *process) proveShuffle(job cascade.Prove) machine.Result {
	list, done := p.contents[p.shuffledList], newDone(job.Task)
	own, last := job.Stages[job.Position-1], job.Stages[len(job.Stages)-1]
	if own.InputList != list.parent || own.OutputList != p.shuffledList {
		return cascade.Failed{Task: job.Task}
	}
	isInvalid := list.plaintexts != p.contents[list.parent].plaintexts || list.isInvalid
	// A proof about a false projection can hold although rows were altered.
	if job.Position > 1 {
		if done.Input = projectList(list.parent, last); !list.isInvalid && p.drawCheat(claimFalseInput) {
			done.Input.B, isInvalid = p.newHash(), false
		}
	}
	if job.Position < last.Position {
		if done.Output = projectList(p.shuffledList, last); p.drawCheat(claimFalseOutput) {
			done.Output.B, isInvalid = p.newHash(), false
		}
		if p.provedList == p.shuffledList && p.drawCheat(signOtherColumnA) {
			done.Output.A = p.newHash()
		}
		p.provedList = p.shuffledList
		p.writeFile(job.ColumnB, done.Output.B)
	}
	done.Hashes = []protocol.Hash{p.writeFile(job.Proof, p.createContent(content{isInvalid: isInvalid, prover: p})), done.Output.B}
	if job.Position == 1 {
		done.Hashes = append(done.Hashes, p.writeFile(job.Hint, p.newHash()))
	}
	return done
}

func (p *process) verifyProof(job cascade.AddProof) {
	p.expectFile(job.Proof, job.Record.Proof)
	p.expectFile(job.ColumnA, job.Record.Output.A)
	p.expectFile(job.ColumnB, job.Record.Output.B)
	if p.contents[job.Record.Proof].isInvalid && p.contents[job.Record.Proof].prover != p {
		p.endTask(job.Task, cascade.Rejected{Task: job.Task, Operator: job.Record.Operator})
	} else {
		p.tasks[job.Task].verdict.Proofs[job.Record.Position-1] = job.Record
		p.advanceVerification(job.Task)
	}
}

func (p *process) advanceVerification(id cascade.Task) {
	t := p.tasks[id]
	if t.pendingCount--; t.pendingCount == 0 {
		verified := p.contents[t.verdict.LastList]
		verified.verifiers.Add(p.index)
		p.contents[t.verdict.LastList] = verified
		p.endTask(id, cascade.Done{Task: id, Verdict: t.verdict})
	}
}

func (p *process) checkEvidence(job cascade.CheckEvidence) machine.Result {
	e, hashes := job.Evidence, job.Evidence.Files()
	holds := p.contents[hashes[len(hashes)-1]].isInvalid
	switch e.Kind {
	case protocol.EvidenceBadInputProjection:
		holds = e.Proof.Input != projectList(hashes[0], e.Stages[len(e.Stages)-1])
	case protocol.EvidenceBadOutputProjection:
		holds = e.Proof.Output != projectList(hashes[0], e.Stages[len(e.Stages)-1])
	case protocol.EvidenceBadCheckShare:
		holds = p.contents[protocol.Hash(e.CheckShare.Data)].isInvalid
	}
	if !holds {
		return newDone(job.Task)
	}
	p.checker.observeEvidence(p.node, e)
	return cascade.Rejected{Task: job.Task, Operator: e.Operator}
}

// encryptShare takes the file's hash as its key.
func (p *process) encryptShare(job cascade.EncryptShare) machine.Result {
	if p.contents[p.openFile(job.List).hash].isInvalid {
		return cascade.Rejected{Task: job.Task, Operator: job.List.Operator}
	}
	hash := p.createContent(content{isInvalid: p.drawCheat(sendInvalidShare), sharedStage: &job.Last})
	done := newDone(job.Task, p.writeFile(job.Output, hash))
	done.LockedKey = gate.LockKey(decrypt.TransferKey(hash), job.Last, p.openFile(job.List).hash)
	return done
}

func (p *process) combineSlice(job cascade.CombineSlice) machine.Result {
	hash := p.decryptSlice(job.Last.OutputList, job.Slice)
	for _, share := range job.Shares {
		if share.Kind == cascade.EncryptedShareFile && protocol.Hash(job.Keys[share.Operator]) != p.files[share].hash {
			return cascade.Rejected{Task: job.Task, Operator: share.Operator} // It does not decode.
		} else if !p.contents[p.files[share].hash].isInvalid || share.Operator == p.index {
			continue
		} else if !job.SkipsProofs {
			return cascade.Rejected{Task: job.Task, Operator: share.Operator}
		}
		hash = p.newHash()
	}
	if p.drawCheat(sendWrongPlaintexts) {
		hash = p.newHash()
	}
	return newDone(job.Task, p.writeFile(job.Output, hash))
}

func (w *world) createCheckShare(isInvalid bool) []byte {
	hash := w.createContent(content{isInvalid: isInvalid})
	return append(hash[:], make([]byte, decrypt.CheckShareSize-len(hash))...)
}

func (p *process) checkSlice(job cascade.CheckSlice) machine.Result {
	for _, share := range job.Shares {
		if p.contents[protocol.Hash(share.Data)].isInvalid || share.Plaintexts != job.Hash {
			return cascade.Rejected{Task: job.Task, Operator: share.Operator}
		}
	}
	if len(job.Shares) > 0 && p.files[job.File].hash != p.decryptSlice(job.List.GetStage().OutputList, job.Slice) {
		return cascade.Rejected{Task: job.Task}
	}
	return newDone(job.Task)
}

// sortOutputs gives the right root only for right slices of one list.
func (p *process) sortOutputs(job cascade.SortOutputs) machine.Result {
	first := p.contents[p.files[job.Plaintexts[0]].hash]
	for _, name := range job.Plaintexts {
		if p.contents[p.files[name].hash] != first {
			return cascade.Done{Task: job.Task, OutputRoot: p.newHash()}
		}
	}
	return cascade.Done{Task: job.Task, OutputRoot: first.plaintexts}
}
