package cascade

import (
	"slices"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/cascade/decryption"
	"petrel.example/petrel/internal/machine/cascade/gate"
	"petrel.example/petrel/internal/machine/cascade/job"
	"petrel.example/petrel/internal/machine/cascade/recordlog"
	"petrel.example/petrel/internal/machine/cascade/timeline"
	"petrel.example/petrel/internal/machine/cascade/transfer"
	"petrel.example/petrel/internal/machine/cascade/transfer/sources"
	"petrel.example/petrel/internal/machine/cascade/workspace"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

// verifier takes each chain of a round through its verification and the gate, to its decryption.
type verifier struct {
	*components
	runs       map[*recordlog.Chain]*chainRun
	hasOutput  bool
	outputRoot protocol.Hash
}

func newVerifier(shared *components) *verifier {
	return &verifier{components: shared, runs: map[*recordlog.Chain]*chainRun{}}
}

// chainRun is how far this operator has come with a chain.
type chainRun struct {
	isRejected bool
	// isAbandoned is set once the chain's files are deleted. A late proof must not make everybody fetch them again.
	isAbandoned bool
	verified    *gate.VerifiedChain // Nil until all proofs have been verified.
	decryption  *decryption.Decryption
}

func (v *verifier) openRun(c *recordlog.Chain) *chainRun {
	if v.runs[c] == nil {
		v.runs[c] = &chainRun{decryption: decryption.New(decryption.Round{Env: v.env, Timing: &v.timing,
			Timeline: v.timeline, Log: v.log, Statuses: v.statuses, Work: v.work, Downloads: v.downloads,
			Silences: v.silences, InvalidSharers: &v.invalidSharers}, c)}
	}
	return v.runs[c]
}

// isViable reports whether c starts at the round's input, and has linked proofs
// from all its shufflers that are not known to be invalid.
func (v *verifier) isViable(c *recordlog.Chain) bool {
	for index := range c.Proofs {
		if !c.IsLinked(index) {
			return false
		}
	}
	run := v.openRun(c)
	return !run.isRejected && !run.isAbandoned && c.InputRoot == v.input.InputRoot && c.RowCount == v.input.RowCount &&
		c.Lineage[0].InputList == v.input.List
}

// listHeldProvers returns the shufflers of c all of whose files are held.
func (v *verifier) listHeldProvers(c *recordlog.Chain) machine.OperatorSet {
	return c.SelectProvers(func(d recordlog.SignedFile) bool { return v.work.GetHash(d.File) == d.Hash })
}

// hasLostFile reports whether no reachable operator has some file of the proofs of c. Verifying the other proofs
// would only take the cores from the attempt that replaces c.
func (v *verifier) hasLostFile(c *recordlog.Chain) bool {
	// An excluded prover can be back without its files, as after the loss of a worker.
	return machine.NewOperatorSet(c.Order...)&(v.silences.GetUnreachable()|v.attempt.Excluded)&^v.listAvailableProvers(c) != 0
}

// listAvailableProvers returns the shufflers of c each of whose files is held here, or announced by a reachable peer.
func (v *verifier) listAvailableProvers(c *recordlog.Chain) machine.OperatorSet {
	return c.SelectProvers(func(d recordlog.SignedFile) bool {
		holders := machine.NewOperatorSet(v.statuses.ListHolders(d.File, d.Hash, v.attempt.Predecessors)...)
		return v.work.GetHash(d.File) == d.Hash || holders&^v.silences.GetUnreachable() != 0
	})
}

// planChain fetches and verifies c, and decrypts it once its gate is open.
func (v *verifier) planChain(c *recordlog.Chain) {
	requestFile := func(d transfer.Download) sources.State {
		// The last shuffler sends its proof after its list, of which it may have to send every copy.
		isBehindList := d.Origin == c.Operator && d.File.Kind == job.ProofFile &&
			v.work.GetHash(c.GetFile(job.ListFile)) != c.OutputList
		d.IsOptional = c != v.attempt.GetChain() || isBehindList
		return v.downloads.Request(d)
	}
	if v.openRun(c).verified == nil && !v.openRun(c).isRejected && c != v.attempt.GetChain() && v.hasLostFile(c) {
		return
	}
	// The last shuffler needs its link for the last list, which would wait behind those files.
	replacesProvers := v.input.RowCount >= minLongListRowCount && c.Operator != v.env.Self
	isListHeld, heldProvers := requestFile(v.relays.NewLastListDownload(c)) == sources.Held, v.listHeldProvers(c)
	for index, s := range c.Lineage {
		for _, d := range c.ListProofFiles(index) {
			isHeld := requestFile(transfer.NewSignedDownload(d)) == sources.Held
			if isHeld && replacesProvers && v.silences.GetUnreachable().Contains(s.Operator) {
				v.work.OfferFile(d.File, job.UrgencyProof, v.attempt.Predecessors...) // This may be the only copy.
			}
			if d.File.Kind == job.ColumnBFile && !v.work.IsProving() {
				v.work.PlanPreload(d.File)
			}
		}
		if heldProvers.Contains(s.Operator) {
			v.timeline.Record(timeline.EventProofReceived, s.Operator, c.StageID)
		}
	}
	run := v.openRun(c)
	if run.verified == nil && !run.isRejected { // Nobody waits for the hint, and nobody is blamed for it.
		v.downloads.RequestFromProducer(c.GetHintFile())
	}
	if !isListHeld || run.isRejected {
		return
	}
	v.timeline.Record(timeline.EventListReceived, c.Operator, c.StageID)
	if run.verified == nil && (c != v.attempt.GetChain() || !v.work.IsProving()) {
		v.planVerification(c, heldProvers)
	}
	list, err := v.openGate(c)
	if err != nil {
		if c == v.attempt.GetChain() && !v.work.IsProving() {
			run.decryption.PlanEncryptedShares()
		}
		run.decryption.PlanBeforeGate()
	} else if output := run.decryption.Plan(list, !v.hasOutput); output != nil {
		v.hasOutput, v.outputRoot = true, output.OutputRoot
		v.env.Start(*output)
		v.timeline.Record(timeline.EventDecrypted, 0, v.outputRoot)
	}
}

func (v *verifier) openGate(c *recordlog.Chain) (job.GatedList, error) {
	input, err := v.decisions.GetReleasedInput(v.input)
	if err != nil {
		return job.GatedList{}, err
	}
	verified := v.openRun(c).verified
	if verified == nil || v.work.GetHash(c.GetFile(job.ListFile)) != c.OutputList {
		return job.GatedList{}, gate.ErrUnverified
	}
	list, err := gate.Open(input, *verified)
	return job.NewGatedList(list, c.GetFile(job.ListFile)), err
}

// isDecryptingEarlierChain reports whether a chain other than that of the current attempt has passed the gate.
func (v *verifier) isDecryptingEarlierChain() bool {
	return v.decisions.IsReleased(v.number) && slices.ContainsFunc(v.log.ListChains(), func(c *recordlog.Chain) bool {
		return c != v.attempt.GetChain() && v.openRun(c).verified != nil
	})
}

// planVerification gives the verifier each linked proof whose files are held.
func (v *verifier) planVerification(c *recordlog.Chain, heldProvers machine.OperatorSet) {
	key := workspace.TaskKey{Kind: workspace.VerifyTask, File: c.GetChainFile(job.ProofFile, 0)}
	t := v.work.PlanTask(key, func(t *workspace.Task) job.Job {
		t.Inputs = []job.File{v.getInputFile(), c.GetFile(job.ListFile)}
		return job.VerifyChain{Task: t.Task, Last: c.Stage, FirstList: t.Inputs[0], LastList: t.Inputs[1],
			Hint: c.GetHintFile()}
	})
	v.openRun(c).isRejected = t.IsRejected()
	if t.IsDone() {
		v.acceptVerdict(c, t)
	}
	for index, s := range c.Lineage {
		if !t.IsRunning() || !heldProvers.Contains(s.Operator) || !c.IsLinked(index) || t.AddedProvers.Contains(s.Operator) {
			continue
		}
		t.AddedProvers.Add(s.Operator)
		spec := job.AddProof{Task: t.Task, Record: *c.Proofs[index]}
		for i, d := range c.ListProofFiles(index) {
			*[]*job.File{&spec.Proof, &spec.ColumnB, &spec.ColumnA}[i] = d.File
			t.Inputs = append(t.Inputs, d.File)
		}
		v.env.Start(spec)
	}
}

// acceptVerdict turns the result of the VerifyTask t into the gate's second premise.
func (v *verifier) acceptVerdict(c *recordlog.Chain, t *workspace.Task) {
	linked, err := roundrecord.LinkChain(v.env.Keys, v.input, c.ListSignedStages(), c.ListProofs())
	if err != nil {
		v.openRun(c).isRejected = true
	} else if verified, err := gate.NewVerifiedChain(linked, t.Verdict); err != nil {
		v.work.RemoveTask(t) // The mixer has read other files than the signed ones, which is a local fault.
		v.work.DelayJobs()
	} else {
		v.openRun(c).verified = &verified
		v.timeline.Record(timeline.EventChainVerified, 0, c.StageID)
	}
}

// planProofEvidence checks each proof of a rejected chain alone, so that all operators accuse the same provers.
func (v *verifier) planProofEvidence(c *recordlog.Chain) {
	for index, s := range c.Lineage {
		if v.openRun(c).isRejected && c.IsLinked(index) {
			v.work.PlanEvidence(c.GetChainFile(job.ProofFile, s.Operator), s.Operator,
				c.ListVerifierInputs(index, v.getInputFile()), func() roundrecord.Evidence {
					return roundrecord.NewBadShuffleProofEvidence(c.ListStages(), *c.Proofs[index])
				})
		}
	}
}
