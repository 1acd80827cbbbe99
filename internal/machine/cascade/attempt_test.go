package cascade

import (
	"slices"
	"testing"
	"time"

	"petrel.example/petrel/internal/machine/machinetest"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

// rosterOrder is the ring of testRound without a RingOrder.
var rosterOrder = []int{2, 3, 4, 5, 6, 7, 8, 9, 1}

// newDecidedRound returns testRound at operator self. Its jobs end only through finishTask.
func newDecidedRound(self int) *round {
	f := newFixture()
	f.env.Self, f.env.Keys = self, machinetest.Keys{Self: self, RosterSize: 9}
	f.Decide(testRound, decidedInput.InputRoot, testRowCount, 1)
	return f.rounds[0]
}

// newOpenedRound is newDecidedRound with the input list held.
func newOpenedRound(self int) *round {
	r := newDecidedRound(self)
	r.finishInput()
	return r
}

func (r *round) finishTask(kind taskKind, file File, hashes ...protocol.Hash) {
	r.HandleResult(Done{Task: r.taskByKey[taskKey{kind: kind, file: file}].Task, Hashes: hashes})
}

// finishInput also ends the input's Preload, whose duration would extend the timeout.
func (r *round) finishInput() {
	r.finishTask(openTask, r.getInputFile(), decidedInput.List)
	r.finishTask(preloadTask, r.getInputFile())
}

// finishShuffle supplies the predecessor's list, and completes the operator's own shuffle.
func (r *round) finishShuffle() {
	index := slices.Index(r.attempt.order, r.env.Self)
	r.finishTask(fetchTask, r.attempt.lists[index], getTestHash(ListFile, r.attempt.order[index-1]))
	r.finishTask(shuffleTask, r.attempt.lists[index+1], getTestHash(ListFile, r.env.Self), getTestHash(ColumnAFile, r.env.Self))
}

func (r *round) receiveRecords(records ...Record) { r.HandleMessage(2, Records{testRound, records}) }

func (r *round) advanceTime(duration time.Duration) {
	for end := r.env.Uptime + duration; r.env.Uptime < end; r.Tick() {
		r.env.Uptime += planInterval
	}
}

func (r *round) hasAccused(operator int) bool {
	return r.accusers[exclusionKey{0, operator}].Contains(r.env.Self)
}

func signStage(stage roundrecord.Stage, outputList protocol.Hash) Record {
	stage.OutputList = outputList
	return Record{Stage: &roundrecord.SignedStage{Stage: stage, Signature: machinetest.Sign(stage.Operator, stage.Statement())}}
}

func signAccusation(accuser, accused int) Record {
	return Record{Accusation: &Accusation{Accused: accused, Signature: machinetest.Sign(accuser, Accusation{Accused: accused}.Statement(testRound))}}
}

// fillRecordLimit sends valid stages of signer for other input sets, until no more are accepted.
func (r *round) fillRecordLimit(signer int) {
	for i := range r.getRecordLimit() {
		r.receiveRecords(signStage(roundrecord.ChainInput{Round: testRound, RowCount: i + 1, List: decidedInput.List}.FirstStage(0, signer), protocol.Hash{1}))
	}
}

// relayRecords gives each of rounds the records of all, until none is new.
func relayRecords(rounds ...*round) {
	for hasChanged := true; hasChanged; {
		hasChanged = false
		for _, recipient := range rounds {
			recordCount := len(recipient.records)
			for _, sender := range rounds {
				recipient.receiveRecords(sender.records...)
			}
			hasChanged = hasChanged || len(recipient.records) > recordCount
		}
	}
}

// Such a chain would verify and never pass the gate, and none of its shufflers would be late.
func TestStageWithZeroInputListIsNotFollowed(t *testing.T) {
	r := newDecidedRound(3)
	r.receiveRecords(signStage(r.input.FirstStage(0, 2), getTestHash(ListFile, 2)))
	r.finishInput()
	r.finishShuffle()
	if r.advanceTime(2 * r.getTimeout()); r.attempt.last != nil || !r.hasAccused(2) {
		t.Errorf("followed %d stages, and accused the first shuffler: %t", len(r.attempt.last.getLineage()), r.hasAccused(2))
	}
}

// The late ring inserts operator 1 before operator 3, and the withdrawal of operator 1 restores the
// first order. A proof of the first stage with the second secrets would be evidence against operator 3.
func TestLateRingOrderRevivesNoStage(t *testing.T) {
	for _, isFirstChainProved := range []bool{false, true} {
		r, records := newOpenedRound(3), newChainRecords(decidedInput, rosterOrder...).Records
		r.receiveRecords(records[0])
		if r.finishShuffle(); isFirstChainProved {
			r.receiveRecords(records[:len(rosterOrder)]...)
			own := records[len(rosterOrder)+1].Proof
			r.HandleResult(Done{Task: r.taskByKey[taskKey{kind: proveTask, file: r.attempt.getChain().getChainFile(ProofFile, 3)}].Task,
				Hashes: []protocol.Hash{own.Proof, own.Output.B}, Input: own.Input, Output: own.Output})
			r.receiveRecords(records...)
		}
		ring := RingOrder{Operators: []byte{2, 1, 3, 4, 5, 6, 7, 8, 9}}
		ring.Signature = machinetest.Sign(2, ring.Statement(testRound))
		r.receiveRecords(Record{Ring: &ring})
		r.receiveRecords(signAccusation(1, 1))
		var latest Shuffle
		for _, job := range r.env.TakeEffects().Jobs {
			if shuffle, ok := job.(Shuffle); ok {
				latest = shuffle
			}
		}
		if r.hasAccused(3) {
			t.Errorf("isFirstChainProved %t: operator 3 has withdrawn", isFirstChainProved)
		} else if latest.Output != r.attempt.lists[2] {
			t.Errorf("isFirstChainProved %t: the mixer holds the secrets of another list than the attempt's", isFirstChainProved)
		}
	}
}

// Operator 2 uses up its record limit everywhere, but only some honest operators have accepted records before that.
func TestRecordLimitCannotSplitHonestOperators(t *testing.T) {
	first := signStage(decidedInput.FirstStage(0, 2), protocol.Hash{1})
	second := first.Stage.Stage.NextStage(3)
	for name, records := range map[string][]Record{
		"stage":                      {first},
		"fifth accusation":           {signAccusation(2, 5), signAccusation(3, 5), signAccusation(4, 5), signAccusation(6, 5), signAccusation(7, 5)},
		"equivocation after a stage": {first, signStage(second, protocol.Hash{2}), signStage(second, protocol.Hash{3})},
	} {
		var rounds []*round
		for _, operator := range []int{1, 6, 7, 8, 9} {
			r := newOpenedRound(operator)
			if operator != 1 {
				r.receiveRecords(records...)
			}
			r.fillRecordLimit(2)
			rounds = append(rounds, r)
		}
		relayRecords(rounds...)
		if a, b := rounds[0].attempt, rounds[1].attempt; !slices.Equal(a.order, b.order) || len(a.last.getLineage()) != len(b.last.getLineage()) {
			t.Errorf("%s: orders %v and %v, with %d and %d stages", name, a.order, b.order, len(a.last.getLineage()), len(b.last.getLineage()))
		}
	}
}

func TestEquivocatorIsExcluded(t *testing.T) {
	var rounds []*round
	for _, operator := range []int{1, 6, 7, 8, 9} {
		r := newOpenedRound(operator)
		r.receiveRecords(signStage(decidedInput.FirstStage(0, 2), protocol.Hash{byte(operator)}))
		rounds = append(rounds, r)
	}
	if relayRecords(rounds...); !slices.Equal(rounds[0].attempt.order, rosterOrder[1:]) {
		t.Errorf("order %v, expected %v", rounds[0].attempt.order, rosterOrder[1:])
	}
}

func TestRecordsMayArriveBeforeTheirStages(t *testing.T) {
	r := newOpenedRound(1)
	for _, record := range slices.Backward(newChainRecords(decidedInput, 2, 3, 4, 5, 6).Records) {
		r.receiveRecords(record)
	}
	if len(r.chains) != 1 || !r.isViable(r.chains[0]) {
		t.Errorf("%d chains and %d orphans, expected one chain with all its proofs", len(r.chains), len(r.orphans))
	}
}

// The shuffle reads its input while that arrives, so it can end before the input has been hashed.
func TestStageWaitsForTheHashOfItsInput(t *testing.T) {
	r := newOpenedRound(3)
	r.receiveRecords(newChainRecords(decidedInput, 2).Records...)
	if r.finishTask(shuffleTask, r.attempt.lists[2], getTestHash(ListFile, 3), getTestHash(ColumnAFile, 3)); r.recordCounts[3] != 0 {
		t.Error("the stage was signed before its input was hashed")
	}
}
