package gate_test

import (
	"errors"
	"slices"
	"testing"

	"petrel.example/petrel/internal/machine/cascade/gate"
	"petrel.example/petrel/internal/machine/machinetest"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

var decidedInput = roundrecord.ChainInput{Round: 1, InputRoot: protocol.Hash{1}, RowCount: 100, List: protocol.Hash{2}}

// premises describes all that leads to a call of gate.Open.
type premises struct {
	isDecided, isReleased, isHalted bool
	minRowCount                     int
	opened, chainInput              roundrecord.ChainInput
	stages                          []roundrecord.SignedStage
	proofs                          []roundrecord.ShuffleProof
	verdict                         gate.Verdict
}

// setChain signs a chain by shufflers over input, with a verdict on it.
func (p *premises) setChain(input roundrecord.ChainInput, shufflers ...int) {
	p.chainInput, p.stages, p.proofs = input, nil, nil
	var stage roundrecord.Stage
	for i, operator := range shufflers {
		if stage = stage.NextStage(operator); i == 0 {
			stage = input.FirstStage(0, operator)
		}
		stage.OutputList = protocol.Hash{3, byte(i)}
		p.stages = append(p.stages, roundrecord.SignedStage{Stage: stage, Signature: machinetest.Sign(operator, stage.Statement())})
	}
	var previous roundrecord.Projection
	for i, operator := range shufflers {
		proof := roundrecord.ShuffleProof{Round: input.Round, Chain: stage.ID(), Position: i + 1, Operator: operator, Input: previous, Proof: protocol.Hash{4, byte(i)}}
		if proof.Position < len(shufflers) {
			proof.Output = roundrecord.Projection{A: protocol.Hash{5, byte(i)}, B: protocol.Hash{6, byte(i)}}
		}
		proof.Signature, previous = machinetest.Sign(operator, proof.Statement()), proof.Output
		p.proofs = append(p.proofs, proof)
	}
	p.verdict = gate.Verdict{Chain: stage.ID(), FirstList: input.List, LastList: stage.OutputList, Proofs: slices.Clone(p.proofs)}
}

func (p *premises) openGate() (gate.List, error) {
	var decisions gate.Decisions
	if p.isDecided {
		decisions.Decide(decidedInput.Round, decidedInput.InputRoot, decidedInput.RowCount, p.minRowCount)
		decisions.Decide(decidedInput.Round, p.opened.InputRoot, p.opened.RowCount, 0) // Only the first call counts.
	}
	if p.isReleased {
		decisions.Release(decidedInput.Round)
	}
	if p.isHalted {
		decisions.Halt()
	}
	input, err := decisions.GetReleasedInput(p.opened)
	if err != nil {
		return gate.List{}, err
	}
	linked, err := roundrecord.LinkChain(machinetest.Keys{RosterSize: 9}, p.chainInput, p.stages, p.proofs)
	if err != nil {
		return gate.List{}, err
	}
	chain, err := gate.NewVerifiedChain(linked, p.verdict)
	if err != nil {
		return gate.List{}, err
	}
	return gate.Open(input, chain)
}

func TestGateNeedsEveryCondition(t *testing.T) {
	for name, test := range map[string]struct {
		breakCondition func(*premises)
		expected       error
	}{
		"open":               {func(*premises) {}, nil},
		"halted":             {func(p *premises) { p.isHalted = true }, gate.ErrHalted},
		"undecided":          {func(p *premises) { p.isDecided = false }, gate.ErrUndecided},
		"proposed root":      {func(p *premises) { p.opened.InputRoot[0]++; p.setChain(p.opened, 2, 3, 4, 5, 6) }, gate.ErrUndecided},
		"subset":             {func(p *premises) { p.opened.RowCount--; p.setChain(p.opened, 2, 3, 4, 5, 6) }, gate.ErrUndecided},
		"too few rows":       {func(p *premises) { p.minRowCount++ }, gate.ErrTooFewRows},
		"unreleased":         {func(p *premises) { p.isReleased = false }, gate.ErrNotReleased},
		"other root":         {func(p *premises) { p.chainInput.InputRoot[0]++; p.setChain(p.chainInput, 2, 3, 4, 5, 6) }, gate.ErrOtherInput},
		"other list":         {func(p *premises) { p.chainInput.List[0]++; p.setChain(p.chainInput, 2, 3, 4, 5, 6) }, gate.ErrOtherInput},
		"missing stage":      {func(p *premises) { p.stages = slices.Delete(p.stages, 1, 2) }, roundrecord.ErrBrokenLink},
		"short chain":        {func(p *premises) { p.setChain(p.chainInput, 2, 3, 4, 5) }, roundrecord.ErrTooFewShuffles},
		"four shufflers":     {func(p *premises) { p.setChain(p.chainInput, 2, 3, 4, 5, 2) }, roundrecord.ErrRepeatedShuffler},
		"unsigned stage":     {func(p *premises) { p.stages[2].Signature.Bytes[0]++ }, roundrecord.ErrStageRecord},
		"unsigned proof":     {func(p *premises) { p.proofs[2].Signature.Bytes[0]++ }, roundrecord.ErrProofRecord},
		"missing proof":      {func(p *premises) { p.proofs = p.proofs[:4] }, roundrecord.ErrProofRecord},
		"unverified":         {func(p *premises) { p.verdict = gate.Verdict{} }, gate.ErrUnverified},
		"other weights":      {func(p *premises) { p.verdict.Chain[0]++ }, gate.ErrUnverified},
		"replaced input":     {func(p *premises) { p.verdict.FirstList[0]++ }, gate.ErrUnverified},
		"replaced list":      {func(p *premises) { p.verdict.LastList[0]++ }, gate.ErrUnverified},
		"replaced column":    {func(p *premises) { p.verdict.Proofs[1].Output.B[0]++ }, gate.ErrUnverified},
		"one proof left out": {func(p *premises) { p.verdict.Proofs = p.verdict.Proofs[1:] }, gate.ErrUnverified},
		"other projection": {func(p *premises) {
			p.proofs[2].Input.B[0]++
			p.proofs[2].Signature = machinetest.Sign(4, p.proofs[2].Statement())
		}, roundrecord.ErrProjectionMismatch},
	} {
		p := &premises{isDecided: true, isReleased: true, minRowCount: decidedInput.RowCount, opened: decidedInput}
		p.setChain(decidedInput, 2, 3, 4, 5, 6)
		test.breakCondition(p)
		if list, err := p.openGate(); !errors.Is(err, test.expected) || err == nil && list.GetStage() != p.stages[4].Stage {
			t.Errorf("%s: error %v and stage %+v, expected error %v", name, err, list.GetStage(), test.expected)
		}
	}
}

// Code outside the package can make only these values.
func TestZeroValuesOpenNoGate(t *testing.T) {
	if _, err := gate.Open(gate.ReleasedInput{}, gate.VerifiedChain{}); !errors.Is(err, gate.ErrNotReleased) {
		t.Errorf("Open: error %v, expected %v", err, gate.ErrNotReleased)
	}
	if _, err := gate.NewVerifiedChain(roundrecord.LinkedChain{}, gate.Verdict{Chain: roundrecord.Stage{}.ID()}); !errors.Is(err, gate.ErrUnverified) {
		t.Errorf("NewVerifiedChain: error %v, expected %v", err, gate.ErrUnverified)
	}
}
