package agreement

import (
	"testing"
	"time"

	"petrel.example/petrel/internal/machine/machinetest"
	"petrel.example/petrel/internal/roundrecord"
)

func (f *fixture) expectDelayers(name string, expected ...int) {
	f.t.Helper()
	f.deliver(4, newDecided(f.sent.View, valueA))
	if actual := f.GetDelayers(round); actual != machinetest.NewOperatorSet(expected...) {
		f.t.Errorf("%s: delayers %09b, expected %v", name, actual, expected)
	}
}

func newRelayingClose(sender int, relayed Close) Close {
	message := newClose(sender)
	message.RelayedTips = []SignedTips{{relayed.Tips, relayed.TipsSignature}}
	return message
}

func TestPeerIsNamedForItsSignedClosingTips(t *testing.T) {
	forged := newClose(9)
	forged.Tips = []roundrecord.Tip{newTip(9)}
	for name, test := range map[string]struct {
		direct, relayed Close
		arrivalTime     time.Duration // Of the missing batch.
		expected        []int
	}{
		"batch in time":               {newClose(9, newTip(9)), Close{}, getTipsTimeout(delta) - timeStep, nil},
		"late batch":                  {newClose(9, newTip(9)), Close{}, getTipsTimeout(delta), []int{9}},
		"batch named only to a peer":  {Close{Round: round}, newClose(9, newTip(9)), batchTimeout, []int{9}},
		"other tips for a peer":       {newClose(9), newClose(9, newTip(1)), 0, []int{9}},
		"tips that the relay changed": {newClose(9), forged, batchTimeout, nil},
	} {
		f := newClosingFixture(t, 1)
		f.missingTip = newTip(9)
		f.deliverCloses(2, 3, 4, 5, 6, 7, 8)
		f.deliver(9, test.direct)
		f.deliver(2, newRelayingClose(2, test.relayed))
		f.advanceTime(test.arrivalTime)
		f.missingTip = roundrecord.Tip{}
		f.advanceTime(getTipsTimeout(delta))
		f.expectDelayers(name, test.expected...)
	}
}

func TestUnsignedClosingTipsCountAsNoClose(t *testing.T) {
	f, unsigned := newClosingFixture(t, 1), newClose(9)
	f.missingTip, unsigned.Tips = newTip(9), []roundrecord.Tip{newTip(9)}
	f.deliver(9, unsigned)
	f.deliverCloses(2, 3, 4, 5, 6, 7, 8)
	if elapsed := f.measureTimeUntil(f.hasSealed); elapsed != 2*delta+timeStep {
		t.Errorf("sealed after %v, expected just over 2Δ", elapsed)
	}
}

func TestClosingTipsAreRelayedOnceInSlowRound(t *testing.T) {
	f := newFixture(t, 1)
	for _, expected := range []int{0, 0, 8, 0} {
		f.env.Uptime += delta
		if sent := findClose(f.deliver(2, newClose(2))); len(sent.RelayedTips) != expected {
			t.Errorf("relayed %d closing tips at %v, expected %d", len(sent.RelayedTips), f.env.Uptime, expected)
		}
	}
}

func TestLeaderIsNamedOnlyForViewAfterAllSeals(t *testing.T) {
	for name, test := range map[string]struct {
		missingTip roundrecord.Tip
		startTime  time.Duration // Of the view of operator 3.
		expected   []int
	}{
		"early view":                  {startTime: 11 * delta},
		"late view":                   {startTime: 12 * delta, expected: []int{3}},
		"view during a delayed seal":  {newTip(9), batchTimeout + 2*delta, []int{9}},
		"view after the delayed seal": {newTip(9), batchTimeout + 3*delta, []int{3, 9}},
	} {
		f := newClosingFixture(t, 1)
		f.missingTip = test.missingTip
		f.deliver(9, newClose(9, newTip(9)))
		f.deliverCloses(2, 3, 4, 5, 6, 7, 8)
		f.advanceTime(getTipsTimeout(delta))
		f.advanceTime(test.startTime - f.env.Uptime)
		f.deliver(4, newViewUpdate(1))
		f.advanceTime(viewTimeout)
		f.deliver(4, newViewUpdate(2))
		f.expectDelayers(name, test.expected...)
	}
}

// A wrong name must not keep a leader from ever deciding.
func TestDelayerOfSealsLosesOneView(t *testing.T) {
	f := newFixture(t, 1)
	f.deliver(3, newClose(3, newTip(1)))
	f.advanceTime(2 * batchTimeout)
	for _, view := range []uint64{1, 10} {
		f.deliver(3, newProposalUpdate(view, valueA, nil))
		if hasRequested := f.sent.Request.View > view; hasRequested != (view == 1) {
			t.Errorf("view %d: requested the next view: %t", view, hasRequested)
		}
	}
}

// A peer can time its tips so that they reach some operators before getTipsTimeout, and the others after it.
func TestClosingTipsAfterTimeoutNameTheirSigner(t *testing.T) {
	for name, test := range map[string]struct {
		first    Close
		expected []int
	}{
		"first tips, for which no seal waits":    {Close{Round: round}, []int{3, 9}},
		"second tips, for which a seal can wait": {newClose(9), []int{9}},
	} {
		f := newClosingFixture(t, 1)
		f.missingTip = newTip(9)
		f.deliver(9, test.first)
		f.deliverCloses(2, 3, 4, 5, 6, 7, 8)
		f.advanceTime(getTipsTimeout(delta))
		f.deliver(2, newRelayingClose(2, newClose(9, newTip(9))))
		f.advanceTime(12*delta - f.env.Uptime)
		f.deliver(4, newViewUpdate(1))
		f.deliver(4, newViewUpdate(2))
		f.expectDelayers(name, test.expected...)
	}
}

// Operator 3 leads views 1 and 10, and its closing tips are late.
func TestFloodingSourcesLoseTheirViewsInsteadOfLatePeers(t *testing.T) {
	for name, test := range map[string]struct {
		flooding []int
		expected [2]bool
	}{
		"leader floods":  {[]int{3}, [2]bool{true, true}},
		"another floods": {[]int{9}, [2]bool{false, false}},
		"quorum floods":  {[]int{3, 6, 7, 8, 9}, [2]bool{true, false}},
	} {
		f := newFixture(t, 1)
		f.flooding = machinetest.NewOperatorSet(test.flooding...)
		f.deliver(3, newClose(3, newTip(1)))
		f.advanceTime(2 * batchTimeout)
		for index, view := range []uint64{1, 10} {
			f.deliver(3, newProposalUpdate(view, valueA, nil))
			if hasRequested := f.sent.Request.View > view; hasRequested != test.expected[index] {
				t.Errorf("%s, view %d: requested the next view: %t", name, view, hasRequested)
			}
		}
	}
}
