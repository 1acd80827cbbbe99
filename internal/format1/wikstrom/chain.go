package wikstrom

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/gtank/ristretto255"

	"petrel.example/petrel/internal/crypto/elgamal"
)

// ErrBrokenLink reports a stage that was appended to a chain it does not continue.
var ErrBrokenLink = errors.New("shuffle: the stage's InputHash is not the previous stage's OutputHash")

// InvalidStageError says that a prover's output list or proof is invalid. No
// other error of this package blames anybody.
type InvalidStageError struct {
	Position int
	Prover   int
	Cause    error
}

func (e *InvalidStageError) Error() string {
	return fmt.Sprintf("shuffle %d by operator %d is invalid: %v", e.Position, e.Prover, e.Cause)
}

func (e *InvalidStageError) Unwrap() error { return e.Cause }

// Stage is one shuffle to verify.
type Stage struct {
	Statement Statement
	Output    *elgamal.List
	Proof     io.ReaderAt
}

// Verify checks a single stage.
func Verify(ctx context.Context, key *elgamal.PublicKey, input *elgamal.List, stage Stage) error {
	chain, err := NewChain(key, input).Append(ctx, stage)
	if err != nil {
		return err
	}
	return chain.Verify(ctx)
}

// Chain is an immutable, partly verified sequence of stages, a few kB in size.
// It decodes each list once, for both proofs that refer to it. All readers must stay
// open and unchanged until Verify returns.
type Chain struct {
	key       *elgamal.PublicKey
	parent    *Chain        // Nil if the chain has no stages.
	statement Statement     // Of the last stage.
	list      *elgamal.List // The last list.
	proof     *pendingProof // Of the last stage.
	// residual lacks the terms in the generators and in the last list.
	residual residual
}

// NewChain returns the chain with no stages that starts at input.
func NewChain(key *elgamal.PublicKey, input *elgamal.List) *Chain {
	identity := ristretto255.NewIdentityElement()
	chain := &Chain{key: key, list: input}
	chain.residual.commitment.Set(identity)
	for column := range chain.residual.reencryption {
		chain.residual.reencryption[column].Set(identity)
	}
	return chain
}

// Append returns the chain extended by stage. It does the work on the stage's
// proof and input list, and then releases that list's cache. Success is no
// verdict: only Verify gives one. An *InvalidStageError names this stage or the
// previous one.
func (c *Chain) Append(ctx context.Context, stage Stage) (*Chain, error) {
	rowCount := stage.Statement.RowCount
	if err := cmp.Or(c.list.CheckRowCount(rowCount), stage.Output.CheckRowCount(rowCount)); err != nil {
		return nil, fmt.Errorf("shuffle: %w", err)
	}
	if c.parent != nil && stage.Statement.InputHash != c.statement.OutputHash {
		return nil, ErrBrokenLink
	}
	extended := &Chain{key: c.key, parent: c, statement: stage.Statement, list: stage.Output, residual: c.residual}
	var err error
	if extended.proof, err = openProof(ctx, c.key, stage, &extended.residual); err != nil {
		return nil, extended.classifyProofError(err)
	}
	if err := extended.residual.addListTerms(ctx, c.list, c.proof, extended.proof); err != nil {
		return nil, c.classifyListError(err)
	}
	c.list.Release()
	return extended, nil
}

// Verify does the work on the last list and returns nil if all stages are
// valid. Otherwise an *InvalidStageError names the last stage if its list cannot
// be decoded, and else the first invalid stage. The chain can be extended afterwards.
func (c *Chain) Verify(ctx context.Context) error {
	cause, err := c.findFailedEquation(ctx)
	if cause == nil {
		return err
	}
	// Bisect for the shortest prefix that fails. Its residual differs from the
	// zero residual of its parent only by the equations of its last stage.
	prefixes := c.listPrefixes()
	validCount, invalidIndex := 0, len(prefixes)-1
	for validCount < invalidIndex {
		middle := (validCount + invalidIndex) / 2
		prefixCause, err := prefixes[middle].findFailedEquation(ctx)
		if err != nil {
			return err
		}
		if prefixCause == nil {
			validCount = middle + 1
		} else {
			invalidIndex, cause = middle, prefixCause
		}
	}
	return prefixes[invalidIndex].blameLastStage(cause)
}

// findFailedEquation completes the residual. cause is the equation that does
// not hold, and err is the reason why there is no verdict.
func (c *Chain) findFailedEquation(ctx context.Context) (cause, err error) {
	complete := c.residual
	if err := complete.addListTerms(ctx, c.list, c.proof, nil); err != nil {
		return nil, c.classifyListError(err)
	}
	var proofs []*pendingProof
	for _, prefix := range c.listPrefixes() {
		proofs = append(proofs, prefix.proof)
	}
	if err := complete.addGeneratorTerms(ctx, proofs); err != nil {
		return nil, fmt.Errorf("shuffle proofs: %w", err)
	}
	return complete.checkEquations(), nil
}

// listPrefixes returns the prefixes with at least one stage, shortest first.
func (c *Chain) listPrefixes() []*Chain {
	var prefixes []*Chain
	for prefix := c; prefix.parent != nil; prefix = prefix.parent {
		prefixes = append(prefixes, prefix)
	}
	slices.Reverse(prefixes)
	return prefixes
}

func (c *Chain) blameLastStage(cause error) error {
	return &InvalidStageError{Position: c.statement.Position, Prover: c.statement.Prover, Cause: cause}
}

// classifyProofError blames the last stage for a verdict of openProof. Errors
// of a reader are always wrapped, so they never equal a verdict.
func (c *Chain) classifyProofError(err error) error {
	if err == ErrInvalidEncoding || err == ErrChainEquation || err == ErrProductEquation {
		return c.blameLastStage(err)
	}
	return fmt.Errorf("proof of shuffle %d: %w", c.statement.Position, err)
}

// classifyListError blames the last stage for an invalid row in its output.
func (c *Chain) classifyListError(err error) error {
	if c.parent == nil {
		return fmt.Errorf("shuffle input: %w", err)
	}
	if _, ok := err.(*elgamal.InvalidRowError); ok {
		return c.blameLastStage(err)
	}
	return fmt.Errorf("shuffle %d: %w", c.statement.Position, err)
}
