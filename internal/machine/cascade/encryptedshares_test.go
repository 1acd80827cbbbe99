package cascade

import (
	"slices"
	"testing"

	"petrel.example/petrel/internal/crypto/decrypt"
	"petrel.example/petrel/internal/machine/cascade/gate"
	"petrel.example/petrel/internal/machine/cascade/job"
	"petrel.example/petrel/protocol"
)

// newEncryptingRound returns an unreleased round whose own chain is verified, and whose encrypted shares are written.
func newEncryptingRound(rowCount int) *testRun {
	r := newFixture().decideRound(rowCount)
	r.finishInput()
	records := newChainRecords(r.input, rosterOrder...).Records
	r.receiveRecords(records[:8]...)
	r.finishShuffle()
	proving := r.work.taskByKey[taskKey{kind: proveTask, file: r.attempt.getChain().getChainFile(job.ProofFile, 1)}]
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
			r.fixture.HandleMessage(2, Status{Round: testRound, PlainSharers: newOperatorSet(plainSharers...),
				Requests: []ShareRequest{{r.attempt.getChain().id, 0}}})
		}
	}
	for name, test := range map[string]struct {
		proceed  func(*testRun)
		expected [3]int // Encrypted shares, keys and plain shares.
	}{
		"released":      {release, [3]int{6, 6, 0}},
		"unreleased":    {func(r *testRun) { r.runFor(statusInterval) }, [3]int{6, 0, 0}},
		"after a fork":  {func(r *testRun) { r.fixture.Halt(); release(r) }, [3]int{6, 0, 0}},
		"replaced list": {func(r *testRun) { r.work.openFile(r.attempt.lists[9]).hash[0]++; release(r) }, [3]int{6, 0, 0}},
		"request":       {requestShare(3), [3]int{6, 6, 0}},
		"plain request": {requestShare(1), [3]int{6, 6, 1}},
	} {
		r := newEncryptingRound(testRowCount)
		test.proceed(r)
		r.fixture.jobs = append(r.fixture.jobs, r.env.TakeEffects().Jobs...)
		if actual := [3]int{countJobs[job.EncryptShare](r.fixture), len(r.statuses.byPeer[1].ShareKeys), countJobs[job.CreateShare](r.fixture)}; actual != test.expected {
			t.Errorf("%s: %v encrypted shares, keys and plain shares, expected %v", name, actual, test.expected)
		}
	}
}

func TestChangingKeyRestartsACombinationAtMostOnce(t *testing.T) {
	r, own := newCombinerRound()
	announceKey := func(sharer int, key byte) {
		r.fixture.HandleMessage(sharer, Status{Round: testRound, ShareKeys: []ShareKey{{own.chain.id, own.index, decrypt.TransferKey{key}}}})
	}
	r.receiveShares(own, 2, 3, 4, 5)
	r.work.dropFile(own.getFile(job.EncryptedShareFile, 2)) // A complete file would outlast its key.
	announceKey(2, 1)
	announceKey(6, 1)
	for key := range byte(10) {
		announceKey(2, key%2)
		r.fixture.runJobs()
	}
	if count := countJobs[job.CombineSlice](r.fixture); count != 2 || r.runs[own.chain].decryption.slices[own.index].sharers.Len() != r.env.Quorum() {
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
		"fifth gate":  {minProbedRowCount, []int{2, 3, 4, 5}, nil, true, 1},
		"eighth gate": {minProbedRowCount, rosterOrder[:7], nil, false, 0},
		"overtaken":   {minProbedRowCount, nil, rosterOrder[:8], true, 0},
		"small round": {minProbedRowCount - 1, nil, nil, false, 0},
	} {
		r := newEncryptingRound(test.rowCount)
		openGates := func(peers []int) {
			for _, peer := range peers {
				r.fixture.HandleMessage(peer, Status{Round: testRound, ShareKeys: []ShareKey{{Chain: r.attempt.getChain().id}}})
			}
		}
		openGates(test.earlierPeers)
		r.fixture.Release(testRound)
		openGates(test.laterPeers)
		var startedCount, runningCount int
		for _, spec := range r.env.TakeEffects().Jobs {
			if spec, ok := spec.(job.EncryptShare); ok {
				if startedCount++; r.work.findTask(spec.Task) != nil {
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
		r.fixture.HandleMessage(2, Status{Round: testRound, ShareKeys: []ShareKey{{Chain: own.chain.id, Slice: own.index}}})
		combination := taskKey{kind: combineTask, file: own.getFile(job.PlaintextFile, 1)}
		r.fixture.HandleResult(job.Rejected{Task: r.work.taskByKey[combination].Task, Operator: 2})
		r.receiveShares(own, 2)
		evidence := r.work.taskByKey[taskKey{kind: evidenceTask, file: own.getFile(job.ShareFile, 2), operators: newOperatorSet(2)}].Task
		if isValid {
			r.fixture.HandleResult(job.Done{Task: evidence})
		} else {
			r.fixture.HandleResult(job.Rejected{Task: evidence, Operator: 2})
		}
		if isCombining := r.work.taskByKey[combination] != nil; isCombining != isValid {
			t.Errorf("isCombining is %t, expected %t", isCombining, isValid)
		}
	}
}

func TestOnlyAKeyForTheOwnSliceAndChainCompletesAQuorum(t *testing.T) {
	r, own := newCombinerRound()
	r.receiveShares(own, 3, 4, 5, 6)
	valid := ShareKey{Chain: own.chain.id, Slice: own.index}
	for _, test := range []struct {
		name     string
		keys     []ShareKey
		expected int
	}{
		{"other chain", []ShareKey{{Chain: r.log.chains[0].id, Slice: own.index}}, 0},
		{"other slices", []ShareKey{{Chain: own.chain.id, Slice: -1}, {Chain: own.chain.id}, {Chain: own.chain.id, Slice: len(own.chain.slices)}}, 0},
		{"too many keys", slices.Repeat([]ShareKey{valid}, r.log.getRecordLimit()*r.env.OperatorCount()+1), 0},
		{"valid key", []ShareKey{valid}, 1},
	} {
		r.fixture.HandleMessage(2, Status{Round: testRound, ShareKeys: test.keys})
		if r.fixture.runJobs(); countJobs[job.CombineSlice](r.fixture) != test.expected {
			t.Errorf("%s: %d combinations, expected %d", test.name, countJobs[job.CombineSlice](r.fixture), test.expected)
		}
	}
}

func TestListThatIsFetchedAgainGetsNewEncryptedShares(t *testing.T) {
	r := newEncryptingRound(testRowCount)
	firstCount := countJobs[job.EncryptShare](r.fixture)
	list := r.attempt.getChain().getFile(job.ListFile)
	r.work.dropFile(list)
	r.work.openFile(list).hash = r.attempt.getChain().OutputList
	r.openRun(r.attempt.getChain()).decryption.planEncryptedShares()
	if r.fixture.runJobs(); countJobs[job.EncryptShare](r.fixture) != 2*firstCount {
		t.Errorf("%d encrypted shares, expected %d", countJobs[job.EncryptShare](r.fixture), 2*firstCount)
	}
}
