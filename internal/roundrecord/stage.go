package roundrecord

import (
	"errors"
	"fmt"
	"slices"

	"petrel.example/petrel/internal/platform/canonical"
	"petrel.example/petrel/protocol"
)

// Errors of the chain checks.
var (
	ErrBrokenLink       = errors.New("broken link")
	ErrRepeatedShuffler = errors.New("repeated shuffler")
	ErrTooFewShuffles   = errors.New("too few shuffles")
)

// Stage describes one shuffle in a chain. Lists are column-major and named by content hash.
type Stage struct {
	Round      uint64        `json:"round"`
	InputRoot  protocol.Hash `json:"input_root"`
	RowCount   int           `json:"row_count"`
	Epoch      uint64        `json:"epoch"`    // The scheduler's restart counter, equal along a chain.
	Position   int           `json:"position"` // From 1.
	Operator   int           `json:"operator"`
	Parent     protocol.Hash `json:"parent"` // The ID of the previous stage; zero at position 1.
	InputList  protocol.Hash `json:"input_list"`
	OutputList protocol.Hash `json:"output_list"`
}

// ID returns the hash of the stage, which through Parent covers all earlier
// stages. The ID of a chain is that of its last stage.
func (s Stage) ID() protocol.Hash {
	return canonical.NewEncoder("petrel/v2/stage").AppendUint64(s.Round).Append32(s.InputRoot).AppendInt(s.RowCount).AppendUint64(s.Epoch).
		AppendInt(s.Position).AppendInt(s.Operator).Append32(s.Parent).Append32(s.InputList).Append32(s.OutputList).Sum()
}

// Statement returns what the operator signs once its output list is complete.
func (s Stage) Statement() protocol.Statement {
	return protocol.Statement{Type: protocol.TypeStage, Round: s.Round, Slot: uint64(s.Position), Digest: s.ID()}
}

// Validate checks the ranges of the fields for a roster of operatorCount.
func (s Stage) Validate(operatorCount int) error {
	switch {
	case s.RowCount < 1 || s.RowCount > protocol.MaxRowCount:
		return canonical.NewMalformedError("stage: row count %d, expected 1 to %d", s.RowCount, protocol.MaxRowCount)
	case s.Epoch > protocol.MaxRound:
		return canonical.NewMalformedError("stage: epoch %d, expected at most %d", s.Epoch, uint64(protocol.MaxRound))
	case s.Position < 1 || s.Position > operatorCount:
		return canonical.NewMalformedError("stage: position %d, expected 1 to %d", s.Position, operatorCount)
	case s.Operator < 1 || s.Operator > operatorCount:
		return canonical.NewMalformedError("stage: operator %d, expected 1 to %d", s.Operator, operatorCount)
	case (s.Position == 1) != s.Parent.IsZero():
		return canonical.NewMalformedError("stage: position %d with parent %s", s.Position, s.Parent)
	}
	return nil
}

// NextStage returns the stage in which operator shuffles the output of s. The
// caller fills in OutputList.
func (s Stage) NextStage(operator int) Stage {
	return Stage{Round: s.Round, InputRoot: s.InputRoot, RowCount: s.RowCount, Epoch: s.Epoch,
		Position: s.Position + 1, Operator: operator, Parent: s.ID(), InputList: s.OutputList}
}

// IsChildOf reports whether s directly follows parent in one chain.
func (s Stage) IsChildOf(parent Stage) bool {
	s.OutputList = protocol.Hash{}
	return s == parent.NextStage(s.Operator)
}

// SignedStage is a stage with its operator's signature.
type SignedStage struct {
	Stage     Stage              `json:"stage"`
	Signature protocol.Signature `json:"signature"`
}

// Verify checks the stage's fields and signature.
func (s SignedStage) Verify(verifier protocol.Verifier) error {
	if err := s.Stage.Validate(verifier.OperatorCount()); err != nil {
		return err
	}
	return verifyAuthor(verifier, s.Stage.Operator, s.Stage.Statement(), s.Signature)
}

// ChainInput is the input set at which a chain must start.
type ChainInput struct {
	Round     uint64
	InputRoot protocol.Hash
	RowCount  int
	// List is the content hash of the input set's ciphertexts in ID order. It
	// must be computed locally, never taken from a stage.
	List protocol.Hash
}

// FirstStage returns the stage in which operator shuffles the input set. The
// caller fills in OutputList.
func (c ChainInput) FirstStage(epoch uint64, operator int) Stage {
	return Stage{Round: c.Round, InputRoot: c.InputRoot, RowCount: c.RowCount, Epoch: epoch,
		Position: 1, Operator: operator, InputList: c.List}
}

// ChainError is the failure of CheckChain or CheckProofLinks at one stage.
type ChainError struct {
	Position int // The index of the stage in the chain, from 1.
	Operator int
	Err      error
}

// Error implements error.
func (e *ChainError) Error() string {
	return fmt.Sprintf("%v at position %d (operator %d)", e.Err, e.Position, e.Operator)
}

// Unwrap returns the cause.
func (e *ChainError) Unwrap() error { return e.Err }

// CheckChain checks that stages starts at input, each stage shuffles its
// predecessor's output, no operator appears twice, and there are at least quorum
// stages. The caller checks each signature and proof.
func CheckChain(input ChainInput, stages []Stage, quorum int) error {
	return checkLinks(len(stages), quorum, func(index int) (operator int, isLinked bool) {
		stage := stages[index]
		if index > 0 {
			return stage.Operator, stage.IsChildOf(stages[index-1])
		}
		stage.OutputList = protocol.Hash{}
		return stage.Operator, stage == input.FirstStage(stage.Epoch, stage.Operator)
	})
}

// checkLinks is the chain check of every transcript format.
func checkLinks(length, quorum int, getLink func(index int) (operator int, isLinked bool)) error {
	var shufflers []int
	for index := range length {
		operator, isLinked := getLink(index)
		if !isLinked {
			return &ChainError{index + 1, operator, ErrBrokenLink}
		}
		if slices.Contains(shufflers, operator) {
			return &ChainError{index + 1, operator, ErrRepeatedShuffler}
		}
		shufflers = append(shufflers, operator)
	}
	if length < quorum {
		return fmt.Errorf("%w: %d, expected at least %d", ErrTooFewShuffles, length, quorum)
	}
	return nil
}
