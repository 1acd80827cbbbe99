package mixer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"golang.org/x/sync/errgroup"

	"petrel.example/petrel/internal/crypto/partition"
	"petrel.example/petrel/internal/crypto/shuffle"
	"petrel.example/petrel/internal/machine/cascade/gate"
	"petrel.example/petrel/internal/machine/cascade/job"
	"petrel.example/petrel/internal/platform/parallel"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

// queuedProof is a proof on its way from AddProof to its VerifyChain.
type queuedProof struct {
	record roundrecord.ShuffleProof
	stage  shuffle.Stage
	// The columns are nil at the last position.
	proof, columnA, columnB *workFile
}

// hashFiles returns the record with the hashes of the files that the verifier reads, in place of the claimed ones.
func (p queuedProof) hashFiles(ctx context.Context) (record roundrecord.ShuffleProof, err error) {
	record = p.record
	for hash, file := range map[*protocol.Hash]*workFile{&record.Proof: p.proof, &record.Output.A: p.columnA, &record.Output.B: p.columnB} {
		if file != nil && err == nil {
			*hash, err = file.getHash(ctx)
		}
	}
	return record, err
}

func (r *round) verifyChain(spec job.VerifyChain) work {
	first, last, hint := r.openFile(spec.FirstList), r.openFile(spec.LastList), r.openFile(spec.Hint)
	queue := make(chan queuedProof, spec.Last.Position)
	r.proofQueues[spec.Task] = queue
	r.startSync(last)
	r.prepareOutputsFile(spec.Last.RowCount)
	return func(ctx context.Context) (job.Done, error) {
		ctx = parallel.WithNiceness(ctx, verifierNiceness)
		firstList, firstErr := first.getHash(ctx)
		lastList, lastErr := last.getHash(ctx)
		if err := cmp.Or(firstErr, lastErr); err != nil {
			return job.Done{}, err
		}
		verdict := gate.Verdict{Chain: spec.Last.ID(), FirstList: firstList, LastList: lastList, Proofs: make([]roundrecord.ShuffleProof, spec.Last.Position)}
		verifier := shuffle.NewVerifier(r.Committee.GetPublicKey(), spec.Last.GetChain(r.NetworkID),
			partition.NewWhole(spec.Last.RowCount), first.columns, last.columns)
		if r.wasHintMissing.Store(hint == nil); hint != nil {
			verifier.GetHint = func() *shuffle.Hint { return r.findHint(first, hint) }
		}
		stages, stagesCtx := errgroup.WithContext(ctx)
		for range spec.Last.Position {
			stages.Go(func() error {
				select {
				case proof := <-queue:
					record, err := proof.hashFiles(stagesCtx)
					if err != nil {
						return err
					}
					verdict.Proofs[record.Position-1] = record
					if own := r.findOwnProof(proofID{proof.record, firstList, lastList}); own != nil && record.Chain == verdict.Chain {
						proof.stage.IsTrusted, proof.stage.InputPoints, proof.stage.OutputPoints = true, own.InputPoints, own.OutputPoints
					}
					return verifier.AddStage(stagesCtx, proof.stage)
				case <-stagesCtx.Done():
					return stagesCtx.Err()
				}
			})
		}
		err := stages.Wait()
		if err == nil {
			err = verifier.Finish(ctx)
		}
		if err == nil {
			r.workers.Go(r.releaseVerifiedColumns)
		}
		if invalid, ok := errors.AsType[*shuffle.InvalidStageError](err); ok {
			err = rejection{err, invalid.Operator}
		}
		return job.Done{Verdict: verdict}, err
	}
}

func (r *round) addProof(spec job.AddProof) {
	queue := r.proofQueues[spec.Task]
	if queue == nil {
		return // The verification has failed already.
	}
	queued := queuedProof{record: spec.Record, proof: r.openFile(spec.Proof), columnA: r.openFile(spec.ColumnA), columnB: r.openFile(spec.ColumnB)}
	if queued.stage = spec.Record.NewStage(queued.proof.NewReader(r.ctx), nil, nil); queued.columnA != nil {
		queued.stage.A, queued.stage.B = queued.columnA.columns, queued.columnB.columns
	}
	queue <- queued
}

func (r *round) checkEvidence(spec job.CheckEvidence) work {
	files := map[protocol.Hash]*workFile{}
	for i, hash := range spec.Evidence.Files() {
		files[hash] = r.openFile(spec.Files[i])
	}
	return func(ctx context.Context) (done job.Done, err error) {
		directory, err := r.Files.CreateTemporaryDirectory()
		if err != nil {
			return done, err
		}
		defer os.RemoveAll(directory)
		for hash, file := range files {
			// A damaged file would refute the evidence.
			if !file.isIntact(ctx) {
				return done, errDamagedFiles
			}
			if err := file.Export(filepath.Join(directory, hash.String())); err != nil {
				return done, err
			}
		}
		holds, err := r.CheckEvidence(ctx, spec.Evidence, directory)
		if holds {
			// The round goes on without the operator, even if the evidence could not be stored.
			operator := spec.Evidence.Operator
			err = rejection{errors.Join(fmt.Errorf("evidence of kind %s against operator %d", spec.Evidence.Kind, operator), err), operator}
		}
		return done, err
	}
}
