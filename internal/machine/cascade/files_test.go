package cascade

import (
	"slices"
	"testing"

	"petrel.example/petrel/internal/machine/cascade/job"
	"petrel.example/petrel/internal/machine/machinetest"
	"petrel.example/petrel/protocol"
)

// Peers choose the content of a hint and of a private copy, and can make it that of any other file.
func TestTranscriptTakesEachFileByItsName(t *testing.T) {
	r := newGatedRound()
	c := r.log.chains[1]
	for _, s := range c.slices {
		hint := job.File{Kind: job.HintFile, Scope: c.id, Operator: s.getCombiner()}
		r.work.openFile(hint).hash = getTestHash(job.PlaintextFile, s.getCombiner())
	}
	slices.Reverse(r.work.files)
	r.receiveCheckShares(c.slices, protocol.Hash{})
	var files []job.File
	for _, spec := range r.env.TakeEffects().Jobs {
		if output, ok := spec.(job.SetMix); ok {
			files = output.Files
		}
	}
	for _, s := range c.slices {
		if !slices.Contains(files, s.getFile(job.PlaintextFile, s.getCombiner())) {
			t.Errorf("SetMix.Files lacks the plaintexts of slice %d", s.index)
		}
	}
}

func TestStatusOffersContentOnlyUnderItsName(t *testing.T) {
	holder, r, hash := newOpenedRound(4), newOpenedRound(1), protocol.Hash{9}
	held, copied := holder.attempt.lists[1], holder.attempt.lists[2]
	copied.Holder = 7
	holder.work.openFile(held).hash, holder.work.openFile(copied).hash = hash, hash
	holder.runFor(statusInterval)
	r.fixture.HandleMessage(4, holder.statuses.byPeer[4])
	for _, list := range r.attempt.lists {
		if holders := r.statuses.listHolders(list, hash, rosterOrder); slices.Contains(holders, 4) != (list == held) {
			t.Errorf("the list of operator %d has the holders %v", list.Operator, holders)
		}
	}
}

// The chain without the last shuffler shares the names of the columns A with the full one.
func TestSecondHashOfColumnADeletesNoFile(t *testing.T) {
	f := newFixture()
	r := f.decideRound(testRowCount)
	r.receiveRecords(signAccusation(1, 1))
	r.receiveRecords(newChainRecords(decidedInput, rosterOrder[:8]...).Records...)
	f.runJobs()
	column := r.attempt.last.lineage[0].getFile(job.ColumnAFile)
	proof := newChainRecords(decidedInput, rosterOrder[:7]...).Records[7].Proof
	proof.Output.A[0]++
	proof.Signature = machinetest.Sign(2, proof.Statement())
	r.receiveRecords(Record{Proof: proof}, signAccusation(9, 9))
	if r.work.getHash(column) != getTestHash(job.ColumnAFile, 2) || !r.hasAccused(2) {
		t.Errorf("the verified column has the hash %v, and its signer is accused: %t", r.work.getHash(column), r.hasAccused(2))
	}
}

// The relay passes on wrong bytes of the origin, and gets the right ones before the download ends.
func TestRelayIsNotBlamedForUncheckedBytes(t *testing.T) {
	f := newFixtureAt(5)
	f.options.MinRelayedRowCount = 1
	r := f.decideRound(testRowCount)
	r.receiveRecords(signAccusation(5, 5))
	r.receiveRecords(newChainRecords(decidedInput, r.attempt.order...).Records[:8]...)
	r.finishInput()
	list := r.attempt.lists[8]
	if sources := r.listSources(list); !slices.Equal(sources, []int{4}) {
		t.Fatalf("sources %v, expected the relay 4", sources)
	}
	r.announceList(list.Operator, 4)
	r.finishTask(fetchTask, list, protocol.Hash{9})
	if failed := r.downloads.selector.GetFailedPeers(); failed.Contains(4) {
		t.Errorf("the failed sources %09b include the relay 4", failed)
	}
}
