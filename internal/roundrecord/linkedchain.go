package roundrecord

import (
	"errors"
	"fmt"
	"slices"

	"petrel.example/petrel/protocol"
)

// Errors of LinkChain, besides those of CheckChain and CheckProofLinks.
var (
	ErrStageRecord = errors.New("invalid stage record")
	ErrProofRecord = errors.New("invalid proof record")
)

// LinkedChain is a chain whose records have passed LinkChain. Its proofs may still be invalid.
type LinkedChain struct {
	input  ChainInput
	last   Stage
	proofs []ShuffleProof
}

// LinkChain makes every check of a chain that needs no group arithmetic. The decryption
// gate and the transcript verifier both use it. It checks that:
//   - each stage and each proof record is signed by the operator that it names;
//   - the stages start at input, are linked, and have a quorum of distinct shufflers;
//   - each stage has a proof record, which starts where the previous one ends.
func LinkChain(verifier protocol.Verifier, input ChainInput, signedStages []SignedStage, proofs []ShuffleProof) (LinkedChain, error) {
	for i, signed := range signedStages {
		if err := signed.Verify(verifier); err != nil {
			return LinkedChain{}, &ChainError{i + 1, signed.Stage.Operator, fmt.Errorf("%w: %w", ErrStageRecord, err)}
		}
	}
	stages := Mix{Stages: signedStages}.ListStages()
	if err := CheckChain(input, stages, verifier.Quorum()); err != nil {
		return LinkedChain{}, err
	}
	if len(proofs) != len(stages) {
		return LinkedChain{}, fmt.Errorf("%w: %d proof records for %d stages", ErrProofRecord, len(proofs), len(stages))
	}
	for i, proof := range proofs {
		if err := proof.Verify(verifier); err != nil {
			return LinkedChain{}, &ChainError{i + 1, stages[i].Operator, fmt.Errorf("%w: %w", ErrProofRecord, err)}
		}
	}
	if err := CheckProofLinks(stages, proofs); err != nil {
		return LinkedChain{}, err
	}
	return LinkedChain{input, stages[len(stages)-1], slices.Clone(proofs)}, nil
}

// GetInput returns the input set at which the chain starts.
func (c LinkedChain) GetInput() ChainInput { return c.input }

// GetLastStage returns the stage at which the chain ends.
func (c LinkedChain) GetLastStage() Stage { return c.last }

// HasProofs reports whether proofs are exactly the chain's proof records, in order.
func (c LinkedChain) HasProofs(proofs []ShuffleProof) bool {
	return len(proofs) > 0 && slices.Equal(c.proofs, proofs)
}
