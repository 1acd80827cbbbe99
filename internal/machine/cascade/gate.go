package cascade

import (
	"errors"
	"slices"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/protocol"
)

// Reasons for a closed gate, besides those of protocol.CheckChainV1.
var (
	errHalted      = errors.New("two decisions were seen for one round")
	errUndecided   = errors.New("the input set is not decided")
	errUnverified  = errors.New("this operator has not verified the chain")
	errNotReleased = errors.New("confirmations are missing and the release delay has not passed")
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
	case !last.isVerified:
		return GatedList{}, errUnverified
	case !r.isReleased():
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

// isReleased is the release rule. With a confirmation from every operator, no
// honest one can decrypt another input set. With fewer, a conflicting decision
// gets the release delay to arrive and halt this operator.
func (r *round) isReleased() bool {
	matchingCount := 0
	for _, confirmation := range r.confirmations {
		if confirmation.InputRoot == r.input.InputRoot {
			matchingCount++
		}
	}
	return matchingCount == r.env.OperatorCount() ||
		r.isForwarded && r.env.Uptime-r.forwardedAt >= r.env.Network.ReleaseDelay
}

// Confirmation is an operator's signed statement that it decided on an input root.
type Confirmation struct {
	InputRoot protocol.Hash
	Signature protocol.Signature
}

// Statement returns what the operator signs.
func (c Confirmation) Statement(round uint64) protocol.Statement {
	return protocol.Statement{Type: protocol.TypeConfirmation, Round: round, Digest: c.InputRoot}
}

func (r *round) confirmInput() {
	r.isDecided = true
	if r.input.RowCount == 0 {
		// Nothing is decrypted, and both trees are empty.
		r.hasOutput, r.outputRoot = true, r.input.InputRoot
		return
	}
	confirmation := Confirmation{InputRoot: r.input.InputRoot}
	signature, ok := r.env.SignExclusive(confirmation.Statement(r.number))
	if !ok {
		// Before a restart, this operator confirmed another root.
		r.isHalted = true
		return
	}
	confirmation.Signature = signature
	r.announce(Records{Confirmations: []Confirmation{confirmation}})
	// The release delay starts at the result, since a slow disk holds back the decision.
	r.startTask(taskKey{kind: barrierTask}, func(t Task) machine.Job { return Barrier{t} })
}

func (r *round) addConfirmation(confirmation Confirmation) {
	hasSigner := func(c Confirmation) bool { return c.Signature.Operator == confirmation.Signature.Operator }
	if !slices.ContainsFunc(r.confirmations, hasSigner) && r.isSigned(confirmation.Statement(r.number), confirmation.Signature) {
		r.confirmations = append(r.confirmations, confirmation)
	}
}
