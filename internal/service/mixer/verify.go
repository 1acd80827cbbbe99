package mixer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"golang.org/x/sync/errgroup"

	"petrel.example/petrel/internal/crypto/shuffle"
	"petrel.example/petrel/internal/machine/cascade"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

// queuedProof is a proof on its way from AddProof to its VerifyChain.
type queuedProof struct {
	record roundrecord.ShuffleProof
	stage  shuffle.Stage
}

func (r *round) verifyChain(job cascade.VerifyChain) work {
	first, last := r.openFile(job.FirstList), r.openFile(job.LastList)
	queue := make(chan queuedProof, job.Last.Position)
	r.proofQueues[job.Task] = queue
	r.startSync(last)
	r.prepareOutputsFile(job.Last.RowCount)
	return func(ctx context.Context) (cascade.Done, error) {
		verifier := shuffle.NewVerifier(r.Committee.GetPublicKey(), job.Last.GetChain(r.NetworkID), first.columns, last.columns)
		stages, stagesCtx := errgroup.WithContext(ctx)
		for range job.Last.Position {
			stages.Go(func() error {
				select {
				case proof := <-queue:
					if proof.record.Operator == r.KeyShare.GetOperator() && proof.record.Chain == job.Last.ID() {
						firstList, firstErr := first.getHash(stagesCtx)
						lastList, lastErr := last.getHash(stagesCtx)
						if err := cmp.Or(firstErr, lastErr); err != nil {
							return err
						}
						proof.stage.IsTrusted = r.isOwnProof(ownProof{proof.record, firstList, lastList})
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
		if invalid, ok := errors.AsType[*shuffle.InvalidStageError](err); ok {
			err = rejection{err, invalid.Operator}
		}
		return cascade.Done{}, err
	}
}

func (r *round) addProof(job cascade.AddProof) {
	queue := r.proofQueues[job.Task]
	if queue == nil {
		return // The verification has failed already.
	}
	stage := job.Record.NewStage(r.openFile(job.Proof).NewReader(r.ctx), nil, nil)
	if columnA := r.openFile(job.ColumnA); columnA != nil {
		stage.A, stage.B = columnA.columns, r.openFile(job.ColumnB).columns
	}
	queue <- queuedProof{job.Record, stage}
}

func (r *round) checkEvidence(job cascade.CheckEvidence) work {
	files := map[protocol.Hash]*workFile{}
	for i, hash := range job.Evidence.Files() {
		files[hash] = r.openFile(job.Files[i])
	}
	return func(ctx context.Context) (done cascade.Done, err error) {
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
		holds, err := r.CheckEvidence(ctx, job.Evidence, directory)
		if holds {
			// The round goes on without the operator, even if the evidence could not be stored.
			operator := job.Evidence.Operator
			err = rejection{errors.Join(fmt.Errorf("evidence of kind %s against operator %d", job.Evidence.Kind, operator), err), operator}
		}
		return done, err
	}
}
