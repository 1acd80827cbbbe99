package cascade

import (
	"slices"
	"testing"

	"petrel.example/petrel/internal/machine/cascade/job"
	"petrel.example/petrel/internal/machine/cascade/recordlog"
	"petrel.example/petrel/internal/machine/cascade/timing"
	"petrel.example/petrel/internal/machine/cascade/workspace"
	"petrel.example/petrel/internal/machine/machinetest"
	"petrel.example/petrel/protocol"
)

// Peers choose the content of a hint, and can make it that of any other file.
func TestTranscriptTakesEachFileByItsName(t *testing.T) {
	r := newGatedRound()
	c := r.log.ListChains()[1]
	for _, s := range c.Slices {
		hint := job.File{Kind: job.HintFile, Scope: c.StageID, Operator: s.GetCombiner()}
		r.work.OpenFile(hint).Hash = getTestHash(job.PlaintextFile, s.GetCombiner())
	}
	slices.Reverse(r.work.ListFiles())
	r.receiveCheckShares(c.Slices, protocol.Hash{})
	var files []job.File
	for _, spec := range r.env.TakeEffects().Jobs {
		if output, ok := spec.(job.SetMix); ok {
			files = output.Files
		}
	}
	for _, s := range c.Slices {
		if !slices.Contains(files, s.GetFile(job.PlaintextFile, s.GetCombiner())) {
			t.Errorf("SetMix.Files lacks the plaintexts of slice %d", s.Index)
		}
	}
}

func TestStatusOffersContentOnlyUnderItsName(t *testing.T) {
	holder, r, hash := newOpenedRound(4), newOpenedRound(1), protocol.Hash{9}
	held := holder.attempt.Lists[1]
	holder.work.OpenFile(held).Hash = hash
	holder.runFor(timing.StatusInterval)
	r.fixture.HandleMessage(4, *holder.statuses.GetStatus(4))
	for _, list := range r.attempt.Lists {
		if holders := r.statuses.ListHolders(list, hash, rosterOrder); slices.Contains(holders, 4) != (list == held) {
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
	column := r.attempt.Last.Lineage[0].GetFile(job.ColumnAFile)
	proof := newChainRecords(decidedInput, rosterOrder[:7]...).Records[7].Proof
	proof.Output.A[0]++
	proof.Signature = machinetest.Sign(2, proof.Statement())
	r.receiveRecords(recordlog.Record{Proof: proof}, signAccusation(9, 9))
	if r.work.GetHash(column) != getTestHash(job.ColumnAFile, 2) || !r.accuser.hasAccused(2) {
		t.Errorf("the verified column has the hash %v, and its signer is accused: %t", r.work.GetHash(column), r.accuser.hasAccused(2))
	}
}

// The relay passes on wrong bytes of the origin, and gets the right ones before the download ends.
func TestRelayIsNotBlamedForUncheckedBytes(t *testing.T) {
	f := newFixtureAt(5)
	f.options.MinRelayedRowCount = 1
	r := f.decideRound(testRowCount)
	r.receiveRecords(signAccusation(5, 5))
	r.receiveRecords(newChainRecords(decidedInput, r.attempt.Order...).Records[:8]...)
	r.finishInput()
	list := r.attempt.Lists[8]
	if sources := r.listSources(list); !slices.Equal(sources, []int{4}) {
		t.Fatalf("sources %v, expected the relay 4", sources)
	}
	r.announceList(list.Operator, 4)
	r.finishTask(workspace.FetchTask, list, protocol.Hash{9})
	if failed := r.downloads.GetFailedPeers(); failed.Contains(4) {
		t.Errorf("the failed sources %09b include the relay 4", failed)
	}
}
