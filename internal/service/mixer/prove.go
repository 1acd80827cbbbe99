package mixer

import (
	"context"
	"errors"
	"fmt"

	"petrel.example/petrel/internal/crypto/shuffle"
	"petrel.example/petrel/internal/machine/cascade/job"
	"petrel.example/petrel/internal/platform/parallel"
	"petrel.example/petrel/internal/pool"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

// An operator does not verify its own proof. This file has the checks that make that safe: a proof
// is made only for the stage that its secrets produced, and only a proof made here is skipped.

var (
	errNoShuffle  = errors.New("the secrets of the shuffle have been discarded")
	errWrongStage = errors.New("the secrets of the shuffle belong to another stage")
)

// stageSecrets is a finished shuffle, with the content hashes of the lists that it read and wrote.
type stageSecrets struct {
	job                   pool.JobID // The workers keep the secrets under this ID.
	inputList, outputList protocol.Hash
}

// checkChain returns an error unless stages are linked, and the one at position names the lists of s.
func (s *stageSecrets) checkChain(stages []roundrecord.Stage, position int) error {
	if position < 1 || position > len(stages) || stages[0].Position != 1 {
		return fmt.Errorf("%w: position %d is outside a chain of %d stages", errWrongStage, position, len(stages))
	}
	if own := stages[position-1]; own.InputList != s.inputList || own.OutputList != s.outputList {
		return fmt.Errorf("%w: position %d has the lists %s and %s, expected %s and %s",
			errWrongStage, position, own.InputList, own.OutputList, s.inputList, s.outputList)
	}
	for index := 1; index < len(stages); index++ {
		if !stages[index].IsChildOf(stages[index-1]) {
			return fmt.Errorf("%w: position %d does not follow its predecessor", errWrongStage, index+1)
		}
	}
	return nil
}

// proofID identifies a proof, with the hashes of the end lists of its chain.
type proofID struct {
	record              roundrecord.ShuffleProof // Unsigned.
	firstList, lastList protocol.Hash
}

// ownProof is the latest proof that proveShuffle has made.
type ownProof struct {
	id     proofID
	layout *pool.Layout
	job    pool.JobID
}

// findOwnProof returns the job that made the proof with id, or 0 unless that is the latest proof and was made in layout.
func (r *round) findOwnProof(id proofID, layout *pool.Layout) pool.JobID {
	id.record.Signature = protocol.Signature{}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if id != r.ownProof.id || layout != r.ownProof.layout {
		return 0
	}
	return r.ownProof.job
}

type proveRequest struct {
	ShuffleJob           pool.JobID
	Chain                shuffle.Chain
	Position             int
	Proof, ColumnB, Hint fileVersion
}

type proveResponse struct{ Input, Output shuffle.Projection }

const proveTask task[proveRequest, proveResponse] = "mixer.prove"

func (r *round) proveShuffle(spec job.Prove) work {
	proof, columnB, hint := r.openFile(spec.Proof), r.openFile(spec.ColumnB), r.openFile(spec.Hint)
	return func(ctx context.Context) (done job.Done, err error) {
		r.secretsMutex.Lock()
		defer r.secretsMutex.Unlock()
		if r.secrets == nil || ctx.Err() != nil {
			return done, errNoShuffle
		}
		if err := r.secrets.checkChain(spec.Stages, spec.Position); err != nil {
			return done, err
		}
		last, id := spec.Stages[len(spec.Stages)-1], r.newJobID()
		projections, err := runAgreeing(ctx, proveTask, proof.scope, id, proveRequest{
			r.secrets.job, last.GetChain(r.NetworkID), spec.Position, proof.fileVersion, columnB.getVersion(), hint.getVersion(),
		})
		if err == nil {
			done.Hashes, err = r.hashFiles(ctx, proof, columnB, hint)
		}
		if err != nil {
			return done, err
		}
		done.Input = roundrecord.Projection{A: projections.Input.A, B: projections.Input.B}
		done.Output = roundrecord.Projection{A: projections.Output.A, B: projections.Output.B}
		record := roundrecord.ShuffleProof{Round: r.number, Chain: last.ID(), Position: spec.Position, Operator: spec.Proof.Operator,
			Input: done.Input, Output: done.Output, Proof: done.Hashes[0]}
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.ownProof = ownProof{proofID{record, spec.Stages[0].InputList, last.OutputList}, proof.scope.layout, id}
		return done, nil
	}
}

// newPublisher returns a function that writes to file, or nil if file is nil.
func newPublisher(file *workFile) func([]byte) error {
	if file == nil {
		return nil
	}
	return func(column []byte) error {
		_, err := file.writer.Write(column)
		return err
	}
}

func (t rangeTask) proveShuffle(ctx context.Context, request proveRequest) (proveResponse, error) {
	file, columnB, hint := t.openFile(request.Proof), t.openFile(request.ColumnB), t.openFile(request.Hint)
	t.secretsMutex.Lock()
	defer t.secretsMutex.Unlock()
	if t.shuffler == nil || t.shuffleJob != request.ShuffleJob {
		return proveResponse{}, errNoShuffle
	}
	ctx = parallel.WithBusyCount(ctx, &t.proofThreadCount)
	proof, err := t.shuffler.Prove(ctx, t.part, shuffle.ProofRequest{
		Chain: request.Chain, Position: request.Position, Operator: file.Name.Operator,
		PublishB: newPublisher(columnB), PublishHint: newPublisher(hint),
	})
	if err == nil {
		_, err = file.writer.Write(proof.Data)
	}
	if err != nil {
		return proveResponse{}, err
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	proof.Data = nil
	t.proofJob, t.proof = t.job, proof
	return proveResponse{proof.Input, proof.Output}, nil
}
