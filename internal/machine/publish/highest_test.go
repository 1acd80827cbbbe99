package publish

import (
	"testing"

	"petrel.example/petrel/protocol"
)

func TestOnlyValidHeaderRaisesHighestRound(t *testing.T) {
	f := newFixture(t)
	chain := f.buildChain(100)
	chain[99].Signatures = chain[99].Signatures[1:]
	f.HandleMessage(2, Headers{Headers: chain[98:]})
	for peer := 2; peer <= 5; peer++ {
		f.HandleMessage(peer, Status{})
	}
	if f.requireRounds(0, 0); f.GetHighestRound() != 99 || f.IsCaughtUp() {
		t.Errorf("highest round %d, expected 99; caught up: %t", f.GetHighestRound(), f.IsCaughtUp())
	}
}

func TestHeaderWithOtherInputRootIsForkInAnyUnpublishedRound(t *testing.T) {
	for _, firstIndex := range []int{0, 2} {
		f := newFixture(t)
		f.HandleMessage(2, Headers{Headers: f.buildChain(3)[firstIndex:]})
		if f.Decide(2, testInputs); f.IsForked() {
			t.Fatal("a matching input root counts as a fork")
		}
		if f.Decide(3, Inputs{Root: protocol.Hash{9}, Count: 1}); !f.IsForked() {
			t.Errorf("headers from round %d: another input root in round 3 is no fork", firstIndex+1)
		}
	}
}
