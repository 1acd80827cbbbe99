package cascade

import (
	"errors"

	"petrel.example/petrel/protocol"
)

// Reasons for a closed gate, besides those of protocol.CheckChainV1.
var (
	errHalted      = errors.New("two decisions were seen for one round")
	errUndecided   = errors.New("the input set is not decided")
	errTooSmall    = errors.New("the input set is smaller than min_round_size")
	errUnverified  = errors.New("this operator has not verified the chain")
	errNotReleased = errors.New("the release rule does not hold yet")
)

// GatedList is a list that this operator may apply its key share to. Only
// openGate makes one, and the code that holds the key share accepts nothing else.
type GatedList struct{ stage protocol.StageV1 }

// GetStage returns the stage whose output is the list.
func (l GatedList) GetStage() protocol.StageV1 { return l.stage }

// openGate is the decryption gate, on which P5 and P6 rest.
func (r *round) openGate(last *stage) (GatedList, error) {
	switch {
	case r.isHalted:
		return GatedList{}, errHalted
	case !r.isDecided:
		return GatedList{}, errUndecided
	case r.input.RowCount < r.minRowCount:
		return GatedList{}, errTooSmall
	case !last.isVerified:
		return GatedList{}, errUnverified
	case !r.isReleased:
		return GatedList{}, errNotReleased
	}
	// The chain starts at the decided input set, is linked, and has a quorum of
	// distinct shufflers. addShuffle checked the signature of each.
	stages := make([]protocol.StageV1, len(last.chain))
	for i, s := range last.chain {
		stages[i] = s.StageV1
	}
	if err := protocol.CheckChainV1(r.input, stages, r.env.Quorum()); err != nil {
		return GatedList{}, err
	}
	return GatedList{last.StageV1}, nil
}
