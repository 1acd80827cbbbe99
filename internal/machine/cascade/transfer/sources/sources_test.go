package sources

import (
	"slices"
	"testing"
	"time"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/protocol"
)

const timeStep = 10 * time.Millisecond

var testTiming = Timing{Transfer: time.Second, Queue: 2 * time.Second, ListCopy: 600 * time.Millisecond, ListBroadcast: 5 * time.Second, Stall: 400 * time.Millisecond}

type fixture struct {
	*Selector[string]
	unreachable machine.OperatorSet
}

func newFixture() *fixture {
	f := &fixture{Selector: New[string](9)}
	f.Advance(0, testTiming, 0, 0)
	return f
}

// fetchFor requests only file for duration, and returns its sources in order. The file grows by rate each second.
func (f *fixture) fetchFor(duration time.Duration, file string, request Request, rate float64) (chosen []int) {
	for start := f.now; f.now < start+duration; f.Advance(f.now+timeStep, testTiming, f.unreachable, 0) {
		chosen = append(chosen, f.ChooseSource(file, request))
		f.ObserveProgress(file, rate*(f.now-start).Seconds())
		f.Prune()
	}
	return slices.Compact(chosen)
}

func expectSources(t *testing.T, actual []int, expected ...int) {
	t.Helper()
	if !slices.Equal(actual, expected) {
		t.Errorf("sources %v, expected %v", actual, expected)
	}
}

var signedRequest = Request{Hash: protocol.Hash{1}, Origin: 2, Holders: []int{3, 4}}

func TestTransferIsJudgedByItsRate(t *testing.T) {
	for rate, expected := range map[float64]State{1: Pending, 0.2: Overdue} {
		f := newFixture()
		f.fetchFor(600*time.Millisecond, "list", signedRequest, rate*1.05)
		if state := f.GetState("list", signedRequest.Hash, 2); state != expected {
			t.Errorf("rate %v: state %d, expected %d", rate, state, expected)
		}
	}
}

func TestUnsignedFileIsNeverLate(t *testing.T) {
	f := newFixture()
	if expectSources(t, f.fetchFor(time.Minute, "list", Request{Origin: 2, Relay: 3}, 0), 3); f.GetFailedPeers() != 0 {
		t.Errorf("failed peers %09b, expected none", f.GetFailedPeers())
	}
}

func TestDelaysAddUpOverFiles(t *testing.T) {
	f, duration := newFixture(), testTiming.Transfer/2+testTiming.Stall*2/3
	expectSources(t, f.fetchFor(duration, "first", signedRequest, 0), 2)
	expectSources(t, f.fetchFor(duration, "second", signedRequest, 0), 2, 3)
	expectSources(t, f.fetchFor(timeStep, "third", signedRequest, 0), 3)
}

func TestTurnsGrowIfAllSourcesAreSlow(t *testing.T) {
	if chosen := newFixture().fetchFor(10*time.Minute, "list", signedRequest, 0); len(chosen) > 25 {
		t.Errorf("%d turns in ten minutes, expected at most 25", len(chosen))
	}
}

func TestStalledRelayIsNotBlamed(t *testing.T) {
	f, request := newFixture(), Request{Hash: protocol.Hash{1}, Origin: 2, Relay: 5, IsBroadcast: true}
	expectSources(t, f.fetchFor(4*time.Second, "first", request, 0), 5, 2)
	if state := f.GetState("first", request.Hash, 2); state != Pending || f.GetFailedPeers() != 0 {
		t.Errorf("state %d and failed peers %09b, expected no blame", state, f.GetFailedPeers())
	}
	request.Relay = 4
	expectSources(t, f.fetchFor(timeStep, "second", request, 0), 2)
	f.unreachable.Add(5)
	f.fetchFor(timeStep, "second", request, 0)
	expectSources(t, f.fetchFor(timeStep, "third", request, 0), 4)
}

func TestOnlyAWrongChunkFromTheOriginIsWrong(t *testing.T) {
	for name, test := range map[string]struct {
		observe  func(*fixture)
		expected State
	}{
		"unverified bytes of several sources": {
			func(f *fixture) { f.ObserveMismatch("list", signedRequest, machine.NewOperatorSet(2, 3)) }, Pending},
		"unverified bytes of the origin": {
			func(f *fixture) { f.ObserveMismatch("list", signedRequest, machine.NewOperatorSet(2)) }, Pending},
		"wrong chunk": {func(f *fixture) { f.ObserveWrongChunk("list", signedRequest) }, Wrong},
	} {
		f := newFixture()
		f.fetchFor(timeStep, "list", signedRequest, 0)
		test.observe(f)
		if state := f.GetState("list", signedRequest.Hash, 2); state != test.expected {
			t.Errorf("%s: state %d, expected %d", name, state, test.expected)
		}
	}
}

func TestNextSourceGetsOnlyTheTimeForTheRest(t *testing.T) {
	f := newFixture()
	for f.ChooseSource("list", signedRequest) != 4 {
		f.ObserveProgress("list", 0.99)
		f.Advance(f.now+timeStep, testTiming, 0, 0)
	}
	if limit := testTiming.Transfer + 2*testTiming.Stall + 10*timeStep; f.now > limit {
		t.Errorf("two sources withheld the last byte for %v, expected at most %v", f.now, limit)
	}
}

func TestOnlyALastingErrorFailsASource(t *testing.T) {
	f := newFixture()
	f.fetchFor(timeStep, "list", signedRequest, 0)
	f.ObserveError("list", signedRequest)
	if f.Advance(f.now+timeStep, testTiming, 0, 0); f.GetFailedPeers() != 0 {
		t.Error("one error has failed the source")
	}
	f.Advance(f.now+testTiming.Stall, testTiming, 0, 0)
	expectSources(t, []int{f.ChooseSource("list", signedRequest)}, 3)
}

func TestOriginHasTimeToSendEveryCopyOfAList(t *testing.T) {
	f, request := newFixture(), signedRequest
	request.IsBroadcast, request.IsList = true, true
	expectSources(t, f.fetchFor(testTiming.ListBroadcast*9/10, "list", request, 1.05/testTiming.ListBroadcast.Seconds()), 2)
	if state := f.GetState("list", request.Hash, 2); state != Pending {
		t.Errorf("state %d, expected %d", state, Pending)
	}
}

func TestOriginIsOverdueOnlyAfterItsTurnWithThatFile(t *testing.T) {
	f, request := newFixture(), signedRequest
	f.fetchFor(testTiming.Transfer, "earlier", request, 0)
	request.IsBroadcast, request.Holders = true, []int{3, 4, 5, 6}
	// The holders use up the file's time. The origin has failed before, and is asked only then.
	expectSources(t, f.fetchFor(testTiming.Queue+testTiming.Transfer, "list", request, 0), 3, 4, 5, 2)
	if state := f.GetState("list", request.Hash, 2); state != Pending {
		t.Errorf("state %d at the start of the origin's turn, expected Pending", state)
	}
	chosen := f.fetchFor(testTiming.Queue+testTiming.Transfer/2, "list", request, 0)
	if state := f.GetState("list", request.Hash, 2); state != Overdue || chosen[len(chosen)-1] == 2 {
		t.Errorf("state %d with sources %v, expected Overdue although the origin was replaced", state, chosen)
	}
}

func TestBusyOriginOfAListIsKept(t *testing.T) {
	request := signedRequest
	request.IsBroadcast, request.IsList = true, true
	broadcastRate := 1 / testTiming.ListBroadcast.Seconds()
	expectSources(t, newFixture().fetchFor(testTiming.ListBroadcast, "list", request, 0.6*broadcastRate), 2)
	expectSources(t, newFixture().fetchFor(3*time.Second, "list", request, 0.4*broadcastRate), 2, 3)
}

func TestOriginOfWrongBytesGetsNoTurnBeforeASlowHolder(t *testing.T) {
	f, request := newFixture(), Request{Hash: protocol.Hash{1}, Origin: 2, Holders: []int{3}, IsBroadcast: true}
	f.fetchFor(timeStep, "list", request, 0)
	f.ObserveWrongChunk("list", request)
	expectSources(t, f.fetchFor(10*time.Second, "list", request, 0.01), 0, 3)
}

func TestErrorBeforeTheSignatureIsForgotten(t *testing.T) {
	f := newFixture()
	f.fetchFor(timeStep, "list", Request{Origin: 2}, 0)
	f.ObserveError("list", Request{Origin: 2})
	if f.fetchFor(testTiming.Transfer/4, "list", signedRequest, 0); f.GetState("list", signedRequest.Hash, 2) != Pending {
		t.Error("the file is overdue before its schedule has begun")
	}
}

func TestStalledSourceOfAnOptionalFileIsReplacedWithoutBlame(t *testing.T) {
	f, request := newFixture(), signedRequest
	request.IsOptional = true
	if expectSources(t, f.fetchFor(2*time.Second, "proof", request, 0), 2, 3, 4); f.GetFailedPeers() != 0 {
		t.Errorf("failed peers %09b, expected none", f.GetFailedPeers())
	}
}

func TestHolderCannotWithdrawItsClaim(t *testing.T) {
	f, request := newFixture(), signedRequest
	f.unreachable.Add(2)
	for turn := range 5 {
		request.Holders = []int{3 + turn%2, 5}
		f.fetchFor(testTiming.Transfer/5, "list", request, 0)
	}
	if !f.GetFailedPeers().Contains(3) {
		t.Error("two holders that take turns have wasted a second, and the first has not failed")
	}
}

func TestOnlyHolderHasTimeToSendEveryCopy(t *testing.T) {
	f, request := newFixture(), signedRequest
	request.IsBroadcast, request.IsList = true, true
	f.unreachable.Add(2)
	f.Advance(0, testTiming, f.unreachable, 0)
	expectSources(t, f.fetchFor(testTiming.ListBroadcast*9/10, "list", request, 1.05/testTiming.ListBroadcast.Seconds()), 3)
}

func TestLyingHolderWastesHalfATransferAndOneStall(t *testing.T) {
	f, request := newFixture(), signedRequest
	request.IsBroadcast, request.IsList = true, true
	f.unreachable.Add(2)
	f.Advance(0, testTiming, f.unreachable, 0)
	expectSources(t, f.fetchFor(testTiming.Transfer/2+testTiming.Stall+3*timeStep, "list", request, 0), 3, 4)
}

func TestHolderThatWasUnreachableDuringItsTurnStaysFailed(t *testing.T) {
	f := newFixture()
	for _, peer := range []int{2, 3} {
		f.unreachable.Add(peer)
		f.fetchFor(2*timeStep, "list", signedRequest, 0)
	}
	if f.Advance(f.now, testTiming, 0, 0); !slices.Equal(slices.Collect(f.GetFailedPeers().All()), []int{3}) {
		t.Errorf("failed peers %09b, expected only holder 3", f.GetFailedPeers())
	}
}

func TestFileWithWrongRelayedBytesIsNotRelayedAgain(t *testing.T) {
	f, request := newFixture(), Request{Hash: protocol.Hash{1}, Origin: 2, Relay: 5, IsBroadcast: true}
	expectSources(t, f.fetchFor(timeStep, "list", request, 0), 5)
	f.ObserveMismatch("list", request, machine.NewOperatorSet(5))
	expectSources(t, f.fetchFor(timeStep, "list", request, 0), 2)
}

func TestWitnessGivesARelayWithoutBytesNoQueueTime(t *testing.T) {
	request, duration := Request{Hash: protocol.Hash{1}, Origin: 2, Relay: 3, IsBroadcast: true, IsList: true}, 2*time.Second
	expectSources(t, newFixture().fetchFor(duration, "last list", request, 0), 3)
	f := newFixture()
	request.EarlierCopyCount = 7
	expectSources(t, f.fetchFor(duration, "list", request, 0), 3, 2)
	if state := f.GetState("list", request.Hash, 2); state != Pending || f.GetFailedPeers() != 0 {
		t.Errorf("state %d and failed peers %09b, expected no blame", state, f.GetFailedPeers())
	}
	expectSources(t, newFixture().fetchFor(duration, "list", request, 0.01), 3)
}

func TestFileIsStalledInProportionToItsMissingRate(t *testing.T) {
	request, broadcastRate := Request{Hash: protocol.Hash{1}, Origin: 2, IsList: true}, 1/testTiming.ListBroadcast.Seconds()
	for relativeRate, expectedCount := range map[float64]int{0: 100, 0.5: 50, 1.1: 0} {
		f, stalledCount := newFixture(), 0
		f.ChooseSource("list", request)
		for step := range 100 {
			if step%10 == 0 {
				f.ObserveProgress("list", relativeRate*broadcastRate*(f.now+10*timeStep).Seconds())
			}
			if f.Advance(f.now+timeStep, testTiming, 0, 0); f.IsStalled("list") {
				stalledCount++
			}
		}
		if stalledCount < expectedCount || stalledCount > expectedCount+10 {
			t.Errorf("relativeRate %v: stalled in %d of 100 steps, expected %d", relativeRate, stalledCount, expectedCount)
		}
	}
}

func TestExclusionRestoresRelaysOnce(t *testing.T) {
	f, request := newFixture(), Request{Hash: protocol.Hash{1}, Origin: 2, Relay: 3, IsBroadcast: true, IsList: true, EarlierCopyCount: 7}
	expectSources(t, f.fetchFor(2*time.Second, "first", request, 0), 3, 2)
	f.Advance(f.now, testTiming, 0, machine.NewOperatorSet(5))
	expectSources(t, f.fetchFor(2*time.Second, "second", request, 0), 3, 2)
	f.Advance(f.now, testTiming, 0, machine.NewOperatorSet(5))
	expectSources(t, f.fetchFor(timeStep, "third", request, 0), 2)
}
