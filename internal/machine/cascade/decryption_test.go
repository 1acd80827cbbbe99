package cascade

import (
	"errors"
	"slices"
	"testing"
	"time"

	"petrel.example/petrel/internal/crypto/decrypt"
	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/cascade/gate"
	"petrel.example/petrel/internal/machine/cascade/gossip"
	"petrel.example/petrel/internal/machine/cascade/job"
	"petrel.example/petrel/internal/machine/cascade/recordlog"
	"petrel.example/petrel/internal/machine/cascade/timing"
	"petrel.example/petrel/internal/machine/cascade/workspace"
	"petrel.example/petrel/internal/machine/machinetest"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

func TestPeersCannotRequestDecryption(t *testing.T) {
	subset, otherList := decidedInput, decidedInput
	subset.RowCount--
	otherList.List[0]++
	valid, unsigned := newChainRecords(decidedInput, 2, 3, 4, 5, 6), newChainRecords(decidedInput, 2, 3, 4, 5, 6)
	unsigned.Records[7].Proof.Signature.Bytes[0]++
	for name, test := range map[string]struct {
		records                        recordlog.Records
		isUndecided, isHalted, isGated bool
	}{
		"valid chain":    {records: valid, isGated: true},
		"undecided set":  {records: valid, isUndecided: true},
		"after a fork":   {records: valid, isHalted: true},
		"subset":         {records: newChainRecords(subset, 2, 3, 4, 5, 6)},
		"other rows":     {records: newChainRecords(otherList, 2, 3, 4, 5, 6)},
		"short chain":    {records: newChainRecords(decidedInput, 2, 3, 4, 5)},
		"four operators": {records: newChainRecords(decidedInput, 2, 3, 4, 5, 2)},
		"unsigned proof": {records: unsigned},
	} {
		f := newFixture()
		if f.Propose(testRound, decidedInput.InputRoot, testRowCount); !test.isUndecided {
			f.Decide(testRound, decidedInput.InputRoot, testRowCount, 1)
		}
		if f.Release(testRound); test.isHalted {
			f.Halt()
		}
		f.HandleMessage(2, test.records)
		chainID := test.records.Records[len(test.records.Records)-1].Proof.Chain
		f.HandleMessage(2, gossip.Status{Round: testRound, Requests: []gossip.ShareRequest{{Chain: chainID, Slice: 0}}})
		f.runJobs()
		if shareCount, checkCount := countJobs[job.CreateShare](f), countJobs[job.CreateCheckShare](f); (shareCount > 0) != test.isGated || (checkCount > 0) != test.isGated {
			t.Errorf("%s: %d shares and %d check shares, expected some: %t", name, shareCount, checkCount, test.isGated)
		}
	}
}

func TestHaltWithholdsSharesInProgress(t *testing.T) {
	f := newFixture()
	f.Decide(testRound, decidedInput.InputRoot, testRowCount, 1)
	f.Release(testRound)
	f.HandleMessage(2, newChainRecords(decidedInput, 2, 3, 4, 5, 6))
	f.runJobs()
	f.Halt()
	spec := f.jobs[slices.IndexFunc(f.jobs, func(spec machine.Job) bool { _, ok := spec.(job.CreateCheckShare); return ok })].(job.CreateCheckShare)
	f.HandleResult(job.Done{Task: spec.Task, CheckShare: make([]byte, decrypt.CheckShareSize)})
	if effects := f.env.TakeEffects(); len(effects.Messages) > 0 || !slices.Contains(effects.Jobs, machine.Job(job.Cancel{Task: spec.Task})) {
		t.Errorf("effects %+v, expected a cancellation and no message", effects)
	}
}

// newGatedRound returns a round with two gated chains, whose combiners have sent their plaintexts.
func newGatedRound() *testRun {
	f := newFixture()
	f.Decide(testRound, decidedInput.InputRoot, testRowCount, 1)
	f.Release(testRound)
	f.HandleMessage(2, newChainRecords(decidedInput, 2, 3, 4, 5, 6))
	f.HandleMessage(2, newChainRecords(decidedInput, 5, 6, 7, 8, 9))
	f.runJobs()
	return &testRun{f.rounds[0], f}
}

// passChecks lets every running job of the slice checks succeed, and the sorting too.
func (r *testRun) passChecks() {
	isRunningCheck := func(t *workspace.Task) bool {
		return t.IsRunning() && slices.Contains([]workspace.TaskKind{workspace.CheckShareTask, workspace.CheckSliceTask, workspace.SortTask}, t.Key.Kind)
	}
	for slices.ContainsFunc(r.work.ListTasks(), isRunningCheck) {
		r.fixture.HandleResult(job.Done{Task: r.work.ListTasks()[slices.IndexFunc(r.work.ListTasks(), isRunningCheck)].Task, CheckShare: make([]byte, decrypt.CheckShareSize)})
	}
}

// receiveCheckShares delivers the check shares of four peers for each of targets. plaintexts
// replaces the hash of the combiner's file, unless it is zero.
func (r *testRun) receiveCheckShares(targets []*recordlog.ChainSlice, plaintexts protocol.Hash) {
	for _, s := range targets {
		share := roundrecord.CheckShare{Round: testRound, Chain: s.Chain.StageID, Slice: s.Slice, Plaintexts: plaintexts, Data: make([]byte, decrypt.CheckShareSize)}
		if plaintexts.IsZero() {
			share.Plaintexts = getTestHash(job.PlaintextFile, s.GetCombiner())
		}
		for _, share.Operator = range []int{2, 3, 4, 5} {
			share.Signature = machinetest.Sign(share.Operator, share.Statement())
			r.receiveRecords(recordlog.Record{CheckShare: new(share)})
		}
	}
	r.passChecks()
}

func TestOutputNeedsEverySliceOfOneChainChecked(t *testing.T) {
	r := newGatedRound()
	first, second := r.log.ListChains()[0].Slices, r.log.ListChains()[1].Slices
	r.receiveCheckShares(slices.Concat(first[:4], second[4:]), protocol.Hash{})
	if r.receiveCheckShares(first[4:], protocol.Hash{99}); r.verifier.hasOutput {
		t.Fatal("the output was fixed without a quorum of check shares for the last slice's plaintexts")
	}
	if r.receiveCheckShares(first[4:], protocol.Hash{}); !r.verifier.hasOutput {
		t.Error("no output after all slices of the first chain were checked")
	}
}

func TestReplacedPlaintextsAreAnsweredAgain(t *testing.T) {
	r := newGatedRound()
	r.passChecks()
	s, replacement := r.log.ListChains()[0].Slices[0], protocol.Hash{99}
	r.work.OpenFile(s.GetFile(job.PlaintextFile, r.env.Self)).Hash = replacement
	r.planRound()
	if r.passChecks(); len(s.CheckShares) != 2 || s.CheckShares[1].Plaintexts != replacement {
		t.Errorf("%d check shares, expected one for each plaintext file", len(s.CheckShares))
	}
}

func TestVerdictOnOtherFilesOpensNoGate(t *testing.T) {
	r := newOpenedRound(1)
	r.fixture.Release(testRound)
	r.receiveRecords(newChainRecords(decidedInput, 2, 3, 4, 5, 6).Records...)
	c := r.log.ListChains()[0]
	r.finishTask(workspace.FetchTask, c.GetFile(job.ListFile), c.OutputList)
	r.finishTask(workspace.VerifyTask, c.GetChainFile(job.ProofFile, 0))
	if _, err := r.verifier.openGate(c); !errors.Is(err, gate.ErrUnverified) {
		t.Errorf("error %v, expected %v", err, gate.ErrUnverified)
	}
}

// receiveShares delivers the share records of sharers for s.
func (r *testRun) receiveShares(s *recordlog.ChainSlice, sharers ...int) {
	for _, operator := range sharers {
		share := roundrecord.Share{Round: testRound, Chain: s.Chain.StageID, Slice: s.Slice, Operator: operator, File: getTestHash(job.ShareFile, operator)}
		share.Signature = machinetest.Sign(operator, share.Statement())
		r.receiveRecords(recordlog.Record{Share: &share})
	}
	r.fixture.runJobs()
}

// newCombinerRound returns an unreleased round with a verified chain, and the slice that operator 1 combines.
func newCombinerRound() (*testRun, *recordlog.ChainSlice) {
	r := newDecidedRound(1)
	r.receiveRecords(newChainRecords(decidedInput, 2, 3, 4, 5, 6, 1).Records...)
	c := r.log.ListChains()[1]
	r.work.OpenFile(c.GetFile(job.ListFile)).Hash = c.OutputList
	r.work.OpenFile(c.GetChainFile(job.ProofFile, 1)).Hash = getTestHash(job.ProofFile, 1)
	r.fixture.runJobs()
	return r, c.Slices[5]
}

func TestCombinerBehindAClosedGateUsesOnlyItsPeersShares(t *testing.T) {
	r, own := newCombinerRound()
	if r.receiveShares(own, 2, 3, 4, 5); countJobs[job.CombineSlice](r.fixture) != 0 {
		t.Error("the shares of four operators were combined")
	}
	r.receiveShares(own, 6)
	combinationCount, shareCount := countJobs[job.CombineSlice](r.fixture), countJobs[job.CreateShare](r.fixture)+countJobs[job.CreateCheckShare](r.fixture)
	if combinationCount != 1 || shareCount != 0 {
		t.Errorf("%d combinations and %d own shares, expected 1 and 0", combinationCount, shareCount)
	}
}

func TestSharesAreVerifiedOnceTheirPlaintextsAreInDoubt(t *testing.T) {
	for name, raiseDoubt := range map[string]func(*testRun, *recordlog.ChainSlice){
		"failed check row": func(r *testRun, own *recordlog.ChainSlice) {
			key := workspace.TaskKey{Kind: workspace.CheckSliceTask, File: own.GetFile(job.PlaintextFile, 1), Content: getTestHash(job.PlaintextFile, 1)}
			r.fixture.HandleResult(job.Rejected{Task: r.work.FindTask(key).Task})
		},
		"answers for other plaintexts": func(r *testRun, own *recordlog.ChainSlice) {
			r.receiveCheckShares([]*recordlog.ChainSlice{own}, protocol.Hash{99})
		},
	} {
		r, own := newCombinerRound()
		r.fixture.Release(testRound)
		r.receiveShares(own, 2, 3, 4, 5, 6)
		r.finishTask(workspace.CombineTask, own.GetFile(job.PlaintextFile, 1), getTestHash(job.PlaintextFile, 1))
		raiseDoubt(r, own)
		r.fixture.runJobs()
		if skipsProofs := r.listSkipsProofs(); !slices.Equal(skipsProofs, []bool{true, false}) {
			t.Errorf("%s: SkipsProofs was %v, expected true and then false", name, skipsProofs)
		}
	}
}

func TestOnlyTheFirstAnnouncedHashIsAnsweredAndOnlyThroughTheGate(t *testing.T) {
	r, own := newCombinerRound()
	s := own.Chain.Slices[0]
	countAnswers := func() int {
		return len(slices.DeleteFunc(slices.Clone(s.CheckShares), func(share roundrecord.CheckShare) bool {
			return share.Operator != 1 || share.Plaintexts[0] != 99
		}))
	}
	for i := range byte(10) {
		r.receiveCheckShares([]*recordlog.ChainSlice{s}, protocol.Hash{99, i})
	}
	if count := countAnswers(); count != 0 {
		t.Errorf("%d answers before the release, expected 0", count)
	}
	r.fixture.Release(testRound)
	if r.passChecks(); countAnswers() != 1 {
		t.Errorf("%d answers to ten announced hashes, expected 1", countAnswers())
	}
}

// A list's name does not bind its content. Here a malicious source replaces a damaged last list by the input list.
func TestVerifiedChainGetsNoShareOfAReplacedList(t *testing.T) {
	r := newDecidedRound(1)
	r.receiveRecords(newChainRecords(decidedInput, 2, 3, 4, 5, 6).Records...)
	r.fixture.HandleMessage(2, gossip.Status{Round: testRound, Requests: []gossip.ShareRequest{{Chain: r.log.ListChains()[0].StageID, Slice: 0}}})
	r.fixture.runJobs()
	list := r.log.ListChains()[0].GetFile(job.ListFile)
	r.work.DropFile(list)
	r.fixture.Release(testRound)
	r.finishTask(workspace.FetchTask, list, decidedInput.List)
	r.fixture.jobs = r.env.TakeEffects().Jobs
	if count := countJobs[job.CreateShare](r.fixture) + countJobs[job.CreateCheckShare](r.fixture); count != 0 {
		t.Fatalf("%d shares of a list that is incomplete or has another hash, expected 0", count)
	}
	r.runFor(time.Second)
	if r.fixture.runJobs(); countJobs[job.CreateShare](r.fixture) == 0 {
		t.Error("no share after the signed list was fetched again")
	}
}

func TestSharesOfAnEarlierCheaterAreVerifiedFirst(t *testing.T) {
	earlier, own := newCombinerRound()
	earlier.receiveShares(own, 2, 3, 4, 5, 6)
	earlier.fixture.HandleResult(job.Rejected{Task: earlier.work.FindTask(workspace.TaskKey{Kind: workspace.CombineTask, File: own.GetFile(job.PlaintextFile, 1)}).Task, Operator: 3})
	r, own := newCombinerRound()
	r.invalidSharers = earlier.invalidSharers
	r.receiveShares(own, 2, 3, 4, 5, 6)
	if skipsProofs := r.listSkipsProofs(); !slices.Equal(skipsProofs, []bool{false}) {
		t.Errorf("SkipsProofs was %v, expected false", skipsProofs)
	}
}

// listSkipsProofs returns that field of each CombineSlice so far.
func (r *testRun) listSkipsProofs() (skipsProofs []bool) {
	for _, spec := range r.fixture.jobs {
		if combination, ok := spec.(job.CombineSlice); ok {
			skipsProofs = append(skipsProofs, combination.SkipsProofs)
		}
	}
	return skipsProofs
}

func TestPublishedRoundServesSharesOnlyThroughTheGateAndWhileAsked(t *testing.T) {
	for name, test := range map[string]struct {
		prepare  func(*testRun)
		expected int
	}{
		"at once":       {func(*testRun) {}, 1},
		"after a fork":  {func(r *testRun) { r.fixture.Halt() }, 0},
		"replaced list": {func(r *testRun) { r.work.OpenFile(r.log.ListChains()[0].GetFile(job.ListFile)).Hash[0]++ }, 0},
		"while a peer works": {func(r *testRun) {
			for range 10 {
				r.runFor(timing.StatusInterval)
				r.fixture.HandleMessage(7, gossip.Status{Round: testRound})
			}
		}, 1},
		"too late": {func(r *testRun) { r.runFor(r.fixture.GetTimeout()) }, 0},
	} {
		r := newGatedRound()
		r.fixture.Forget(testRound)
		test.prepare(r)
		r.fixture.HandleMessage(7, gossip.Status{Round: testRound, Requests: []gossip.ShareRequest{{Chain: r.log.ListChains()[0].StageID, Slice: 0}}})
		if r.fixture.runJobs(); countJobs[job.CreateShare](r.fixture) != test.expected {
			t.Errorf("%s: %d shares, expected %d", name, countJobs[job.CreateShare](r.fixture), test.expected)
		}
	}
}

func TestCombinerAsksEverybodyAfterOneStallTimeout(t *testing.T) {
	for _, isReleased := range []bool{false, true} {
		r, own := newCombinerRound()
		if isReleased {
			r.fixture.Release(testRound)
		}
		r.receiveShares(own.Chain.Slices[0], 2, 3, 4, 5, 6)
		r.runFor(r.timing.Stall - timing.PlanInterval)
		earlyCount := len(r.statuses.GetStatus(r.env.Self).Requests)
		if r.runFor(2 * timing.PlanInterval); earlyCount != 0 || len(r.statuses.GetStatus(r.env.Self).Requests) != 1 {
			t.Errorf("isReleased %t: %d and then %d requests, expected 0 and 1", isReleased, earlyCount, len(r.statuses.GetStatus(r.env.Self).Requests))
		}
	}
}

func TestCheckRowOfAnAnnouncedHashServesOnlyThatFile(t *testing.T) {
	announced, other := protocol.Hash{99}, protocol.Hash{98}
	for received, expected := range map[protocol.Hash][]protocol.Hash{announced: {announced}, other: {announced, other}} {
		r, own := newCombinerRound()
		s := own.Chain.Slices[0]
		file := s.GetFile(job.PlaintextFile, s.GetCombiner())
		r.work.DropFile(file)
		r.fixture.Release(testRound)
		share := roundrecord.CheckShare{Round: testRound, Chain: s.Chain.StageID, Slice: s.Slice, Plaintexts: announced, Operator: file.Operator, Data: make([]byte, decrypt.CheckShareSize)}
		share.Signature = machinetest.Sign(share.Operator, share.Statement())
		r.receiveRecords(recordlog.Record{CheckShare: &share})
		r.passChecks()
		r.finishTask(workspace.FetchTask, file, received)
		var summed []protocol.Hash
		for _, spec := range r.env.TakeEffects().Jobs {
			if check, ok := spec.(job.CheckSlice); ok && check.File == file {
				summed = append(summed, check.Hash)
			}
		}
		if !slices.Equal(summed, expected) {
			t.Errorf("check rows for %v, expected %v", summed, expected)
		}
	}
}
