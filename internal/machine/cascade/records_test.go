package cascade

import (
	"slices"
	"testing"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/cascade/gossip"
	"petrel.example/petrel/internal/machine/cascade/recordlog"
	"petrel.example/petrel/internal/roundrecord"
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
	f := newFixture()
	keys := &countingKeys{Keys: f.env.Keys}
	f.env.Keys = keys
	r := f.openRound(testRound)
	(&testRun{r, f}).fillRecordLimit(3)
	keys.verifyCount = 0
	overLimit, forged := newChainRecords(decidedInput, 3).Records[0], newChainRecords(decidedInput, 2).Records[0]
	forged.Stage.Signature.Bytes[0]++
	f.HandleMessage(2, recordlog.Records{Round: testRound, Records: slices.Repeat([]recordlog.Record{overLimit, forged}, 100)})
	if keys.verifyCount != 1 {
		t.Errorf("%d verifications, expected 1", keys.verifyCount)
	}
	if f.HandleMessage(4, newChainRecords(decidedInput, 4)); len(r.log.ListRecords()) != r.log.GetRecordLimit()+2 {
		t.Errorf("%d further records, expected only the stage and the proof of the next message", len(r.log.ListRecords())-r.log.GetRecordLimit())
	}
}

func TestRepeatedStatusGetsOneAnswer(t *testing.T) {
	f := newFixture()
	f.HandleMessage(2, newChainRecords(decidedInput, 2))
	for _, sender := range []int{3, 3, 3, 4} {
		f.HandleMessage(sender, gossip.Status{Round: testRound})
	}
	if answers := f.env.TakeEffects().Messages; len(answers) != 2 {
		t.Errorf("%d answers, expected one for each of 2 senders", len(answers))
	}
}

func TestRecordsOfOneSignerAreBounded(t *testing.T) {
	f := newFixture()
	for i := range 1000 {
		f.HandleMessage(2, newChainRecords(roundrecord.ChainInput{Round: testRound, RowCount: i + 1, List: decidedInput.List}, 2))
		f.HandleMessage(2, recordlog.Records{Round: uint64(i)})
	}
	if r := f.rounds[0]; len(f.rounds) != futureRoundCount || len(r.log.ListRecords()) != r.log.GetRecordLimit() {
		t.Errorf("kept %d rounds and %d records, expected %d and %d", len(f.rounds), len(r.log.ListRecords()), futureRoundCount, r.log.GetRecordLimit())
	}
}
