package mixer

import (
	"context"
	"errors"

	"petrel.example/petrel/internal/crypto/shuffle"
	"petrel.example/petrel/internal/machine/cascade/gate"
	"petrel.example/petrel/internal/machine/cascade/job"
	"petrel.example/petrel/internal/platform/parallel"
	"petrel.example/petrel/internal/pool"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

// queuedProof is a proof on its way from AddProof to its VerifyChain.
type queuedProof struct {
	record roundrecord.ShuffleProof
	// The columns are nil at the last position.
	proof, columnA, columnB *poolFile
}

// chainRequest describes a verifier. All tasks of one VerifyChain have its job ID, and the first creates it.
type chainRequest struct {
	Chain                     shuffle.Chain
	FirstList, LastList, Hint fileVersion
}

type stageRequest struct {
	Verifier                chainRequest
	Record                  roundrecord.ShuffleProof
	Proof, ColumnA, ColumnB fileVersion
	// OwnProofJob, unless it is 0, made this proof, which is then skipped.
	OwnProofJob pool.JobID
}

const (
	verifyStageTask    task[stageRequest, pool.Empty] = "mixer.verify-stage"
	finishVerifierTask task[chainRequest, pool.Empty] = "mixer.finish-verifier"
	closeVerifierTask  task[pool.Empty, pool.Empty]   = "mixer.close-verifier"
)

func (r *round) verifyChain(spec job.VerifyChain) work {
	first, last, hint := r.openFile(spec.FirstList), r.openFile(spec.LastList), r.openFile(spec.Hint)
	queue := make(chan queuedProof, spec.Last.Position)
	r.proofQueues[spec.Task] = queue
	syncTask.start(r, last.scope, 0, last.fileVersion)
	r.prepareOutputsFile(spec.Last.RowCount)
	return func(ctx context.Context) (job.Done, error) {
		lists, err := r.hashFiles(ctx, first, last)
		if err != nil {
			return job.Done{}, err
		}
		verdict := gate.Verdict{Chain: spec.Last.ID(), FirstList: lists[0], LastList: lists[1], Proofs: make([]roundrecord.ShuffleProof, spec.Last.Position)}
		id, chain := r.newJobID(), chainRequest{spec.Last.GetChain(r.NetworkID), first.fileVersion, last.fileVersion, hint.getVersion()}
		defer closeVerifierTask.start(r, last.scope, id, pool.Empty{})
		_, err = pool.RunTasks(ctx, spec.Last.Position, func(ctx context.Context, _ int) (_ []pool.Empty, err error) {
			var proof queuedProof
			select {
			case proof = <-queue:
			case <-ctx.Done():
				return nil, ctx.Err()
			}
			// The workers draw their secret weights only once the files are complete, so no prover can adapt to them.
			if verdict.Proofs[proof.record.Position-1], err = r.hashProofFiles(ctx, proof); err != nil {
				return nil, err
			}
			request := stageRequest{chain, proof.record, proof.proof.fileVersion, proof.columnA.getVersion(), proof.columnB.getVersion(), 0}
			if proof.record.Chain == verdict.Chain {
				request.OwnProofJob = r.findOwnProof(proofID{proof.record, lists[0], lists[1]}, last.scope.layout)
			}
			return verifyStageTask.run(ctx, last.scope, id, request)
		})
		if err == nil {
			_, err = finishVerifierTask.run(ctx, last.scope, id, chain)
		}
		return job.Done{Verdict: verdict}, err
	}
}

// hashProofFiles returns the record with the hashes of the files that the verifier reads, in place of the claimed ones.
func (r *round) hashProofFiles(ctx context.Context, p queuedProof) (record roundrecord.ShuffleProof, err error) {
	record = p.record
	for hash, file := range map[*protocol.Hash]*poolFile{&record.Proof: p.proof, &record.Output.A: p.columnA, &record.Output.B: p.columnB} {
		if file != nil && err == nil {
			*hash, err = r.getHash(ctx, file)
		}
	}
	return record, err
}

func (r *round) addProof(spec job.AddProof) {
	if queue := r.proofQueues[spec.Task]; queue != nil { // Otherwise the verification has failed already.
		queue <- queuedProof{spec.Record, r.openFile(spec.Proof), r.openFile(spec.ColumnA), r.openFile(spec.ColumnB)}
	}
}

func (t rangeTask) openVerifier(key *workerKey, request chainRequest) *shuffle.Verifier {
	first, last, hint := t.openFile(request.FirstList), t.openFile(request.LastList), t.openFile(request.Hint)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.verifiers[t.job] == nil {
		verifier := shuffle.NewVerifier(key.committee.GetPublicKey(), request.Chain, t.part, first.columns, last.columns)
		if t.wasHintMissing.Store(hint == nil); hint != nil {
			verifier.GetHint = func() *shuffle.Hint { return t.findHint(first, hint) }
		}
		t.verifiers[t.job] = verifier
	}
	return t.verifiers[t.job]
}

func (t rangeTask) closeVerifier(context.Context, pool.Empty) (pool.Empty, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	delete(t.verifiers, t.job)
	return pool.Empty{}, nil
}

func (t rangeTask) verifyStage(ctx context.Context, request stageRequest) (pool.Empty, error) {
	key, err := t.getKey(ctx)
	if err != nil {
		return pool.Empty{}, err
	}
	stage := request.Record.NewStage(t.openFile(request.Proof).openReader(t.ctx), nil, nil)
	if columnA := t.openFile(request.ColumnA); columnA != nil {
		stage.A, stage.B = columnA.columns, t.openFile(request.ColumnB).columns
	}
	t.mutex.Lock()
	if stage.IsTrusted = request.OwnProofJob != 0; stage.IsTrusted && request.OwnProofJob == t.proofJob {
		stage.InputPoints, stage.OutputPoints = t.proof.InputPoints, t.proof.OutputPoints
	}
	t.mutex.Unlock()
	ctx = parallel.WithBusyCount(t.withLowPriority(ctx, verifierNiceness), &t.proofThreadCount)
	err = t.openVerifier(key, request.Verifier).AddStage(ctx, stage)
	return pool.Empty{}, rejectInvalidStage(err)
}

func (t rangeTask) finishVerifier(ctx context.Context, request chainRequest) (pool.Empty, error) {
	key, err := t.getKey(ctx)
	if err != nil {
		return pool.Empty{}, err
	}
	err = t.openVerifier(key, request).Finish(t.withLowPriority(ctx, verifierNiceness))
	if err == nil {
		t.goroutines.Go(t.releaseVerifiedColumns)
	}
	return pool.Empty{}, rejectInvalidStage(err)
}

func rejectInvalidStage(err error) error {
	if invalid, ok := errors.AsType[*shuffle.InvalidStageError](err); ok {
		return newRejection(err, invalid.Operator)
	}
	return err
}
