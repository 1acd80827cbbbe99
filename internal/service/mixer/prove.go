package mixer

import (
	"context"
	"errors"
	"fmt"

	"petrel.example/petrel/internal/crypto/partition"
	"petrel.example/petrel/internal/crypto/shuffle"
	"petrel.example/petrel/internal/machine/cascade/job"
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
	shuffler              *shuffle.Shuffler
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

// findOwnProof returns nil unless id is that of the latest proof that proveShuffle has made.
func (r *round) findOwnProof(id proofID) *shuffle.Proof {
	id.record.Signature = protocol.Signature{}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if id != r.ownProofID {
		return nil
	}
	return r.ownProof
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

func (r *round) proveShuffle(spec job.Prove) work {
	proofFile, columnB, hint := r.openFile(spec.Proof), r.openFile(spec.ColumnB), r.openFile(spec.Hint)
	return func(ctx context.Context) (done job.Done, err error) {
		r.secretsMutex.Lock()
		defer r.secretsMutex.Unlock()
		if r.secrets == nil || ctx.Err() != nil {
			return done, errNoShuffle
		}
		if err := r.secrets.checkChain(spec.Stages, spec.Position); err != nil {
			return done, err
		}
		last := spec.Stages[len(spec.Stages)-1]
		proof, err := r.secrets.shuffler.Prove(ctx, partition.NewWhole(last.RowCount), shuffle.ProofRequest{
			Chain: last.GetChain(r.NetworkID), Position: spec.Position, Operator: spec.Proof.Operator,
			PublishB: newPublisher(columnB), PublishHint: newPublisher(hint),
		})
		if err == nil {
			_, err = proofFile.writer.Write(proof.Data)
		}
		if err == nil {
			done, err = r.finishFiles(ctx, proofFile, columnB, hint)
		}
		if err != nil {
			return done, err
		}
		done.Input = roundrecord.Projection{A: proof.Input.A, B: proof.Input.B}
		done.Output = roundrecord.Projection{A: proof.Output.A, B: proof.Output.B}
		record := roundrecord.ShuffleProof{Round: r.number, Chain: last.ID(), Position: spec.Position, Operator: spec.Proof.Operator,
			Input: done.Input, Output: done.Output, Proof: done.Hashes[0]}
		r.mutex.Lock()
		defer r.mutex.Unlock()
		proof.Data = nil
		r.ownProofID, r.ownProof = proofID{record, spec.Stages[0].InputList, last.OutputList}, proof
		return done, nil
	}
}
