package cascade

import (
	"slices"
	"time"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/roundrecord"
)

// chain is a sequence of at least a quorum of signed stages. It embeds the last one.
type chain struct {
	*stage
	order  []int
	proofs []*roundrecord.ShuffleProof // By position, from 0. Nil until announced.
	slices []*slice

	isVerified  bool
	isRejected  bool
	gated       GatedList           // Zero until the gate has opened.
	heldProvers machine.OperatorSet // The shufflers whose proof files are held.

	signedAt                time.Duration // By Env.Uptime.
	sinceSigned, sinceGated stopwatch
	// These start once a quorum of the proofs, or of the slices, is held. The first uses Env.Uptime.
	sinceQuorumProved, sinceQuorumCombined stopwatch
}

func newChain(last *stage) *chain {
	c := &chain{stage: last, proofs: make([]*roundrecord.ShuffleProof, last.Position)}
	for _, s := range last.lineage {
		c.order = append(c.order, s.Operator)
	}
	for index, rows := range ListSlices(last.RowCount, last.Position) {
		c.slices = append(c.slices, &slice{Slice: rows, chain: c, index: index})
	}
	return c
}

func (c *chain) getChainFile(kind FileKind, operator int) File {
	return File{Kind: kind, RowCount: c.RowCount, Scope: c.id, Operator: operator}
}

func (c *chain) findSlice(rows roundrecord.Slice) *slice {
	if index := slices.IndexFunc(c.slices, func(s *slice) bool { return s.Slice == rows }); index >= 0 {
		return c.slices[index]
	}
	return nil
}

func (c *chain) listStages() (stages []roundrecord.Stage) {
	for _, s := range c.lineage {
		stages = append(stages, s.Stage)
	}
	return stages
}

func (c *chain) listSignedStages() (stages []roundrecord.SignedStage) {
	for _, s := range c.lineage {
		stages = append(stages, s.record)
	}
	return stages
}

// listProofs returns the proofs that have been announced.
func (c *chain) listProofs() (proofs []roundrecord.ShuffleProof) {
	for _, proof := range c.proofs {
		if proof != nil {
			proofs = append(proofs, *proof)
		}
	}
	return proofs
}

// listProofFiles returns the proof at index and, except at the last position, the
// columns B and A of its output projection.
func (c *chain) listProofFiles(index int) []download {
	s, proof := c.lineage[index], c.proofs[index]
	if proof == nil {
		proof = new(roundrecord.ShuffleProof)
	}
	files := []download{
		{file: c.getChainFile(ProofFile, s.Operator), hash: proof.Proof, origin: s.Operator},
		{file: c.getChainFile(ColumnBFile, s.Operator), hash: proof.Output.B, origin: s.Operator},
		{file: s.getFile(ColumnAFile), hash: proof.Output.A, origin: s.Operator},
	}
	if s == c.stage {
		return files[:1]
	}
	return files
}

// isLinked reports whether the proof at index starts where its predecessor's ends.
func (c *chain) isLinked(index int) bool {
	return c.proofs[index] != nil && (index == 0 || c.proofs[index-1] != nil && c.proofs[index-1].Output == c.proofs[index].Input)
}

func (c *chain) isDisputed(index int) bool {
	return index > 0 && c.proofs[index] != nil && c.proofs[index-1] != nil && !c.isLinked(index)
}

// isViable reports whether c starts at the round's input, and has linked proofs
// from all its shufflers that are not known to be invalid.
func (r *round) isViable(c *chain) bool {
	for index := range c.proofs {
		if !c.isLinked(index) {
			return false
		}
	}
	return !c.isRejected && c.InputRoot == r.input.InputRoot && c.RowCount == r.input.RowCount && c.lineage[0].InputList == r.input.List
}

// holdsChain reports whether c is viable, and this operator has all its files.
func (r *round) holdsChain(c *chain) bool {
	if !r.isViable(c) || r.getHash(c.getFile(ListFile)) != c.OutputList {
		return false
	}
	for index := range c.proofs {
		if slices.ContainsFunc(c.listProofFiles(index), func(d download) bool { return r.getHash(d.file) != d.hash }) {
			return false
		}
	}
	return true
}

// planOwnProof proves the stage own, whose secrets the mixer holds, for the chain c.
func (r *round) planOwnProof(c *chain, own *stage) {
	files := c.listProofFiles(own.Position - 1)
	key := taskKey{kind: proveTask, file: files[0].file}
	if c.proofs[own.Position-1] != nil {
		if !r.taskByKey[key].isDone() {
			r.accuseOperator(r.env.Self) // A file is damaged, and a second proof would be an equivocation.
		}
		return
	}
	proved := r.planTask(key, func(t *task) Job {
		job := Prove{Task: t.Task, Stages: c.listStages(), Position: own.Position, Proof: key.file}
		t.inputs, t.outputs = []File{own.getFile(ListFile)}, []File{job.Proof}
		if own != c.stage {
			job.ColumnB = files[1].file
			t.outputs = append(t.outputs, job.ColumnB)
		}
		return job
	})
	if proved.isDone() {
		proof := roundrecord.ShuffleProof{Round: r.number, Chain: c.id, Position: own.Position, Operator: r.env.Self,
			Input: proved.Input, Output: proved.Output, Proof: proved.Hashes[0]}
		proof.Signature = r.env.Keys.Sign(proof.Statement())
		r.announceRecord(Record{Proof: &proof}, c.stage)
	}
}

// planChain fetches and verifies c, and decrypts it once its gate is open.
func (r *round) planChain(c *chain) {
	r.offerChainFiles(c)
	list := c.getFile(ListFile)
	isListHeld := r.planFetch(download{list, c.OutputList, c.Operator, r.findRelay(c.Operator, 0)})
	c.heldProvers = 0
	for index, s := range c.lineage {
		isHeld := true
		for _, d := range c.listProofFiles(index) {
			isHeld = r.planFetch(d) && isHeld
			if d.file.Kind == ColumnBFile {
				r.planPreload(d.file)
			}
		}
		if isHeld {
			c.heldProvers.Add(s.Operator)
			r.recordEvent(EventProofReceived, s.Operator, c.id)
		}
	}
	if !isListHeld {
		return
	}
	r.recordEvent(EventListReceived, c.Operator, c.id)
	if !c.isVerified && !c.isRejected {
		r.planVerification(c)
	}
	if c.gated == (GatedList{}) {
		c.gated, _ = r.openGate(c) // Only a halt closes it again, and that ends all planning.
	}
	if c.gated != (GatedList{}) {
		r.planDecryption(c, c.gated)
	} else if !c.isRejected {
		r.requestSliceFiles(c)
	}
}

// planVerification gives the verifier each linked proof whose files are held.
func (r *round) planVerification(c *chain) {
	t := r.planTask(taskKey{kind: verifyTask, file: c.getChainFile(ProofFile, 0)}, func(t *task) Job {
		t.inputs = []File{r.getInputFile(), c.getFile(ListFile)}
		return VerifyChain{t.Task, c.Stage, t.inputs[0], t.inputs[1]}
	})
	c.isVerified, c.isRejected = t.isDone(), t.isRejected()
	if c.isVerified {
		r.recordEvent(EventChainVerified, 0, c.id)
	}
	for index, s := range c.lineage {
		isReady := c.heldProvers.Contains(s.Operator) && c.isLinked(index)
		if t == nil || t.state != taskRunning || !isReady || t.addedProvers.Contains(s.Operator) {
			continue
		}
		t.addedProvers.Add(s.Operator)
		job := AddProof{Task: t.Task, Record: *c.proofs[index]}
		for i, d := range c.listProofFiles(index) {
			*[]*File{&job.Proof, &job.ColumnB, &job.ColumnA}[i] = d.file
			t.inputs = append(t.inputs, d.file)
		}
		r.env.Start(job)
	}
}
