package liveness

import (
	"math/rand/v2"
	"testing"
	"time"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/machinetest"
)

const tickInterval = 10 * time.Millisecond

var everyOperator = machinetest.NewOperatorSet(1, 2, 3, 4, 5, 6, 7, 8, 9)

// fixture is the detector of operator 1 among nine.
type fixture struct {
	*Detector
	nextHeartbeatAt [10]time.Duration
	// getGap returns the time until the next heartbeat of peer.
	getGap func(peer int) time.Duration
	// editHeartbeat may change the heartbeat of peer.
	editHeartbeat func(peer int, heartbeat *Heartbeat)
}

func newFixture() *fixture {
	return &fixture{
		Detector:      New(machinetest.NewEnv(1, 9)),
		getGap:        func(int) time.Duration { return heartbeatInterval },
		editHeartbeat: func(int, *Heartbeat) {},
	}
}

// runFor returns the peers that were suspected at any time during duration.
func (f *fixture) runFor(duration time.Duration) (suspected machine.OperatorSet) {
	for range duration / tickInterval {
		f.env.Uptime += tickInterval
		f.env.Monotonic += tickInterval
		f.env.Wall = f.env.Wall.Add(tickInterval)
		f.ObserveTime(0)
		f.Tick()
		for peer := 2; peer <= 9; peer++ {
			if f.env.Uptime >= f.nextHeartbeatAt[peer] {
				f.nextHeartbeatAt[peer] = f.env.Uptime + f.getGap(peer)
				heartbeat := Heartbeat{UnixNanoseconds: f.env.Wall.UnixNano(), Heard: everyOperator}
				f.editHeartbeat(peer, &heartbeat)
				f.HandleHeartbeat(peer, heartbeat)
			}
			if f.IsSuspected(peer) {
				suspected.Add(peer)
			}
		}
	}
	return suspected
}

func TestUnhealthyPeerIsSuspectedAfterTimeout(t *testing.T) {
	for name, edit := range map[string]func(*fixture, *Heartbeat){
		"silent":           func(f *fixture, _ *Heartbeat) { f.nextHeartbeatAt[2] = time.Hour },
		"recovering":       func(_ *fixture, h *Heartbeat) { h.Cause = CauseRecovering },
		"does not hear us": func(_ *fixture, h *Heartbeat) { h.Heard = machinetest.NewOperatorSet(3, 4, 5, 6, 7) },
		"hears only three": func(_ *fixture, h *Heartbeat) { h.Heard = machinetest.NewOperatorSet(1, 3, 4) },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture()
			f.runFor(5 * time.Second)
			f.editHeartbeat = func(peer int, heartbeat *Heartbeat) {
				if peer == 2 {
					edit(f, heartbeat)
				}
			}
			if early := f.runFor(minTimeout - heartbeatInterval); early != 0 {
				t.Errorf("suspected %09b before the timeout", early)
			}
			if suspected := f.runFor(2 * heartbeatInterval); suspected != machinetest.NewOperatorSet(2) {
				t.Errorf("suspected %09b, expected only operator 2", suspected)
			}
		})
	}
}

func TestStartupSuspectsNobodyAndClaimsNoQuorum(t *testing.T) {
	f := newFixture()
	for peer := range f.nextHeartbeatAt {
		f.nextHeartbeatAt[peer] = 2500 * time.Millisecond
	}
	if suspected := f.runFor(2400 * time.Millisecond); suspected != 0 || f.HasQuorum() {
		t.Errorf("before any heartbeat: suspected %09b, HasQuorum %t", suspected, f.HasQuorum())
	}
	if suspected := f.runFor(time.Second); suspected != 0 || !f.HasQuorum() {
		t.Errorf("after the first heartbeats: suspected %09b, HasQuorum %t", suspected, f.HasQuorum())
	}
}

func TestQuorumNeedsFourHealthyPeers(t *testing.T) {
	f := newFixture()
	for peer := 2; peer <= 6; peer++ {
		f.runFor(4 * time.Second)
		if !f.HasQuorum() {
			t.Fatalf("no quorum with %d silent peers", peer-2)
		}
		f.nextHeartbeatAt[peer] = time.Hour
	}
	if f.runFor(2 * time.Second); f.HasQuorum() {
		t.Error("quorum with five silent peers")
	}
}

func TestLossAndSaturationSuspectNobody(t *testing.T) {
	f, random := newFixture(), rand.New(rand.NewPCG(1, 1))
	f.getGap = func(int) time.Duration {
		gap := heartbeatInterval
		for random.IntN(100) == 0 {
			gap += heartbeatInterval
		}
		return gap
	}
	if suspected := f.runFor(time.Hour); suspected != 0 {
		t.Errorf("suspected %09b with 1%% loss", suspected)
	}
	for _, maxDelay := range []time.Duration{time.Second, 3 * time.Second} {
		f.getGap = func(int) time.Duration { return heartbeatInterval + time.Duration(random.Int64N(int64(maxDelay))) }
		if suspected := f.runFor(time.Minute); suspected != 0 {
			t.Errorf("suspected %09b with every heartbeat up to %v late", suspected, maxDelay)
		}
	}
	f.getGap = func(int) time.Duration { return heartbeatInterval }
	if f.runFor(30 * time.Second); f.timeout != minTimeout {
		t.Errorf("timeout %v after the load ended, expected %v", f.timeout, minTimeout)
	}
}

func TestFourSlowPeersDoNotExtendTimeout(t *testing.T) {
	f := newFixture()
	f.getGap = func(peer int) time.Duration {
		if peer <= 5 {
			return 3 * time.Second
		}
		return heartbeatInterval
	}
	f.runFor(10 * time.Second)
	if suspected := f.runFor(10 * time.Second); suspected != machinetest.NewOperatorSet(2, 3, 4, 5) {
		t.Errorf("suspected %09b, expected operators 2 to 5", suspected)
	}
}

func TestClocksAheadOfSteadyTimeNeedSixCurrentReports(t *testing.T) {
	f := newFixture()
	for _, step := range []struct {
		ahead    machine.OperatorSet
		expected uint64
	}{
		{machinetest.NewOperatorSet(2, 3, 4, 5), 0},
		{0, 0},
		{machinetest.NewOperatorSet(6, 7, 8, 9), 0},
		{machinetest.NewOperatorSet(5, 6, 7, 8, 9), 0},
		{machinetest.NewOperatorSet(4, 5, 6, 7, 8, 9), 144},
	} {
		f.editHeartbeat = func(peer int, heartbeat *Heartbeat) {
			if step.ahead.Contains(peer) {
				heartbeat.UnixNanoseconds += int64(24 * time.Hour)
			}
		}
		if f.runFor(time.Second); f.GetClosedRound() != step.expected {
			t.Errorf("clocks %09b a day ahead: closed round %d, expected %d", step.ahead, f.GetClosedRound(), step.expected)
		}
	}
	if peers := f.GetPeers(); peers[0].ClockOffset != 0 || peers[7].ClockOffset != 24*time.Hour {
		t.Errorf("peers %+v, expected offsets of 0 for operator 2 and 24h for operator 9", peers)
	}
}

func TestCutoffIsReportedWithoutWaitingForInterval(t *testing.T) {
	f := newFixture()
	f.Tick()
	f.env.TakeEffects()
	f.env.Wall = f.env.Network.Cutoff(1)
	f.Tick()
	f.Tick()
	if heartbeats := f.env.TakeEffects().Heartbeats; len(heartbeats) != 1 {
		t.Errorf("%d heartbeats at cutoff, expected 1", len(heartbeats))
	}
}

// shiftClocks adds shift to the clock reports of peers.
func (f *fixture) shiftClocks(shift time.Duration, peers ...int) {
	f.editHeartbeat = func(peer int, heartbeat *Heartbeat) {
		if machinetest.NewOperatorSet(peers...).Contains(peer) {
			heartbeat.UnixNanoseconds += int64(shift)
		}
	}
}

func TestFiveReportsCloseRoundWithSteadyTime(t *testing.T) {
	f := newFixture()
	f.shiftClocks(-time.Hour, 2, 3, 4, 5)
	if f.runFor(f.env.Network.RoundDuration); f.GetClosedRound() != 1 {
		t.Errorf("closed round %d with four clocks behind, expected 1", f.GetClosedRound())
	}
}

func TestStepOfFiveClocksIsFollowedOnlyWithPeerDown(t *testing.T) {
	f := newFixture()
	f.env.Wall = f.env.Wall.Add(time.Hour)
	f.shiftClocks(-time.Hour, 6, 7, 8, 9)
	f.nextHeartbeatAt[9] = 2 * time.Second
	for range 5 {
		if f.runFor(time.Second); f.GetClosedRound() != 0 {
			t.Fatalf("closed round %d after %v, expected 0", f.GetClosedRound(), f.env.Uptime)
		}
	}
	f.nextHeartbeatAt[9] = time.Hour
	if f.runFor(2 * time.Second); f.GetClosedRound() != 6 {
		t.Errorf("closed round %d with a peer down, expected 6", f.GetClosedRound())
	}
}

func TestRoundClosesAtCutoffOnlyIfPeerClocksAreWithinTolerance(t *testing.T) {
	for lag, expected := range map[time.Duration]uint64{maxClockTolerance: 1, maxClockTolerance + tickInterval: 0} {
		f := newFixture()
		f.shiftClocks(-lag, 2, 3, 4, 5, 6, 7, 8, 9)
		if f.runFor(f.env.Network.RoundDuration - tickInterval); f.GetClosedRound() != 0 {
			t.Errorf("lag %v: a round closed before its cutoff", lag)
		}
		if f.runFor(tickInterval); f.GetClosedRound() != expected {
			t.Errorf("lag %v: closed round %d at the cutoff, expected %d", lag, f.GetClosedRound(), expected)
		}
	}
}

func TestActivityExtendsOnlyHealthyHeartbeat(t *testing.T) {
	f := newFixture()
	f.editHeartbeat = func(peer int, heartbeat *Heartbeat) {
		if peer == 3 {
			heartbeat.Cause = CauseRecovering
		}
	}
	f.runFor(5 * time.Second)
	f.nextHeartbeatAt[2], f.nextHeartbeatAt[3] = time.Hour, time.Hour
	for range 20 {
		f.ObserveActivity(2)
		f.ObserveActivity(3)
		if suspected := f.runFor(time.Second); suspected != machinetest.NewOperatorSet(3) {
			t.Fatalf("suspected %09b, expected only operator 3", suspected)
		}
	}
	heartbeats := f.env.TakeEffects().Heartbeats
	if !heartbeats[len(heartbeats)-1].Message.(Heartbeat).Heard.Contains(2) {
		t.Error("the heartbeat omits a peer whose data arrives")
	}
	if !f.runFor(minTimeout).Contains(2) {
		t.Error("operator 2 is not suspected after its data ended")
	}
}

func TestOperatorWithCauseIsExcludedWhileQuorumRemains(t *testing.T) {
	f := newFixture()
	f.editHeartbeat = func(peer int, heartbeat *Heartbeat) {
		heartbeat.Cause = map[int]Cause{2: CauseAbstaining, 3: "disk_full", 4: "<script>\n"}[peer]
	}
	f.SetCause(CauseCatchingUp)
	if suspected := f.runFor(5 * time.Second); suspected != 0 || !f.HasQuorum() || !f.IsExcluded(1) || !f.IsExcluded(2) || f.IsExcluded(5) {
		t.Errorf("five available operators: HasQuorum %t, peers %+v", f.HasQuorum(), f.GetPeers())
	}
	for index, expected := range []Cause{CauseAbstaining, "disk_full", CauseUnknown, ""} {
		if peer := f.GetPeers()[index]; peer.Cause != expected || peer.IsAvailable != (expected == "") {
			t.Errorf("peer %+v, expected cause %q", peer, expected)
		}
	}
	f.nextHeartbeatAt[9] = time.Hour
	if f.runFor(2 * time.Second); f.HasQuorum() || f.IsExcluded(1) || f.IsExcluded(2) || !f.IsExcluded(9) {
		t.Errorf("four available operators: HasQuorum %t, peers %+v", f.HasQuorum(), f.GetPeers())
	}
}
