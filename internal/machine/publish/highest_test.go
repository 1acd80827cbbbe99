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

func TestOnlyAnOperatorWithoutHeadersSkipsALongHistory(t *testing.T) {
	f := newFixture(t)
	chain := f.buildChain(maxCertifiedCount + 3)
	forged := chain[maxCertifiedCount]
	forged.Signatures = forged.Signatures[1:]
	f.HandleMessage(2, Headers{Headers: []protocol.SignedHeader{forged}})
	f.requireRounds(0, 0)

	f.HandleMessage(2, Headers{Headers: chain[maxCertifiedCount : maxCertifiedCount+2]})
	f.HandleMessage(2, Headers{Headers: chain[:2]})
	if job := requireEffects[PublishRounds](f, 1)[0]; job.Headers[0].Round != maxCertifiedCount+1 || f.HasHeader(2) {
		t.Errorf("publishes from round %d, and has header 2: %t", job.Headers[0].Round, f.HasHeader(2))
	}
	f.restartPublisher()
	f.HandleMessage(3, Status{Round: 5})
	if sent := requireEffects[Headers](f, 1)[0].Headers; len(sent) != 1 || sent[0].Round != maxCertifiedCount+2 {
		t.Errorf("answered a request for skipped headers with %d headers from round %d", len(sent), sent[0].Round)
	}
	f.HandleResult(RoundsPublished{Round: maxCertifiedCount + 2})
	f.requireRounds(maxCertifiedCount+2, maxCertifiedCount+2)

	// The chain from an operator's own header shows whether it is on another branch.
	f = newFixture(t)
	f.HandleMessage(2, Headers{Headers: chain[:1]})
	f.HandleMessage(2, Headers{Headers: chain[maxCertifiedCount+2:]})
	f.requireRounds(0, 1)
}
