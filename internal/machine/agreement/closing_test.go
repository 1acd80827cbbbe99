package agreement

import (
	"slices"
	"testing"
	"time"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/machinetest"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

const (
	batchTimeout = time.Minute
	viewTimeout  = 5*delta + viewTimeoutMargin
	timeStep     = delta / 10
)

func findClose(sent []machine.Envelope) *Close {
	for _, envelope := range sent {
		if message, ok := envelope.Message.(Close); ok {
			return &message
		}
	}
	return nil
}

func (f *fixture) hasSealed() bool {
	_, hasSealed := f.env.GetSignedDigest(machine.StatementSlot{Type: protocol.TypeSeal, Round: round})
	return hasSealed
}

// measureTimeUntil advances the time until isDone, for at most an hour.
func (f *fixture) measureTimeUntil(isDone func() bool) (elapsed time.Duration) {
	for f.advanceTime(0); !isDone() && elapsed < time.Hour; elapsed += timeStep {
		f.advanceTime(timeStep)
	}
	return elapsed
}

func TestSealWaitsForClosingTips(t *testing.T) {
	nameMissingTip := func(f *fixture) { f.deliver(9, newClose(9, f.missingTip)) }
	for name, test := range map[string]struct {
		steps    []func(*fixture)
		expected time.Duration
	}{
		"held tip":             {[]func(*fixture){func(f *fixture) { f.deliver(9, newClose(9, newTip(1))) }}, 0},
		"no close":             {nil, 2*delta + timeStep},
		"missing tip":          {[]func(*fixture){nameMissingTip}, batchTimeout + delta},
		"missing tip at 2Δ":    {[]func(*fixture){func(f *fixture) { f.advanceTime(2 * delta) }, nameMissingTip}, batchTimeout - delta},
		"missing tip after 2Δ": {[]func(*fixture){func(f *fixture) { f.env.Uptime += 2*delta + timeStep }, nameMissingTip}, 0},
		"tip that arrives":     {[]func(*fixture){nameMissingTip, func(f *fixture) { f.missingTip = roundrecord.Tip{} }}, 0},
		"close after a loss":   {[]func(*fixture){nameMissingTip, func(f *fixture) { f.deliverCloses(9) }}, 0},
		"silent peer":          {[]func(*fixture){nameMissingTip, func(f *fixture) { f.silent.Add(9) }}, 0},
		"silent to the peer":   {[]func(*fixture){nameMissingTip, func(f *fixture) { f.silentTo.Add(9) }}, 0},
		"suspected peer":       {[]func(*fixture){nameMissingTip, func(f *fixture) { f.suspected.Add(9) }}, batchTimeout + delta},
		"abstaining peer":      {[]func(*fixture){nameMissingTip, func(f *fixture) { f.deliver(9, Update{State: State{Round: round}, IsAbstaining: true}) }}, 0},
	} {
		f := newClosingFixture(t, 1)
		f.missingTip = newTip(9)
		f.deliverCloses(2, 3, 4)
		f.advanceTime(2 * batchTimeout) // No wait runs before five closes are forwarded.
		f.deliverCloses(5, 6, 7, 8)
		for _, runStep := range test.steps {
			runStep(f)
		}
		if elapsed := f.measureTimeUntil(f.hasSealed); elapsed != test.expected {
			t.Errorf("%s: sealed after %v, expected %v", name, elapsed, test.expected)
		}
	}
}

func TestOnlyFiveValidClosesCloseRoundAndAreForwarded(t *testing.T) {
	valid := machinetest.SignAll(signers, Close{Round: round}.Statement())
	for name, fifth := range map[string]protocol.Signature{
		"valid":       valid[4],
		"repeated":    valid[0],
		"other round": machinetest.Sign(8, Close{Round: round + 1}.Statement()),
		"outsider":    machinetest.Sign(10, Close{Round: round}.Statement()),
	} {
		f := &fixture{t: t, disk: machinetest.Store{}}
		f.Machine = New(machinetest.NewEnv(1, 9), f)
		f.SetWindow(0, round)
		sent := findClose(f.deliver(4, Close{Round: round, Signatures: append(valid[:4:4], fifth)}))
		if (sent != nil) != (name == "valid") || sent != nil && !slices.Equal(sent.Signatures, valid) {
			t.Errorf("%s fifth close: sent %+v", name, sent)
		}
	}
	f := newClosingFixture(t, 1)
	f.deliverCloses(2, 3, 4)
	if sent := findClose(f.deliver(5, newClose(5))); sent == nil || len(sent.Signatures) != 5 {
		t.Errorf("sent %+v on the fifth close, expected all five at once", sent)
	}
}

func TestCloseAfterAbstentionHasRegainedTips(t *testing.T) {
	f := newClosingFixture(t, 1)
	f.isAbstaining = true
	f.advanceTime(delta)
	f.isAbstaining, f.ownTips = false, []roundrecord.Tip{newTip(1)}
	if sent := findClose(f.deliver(2, newClose(2))); sent == nil || !slices.Equal(sent.Tips, f.ownTips) {
		t.Errorf("sent %+v, expected the tips %v", sent, f.ownTips)
	}
}

func TestViewTimerStartsAtSealAndGrowsAfterBatchTimeout(t *testing.T) {
	f := newClosingFixture(t, 1)
	hasRequested := func() bool { return f.sent.Request != nil && f.sent.Request.View > f.sent.View }
	f.missingTip = newTip(9)
	f.deliver(9, newClose(9, f.missingTip))
	f.deliverCloses(2, 3, 4)
	if elapsed := f.measureTimeUntil(hasRequested); elapsed != batchTimeout+delta+viewTimeout {
		t.Errorf("requested a view after %v, expected a view timeout after the seal", elapsed)
	}

	f = newFixture(t, 1)
	// The views that time out after the batch timeout plus 3Δ count, and the fifth of them doubles the timeout.
	for lateCount := 0; lateCount <= 5; {
		view := f.sent.View + 9
		f.deliver(GetLeader(round, view, 9), newViewUpdate(view))
		if elapsed, expected := f.measureTimeUntil(hasRequested), time.Duration(1+lateCount/5)*viewTimeout; elapsed != expected {
			t.Fatalf("view %d timed out after %v at %v, expected %v", view, elapsed, f.env.Uptime, expected)
		}
		if f.env.Uptime >= batchTimeout+3*delta {
			lateCount++
		}
	}
}
