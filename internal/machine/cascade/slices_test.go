package cascade

import (
	"slices"
	"testing"

	"petrel.example/petrel/internal/crypto/decrypt"
	"petrel.example/petrel/internal/machine/machinetest"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

// newGatedRound returns a round with two gated chains, whose combiners have sent their plaintexts.
func newGatedRound() *round {
	f := newFixture()
	f.Decide(testRound, decidedInput.InputRoot, testRowCount, 1)
	f.Release(testRound)
	f.HandleMessage(2, newChainRecords(decidedInput, 2, 3, 4, 5, 6))
	f.HandleMessage(2, newChainRecords(decidedInput, 5, 6, 7, 8, 9))
	f.runJobs()
	return f.rounds[0]
}

// passChecks lets every running job of the slice checks succeed, and the sorting too.
func (r *round) passChecks() {
	isRunningCheck := func(t *task) bool {
		return t.state == taskRunning && slices.Contains([]taskKind{checkShareTask, checkSliceTask, sortTask}, t.key.kind)
	}
	for slices.ContainsFunc(r.tasks, isRunningCheck) {
		r.HandleResult(Done{Task: r.tasks[slices.IndexFunc(r.tasks, isRunningCheck)].Task, CheckShare: make([]byte, decrypt.CheckShareSize)})
	}
}

// receiveCheckShares delivers the check shares of four peers for each of targets. plaintexts
// replaces the hash of the combiner's file, unless it is zero.
func (r *round) receiveCheckShares(targets []*slice, plaintexts protocol.Hash) {
	for _, s := range targets {
		share := roundrecord.CheckShare{Round: testRound, Chain: s.chain.id, Slice: s.Slice, Plaintexts: plaintexts, Data: make([]byte, decrypt.CheckShareSize)}
		if plaintexts.IsZero() {
			share.Plaintexts = getTestHash(PlaintextFile, s.getCombiner())
		}
		for _, share.Operator = range []int{2, 3, 4, 5} {
			share.Signature = machinetest.Sign(share.Operator, share.Statement())
			r.receiveRecords(Record{CheckShare: new(share)})
		}
	}
	r.passChecks()
}

func TestOutputNeedsEverySliceOfOneChainChecked(t *testing.T) {
	r := newGatedRound()
	first, second := r.chains[0].slices, r.chains[1].slices
	r.receiveCheckShares(slices.Concat(first[:4], second[4:]), protocol.Hash{})
	if r.receiveCheckShares(first[4:], protocol.Hash{99}); r.hasOutput {
		t.Fatal("the output was fixed without a quorum of check shares for the last slice's plaintexts")
	}
	if r.receiveCheckShares(first[4:], protocol.Hash{}); !r.hasOutput {
		t.Error("no output after all slices of the first chain were checked")
	}
}

func TestReplacedPlaintextsAreAnsweredAgain(t *testing.T) {
	r := newGatedRound()
	r.passChecks()
	s, replacement := r.chains[0].slices[0], protocol.Hash{99}
	r.openFile(s.getFile(PlaintextFile, r.env.Self)).hash = replacement
	r.plan()
	if r.passChecks(); len(s.checkShares) != 2 || s.checkShares[1].Plaintexts != replacement {
		t.Errorf("%d check shares, expected one for each plaintext file", len(s.checkShares))
	}
}
