package cascade

import (
	"slices"
	"testing"

	"petrel.example/petrel/internal/crypto/decrypt"
	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/cascade/decryption"
	"petrel.example/petrel/internal/machine/cascade/gate"
	"petrel.example/petrel/internal/machine/cascade/gossip"
	"petrel.example/petrel/internal/machine/cascade/job"
	"petrel.example/petrel/internal/machine/cascade/timing"
	"petrel.example/petrel/internal/machine/cascade/workspace"
	"petrel.example/petrel/protocol"
)

// newEncryptingRound returns an unreleased round whose own chain is verified, and whose encrypted shares are written.
func newEncryptingRound(rowCount int) *testRun {
	r := newFixture().decideRound(rowCount)
	r.finishInput()
	records := newChainRecords(r.input, rosterOrder...).Records
	r.receiveRecords(records[:8]...)
	r.finishShuffle()
	proving := r.work.FindTask(workspace.TaskKey{Kind: workspace.ProveTask, File: r.attempt.GetChain().GetChainFile(job.ProofFile, 1)})
	r.fixture.HandleResult(job.Done{Task: proving.Task, Hashes: []protocol.Hash{records[17].Proof.Proof}, Input: records[17].Proof.Input})
	r.receiveRecords(records[9:17]...)
	r.fixture.runJobs()
	for _, spec := range r.fixture.jobs {
		if spec, ok := spec.(job.EncryptShare); ok {
			r.fixture.HandleResult(job.Done{Task: spec.Task, Hashes: []protocol.Hash{{9}}, LockedKey: gate.LockKey(decrypt.TransferKey{7}, spec.Last, spec.Last.OutputList)})
		}
	}
	return r
}

func TestKeysLeaveOnlyThroughTheGate(t *testing.T) {
	release := func(r *testRun) { r.fixture.Release(testRound) }
	requestShare := func(plainSharers ...int) func(*testRun) {
		return func(r *testRun) {
			release(r)
			r.fixture.HandleMessage(2, gossip.Status{Round: testRound, PlainSharers: machine.NewOperatorSet(plainSharers...),
				Requests: []gossip.ShareRequest{{Chain: r.attempt.GetChain().StageID, Slice: 0}}})
		}
	}
	for name, test := range map[string]struct {
		proceed  func(*testRun)
		expected [3]int // Encrypted shares, keys and plain shares.
	}{
		"released":      {release, [3]int{6, 6, 0}},
		"unreleased":    {func(r *testRun) { r.runFor(timing.StatusInterval) }, [3]int{6, 0, 0}},
		"after a fork":  {func(r *testRun) { r.fixture.Halt(); release(r) }, [3]int{6, 0, 0}},
		"replaced list": {func(r *testRun) { r.work.OpenFile(r.attempt.Lists[9]).Hash[0]++; release(r) }, [3]int{6, 0, 0}},
		"request":       {requestShare(3), [3]int{6, 6, 0}},
		"plain request": {requestShare(1), [3]int{6, 6, 1}},
	} {
		r := newEncryptingRound(testRowCount)
		test.proceed(r)
		r.fixture.jobs = append(r.fixture.jobs, r.env.TakeEffects().Jobs...)
		if actual := [3]int{countJobs[job.EncryptShare](r.fixture), len(r.statuses.GetStatus(1).ShareKeys), countJobs[job.CreateShare](r.fixture)}; actual != test.expected {
			t.Errorf("%s: %v encrypted shares, keys and plain shares, expected %v", name, actual, test.expected)
		}
	}
}

func TestChangingKeyRestartsACombinationAtMostOnce(t *testing.T) {
	r, own := newCombinerRound()
	announceKey := func(sharer int, key byte) {
		r.fixture.HandleMessage(sharer, gossip.Status{Round: testRound, ShareKeys: []gossip.ShareKey{{Chain: own.Chain.StageID, Slice: own.Index, Key: decrypt.TransferKey{key}}}})
	}
	r.receiveShares(own, 2, 3, 4, 5)
	r.work.DropFile(own.GetFile(job.EncryptedShareFile, 2)) // A complete file would outlast its key.
	announceKey(2, 1)
	announceKey(6, 1)
	for key := range byte(10) {
		announceKey(2, key%2)
		r.fixture.runJobs()
	}
	combination := r.work.FindTask(workspace.TaskKey{Kind: workspace.CombineTask, File: own.GetFile(job.PlaintextFile, 1)})
	if count := countJobs[job.CombineSlice](r.fixture); count != 2 || !combination.IsRunning() {
		t.Errorf("%d combinations, expected one with the encrypted share of operator 2, and a running one with its plain share", count)
	}
}

func TestExtraShareIsMadeOnlyWhileASliceLacksAQuorum(t *testing.T) {
	for name, test := range map[string]struct {
		rowCount                 int
		earlierPeers, laterPeers []int // Their gates open before and after this operator's.
		isStarted                bool
		runningCount             int
	}{
		"fifth gate":  {decryption.MinExtraShareRowCount, []int{2, 3, 4, 5}, nil, true, 1},
		"eighth gate": {decryption.MinExtraShareRowCount, rosterOrder[:7], nil, false, 0},
		"overtaken":   {decryption.MinExtraShareRowCount, nil, rosterOrder[:8], true, 0},
		"small round": {decryption.MinExtraShareRowCount - 1, nil, nil, false, 0},
	} {
		r := newEncryptingRound(test.rowCount)
		openGates := func(peers []int) {
			for _, peer := range peers {
				r.fixture.HandleMessage(peer, gossip.Status{Round: testRound, ShareKeys: []gossip.ShareKey{{Chain: r.attempt.GetChain().StageID}}})
			}
		}
		openGates(test.earlierPeers)
		r.fixture.Release(testRound)
		openGates(test.laterPeers)
		var startedCount, runningCount int
		for _, spec := range r.env.TakeEffects().Jobs {
			if spec, ok := spec.(job.EncryptShare); ok {
				if startedCount++; r.work.FindTaskByID(spec.Task) != nil {
					runningCount++
				}
			}
		}
		if (startedCount > 0) != test.isStarted || runningCount != test.runningCount {
			t.Errorf("%s: %d started and %d running extra shares, expected %+v", name, startedCount, runningCount, test)
		}
	}
}

// A sharer that restarts announces a new key, while the combiner may still hold the file of the old one.
func TestValidPlainShareReplacesAStaleEncryptedOneAtOnce(t *testing.T) {
	for _, isValid := range []bool{false, true} {
		r, own := newCombinerRound()
		r.fixture.Release(testRound)
		r.receiveShares(own, 3, 4, 5, 6)
		r.fixture.HandleMessage(2, gossip.Status{Round: testRound, ShareKeys: []gossip.ShareKey{{Chain: own.Chain.StageID, Slice: own.Index}}})
		combination := workspace.TaskKey{Kind: workspace.CombineTask, File: own.GetFile(job.PlaintextFile, 1)}
		r.fixture.HandleResult(job.Rejected{Task: r.work.FindTask(combination).Task, Operator: 2})
		r.receiveShares(own, 2)
		evidence := r.work.FindTask(workspace.TaskKey{Kind: workspace.EvidenceTask, File: own.GetFile(job.ShareFile, 2), Operators: machine.NewOperatorSet(2)}).Task
		if isValid {
			r.fixture.HandleResult(job.Done{Task: evidence})
		} else {
			r.fixture.HandleResult(job.Rejected{Task: evidence, Operator: 2})
		}
		if isCombining := r.work.FindTask(combination) != nil; isCombining != isValid {
			t.Errorf("isCombining is %t, expected %t", isCombining, isValid)
		}
	}
}

func TestOnlyAKeyForTheOwnSliceAndChainCompletesAQuorum(t *testing.T) {
	r, own := newCombinerRound()
	r.receiveShares(own, 3, 4, 5, 6)
	valid := gossip.ShareKey{Chain: own.Chain.StageID, Slice: own.Index}
	for _, test := range []struct {
		name     string
		keys     []gossip.ShareKey
		expected int
	}{
		{"other chain", []gossip.ShareKey{{Chain: r.log.ListChains()[0].StageID, Slice: own.Index}}, 0},
		{"other slices", []gossip.ShareKey{{Chain: own.Chain.StageID, Slice: -1}, {Chain: own.Chain.StageID}, {Chain: own.Chain.StageID, Slice: len(own.Chain.Slices)}}, 0},
		{"too many keys", slices.Repeat([]gossip.ShareKey{valid}, r.log.GetRecordLimit()*r.env.OperatorCount()+1), 0},
		{"valid key", []gossip.ShareKey{valid}, 1},
	} {
		r.fixture.HandleMessage(2, gossip.Status{Round: testRound, ShareKeys: test.keys})
		if r.fixture.runJobs(); countJobs[job.CombineSlice](r.fixture) != test.expected {
			t.Errorf("%s: %d combinations, expected %d", test.name, countJobs[job.CombineSlice](r.fixture), test.expected)
		}
	}
}

func TestListThatIsFetchedAgainGetsNewEncryptedShares(t *testing.T) {
	r := newEncryptingRound(testRowCount)
	firstCount := countJobs[job.EncryptShare](r.fixture)
	list := r.attempt.GetChain().GetFile(job.ListFile)
	r.work.DropFile(list)
	r.work.OpenFile(list).Hash = r.attempt.GetChain().OutputList
	r.verifier.openRun(r.attempt.GetChain()).decryption.PlanEncryptedShares()
	if r.fixture.runJobs(); countJobs[job.EncryptShare](r.fixture) != 2*firstCount {
		t.Errorf("%d encrypted shares, expected %d", countJobs[job.EncryptShare](r.fixture), 2*firstCount)
	}
}

func TestIdleShufflerPreparesOtherSlicesOneAtATime(t *testing.T) {
	for rowCount, expected := range map[int][]int{testRowCount: {6, 6, 6, 6}, 200_000: {6, 7, 8, 9}} {
		r := newFixture().decideRound(rowCount)
		r.finishInput()
		var actual []int
		for range expected {
			var preparations []*workspace.Task
			for _, task := range r.work.ListTasks() {
				if task.Key.Kind == workspace.PrepareShareTask {
					preparations = append(preparations, task)
				}
			}
			actual = append(actual, len(preparations))
			for _, task := range preparations {
				if task.IsRunning() {
					r.fixture.HandleResult(job.Done{Task: task.Task})
				}
			}
		}
		if !slices.Equal(actual, expected) {
			t.Errorf("%d rows: %v preparations after each step, expected %v", rowCount, actual, expected)
		}
	}
}
