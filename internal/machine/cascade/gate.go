package cascade

import (
	"cmp"
	"errors"

	"petrel.example/petrel/internal/roundrecord"
)

// Reasons for a closed gate, besides those of roundrecord.CheckChain.
var (
	errHalted      = errors.New("this operator has seen a fork")
	errUndecided   = errors.New("the input set is not decided")
	errTooFewRows  = errors.New("the input set is smaller than min_round_size")
	errUnverified  = errors.New("this operator has not verified the chain")
	errNotReleased = errors.New("the release rule does not permit decryption yet")
)

// GatedList is a list for which this operator may release shares. Only openGate
// makes one, and the jobs that release a share accept nothing else.
type GatedList struct {
	stage roundrecord.Stage
	file  File
}

// GetStage returns the stage whose output is the list.
func (l GatedList) GetStage() roundrecord.Stage { return l.stage }

// GetFile returns the name of the list.
func (l GatedList) GetFile() File { return l.file }

// openGate is the decryption gate. It admits only the last list of a verified chain
// from the decided input set, shuffled by a quorum and so by an honest operator.
// Decrypting any other list could link an output to its sender.
func (r *round) openGate(c *chain) (GatedList, error) {
	list := c.getFile(ListFile)
	switch {
	case r.isHalted:
		return GatedList{}, errHalted
	case !r.isDecided:
		return GatedList{}, errUndecided
	case r.input.RowCount < r.minRowCount:
		return GatedList{}, errTooFewRows
	case !c.isVerified || r.getHash(list) != c.OutputList:
		return GatedList{}, errUnverified
	case !r.isReleased:
		return GatedList{}, errNotReleased
	}
	// The chain starts at the decided input set, is linked, and has a quorum of
	// distinct shufflers. acceptRecord checked each signature.
	stages := c.listStages()
	if err := cmp.Or(roundrecord.CheckChain(r.input, stages, r.env.Quorum()), roundrecord.CheckProofLinks(stages, c.listProofs())); err != nil {
		return GatedList{}, err
	}
	return GatedList{c.Stage, list}, nil
}
