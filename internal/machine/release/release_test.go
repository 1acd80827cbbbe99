package release

import (
	"slices"
	"testing"
	"time"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/agreement"
	"petrel.example/petrel/internal/machine/machinetest"
	"petrel.example/petrel/protocol"
)

var decidedRoot, otherRoot = protocol.Hash{1}, protocol.Hash{2}

func newConfirmations(root protocol.Hash, signers ...int) Confirmations {
	confirmations := Confirmations{Round: 1, InputRoot: root}
	for _, signer := range signers {
		confirmations.Signatures = append(confirmations.Signatures, machinetest.Sign(signer, confirmations.Statement()))
	}
	return confirmations
}

func TestConfirmationThreshold(t *testing.T) {
	for operatorCount, threshold := range map[int]int{3: 3, 5: 4, 7: 6, 9: 7} {
		checkThreshold(t, New(machinetest.NewEnv(1, operatorCount)), threshold)
	}
}

func checkThreshold(t *testing.T, m *Machine, threshold int) {
	t.Helper()
	m.Decide(1, decidedRoot)
	for signer := 2; signer <= m.env.OperatorCount(); signer++ {
		if m.HandleMessage(signer, newConfirmations(decidedRoot, signer)); m.IsReleased(1) != (signer >= threshold) {
			t.Errorf("%d confirmations at a threshold of %d: released %t", signer, threshold, m.IsReleased(1))
		}
	}
}

func TestInvalidSeventhConfirmationDoesNotRelease(t *testing.T) {
	for name, seventh := range map[string]Confirmations{
		"other root": newConfirmations(otherRoot, 7),
		"repeated":   newConfirmations(decidedRoot, 6),
		"outsider":   newConfirmations(decidedRoot, 10),
		"forged":     {1, decidedRoot, newConfirmations(otherRoot, 7).Signatures},
	} {
		m := New(machinetest.NewEnv(1, 9))
		m.Decide(1, decidedRoot)
		m.HandleMessage(2, newConfirmations(decidedRoot, 2, 3, 4, 5, 6))
		if m.HandleMessage(2, seventh); m.IsReleased(1) {
			t.Errorf("%s: released", name)
		}
	}
}

func TestEarlyConfirmationsCountOnlyAfterDecision(t *testing.T) {
	for root, expected := range map[protocol.Hash]bool{decidedRoot: true, otherRoot: false} {
		m := New(machinetest.NewEnv(1, 9))
		if m.HandleMessage(2, newConfirmations(root, 2, 3, 4, 5, 6, 7, 8)); m.IsReleased(1) {
			t.Error("released before the decision")
		}
		if m.Decide(1, decidedRoot); m.IsReleased(1) != expected {
			t.Errorf("root %v: released %t, expected %t", root, m.IsReleased(1), expected)
		}
	}
}

func TestWaitsStartAtBarrierAndRunConcurrently(t *testing.T) {
	m := New(machinetest.NewEnv(1, 9))
	m.Decide(1, decidedRoot)
	m.Decide(2, otherRoot)
	if m.env.Uptime += time.Hour; m.IsReleased(1) {
		t.Error("released before the decision was sent")
	}
	for _, job := range m.env.TakeEffects().Jobs {
		m.HandleResult(job)
	}
	if m.env.Uptime += 2*m.env.Network.ReleaseDelay - 1; m.IsReleased(1) || m.IsReleased(2) {
		t.Error("released before twice the release delay")
	}
	if m.env.Uptime++; !m.IsReleased(1) || !m.IsReleased(2) {
		t.Error("not released after twice the release delay")
	}
}

func TestResendRelaysConfirmationsOfPeers(t *testing.T) {
	relay, recipient := New(machinetest.NewEnv(1, 9)), New(machinetest.NewEnv(9, 9))
	relay.Decide(1, decidedRoot)
	relay.HandleMessage(2, newConfirmations(decidedRoot, 2, 3, 4, 5, 6))
	relay.env.TakeEffects()
	relay.Tick()
	recipient.Decide(1, decidedRoot)
	if recipient.HandleMessage(1, relay.env.TakeEffects().Messages[0].Message); !recipient.IsReleased(1) {
		t.Error("not released with its own confirmation and six relayed ones")
	}
}

func TestOtherRootAfterRestartIsFork(t *testing.T) {
	first, restarted, disk := New(machinetest.NewEnv(1, 9)), New(machinetest.NewEnv(1, 9)), machinetest.Store{}
	first.Decide(1, decidedRoot)
	disk.Apply(first.env.TakeEffects().Writes)
	if err := disk.Replay(restarted.env.RestoreSigned); err != nil {
		t.Fatal(err)
	}
	restarted.Decide(1, otherRoot)
	if effects := restarted.env.TakeEffects(); !restarted.IsForked() || len(effects.Messages)+len(effects.Jobs) > 0 {
		t.Errorf("forked %t with effects %+v, expected a fork and no effects", restarted.IsForked(), effects)
	}
}

func TestRoundsAreBounded(t *testing.T) {
	m := New(machinetest.NewEnv(1, 9))
	m.Forget(5)
	for number := range uint64(1000) {
		m.HandleMessage(2, Confirmations{Round: number})
	}
	if len(m.rounds) != agreement.TrackedRoundCount {
		t.Errorf("%d rounds, expected %d", len(m.rounds), agreement.TrackedRoundCount)
	}
}

func TestOnlyAllConfirmationsReleaseLongAfterCutoff(t *testing.T) {
	for elapsed, threshold := range map[time.Duration]int{10*time.Second - 1: 7, 10 * time.Second: 9} {
		m := New(machinetest.NewEnv(1, 9))
		m.env.Wall = m.env.Network.Cutoff(1).Add(elapsed)
		checkThreshold(t, m, threshold)
	}
}

func TestCompleteConfirmationsGoOnlyToPeersThatLackSome(t *testing.T) {
	env := machinetest.NewEnv(1, 9)
	m, all := New(env), Confirmations{Round: 1, InputRoot: protocol.Hash{1}}
	all.Signatures = machinetest.SignAll(machine.NewOperatorSet(1, 2, 3, 4, 5, 6, 7, 8, 9), all.Statement())
	m.Decide(1, all.InputRoot)
	expectResend := func(expected ...int) {
		t.Helper()
		env.TakeEffects()
		env.Uptime += resendInterval
		m.Tick()
		var recipients []int
		for _, envelope := range env.TakeEffects().Messages {
			recipients = append(recipients, envelope.Recipient)
		}
		if !slices.Equal(recipients, expected) {
			t.Errorf("recipients %v, expected %v", recipients, expected)
		}
	}
	expectResend(machine.AllPeers)
	m.HandleMessage(2, all)
	expectResend(machine.AllPeers)
	m.HandleMessage(3, all)
	expectResend()
	m.HandleMessage(4, Confirmations{1, all.InputRoot, all.Signatures[:8]})
	expectResend(4)
	expectResend()
}
