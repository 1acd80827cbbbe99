package agreement

import (
	"errors"
	"testing"

	"petrel.example/petrel/internal/machine/machinetest"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

func newCommit(statementType protocol.StatementType, operator int, view uint64, value *roundrecord.Value) *Commit {
	return &Commit{view, value.Digest(), machinetest.Sign(operator, newStatement(statementType, view, value))}
}

func TestEarlyCommitNeedsCertificateOfCurrentViewWithoutConflict(t *testing.T) {
	for name, interrupt := range map[string]func(*fixture){
		"nothing":        nil,
		"other proposal": func(f *fixture) { f.deliver(4, newProposalUpdate(0, valueB, nil)) },
		"view change":    func(f *fixture) { f.deliver(4, newViewUpdate(1)) },
		"abstention":     func(f *fixture) { f.isAbstaining = true },
	} {
		f := newFixture(t, 1)
		if interrupt != nil {
			interrupt(f)
		}
		f.deliver(4, newLockUpdate(0, valueA))
		if hasSigned := f.sent.EarlyCommit != nil; hasSigned != (interrupt == nil) {
			t.Errorf("%s: signed an early commit: %t", name, hasSigned)
		}
	}
}

func TestOnlyNineMatchingEarlyCommitsDecide(t *testing.T) {
	for name, ninth := range map[string]State{
		"matching":          {EarlyCommit: newCommit(protocol.TypeEarlyCommit, 9, 0, valueA)},
		"other view":        {EarlyCommit: newCommit(protocol.TypeEarlyCommit, 9, 1, valueA)},
		"other value":       {EarlyCommit: newCommit(protocol.TypeEarlyCommit, 9, 0, valueB)},
		"other signer":      {EarlyCommit: newCommit(protocol.TypeEarlyCommit, 8, 0, valueA)},
		"relabelled vote":   {EarlyCommit: newCommit(protocol.TypeVote, 9, 0, valueA)},
		"relabelled commit": {EarlyCommit: newCommit(protocol.TypeCommit, 9, 0, valueA)},
		"commit":            {Commit: newCommit(protocol.TypeCommit, 9, 0, valueA)},
	} {
		f := newFixture(t, 1)
		f.deliver(2, newProposalUpdate(0, valueA, nil))
		f.deliver(4, newLockUpdate(0, valueA))
		f.restart()
		for operator := 2; operator <= 8; operator++ {
			early := newCommit(protocol.TypeEarlyCommit, operator, 0, valueA)
			f.deliver(operator, Update{State: State{Round: round, EarlyCommit: early, Commit: early}})
		}
		ninth.Round = round
		f.deliver(9, Update{State: ninth})
		if decision, _ := f.GetDecision(round); (decision != nil) != (name == "matching") || decision != nil && decision.Verify(f.env.Keys) != nil {
			t.Errorf("%s: decision %+v", name, decision)
		}
	}
}

func TestForwardedEarlyCommitsAreCheckedAndProveForks(t *testing.T) {
	early := machinetest.SignAll(machinetest.NewOperatorSet(1, 2, 3, 4, 5, 6, 7, 8, 9), newStatement(protocol.TypeEarlyCommit, 0, valueA))
	for name, test := range map[string]struct {
		commits, earlyCommits []protocol.Signature
		expected              error
	}{
		"nine":       {nil, early, nil},
		"eight":      {nil, early[:8], protocol.ErrNoQuorum},
		"repeated":   {nil, append(early[:8:8], early[0]), protocol.ErrRepeatedSigner},
		"as commits": {early, nil, protocol.ErrInvalidSignature},
		"both kinds": {newDecided(0, valueA).Decision.Commits, early, protocol.ErrMalformed},
	} {
		f, other := newFixture(t, 1), newDecided(1, valueB)
		decision := roundrecord.Decision{Round: round, Value: *valueA, Commits: test.commits, EarlyCommits: test.earlyCommits}
		if err := decision.Verify(f.env.Keys); !errors.Is(err, test.expected) {
			t.Errorf("%s: error %v, expected %v", name, err, test.expected)
		}
		f.deliver(4, other)
		if f.deliver(4, Decided{decision}); (f.GetFork() != nil) != (test.expected == nil) {
			t.Errorf("%s: fork %+v", name, f.GetFork())
		}
		evidence := roundrecord.NewTwoDecisionsEvidence(other.Decision.Certificate(), decision.Certificate())
		if err := evidence.VerifyRecords(f.env.Keys); test.expected != protocol.ErrMalformed && !errors.Is(err, test.expected) {
			t.Errorf("%s: evidence has error %v, expected %v", name, err, test.expected)
		}
	}
}

func TestCommitSkipsWaitOnlyIfAllOthersAreSilent(t *testing.T) {
	for name, eighth := range map[string]*Commit{
		"matching":     newCommit(protocol.TypeEarlyCommit, 8, 1, valueA),
		"none":         nil,
		"earlier view": newCommit(protocol.TypeEarlyCommit, 8, 0, valueA),
		"later view":   newCommit(protocol.TypeEarlyCommit, 8, 2, valueA),
		"other value":  newCommit(protocol.TypeEarlyCommit, 8, 1, valueB),
	} {
		f := newFixture(t, 1)
		f.silent.Add(9)
		f.deliver(4, newLockUpdate(1, valueA))
		for operator := 2; operator <= 7; operator++ {
			f.deliver(operator, Update{State: State{Round: round, EarlyCommit: newCommit(protocol.TypeEarlyCommit, operator, 1, valueA)}})
		}
		f.deliver(8, Update{State: State{Round: round, EarlyCommit: eighth}})
		if hasCommitted := f.sent.Commit != nil; hasCommitted != (name == "matching") {
			t.Errorf("%s: committed without the wait: %t", name, hasCommitted)
		}
	}
}
