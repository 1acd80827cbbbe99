package cascade

import (
	"slices"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/cascade/gate"
	"petrel.example/petrel/internal/machine/cascade/job"
	"petrel.example/petrel/internal/machine/cascade/sources"
	"petrel.example/petrel/internal/roundrecord"
)

// chainRun is how far this operator has come with a chain.
type chainRun struct {
	isRejected bool
	// isAbandoned is set once the chain's files are deleted. A late proof must not make everybody fetch them again.
	isAbandoned bool
	verified    *gate.VerifiedChain // Nil until all proofs have been verified.
	decryption  *decryption
}

func (r *round) openRun(c *chain) *chainRun {
	if r.runs[c] == nil {
		r.runs[c] = &chainRun{decryption: newDecryption(&r.components, c)}
	}
	return r.runs[c]
}

// isViable reports whether c starts at the round's input, and has linked proofs
// from all its shufflers that are not known to be invalid.
func (r *round) isViable(c *chain) bool {
	for index := range c.proofs {
		if !c.isLinked(index) {
			return false
		}
	}
	run := r.openRun(c)
	return !run.isRejected && !run.isAbandoned && c.InputRoot == r.input.InputRoot && c.RowCount == r.input.RowCount && c.lineage[0].InputList == r.input.List
}

// listHeldProvers returns the shufflers of c all of whose files are held.
func (r *round) listHeldProvers(c *chain) (provers machine.OperatorSet) {
	isMissing := func(d download) bool { return d.hash.IsZero() || r.work.getHash(d.file) != d.hash }
	for index, s := range c.lineage {
		if !slices.ContainsFunc(c.listProofFiles(index), isMissing) && (s != c.stage || r.work.getHash(c.getFile(job.ListFile)) == c.OutputList) {
			provers.Add(s.Operator)
		}
	}
	return provers
}

func (r *round) getLastListDownload(c *chain) download {
	return download{file: c.getFile(job.ListFile), hash: c.OutputList, origin: c.Operator, relay: r.findRelay(c.Operator, 0)}
}

// planOwnProof proves the stage own, whose secrets the mixer holds, for the chain c.
func (r *round) planOwnProof(c *chain, own *stage) {
	files := c.listProofFiles(own.Position - 1)
	key := taskKey{kind: proveTask, file: files[0].file}
	if c.proofs[own.Position-1] != nil {
		if !r.work.taskByKey[key].isDone() {
			r.accuseOperator(r.env.Self) // A file is damaged, and a second proof would be an equivocation.
		}
		return
	}
	proved := r.work.planTask(key, func(t *task) job.Job {
		spec := job.Prove{Task: t.Task, Stages: c.listStages(), Position: own.Position, Proof: key.file}
		t.inputs, t.outputs = []job.File{own.getFile(job.ListFile)}, []job.File{spec.Proof}
		if own != c.stage {
			spec.ColumnB = files[1].file
			t.outputs = append(t.outputs, spec.ColumnB)
		}
		if own.Position == 1 {
			spec.Hint = c.getHintFile()
			t.outputs = append(t.outputs, spec.Hint)
		}
		for _, file := range t.outputs {
			r.work.offerFile(file, job.UrgencyProof, r.attempt.predecessors...)
		}
		return spec
	})
	if proved.isDone() {
		proof := roundrecord.ShuffleProof{Round: r.number, Chain: c.id, Position: own.Position, Operator: r.env.Self,
			Input: proved.Input, Output: proved.Output, Proof: proved.Hashes[0]}
		proof.Signature = r.env.Keys.Sign(proof.Statement())
		r.log.announceRecord(Record{Proof: &proof}, c.stage)
	}
}

// isProving reports whether the own proof is being computed. Every operator waits
// for it, so no preloading, share or verification runs beside it.
func (r *round) isProving() bool {
	return slices.ContainsFunc(r.work.tasks, func(t *task) bool { return t.key.kind == proveTask && t.state == taskRunning })
}

// planChain fetches and verifies c, and decrypts it once its gate is open.
func (r *round) planChain(c *chain) {
	requestFile := func(d download) sources.State {
		// The last shuffler sends its proof after its list, of which it may have to send every copy.
		isBehindList := d.origin == c.Operator && d.file.Kind == job.ProofFile && r.work.getHash(c.getFile(job.ListFile)) != c.OutputList
		d.isOptional = c != r.attempt.getChain() || isBehindList
		return r.downloads.request(d)
	}
	isListHeld, heldProvers := requestFile(r.getLastListDownload(c)) == sources.Held, r.listHeldProvers(c)
	for index, s := range c.lineage {
		for _, d := range c.listProofFiles(index) {
			if requestFile(d); d.file.Kind == job.ColumnBFile && !r.isProving() {
				r.work.planPreload(d.file)
			}
		}
		if heldProvers.Contains(s.Operator) {
			r.timeline.record(EventProofReceived, s.Operator, c.id)
		}
	}
	run := r.openRun(c)
	if run.verified == nil && !run.isRejected { // Nobody waits for the hint, and nobody is blamed for it.
		r.downloads.requestFromProducer(c.getHintFile())
	}
	if !isListHeld || run.isRejected {
		return
	}
	r.timeline.record(EventListReceived, c.Operator, c.id)
	if run.verified == nil && (c != r.attempt.getChain() || !r.isProving()) {
		r.planVerification(c, heldProvers)
	}
	list, err := r.openGate(c)
	if err != nil {
		if c == r.attempt.getChain() && !r.isProving() {
			run.decryption.planEncryptedShares()
		}
		run.decryption.planBeforeGate()
	} else if output := run.decryption.plan(list, !r.hasOutput); output != nil {
		r.hasOutput, r.outputRoot = true, output.OutputRoot
		r.env.Start(*output)
		r.timeline.record(EventDecrypted, 0, r.outputRoot)
	}
}

func (r *round) openGate(c *chain) (job.GatedList, error) {
	input, err := r.decisions.GetReleasedInput(r.input)
	if err != nil {
		return job.GatedList{}, err
	}
	verified := r.openRun(c).verified
	if verified == nil || r.work.getHash(c.getFile(job.ListFile)) != c.OutputList {
		return job.GatedList{}, gate.ErrUnverified
	}
	list, err := gate.Open(input, *verified)
	return job.NewGatedList(list, c.getFile(job.ListFile)), err
}

// planVerification gives the verifier each linked proof whose files are held.
func (r *round) planVerification(c *chain, heldProvers machine.OperatorSet) {
	t := r.work.planTask(taskKey{kind: verifyTask, file: c.getChainFile(job.ProofFile, 0)}, func(t *task) job.Job {
		t.inputs = []job.File{r.getInputFile(), c.getFile(job.ListFile)}
		return job.VerifyChain{Task: t.Task, Last: c.Stage, FirstList: t.inputs[0], LastList: t.inputs[1], Hint: c.getHintFile()}
	})
	if r.openRun(c).isRejected = t.isRejected(); t.isDone() {
		r.acceptVerdict(c, t)
	}
	for index, s := range c.lineage {
		if t == nil || t.state != taskRunning || !heldProvers.Contains(s.Operator) || !c.isLinked(index) || t.addedProvers.Contains(s.Operator) {
			continue
		}
		t.addedProvers.Add(s.Operator)
		spec := job.AddProof{Task: t.Task, Record: *c.proofs[index]}
		for i, d := range c.listProofFiles(index) {
			*[]*job.File{&spec.Proof, &spec.ColumnB, &spec.ColumnA}[i] = d.file
			t.inputs = append(t.inputs, d.file)
		}
		r.env.Start(spec)
	}
}

// acceptVerdict turns the result of the verifyTask t into the gate's second premise.
func (r *round) acceptVerdict(c *chain, t *task) {
	linked, err := roundrecord.LinkChain(r.env.Keys, r.input, c.listSignedStages(), c.listProofs())
	if err != nil {
		r.openRun(c).isRejected = true
	} else if verified, err := gate.NewVerifiedChain(linked, t.Verdict); err != nil {
		r.work.removeTask(t) // The mixer has read other files than the signed ones, which is a local fault.
		r.work.delayJobs()
	} else {
		r.openRun(c).verified = &verified
		r.timeline.record(EventChainVerified, 0, c.id)
	}
}
