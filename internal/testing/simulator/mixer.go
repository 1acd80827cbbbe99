package simulator

import (
	"crypto/sha256"
	"maps"
	"time"

	"petrel.example/petrel/internal/crypto/decrypt"
	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/cascade/gate"
	"petrel.example/petrel/internal/machine/cascade/job"
	"petrel.example/petrel/internal/machine/cascade/timeline"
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
	partialDownloads map[job.File]partialDownload
	tasks            map[job.Task]*task
	files            map[job.File]*workFile
	shuffledList     protocol.Hash // The output of the shuffle whose secrets are held.
	provedList       protocol.Hash // The output of the latest proved shuffle that has a projection.
	preparedWork

	// What an all-knowing coalition reads of the process's attempt.
	inputList job.File
	excluded  map[uint64]machine.OperatorSet // By round.
	// excludedInEpoch is excluded without the earlier epochs.
	excludedInEpoch map[uint64]machine.OperatorSet
}

func newMixerState() mixerState {
	return mixerState{
		partialDownloads: map[job.File]partialDownload{}, tasks: map[job.Task]*task{}, files: map[job.File]*workFile{}, excluded: map[uint64]machine.OperatorSet{},
		excludedInEpoch: map[uint64]machine.OperatorSet{}, preparedWork: preparedWork{preparations: map[preparationKey]*flow{}}}
}

func (p *process) observeCascadeEvent(event machine.Event) {
	if event.Name == timeline.EventSkipped {
		p.excluded[event.Round] |= newSet(event.Operator)
		if p.excludedInEpoch[event.Round] |= newSet(event.Operator); p.excludedInEpoch[event.Round].Len() > maxFaultCount {
			p.excludedInEpoch[event.Round] = 0
		}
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

func (p *process) openFile(name job.File) *workFile {
	if p.files[name] == nil {
		p.files[name] = new(workFile)
	}
	return p.files[name]
}

func (p *process) writeFile(name job.File, hash protocol.Hash) protocol.Hash {
	file := p.openFile(name)
	waiters := file.waiters
	file.hash, file.waiters, file.available = hash, nil, 1
	for _, resume := range waiters {
		resume()
	}
	return hash
}

func (p *process) dropFile(name job.File) {
	file := p.openFile(name)
	*file = workFile{waiters: file.waiters, dropCount: file.dropCount + 1}
	delete(p.preparations, preparationKey{file: name})
	delete(p.partialDownloads, name)
	p.renewOffers(name)
}

// alterContent returns the hash of other bytes than those with hash.
func (w *world) alterContent(name job.File, hash protocol.Hash) protocol.Hash {
	altered := w.contents[hash]
	altered.plaintexts, altered.isInvalid = w.newHash(), name.Kind != job.ListFile
	return w.createContent(altered)
}

func (p *process) waitForFiles(names []job.File, resume func()) {
	for _, name := range names {
		if file := p.openFile(name); file.hash.IsZero() {
			file.waiters = append(file.waiters, func() { p.waitForFiles(names, resume) })
			return
		}
	}
	resume()
}

// continueTask runs step after delay unless the task has been cancelled.
func (p *process) continueTask(id job.Task, delay time.Duration, step func()) {
	if p.tasks[id] != nil {
		p.scheduleStep(delay, func() {
			if p.tasks[id] != nil {
				step()
			}
		})
	}
}

func (p *process) endTask(id job.Task, result machine.Result) {
	delete(p.tasks, id)
	p.replica.HandleResult(result)
}

// runTask delivers the result of compute once inputs are complete and job has had its duration.
func (p *process) runTask(spec taskJob, compute func() machine.Result, inputs ...job.File) {
	id := spec.GetTask()
	p.tasks[id] = new(task)
	finish := func() { p.endTask(id, compute()) }
	if p.hasResourceModel { // The computation follows its inputs while they arrive.
		p.computeJob(spec, finish, inputs...)
	} else {
		p.waitForFiles(inputs, func() { p.computeJob(spec, finish) })
	}
}

func newDone(id job.Task, hashes ...protocol.Hash) job.Done {
	return job.Done{Task: id, Hashes: hashes}
}

func (p *process) runCascadeJob(spec machine.Job) {
	if p.isMalicious() && p.coalition.assistsDecryption {
		return
	}
	switch spec := spec.(type) {
	case job.WarmUp:
	case job.SetMix:
		p.checkTranscriptFiles(spec)
	case job.Offer:
		p.offerFile(spec)
	case job.Precompute:
		p.precomputePads(spec.RowCount)
	case job.PrepareShare:
		if p.hasResourceModel {
			p.runTask(spec, func() machine.Result { return newDone(spec.Task) })
		}
	case job.Preload:
		if spec.File.Operator == 0 || p.hasResourceModel {
			p.runTask(spec, func() machine.Result { return newDone(spec.Task) })
		}
	case job.Probe:
		if p.hasResourceModel {
			p.exchangePadding(spec, func(result job.ProbeEnded) { p.replica.HandleResult(result) })
			return
		}
		peer := p.getNode(spec.Peer)
		duration := peer.drawJobDuration()
		p.scheduleResult(min(duration, spec.Timeout), job.ProbeEnded{DiagnosedRound: spec.DiagnosedRound, Peer: spec.Peer, IsComplete: duration < spec.Timeout && p.canDownloadFrom(peer)})
	case job.MeasureSpeed:
		if startedAt := p.now; p.hasResourceModel {
			p.compute(getDecodeCost(job.File{Kind: job.ListFile, RowCount: spec.RowCount}), func() {
				p.replica.HandleResult(job.SpeedMeasured{RowDecodeTime: (p.now - startedAt) / time.Duration(spec.RowCount), DiagnosedRound: spec.DiagnosedRound})
			})
		} else {
			p.scheduleResult((p.slowdown-1)*maxJobDuration/2, job.SpeedMeasured{DiagnosedRound: spec.DiagnosedRound})
		}
	case job.CheckFiles:
		p.runTask(spec, func() machine.Result { return newDone(spec.Task) })
	case job.Discard:
		maps.DeleteFunc(p.tasks, func(id job.Task, _ *task) bool { return id.Round <= spec.LastRound })
	case job.Cancel:
		delete(p.tasks, spec.Task)
	case job.DropFile:
		p.dropFile(spec.File)
	case job.OpenInput:
		root := spec.Output.Scope
		p.inputList = spec.Output
		p.contents[root] = content{plaintexts: root}
		p.runTask(spec, func() machine.Result {
			done := newDone(spec.Task, p.writeFile(spec.Output, root))
			if p.hasResourceModel {
				done.DecodeTime = scaleCost(getDecodeCost(spec.Output), 1/p.cpu.rate)
			}
			return done
		})
	case job.Fetch:
		if p.tasks[spec.Task] = new(task); p.hasResourceModel {
			p.streamFile(spec)
		} else {
			p.downloadFile(spec)
		}
	case job.Shuffle:
		p.shuffledList = protocol.Hash{}
		if !p.drawCheat(withholdStage) {
			p.runTask(spec, func() machine.Result { return p.shuffleInput(spec) }, spec.Input)
		}
	case job.Prove:
		if !p.drawCheat(withholdProof) {
			p.runTask(spec, func() machine.Result { return p.proveShuffle(spec) })
		}
	case job.VerifyChain:
		p.tasks[spec.Task] = &task{pendingCount: spec.Last.Position, verdict: gate.Verdict{Chain: spec.Last.ID(),
			FirstList: p.openFile(spec.FirstList).hash, LastList: p.openFile(spec.LastList).hash, Proofs: make([]roundrecord.ShuffleProof, spec.Last.Position)}}
		if p.hasResourceModel {
			p.tasks[spec.Task].pendingCount++
			p.computeJob(spec, func() { p.advanceVerification(spec.Task) })
		}
		p.expectFile(spec.LastList, spec.Last.OutputList)
	case job.AddProof:
		p.computeJob(spec, func() { p.verifyProof(spec) })
	case job.CheckEvidence:
		p.runTask(spec, func() machine.Result { return p.checkEvidence(spec) })
	case job.CreateShare:
		p.checker.observeShare(p.node, spec.List.GetStage())
		p.runTask(spec, func() machine.Result {
			return newDone(spec.Task, p.writeFile(spec.Output, p.createContent(content{isInvalid: p.drawCheat(sendInvalidShare)})))
		})
	case job.EncryptShare:
		p.runTask(spec, func() machine.Result { return p.encryptShare(spec) })
	case job.CombineSlice:
		p.runTask(spec, func() machine.Result { return p.combineSlice(spec) }, spec.Shares...)
	case job.CreateCheckShare:
		p.checker.observeShare(p.node, spec.List.GetStage())
		p.runTask(spec, func() machine.Result {
			return job.Done{Task: spec.Task, CheckShare: p.createCheckShare(p.drawCheat(sendInvalidShare))}
		})
	case job.CheckSlice:
		p.runTask(spec, func() machine.Result { return p.checkSlice(spec) }, spec.File)
	case job.SortOutputs:
		p.runTask(spec, func() machine.Result { return p.sortOutputs(spec) })
	default:
		p.failf("operator %d started a job of type %T, which has no model", p.index, spec)
	}
}

func (p *process) expectFile(name job.File, hash protocol.Hash) {
	if p.openFile(name).hash != hash {
		p.failf("operator %d uses %+v without the signed hash", p.index, name)
	}
}

func (p *process) checkTranscriptFiles(spec job.SetMix) {
	for index, entry := range spec.Mix.ListFiles() {
		file, isSlice := spec.Files[index], index >= len(spec.Files)-len(spec.Mix.Slices)
		if p.expectFile(file, entry.Hash); file.Kind == job.HintFile || (file.Kind == job.PlaintextFile) != isSlice {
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

func (p *process) downloadFile(spec job.Fetch) {
	peer := p.getNode(spec.Source)
	source, isAnswered := peer.process, false
	heldFraction := p.partialDownloads[spec.File].getFraction(p.now)
	p.partialDownloads[spec.File] = partialDownload{fraction: heldFraction}
	if !p.canDownloadFrom(peer) {
		p.continueTask(spec.Task, downloadRetryInterval, func() { p.downloadFile(spec) })
		return
	}
	served := source.chooseServedFile(spec.File)
	source.waitForFiles([]job.File{served}, func() {
		isAnswered = true
		hash := source.files[served].hash
		if source.drawCheat(serveOtherBytes) {
			hash = p.alterContent(spec.File, hash)
		}
		duration := peer.drawJobDuration() / 2
		p.partialDownloads[spec.File] = partialDownload{heldFraction, p.now, duration}
		p.continueTask(spec.Task, p.links[spec.Source][p.index].delay+time.Duration((1-heldFraction)*float64(duration)), func() {
			delete(p.partialDownloads, spec.File)
			if isConnected := peer.process == source && p.canDownloadFrom(peer); isConnected && !spec.Hash.IsZero() && hash != spec.Hash {
				p.endTask(spec.Task, job.Rejected{Task: spec.Task, Operator: spec.Source})
			} else if isConnected {
				p.endTask(spec.Task, newDone(spec.Task, p.writeFile(spec.File, hash)))
			} else {
				p.downloadFile(spec)
			}
		})
	})
	var watchConnection func()
	watchConnection = func() {
		if !isAnswered && source.hasCrashed {
			p.endTask(spec.Task, job.Rejected{Task: spec.Task})
		} else if !isAnswered {
			p.continueTask(spec.Task, time.Second, watchConnection)
		}
	}
	watchConnection()
}

func (p *process) shuffleInput(spec job.Shuffle) machine.Result {
	input := p.files[spec.Input].hash
	if p.contents[input].isInvalid {
		return job.Rejected{Task: spec.Task}
	}
	p.shuffledList = p.shuffleList(input, p.index, p.drawCheat(tagColumn), p.drawCheat(signUndecodableList))
	if p.drawCheat(signInputAsOutput) {
		p.shuffledList = input
	}
	return newDone(spec.Task, p.writeFile(spec.Output, p.shuffledList), p.writeFile(spec.ColumnA, projectList(p.shuffledList, roundrecord.Stage{}).A))
}

func (p *process) proveShuffle(spec job.Prove) machine.Result {
	list, done := p.contents[p.shuffledList], newDone(spec.Task)
	own, last := spec.Stages[spec.Position-1], spec.Stages[len(spec.Stages)-1]
	if own.InputList != list.parent || own.OutputList != p.shuffledList {
		return job.Failed{Task: spec.Task}
	}
	isInvalid := list.plaintexts != p.contents[list.parent].plaintexts || list.isInvalid
	// A proof about a false projection can hold although rows were altered.
	if spec.Position > 1 {
		if done.Input = projectList(list.parent, last); !list.isInvalid && p.drawCheat(claimFalseInput) {
			done.Input.B, isInvalid = p.newHash(), false
		}
	}
	if spec.Position < last.Position {
		if done.Output = projectList(p.shuffledList, last); p.drawCheat(claimFalseOutput) {
			done.Output.B, isInvalid = p.newHash(), false
		}
		if p.provedList == p.shuffledList && p.drawCheat(signOtherColumnA) {
			done.Output.A = p.newHash()
		}
		p.provedList = p.shuffledList
		p.writeFile(spec.ColumnB, done.Output.B)
	}
	done.Hashes = []protocol.Hash{p.writeFile(spec.Proof, p.createContent(content{isInvalid: isInvalid, prover: p})), done.Output.B}
	if spec.Position == 1 {
		done.Hashes = append(done.Hashes, p.writeFile(spec.Hint, p.newHash()))
	}
	return done
}

func (p *process) verifyProof(spec job.AddProof) {
	p.expectFile(spec.Proof, spec.Record.Proof)
	p.expectFile(spec.ColumnA, spec.Record.Output.A)
	p.expectFile(spec.ColumnB, spec.Record.Output.B)
	if p.contents[spec.Record.Proof].isInvalid && p.contents[spec.Record.Proof].prover != p {
		p.endTask(spec.Task, job.Rejected{Task: spec.Task, Operator: spec.Record.Operator})
	} else {
		p.tasks[spec.Task].verdict.Proofs[spec.Record.Position-1] = spec.Record
		p.advanceVerification(spec.Task)
	}
}

func (p *process) advanceVerification(id job.Task) {
	t := p.tasks[id]
	if t.pendingCount--; t.pendingCount == 0 {
		verified := p.contents[t.verdict.LastList]
		verified.verifiers.Add(p.index)
		p.contents[t.verdict.LastList] = verified
		p.endTask(id, job.Done{Task: id, Verdict: t.verdict})
	}
}

func (p *process) checkEvidence(spec job.CheckEvidence) machine.Result {
	e, hashes := spec.Evidence, spec.Evidence.Files()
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
		return newDone(spec.Task)
	}
	p.checker.observeEvidence(p.node, e)
	return job.Rejected{Task: spec.Task, Operator: e.Operator}
}

// encryptShare takes the file's hash as its key.
func (p *process) encryptShare(spec job.EncryptShare) machine.Result {
	if p.contents[p.openFile(spec.List).hash].isInvalid {
		return job.Rejected{Task: spec.Task, Operator: spec.List.Operator}
	}
	hash := p.createContent(content{isInvalid: p.drawCheat(sendInvalidShare), sharedStage: &spec.Last})
	done := newDone(spec.Task, p.writeFile(spec.Output, hash))
	done.LockedKey = gate.LockKey(decrypt.TransferKey(hash), spec.Last, p.openFile(spec.List).hash)
	return done
}

func (p *process) combineSlice(spec job.CombineSlice) machine.Result {
	hash := p.decryptSlice(spec.Last.OutputList, spec.Slice)
	for _, share := range spec.Shares {
		if share.Kind == job.EncryptedShareFile && protocol.Hash(spec.Keys[share.Operator]) != p.files[share].hash {
			return job.Rejected{Task: spec.Task, Operator: share.Operator} // It does not decode.
		} else if !p.contents[p.files[share].hash].isInvalid || share.Operator == p.index {
			continue
		} else if !spec.SkipsProofs {
			return job.Rejected{Task: spec.Task, Operator: share.Operator}
		}
		hash = p.newHash()
	}
	if p.drawCheat(sendWrongPlaintexts) {
		hash = p.newHash()
	}
	return newDone(spec.Task, p.writeFile(spec.Output, hash))
}

func (w *world) createCheckShare(isInvalid bool) []byte {
	hash := w.createContent(content{isInvalid: isInvalid})
	return append(hash[:], make([]byte, decrypt.CheckShareSize-len(hash))...)
}

func (p *process) checkSlice(spec job.CheckSlice) machine.Result {
	for _, share := range spec.Shares {
		if p.contents[protocol.Hash(share.Data)].isInvalid || share.Plaintexts != spec.Hash {
			return job.Rejected{Task: spec.Task, Operator: share.Operator}
		}
	}
	if len(spec.Shares) > 0 && p.files[spec.File].hash != p.decryptSlice(spec.List.GetStage().OutputList, spec.Slice) {
		return job.Rejected{Task: spec.Task}
	}
	return newDone(spec.Task)
}

// sortOutputs gives the right root only for right slices of one list.
func (p *process) sortOutputs(spec job.SortOutputs) machine.Result {
	first := p.contents[p.files[spec.Plaintexts[0]].hash]
	for _, name := range spec.Plaintexts {
		if p.contents[p.files[name].hash] != first {
			return job.Done{Task: spec.Task, OutputRoot: p.newHash()}
		}
	}
	return job.Done{Task: spec.Task, OutputRoot: first.plaintexts}
}
