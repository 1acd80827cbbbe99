package recovery

import (
	"slices"
	"testing"
	"time"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/agreement"
	"petrel.example/petrel/internal/machine/machinetest"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

const (
	self  = 1
	nonce = 7
)

var heldTip, missingTip = roundrecord.Tip{Label: 1, Hash: protocol.Hash{1}}, roundrecord.Tip{Label: 1, Hash: protocol.Hash{2}}

// fixture is operator 1 among nine. It implements Batches and Agreement.
type fixture struct {
	*Machine
	disk        machinetest.Store
	sealedRound uint64
}

func (f *fixture) GetTips(uint64) []roundrecord.Tip    { return nil }
func (f *fixture) AreHeld(tips []roundrecord.Tip) bool { return !slices.Contains(tips, missingTip) }
func (f *fixture) Fetch(int, []roundrecord.Tip)        {}
func (f *fixture) GetReport(int) agreement.Report      { return agreement.Report{} }

func (f *fixture) StopAcks(round uint64) {
	f.sealedRound = round
}

func (f *fixture) AdoptReport(_ int, report agreement.Report) bool { return report.FinishedRound == 0 }

func startFixture(t *testing.T, disk machinetest.Store, isDataLost bool) *fixture {
	return startFixtureWithConfig(t, disk, Config{IsDataLost: isDataLost})
}

func startFixtureWithConfig(t *testing.T, disk machinetest.Store, config Config) *fixture {
	env, f := machinetest.NewEnv(self, 9), &fixture{disk: disk}
	witness := NewWitness(env, env.Keys)
	env.Keys = witness
	config.Witness, config.Batches, config.Agreement, config.Nonce = witness, f, f, nonce
	f.Machine = New(env, config)
	for _, restore := range []func(string, []byte) error{env.RestoreSigned, witness.Restore, f.Restore} {
		if err := disk.Replay(restore); err != nil {
			t.Fatal(err)
		}
	}
	f.advanceTime(0)
	return f
}

func (f *fixture) advanceTime(duration time.Duration) machine.Effects {
	f.env.Uptime += duration
	f.env.Monotonic += duration
	f.Tick()
	f.witness.Tick()
	effects := f.env.TakeEffects()
	f.disk.Apply(effects.Writes)
	return effects
}

func newReply() Reply { return Reply{Nonce: nonce, IsIntact: true, OpenRound: 1} }

func (f *fixture) deliverReplies(reply Reply, senders ...int) {
	for _, sender := range senders {
		f.HandleMessage(sender, reply)
	}
}

func newVote(signer int, view uint64, digest byte) roundrecord.SignedStatement {
	return signStatement(signer, protocol.Statement{Type: protocol.TypeVote, Round: 1, Slot: view, Digest: protocol.Hash{digest}})
}

func signStatement(signer int, statement protocol.Statement) roundrecord.SignedStatement {
	return roundrecord.SignedStatement{Statement: statement, Signature: machinetest.Sign(signer, statement)}
}

func TestWaitWithIntactData(t *testing.T) {
	for peerCount, wait := range map[int]time.Duration{8: 0, 7: 2 * time.Second, 5: 2 * time.Second, 4: 30 * time.Second} {
		f := startFixture(t, machinetest.Store{}, false)
		f.deliverReplies(newReply(), []int{2, 3, 4, 5, 6, 7, 8, 9}[:peerCount]...)
		for f.IsRecovering() && f.env.Uptime < time.Hour {
			f.advanceTime(time.Second)
		}
		if f.env.Uptime != wait || !f.MaySign(1) {
			t.Errorf("%d peers: resumed after %v, expected %v", peerCount, f.env.Uptime, wait)
		}
	}
}

func TestRepeatedAndStaleRepliesDoNotCount(t *testing.T) {
	f := startFixture(t, machinetest.Store{}, false)
	f.deliverReplies(newReply(), 2, 3, 4, 4, 4)
	f.deliverReplies(Reply{Nonce: nonce + 1, IsIntact: true}, 5, 6)
	if f.advanceTime(time.Hour); !f.IsRecovering() {
		t.Error("resumed with three peers")
	}
}

func TestLostDataNeedsFiveIntactPeersAndThenAbstains(t *testing.T) {
	f := startFixture(t, startFixture(t, machinetest.Store{}, true).disk, false)
	f.deliverReplies(newReply(), 2, 3, 4, 5)
	f.deliverReplies(Reply{Nonce: nonce, OpenRound: 1}, 6, 7, 8)
	if f.advanceTime(time.Hour); !f.IsRecovering() {
		t.Fatal("resumed with four intact peers")
	}
	// The local clock is a day ahead, which no peer confirms.
	f.env.Wall = f.env.Wall.Add(24 * time.Hour)
	f.deliverReplies(newReply(), 6)
	if f.IsRecovering() || f.MaySign(3) || !f.MaySign(4) {
		t.Errorf("recovering: %t, abstention round %d, expected 3", f.IsRecovering(), f.GetAbstentionRound())
	}
}

func TestCopyCanBeTrustedLaterUnlessProvenOld(t *testing.T) {
	for _, isProvenOld := range []bool{false, true} {
		copied := Config{IsDataLost: true, IsDataCopied: true}
		f, reply := startFixtureWithConfig(t, machinetest.Store{}, copied), newReply()
		if isProvenOld {
			reply.Signatures = []roundrecord.SignedStatement{newVote(self, 0, 1)}
		}
		f.deliverReplies(reply, 2)
		f.advanceTime(time.Hour)
		startFixtureWithConfig(t, f.disk, copied)
		if isLost := startFixture(t, f.disk, false).IsDataLost(); isLost != isProvenOld {
			t.Errorf("the trusted copy counts as lost: %t, expected %t", isLost, isProvenOld)
		}
	}
}

func TestAbstentionEndsOnlyWhenCaughtUpWithEveryPeer(t *testing.T) {
	f := startFixture(t, machinetest.Store{}, true)
	f.deliverReplies(newReply(), 2, 3, 4, 5, 6, 7, 8)
	withMissingBatch, withFinishedRound := newReply(), newReply()
	withMissingBatch.Tips, withFinishedRound.Agreement.FinishedRound = []roundrecord.Tip{heldTip, missingTip}, 1
	for _, reply := range []Reply{withMissingBatch, withFinishedRound} {
		if f.deliverReplies(reply, 9); f.MaySign(1) {
			t.Errorf("abstention ended after reply %+v", reply)
		}
	}
	if f.deliverReplies(newReply(), 9); !f.MaySign(1) {
		t.Error("abstention continues although every peer's state is adopted")
	}
}

func TestAbstentionEndsWithFiveSettledPeers(t *testing.T) {
	showSeal := func(reply *Reply) {
		reply.Agreement.Updates = []agreement.Update{{State: agreement.State{Round: 1}, Seals: make([]roundrecord.Seal, 1)}}
	}
	for name, test := range map[string]struct {
		editFifthReply func(*Reply)
		decidedRound   uint64
		expectsEnd     bool
	}{
		"settled":           {func(*Reply) {}, 0, true},
		"early query":       {func(r *Reply) { r.QuerySentAt-- }, 0, false},
		"abstaining peer":   {func(r *Reply) { r.IsIntact = false }, 0, false},
		"missing batch":     {func(r *Reply) { r.Tips = []roundrecord.Tip{missingTip} }, 0, false},
		"incomplete report": {func(r *Reply) { r.Agreement.FinishedRound = 1 }, 0, false},
		"undecided seal":    {showSeal, 0, false},
		"decided seal":      {showSeal, 1, true},
	} {
		f, reply := startFixture(t, machinetest.Store{}, true), newReply()
		f.env.ConfiguredLabel += test.decidedRound
		f.deliverReplies(reply, 2, 3, 4, 5, 6)
		reply.QuerySentAt = f.advanceTime(settleDelay).Messages[0].Message.(Query).SentAt
		f.deliverReplies(reply, 2, 3, 4, 5)
		test.editFifthReply(&reply)
		if f.deliverReplies(reply, 6); f.MaySign(2) != test.expectsEnd {
			t.Errorf("%s: may sign: %t, expected %t", name, f.MaySign(2), test.expectsEnd)
		}
		f.HandleMessage(7, Query{})
		if isIntact := f.env.TakeEffects().Messages[0].Message.(Reply).IsIntact; isIntact != test.expectsEnd {
			t.Errorf("%s: reports intact data: %t, expected %t", name, isIntact, test.expectsEnd)
		}
	}
}

func TestShownSignatureProvesLossOnlyIfValidAndMissing(t *testing.T) {
	forged := newVote(self, 1, 1)
	forged.Statement.Slot++
	for name, test := range map[string]struct {
		shown       roundrecord.SignedStatement
		expectsLoss bool
	}{
		"recorded vote":          {newVote(self, 0, 1), false},
		"missing vote":           {newVote(self, 1, 1), true},
		"vote for another value": {newVote(self, 0, 2), true},
		"forged vote":            {forged, false},
		"peer's vote":            {newVote(2, 1, 1), false},
		"ack of a held batch":    {signStatement(self, heldTip.AckStatement()), false},
		"ack of a missing batch": {signStatement(self, missingTip.AckStatement()), true},
		"shuffle":                {signStatement(self, protocol.Statement{Type: protocol.TypeShuffle, Round: 1}), false},
	} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t, machinetest.Store{}, false)
			f.env.RecordSigned(newVote(self, 0, 1).Statement)
			f.deliverReplies(newReply(), 2, 3, 4, 5)
			f.advanceTime(minorityTimeout)
			late := newReply()
			late.Signatures = []roundrecord.SignedStatement{test.shown}
			if f.deliverReplies(late, 6); f.MaySign(1) == test.expectsLoss {
				t.Errorf("may sign: %t, expected a loss: %t", f.MaySign(1), test.expectsLoss)
			}
		})
	}
}

func TestAdoptedSignaturesBindAsStoredOnesDo(t *testing.T) {
	f, reply := startFixture(t, machinetest.Store{}, true), newReply()
	reply.Signatures = []roundrecord.SignedStatement{newVote(self, 0, 1), signStatement(self, protocol.Statement{Type: protocol.TypeSeal, Round: 2})}
	f.deliverReplies(reply, 2, 3, 4, 5, 6, 7, 8, 9)
	if _, isSigned := f.env.SignExclusive(newVote(self, 0, 2).Statement); isSigned || !f.MaySign(1) {
		t.Errorf("signed a second vote: %t, may sign: %t", isSigned, f.MaySign(1))
	}
	if f.sealedRound != 2 {
		t.Errorf("intake is sealed through round %d, expected 2", f.sealedRound)
	}
}

func TestWitnessStoresBoundedSignaturesAndReportsConflictOnce(t *testing.T) {
	f := startFixture(t, machinetest.Store{}, false)
	var votes []roundrecord.SignedStatement
	for digest := range byte(100) {
		vote := newVote(2, 0, digest)
		if err := f.witness.Verify(vote.Statement, vote.Signature); err != nil {
			t.Fatal(err)
		}
		votes = append(votes, vote)
	}
	jobs := f.advanceTime(flushInterval).Jobs
	if len(jobs) != 1 || jobs[0].(roundrecord.Evidence).Operator != 2 || jobs[0].(roundrecord.Evidence).VerifyRecords(f.witness.Keys) != nil {
		t.Errorf("jobs %+v, expected one piece of valid evidence against operator 2", jobs)
	}

	f = startFixture(t, f.disk, false)
	f.HandleMessage(2, Query{})
	shown := f.env.TakeEffects().Messages[0].Message.(Reply).Signatures
	if !slices.Equal(shown, votes[len(votes)-maxStatementsPerRound:]) {
		t.Errorf("showed %d signatures after a restart, expected the last %d", len(shown), maxStatementsPerRound)
	}
	f.witness.Finish(1 + agreement.RetainedRoundCount)
	if f.advanceTime(0); len(f.disk) != 0 {
		t.Errorf("%d records remain after their round left retention", len(f.disk))
	}
}
