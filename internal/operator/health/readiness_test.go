package health

import (
	"context"
	"errors"
	"io/fs"
	"net"
	"os"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/machine/liveness"
	"petrel.example/petrel/internal/machine/replica"
	"petrel.example/petrel/internal/platform/runclock"
	"petrel.example/petrel/internal/service/archive"
	"petrel.example/petrel/protocol"
)

// stubLoop implements Loop with fixed values.
type stubLoop struct {
	status                                            *replica.Status
	isStopped, isStale, isCatchUpUnsynced, isSyncHung bool
}

func (l *stubLoop) GetStatus() *replica.Status   { return l.status }
func (l *stubLoop) IsStopped() bool              { return l.isStopped }
func (l *stubLoop) IsStale(*replica.Status) bool { return l.isStopped || l.isStale }
func (l *stubLoop) IsCatchUpSynced() bool        { return !l.isCatchUpUnsynced }
func (l *stubLoop) IsSyncHung() bool             { return l.isSyncHung }

// node is a ready operator of three, whose clock advances only in runFor.
type node struct {
	*Monitor
	*stubLoop
	clock *runclock.Clock
}

func newReadyNode() (*node, *replica.Status) {
	peer := liveness.PeerStatus{IsHeard: true, IsAvailable: true}
	loop := &stubLoop{status: &replica.Status{HasQuorum: true, Peers: []liveness.PeerStatus{peer, peer}}}
	clock := runclock.New()
	monitor := NewMonitor(Config{HasLayout: func() bool { return true }, Loop: loop, Disks: NewDisks("", protocol.Hash{}, clock), Quorum: 2, Clock: clock})
	return &node{monitor, loop, clock}, loop.status
}

// runFor restarts stopwatch, and runs the clock for duration.
func (n *node) runFor(stopwatch *runclock.Stopwatch, duration time.Duration) {
	stopwatch.Restart()
	ctx, cancel := context.WithTimeout(context.Background(), duration)
	defer cancel()
	n.clock.Run(ctx)
}

func TestPauseOfTheProcessIsNoFault(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n, _ := newReadyNode()
		n.runFor(n.stallTime, time.Second)
		n.runFor(n.disks.probeTime, time.Second)
		time.Sleep(time.Hour)
		if actual := n.GetReadiness(); actual.State != wire.StateReady {
			t.Errorf("readiness %+v after the pause, expected ready", actual)
		}
	})
}

func TestPauseOfTheProcessClearsNoFault(t *testing.T) {
	for _, isProbe := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			n, _ := newReadyNode()
			n.runFor(map[bool]*runclock.Stopwatch{false: n.stallTime, true: n.disks.probeTime}[isProbe], maxRoundTime+1)
			time.Sleep(time.Hour)
			if actual := n.GetReadiness(); actual.State != wire.StateHalted {
				t.Errorf("isProbe %t: readiness %+v after the pause, expected halted", isProbe, actual)
			}
		})
	}
}

func TestEachConditionHasItsReasonAndLeavesTheMargin(t *testing.T) {
	noSpace := &fs.PathError{Op: "write", Path: "/private/path", Err: syscall.ENOSPC}
	failDownload := func(cause error) func(*node, *replica.Status) {
		return func(n *node, _ *replica.Status) {
			n.jobFaults.reportResult("publish a round", errors.Join(archive.ErrNoSource, cause))
		}
	}
	for _, test := range []struct {
		state  wire.State
		reason wire.UnreadyReason
		margin int
		apply  func(*node, *replica.Status)
	}{
		{wire.StateReady, "", 1, func(*node, *replica.Status) {}},
		{wire.StateReady, "", 0, func(_ *node, s *replica.Status) { s.Peers[0].IsAvailable = false }},
		{wire.StateNoQuorum, wire.UnreadyNoQuorum, -1, func(_ *node, s *replica.Status) { s.Peers, s.HasQuorum = nil, false }},
		{wire.StateNoQuorum, wire.UnreadyNoQuorum, -1, func(n *node, _ *replica.Status) { n.isStale = true }}, // A snapshot from before a pause.
		{wire.StateRecovering, wire.UnreadyCatchingUp, 0, func(_ *node, s *replica.Status) { s.Cause = liveness.CauseCatchingUp }},
		// The step that ends a catch-up has the job that opens admission.
		{wire.StateRecovering, wire.UnreadyCatchingUp, 0, func(n *node, _ *replica.Status) { n.isCatchUpUnsynced = true }},
		{wire.StateRecovering, wire.UnreadyAbstaining, 0, func(_ *node, s *replica.Status) { s.Cause = liveness.CauseAbstaining }},
		{wire.StateRecovering, wire.UnreadyDataLost, 0, func(_ *node, s *replica.Status) { s.IsRecovering, s.IsDataLost = true, true }},
		{wire.StateRecovering, wire.UnreadyDiskFull, 0, func(n *node, s *replica.Status) {
			s.IsRecovering = true
			n.jobFaults.reportResult("publish a round", noSpace)
		}},
		{wire.StateHalted, wire.UnreadyWrongClock, 0, func(_ *node, s *replica.Status) { s.Cause = liveness.CauseWrongClock }},
		{wire.StateHalted, wire.UnreadyForked, 0, func(_ *node, s *replica.Status) { s.IsHalted = true }},
		{wire.StateHalted, wire.UnreadyStorageFailed, 0, func(n *node, _ *replica.Status) { n.isSyncHung = true }},
		{wire.StateHalted, wire.UnreadyStorageFailed, 0, func(n *node, _ *replica.Status) { n.runFor(n.disks.probeTime, maxProbeTime+1) }},
		{wire.StateHalted, wire.UnreadyRoundStalled, -1, func(n *node, _ *replica.Status) { n.runFor(n.stallTime, maxRoundTime+1) }},
		{wire.StateHalted, wire.UnreadyJobFailed, 0, func(n *node, _ *replica.Status) {
			n.jobFaults.reportResult("mix a round", errors.New("/private/path"))
			n.jobFaults.reportResult("publish a round", nil)
		}},
		{wire.StateRecovering, wire.UnreadyCatchingUp, 0, failDownload(nil)}, // No peer is connected.
		{wire.StateRecovering, wire.UnreadyCatchingUp, 0, failDownload(&net.OpError{Op: "dial", Err: syscall.ECONNREFUSED})},
		{wire.StateHalted, wire.UnreadyJobFailed, 0, failDownload(&fs.PathError{Op: "write", Path: "/private/path", Err: syscall.EIO})},
		{wire.StateHalted, wire.UnreadyJobFailed, 0, failDownload(&os.LinkError{Op: "rename", Old: "/private/path", Err: syscall.EISDIR})},
		{wire.StateHalted, wire.UnreadyDiskFull, 0, func(n *node, s *replica.Status) {
			failDownload(nil)(n, s)
			n.jobFaults.reportResult("store a transcript", noSpace)
		}},
	} {
		var actual Readiness
		synctest.Test(t, func(*testing.T) {
			n, status := newReadyNode()
			test.apply(n, status)
			actual = n.GetReadiness()
		})
		if actual.State != test.state || actual.Reason != test.reason || actual.FailureMargin != test.margin || strings.Contains(actual.Detail, "private") {
			t.Errorf("readiness %+v, expected %s with reason %q, margin %d and no path", actual, test.state, test.reason, test.margin)
		}
	}
}

func TestStorageFailureDoesNotEndARecovery(t *testing.T) {
	for isRecovering, expected := range map[bool]wire.State{false: wire.StateHalted, true: wire.StateRecovering} {
		n, status := newReadyNode()
		status.IsRecovering = isRecovering
		n.isStopped = true
		if actual := n.GetReadiness(); actual.State != expected || actual.Reason != wire.UnreadyStorageFailed {
			t.Errorf("readiness %+v, expected %s with reason storage_failed", actual, expected)
		}
	}
}

func TestMarginWithoutAQuorumCountsTheOperatorsThatMustReturn(t *testing.T) {
	for heardCount, expected := range map[int]int{0: -4, 3: -1, 8: -1} {
		status := &replica.Status{Peers: make([]liveness.PeerStatus, 8)}
		for index := range status.Peers {
			status.Peers[index] = liveness.PeerStatus{IsHeard: index < heardCount, IsSuspected: true}
		}
		if actual := assessReadiness(status, Fault{}, 5).FailureMargin; actual != expected {
			t.Errorf("margin %d with %d peers heard, expected %d", actual, heardCount, expected)
		}
	}
}
