package agreement

import (
	"slices"
	"testing"
	"time"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/machinetest"
	"petrel.example/petrel/internal/peer/transport"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

// All tests concern round 1, whose view v is led by operator v+2.
const (
	round = 1
	delta = time.Second
)

var signers = machinetest.NewOperatorSet(4, 5, 6, 7, 8)

// fixture is one operator with scripted peers. It implements Host.
type fixture struct {
	flooding machine.OperatorSet
	*Machine
	t                *testing.T
	disk             machinetest.Store
	sent             State // The last state that was broadcast.
	ownTips          []roundrecord.Tip
	silent, silentTo machine.OperatorSet
	suspected        machine.OperatorSet
	isAbstaining     bool
	missingTip       roundrecord.Tip
}

func (f *fixture) IsSuspected(operator int) bool                 { return f.suspected.Contains(operator) }
func (f *fixture) MaySign(uint64) bool                           { return !f.isAbstaining }
func (f *fixture) Fetch(int, []roundrecord.Tip)                  {}
func (f *fixture) GetFloodingSources(uint64) machine.OperatorSet { return f.flooding }

func (f *fixture) FetchCertified([]roundrecord.Tip) {}

func (f *fixture) AreHeld(tips []roundrecord.Tip) bool { return !slices.Contains(tips, f.missingTip) }

func (f *fixture) IsSilent(operator int) bool                { return f.silent.Contains(operator) }
func (f *fixture) IsSilentTo(operator int) bool              { return f.silentTo.Contains(operator) }
func (f *fixture) Close(uint64) []roundrecord.Tip            { return f.ownTips }
func (f *fixture) SealWithoutClose(uint64) []roundrecord.Tip { return nil }
func (f *fixture) ListAmendments() []protocol.Amendment      { return nil }

func (f *fixture) AdoptClosingTips(_ int, tips []roundrecord.Tip) []roundrecord.Tip {
	return slices.DeleteFunc(slices.Clone(tips), func(tip roundrecord.Tip) bool { return tip != f.missingTip })
}

func (f *fixture) SealClosingTips(_ uint64, tips []roundrecord.Tip, _ bool) []roundrecord.Tip {
	return slices.DeleteFunc(tips, func(tip roundrecord.Tip) bool { return tip == f.missingTip })
}

// newClosingFixture returns an operator that has closed the round and heard nothing.
func newClosingFixture(t *testing.T, self int) *fixture {
	f := &fixture{t: t, disk: machinetest.Store{}}
	f.Machine = New(machinetest.NewEnv(self, 9), f)
	f.SetWindow(round, round)
	f.applyEffects()
	return f
}

// newFixture returns an operator that has sealed the round.
func newFixture(t *testing.T, self int) *fixture {
	f := newClosingFixture(t, self)
	f.deliverCloses(1, 2, 3, 4, 5, 6, 7, 8, 9)
	return f
}

func newClose(operator int, tips ...roundrecord.Tip) Close {
	return Close{Round: round, Tips: tips, Signatures: []protocol.Signature{machinetest.Sign(operator, Close{Round: round}.Statement())},
		TipsSignature: machinetest.Sign(operator, SignedTips{Tips: tips}.Statement(round))}
}

func (f *fixture) deliverCloses(operators ...int) {
	for _, operator := range operators {
		if operator != f.env.Self {
			f.deliver(operator, newClose(operator))
		}
	}
}

func (f *fixture) restart() {
	f.Machine = New(machinetest.NewEnv(f.env.Self, 9), f)
	if err := f.disk.Replay(f.Restore); err != nil {
		f.t.Fatal(err)
	}
	f.SetWindow(round, round)
}

func (f *fixture) applyEffects() []machine.Envelope {
	effects := f.env.TakeEffects()
	f.disk.Apply(effects.Writes)
	for _, envelope := range effects.Messages {
		if update, ok := envelope.Message.(Update); ok && envelope.Recipient == machine.AllPeers {
			f.sent = update.State
		}
	}
	return effects.Messages
}

func (f *fixture) deliver(sender int, message machine.Message) []machine.Envelope {
	f.HandleMessage(sender, message)
	return f.applyEffects()
}

func (f *fixture) advanceTime(duration time.Duration) {
	f.env.Uptime += duration
	f.Tick()
	f.applyEffects()
}

func newTip(id byte) roundrecord.Tip { return roundrecord.Tip{Label: round, Hash: protocol.Hash{id}} }

func newSeal(operator int, tipID byte) roundrecord.Seal {
	return roundrecord.NewSeal(machinetest.Keys{Self: operator}, round, []roundrecord.Tip{newTip(tipID)}, nil)
}

func newTestValue(tipID byte) *roundrecord.Value {
	var seals []roundrecord.Seal
	for operator := 4; operator <= 8; operator++ {
		seals = append(seals, newSeal(operator, tipID))
	}
	return &roundrecord.Value{Seals: seals}
}

var valueA, valueB = newTestValue('a'), newTestValue('b')

func newStatement(statementType protocol.StatementType, view uint64, value *roundrecord.Value) protocol.Statement {
	return protocol.Statement{Type: statementType, Round: round, Slot: view, Digest: value.Digest()}
}

func newRequest(operator int, view uint64) Request {
	return Request{view, machinetest.Sign(operator, protocol.Statement{Type: protocol.TypeViewRequest, Round: round, Slot: view})}
}

func newViewUpdate(view uint64) Update {
	state := State{Round: round, View: view}
	for operator := 4; operator <= 8; operator++ {
		state.ViewProof = append(state.ViewProof, newRequest(operator, view))
	}
	return Update{State: state}
}

func newProposal(view uint64, value *roundrecord.Value) Proposal {
	return Proposal{value.Digest(), machinetest.Sign(GetLeader(round, view, 9), newStatement(protocol.TypeProposal, view, value))}
}

func newCertificate(view uint64, value *roundrecord.Value) *Certificate {
	return &Certificate{view, newProposal(view, value), machinetest.SignAll(signers, newStatement(protocol.TypeVote, view, value))}
}

func newProposalUpdate(view uint64, value *roundrecord.Value, justification *Certificate) Update {
	update := newViewUpdate(view)
	update.State.Proposals, update.State.Justification, update.Value = []Proposal{newProposal(view, value)}, justification, value
	return update
}

func newLockUpdate(view uint64, value *roundrecord.Value) Update {
	update := newViewUpdate(view)
	update.State.Lock = newCertificate(view, value)
	return update
}

func newDecided(view uint64, value *roundrecord.Value) Decided {
	commits := machinetest.SignAll(signers, newStatement(protocol.TypeCommit, view, value))
	return Decided{roundrecord.Decision{Round: round, View: view, Value: *value, Commits: commits}}
}

func TestLockRestrictsVotesAcrossRestart(t *testing.T) {
	for name, test := range map[string]struct {
		proposal    Update
		expectsVote bool
	}{
		"locked value":                  {newProposalUpdate(3, valueA, nil), true},
		"other value":                   {newProposalUpdate(3, valueB, nil), false},
		"lower certificate":             {newProposalUpdate(3, valueB, newCertificate(0, valueB)), false},
		"higher certificate":            {newProposalUpdate(3, valueB, newCertificate(2, valueB)), true},
		"certificate for another value": {newProposalUpdate(3, valueB, newCertificate(2, valueA)), false},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 1)
			f.deliver(4, newLockUpdate(1, valueA))
			f.deliver(4, newViewUpdate(3))
			f.restart()
			f.deliver(5, test.proposal)
			if hasVoted := f.sent.Vote != nil; hasVoted != test.expectsVote {
				t.Errorf("voted: %t, expected %t", hasVoted, test.expectsVote)
			}
		})
	}
}

func TestLateCertificateBindsOnlyFromNextView(t *testing.T) {
	f := newFixture(t, 1)
	f.deliver(4, newViewUpdate(1))
	f.deliver(4, newLockUpdate(0, valueA))
	if f.sent.Lock == nil {
		t.Fatal("a certificate from a view that was left is not forwarded")
	}
	if f.deliver(3, newProposalUpdate(1, valueB, nil)); f.sent.Vote == nil {
		t.Error("no vote in the view during which the certificate arrived")
	}
	if f.deliver(4, newProposalUpdate(2, valueB, nil)); f.sent.Vote != nil {
		t.Error("voted against the lock in the next view")
	}
}

func TestCommitNeedsTwoDeltaWithoutConflictOrViewChange(t *testing.T) {
	for name, interrupt := range map[string]func(*fixture){
		"nothing":           nil,
		"other proposal":    func(f *fixture) { f.deliver(4, newProposalUpdate(0, valueB, nil)) },
		"other certificate": func(f *fixture) { f.deliver(4, newLockUpdate(0, valueB)) },
		"view change":       func(f *fixture) { f.deliver(4, newViewUpdate(1)) },
		"restart":           (*fixture).restart,
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 1)
			f.deliver(4, newLockUpdate(0, valueA))
			if f.advanceTime(2*delta - 1); f.sent.Commit != nil {
				t.Fatal("committed before 2Δ")
			}
			if interrupt != nil {
				interrupt(f)
			}
			f.advanceTime(1)
			if hasCommitted := f.sent.Commit != nil; hasCommitted != (interrupt == nil) {
				t.Errorf("committed: %t", hasCommitted)
			}
		})
	}
}

func TestConflictAndViewProofAreForwardedAtOnce(t *testing.T) {
	f := newFixture(t, 1)
	f.missingTip = newTip('a')
	f.deliver(2, newProposalUpdate(0, valueA, nil))
	if len(f.sent.Proposals) != 1 || f.sent.Vote != nil {
		t.Errorf("state %+v, expected the proposal and no vote without its batches", f.sent)
	}
	f.missingTip = roundrecord.Tip{}
	f.deliver(4, newProposalUpdate(0, valueB, nil))
	if len(f.sent.Proposals) != 2 || f.sent.Vote != nil || f.sent.Request == nil {
		t.Errorf("state %+v, expected both proposals, a request and no vote", f.sent)
	}
	if f.deliver(4, newViewUpdate(1)); f.sent.View != 1 || len(f.sent.ViewProof) != 5 {
		t.Errorf("state %+v, expected view 1 with its proof", f.sent)
	}
}

func TestInvalidUpdatesChangeNothing(t *testing.T) {
	for name, corrupt := range map[string]func(*State){
		"four requests":      func(s *State) { s.ViewProof = s.ViewProof[:4] },
		"repeated request":   func(s *State) { s.ViewProof[0] = s.ViewProof[1] },
		"request for view 1": func(s *State) { s.ViewProof[0] = newRequest(4, 1) },
		"relabelled request": func(s *State) { s.ViewProof[0].View++ },
		"outsider's request": func(s *State) { s.ViewProof[0] = newRequest(10, 2) },
		"four votes":         func(s *State) { s.Lock.Votes = s.Lock.Votes[:4] },
		"repeated vote":      func(s *State) { s.Lock.Votes[0] = s.Lock.Votes[1] },
		"votes of view 1":    func(s *State) { s.Lock.Votes = newCertificate(1, valueA).Votes },
		"commits as votes":   func(s *State) { s.Lock.Votes = newDecided(2, valueA).Decision.Commits },
		"proposal by a non-leader": func(s *State) {
			s.Lock.Proposal.Signature = machinetest.Sign(5, newStatement(protocol.TypeProposal, 2, valueA))
		},
	} {
		t.Run(name, func(t *testing.T) {
			f, update := newFixture(t, 1), newLockUpdate(2, valueA)
			corrupt(&update.State)
			if f.deliver(4, update); f.sent.Lock != nil {
				t.Errorf("locked %+v", f.sent.Lock)
			}
		})
	}
}

func TestValueWithFourSealsGetsNoVote(t *testing.T) {
	f := newFixture(t, 1)
	if f.deliver(2, newProposalUpdate(0, &roundrecord.Value{Seals: valueA.Seals[:4]}, nil)); f.sent.Vote != nil {
		t.Error("voted for four seals")
	}
}

func TestViewChangeSkipsSuspectedLeadersAndCountsHigherRequests(t *testing.T) {
	f := newFixture(t, 1)
	for operator := 4; operator <= 7; operator++ {
		f.deliver(operator, Update{State: State{Round: round, Request: new(newRequest(operator, 1000))}})
	}
	if f.advanceTime(delta); f.sent.View != 0 {
		t.Fatalf("four requests led to view %d", f.sent.View)
	}
	f.suspected = machinetest.NewOperatorSet(2, 3)
	if f.advanceTime(1); f.sent.View != 2 {
		t.Errorf("view %d, expected 2", f.sent.View)
	}
}

// Only in a round without closes do the seals differ enough to be worth a wait.
func TestLeaderProposesHeldSealsAfterShortWait(t *testing.T) {
	for _, marker := range []protocol.Marker{protocol.MinSizeMarker, protocol.OnTimeMarker} {
		f := newFixture(t, 2)
		f.env.Network.CeremonyID = protocol.NewCeremonyID(protocol.Hash{}, marker)
		f.env.Configuration = protocol.NewConfiguration(f.env.Network)
		f.missingTip = newTip(8)
		for operator := 4; operator <= 8; operator++ {
			f.deliver(operator, Update{State: State{Round: round}, Seals: []roundrecord.Seal{newSeal(operator, byte(operator))}})
		}
		if hasProposed := len(f.sent.Proposals) > 0; hasProposed != (marker == protocol.OnTimeMarker) {
			t.Fatalf("marker %d: proposed without waiting for unsuspected operators: %t", marker, hasProposed)
		}
		f.advanceTime(delta / 4)
		proposed, _ := f.GetProposedValue(round)
		if expected := []roundrecord.Tip{newTip(4), newTip(5), newTip(6), newTip(7)}; proposed == nil || !slices.Equal(proposed.Tips(), expected) {
			t.Errorf("proposed %+v, expected the tips %v", proposed, expected)
		}
	}
}

func TestLeaderFetchesAndProposesLockedValue(t *testing.T) {
	leader, voter := newFixture(t, 3), newFixture(t, 1)
	voter.deliver(2, newProposalUpdate(0, valueA, nil))
	voter.restart()
	leader.deliver(4, newLockUpdate(0, valueA))
	leader.deliver(4, newViewUpdate(1))
	leader.env.Uptime += 2 * delta
	leader.Tick()
	for _, request := range leader.applyEffects() {
		for _, answer := range voter.deliver(3, request.Message) {
			leader.deliver(1, answer.Message)
		}
	}
	if _, digest := leader.GetProposedValue(round); digest != valueA.Digest() || leader.sent.Justification == nil {
		t.Errorf("state %+v, expected the locked value with its certificate", leader.sent)
	}
}

func TestFiveSealsCloseRound(t *testing.T) {
	f := &fixture{t: t, disk: machinetest.Store{}}
	f.Machine = New(machinetest.NewEnv(1, 9), f)
	f.SetWindow(0, round)
	for index, seal := range valueA.Seals {
		sent := f.deliver(seal.Signature.Operator, Update{State: State{Round: round}, Seals: []roundrecord.Seal{seal}})
		if hasClosed := findClose(sent) != nil; hasClosed != (index == 4) {
			t.Errorf("after %d seals, closed: %t", index+1, hasClosed)
		}
	}
}

func TestAbstainerSignsNothingAndThenHonoursEveryLock(t *testing.T) {
	f := newFixture(t, 1)
	f.isAbstaining = true
	f.deliver(3, newProposalUpdate(1, valueB, nil))
	f.deliver(4, newLockUpdate(0, valueA))
	f.isAbstaining = false
	if f.advanceTime(delta); f.sent.Vote != nil {
		t.Error("voted against a certificate to which the lost disk may have committed")
	}
}

func TestOnlyValidDecisionForOtherValueIsFork(t *testing.T) {
	f := newFixture(t, 1)
	f.deliver(4, newDecided(0, valueA))
	f.Finish(RetainedRoundCount)
	forged := newDecided(1, valueB)
	forged.Decision.View++
	f.deliver(4, forged)
	f.deliver(4, Fork{newDecided(0, valueA).Decision, forged.Decision})
	f.deliver(4, Fork{newDecided(0, valueA).Decision, newDecided(1, valueA).Decision})
	if f.deliver(4, newDecided(1, valueA)); f.GetFork() != nil {
		t.Fatalf("fork %+v, expected none", f.GetFork())
	}
	f.deliver(4, newDecided(1, valueB))
	if f.restart(); f.GetFork() == nil {
		t.Error("no fork after two decisions and a restart")
	}
}

func TestInstancesAreBounded(t *testing.T) {
	f := newFixture(t, 1)
	for number := range uint64(10 * TrackedRoundCount) {
		f.deliver(4, Update{State: State{Round: number}})
	}
	if len(f.instances) != TrackedRoundCount {
		t.Errorf("%d instances, expected %d", len(f.instances), TrackedRoundCount)
	}
}

func TestLargeRepliesAreRateLimitedForEachPeer(t *testing.T) {
	commits := machinetest.SignAll(signers, newStatement(protocol.TypeCommit, 0, valueA))
	for _, test := range []struct{ content, request machine.Message }{
		{newProposalUpdate(0, valueA, nil), Update{State: State{Round: round}, MissingValue: new(valueA.Digest())}},
		{Decided{roundrecord.Decision{Round: round, Value: *valueA, Commits: commits}}, Summary{}},
	} {
		f := newFixture(t, 1)
		f.deliver(2, test.content)
		replyCounts := []int{len(f.deliver(3, test.request)), len(f.deliver(3, test.request)), len(f.deliver(4, test.request))}
		f.advanceTime(resendInterval)
		replyCounts = append(replyCounts, len(f.deliver(3, test.request)))
		if expected := []int{1, 0, 1, 1}; !slices.Equal(replyCounts, expected) {
			t.Errorf("%T: reply counts %v, expected %v", test.request, replyCounts, expected)
		}
	}
}

func TestReportWithLargeDecisionsFitsFrame(t *testing.T) {
	f := newFixture(t, 1)
	seals := slices.Repeat([]roundrecord.Seal{{Tips: make([]roundrecord.Tip, roundrecord.MaxSealTips)}}, 4)
	for offset := range uint64(8) {
		f.decide(&roundrecord.Decision{Round: round + offset, Value: roundrecord.Value{Seals: seals}}, protocol.Hash{})
	}
	report := f.GetReport(2)
	if size := len(machine.Encode(report)); size > transport.MaxFrameSize/2 || len(report.Decisions) == 0 {
		t.Errorf("%d decisions in %d bytes, expected at least one in half a frame", len(report.Decisions), size)
	}
	if newFixture(t, 2).AdoptReport(1, report) {
		t.Error("a truncated report counts as complete")
	}
}
