// Package gate decides whether an operator may release a decryption share. Decrypting
// any other list than the last one of a verified chain over the decided input set could
// link an output to its sender.
//
// Open takes one value for each of its two premises, and only this package can make them:
//
//   - A ReleasedInput is an input set that is decided, large enough and permitted by the
//     release rule, at an operator that has seen no fork.
//   - A VerifiedChain is a chain of signed, linked stages by a quorum of distinct
//     shufflers, all of whose proofs hold for the files that this operator has.
//
// The package trusts three reports of its own process: the replica's calls of Decisions,
// the hash of the input list that the mixer has built, and the mixer's Verdict.
package gate

import (
	"errors"

	"petrel.example/petrel/internal/roundrecord"
)

// Reasons for a closed gate, besides those of roundrecord.LinkChain.
var (
	ErrHalted      = errors.New("this operator has seen a fork")
	ErrUndecided   = errors.New("the input set is not decided")
	ErrTooFewRows  = errors.New("the input set is smaller than min_round_size")
	ErrNotReleased = errors.New("the release rule does not permit decryption yet")
	ErrUnverified  = errors.New("this operator has not verified the chain")
	ErrOtherInput  = errors.New("the chain does not start at the released input set")
)

// List is a list for which this operator may release shares. The jobs that release a
// share accept nothing else. The zero value names no list.
type List struct{ stage roundrecord.Stage }

// GetStage returns the stage whose output is the list.
func (l List) GetStage() roundrecord.Stage { return l.stage }

// Open returns the last list of chain, if chain starts at input.
func Open(input ReleasedInput, chain VerifiedChain) (List, error) {
	switch {
	case input == ReleasedInput{}:
		return List{}, ErrNotReleased
	case chain.linked.GetInput() != input.opened:
		return List{}, ErrOtherInput
	}
	return List{chain.linked.GetLastStage()}, nil
}
