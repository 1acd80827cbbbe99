package cascade

import (
	"slices"
	"testing"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/protocol"
)

type countingKeys struct {
	machine.Keys
	verifyCount int
}

func (k *countingKeys) Verify(statement protocol.Statement, signature protocol.Signature) error {
	k.verifyCount++
	return k.Keys.Verify(statement, signature)
}

func TestRefusedRecordsCostAtMostOneVerification(t *testing.T) {
	n := newCluster(t).nodes[0]
	keys := &countingKeys{Keys: n.env.Keys}
	n.env.Keys = keys
	n.openRound(testRound).recordCounts[3] = maxRecordCount
	forged := newChainRecords(decidedInput, 2).Lists
	forged[0].Signature.Bytes[0]++
	n.HandleMessage(2, Records{Round: testRound, Lists: slices.Repeat(append(newChainRecords(decidedInput, 3).Lists, forged...), 100)})
	if keys.verifyCount != 1 {
		t.Errorf("%d verifications, expected 1", keys.verifyCount)
	}
	if n.HandleMessage(4, newChainRecords(decidedInput, 4)); len(n.rounds[0].stages) != 1 {
		t.Errorf("%d stages, expected only that of the next message", len(n.rounds[0].stages))
	}
}

func TestRepeatedStatusGetsOneAnswer(t *testing.T) {
	n := newCluster(t).nodes[0]
	n.HandleMessage(2, newChainRecords(decidedInput, 2))
	for _, sender := range []int{3, 3, 3, 4} {
		n.HandleMessage(sender, Status{Round: testRound})
	}
	if answers := n.env.TakeEffects().Messages; len(answers) != 2 {
		t.Errorf("%d answers, expected one for each of 2 senders", len(answers))
	}
}
