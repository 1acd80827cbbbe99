package operator

import (
	"context"
	"errors"
	"io/fs"
	"net"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/machine/liveness"
	"petrel.example/petrel/internal/machine/replica"
	"petrel.example/petrel/internal/service/archive"
	"petrel.example/petrel/internal/testing/testnet"
)

func newReadyNode(t *testing.T, operator *Operator) (*node, *replica.Status) {
	peer := liveness.PeerStatus{IsHeard: true, IsAvailable: true}
	n, status := &node{Operator: operator, ctx: t.Context(), startTime: time.Now()}, &replica.Status{HasQuorum: true, Peers: []liveness.PeerStatus{peer, peer}}
	n.status.Store(status)
	n.disk.Store(&diskStatus{})
	n.releaseStep(step{status: status})
	return n, status
}

// The step that ends a catch-up has the job that opens admission.
func TestReadinessWaitsForTheSyncThatEndsACatchUp(t *testing.T) {
	n, current := newReadyNode(t, &Operator{network: testnet.New(3).Network})
	for _, previous := range []*replica.Status{{IsRecovering: true}, {Cause: liveness.CauseCatchingUp}} {
		n.releaseStep(step{status: previous})
		if actual := n.getReadiness(); actual.state != wire.StateRecovering || actual.reason != wire.UnreadyCatchingUp || actual.failureMargin != 0 {
			t.Errorf("readiness %+v before the sync, expected catching_up and margin 0", actual)
		}
		n.releaseStep(step{status: current})
		if actual := n.getReadiness(); actual.state != wire.StateReady {
			t.Errorf("readiness %+v after the sync, expected ready", actual)
		}
	}
}

func TestEachConditionHasItsReasonAndLeavesTheMargin(t *testing.T) {
	operator, anHourAgo := &Operator{network: testnet.New(3).Network}, time.Now().Add(-time.Hour)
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
		{wire.StateNoQuorum, wire.UnreadyNoQuorum, -1, func(n *node, _ *replica.Status) { n.startTime = anHourAgo }}, // A snapshot from before a pause.
		{wire.StateRecovering, wire.UnreadyCatchingUp, 0, func(_ *node, s *replica.Status) { s.Cause = liveness.CauseCatchingUp }},
		{wire.StateRecovering, wire.UnreadyAbstaining, 0, func(_ *node, s *replica.Status) { s.Cause = liveness.CauseAbstaining }},
		{wire.StateRecovering, wire.UnreadyDataLost, 0, func(_ *node, s *replica.Status) { s.IsRecovering, s.IsDataLost = true, true }},
		{wire.StateRecovering, wire.UnreadyDiskFull, 0, func(n *node, s *replica.Status) {
			s.IsRecovering = true
			n.jobFaults.reportResult("publish a round", noSpace)
		}},
		{wire.StateHalted, wire.UnreadyWrongClock, 0, func(_ *node, s *replica.Status) { s.Cause = liveness.CauseWrongClock }},
		{wire.StateHalted, wire.UnreadyForked, 0, func(_ *node, s *replica.Status) { s.IsHalted = true }},
		{wire.StateHalted, wire.UnreadyStorageFailed, 0, func(n *node, _ *replica.Status) { n.syncStart.Store(&anHourAgo) }},
		{wire.StateHalted, wire.UnreadyStorageFailed, 0, func(n *node, _ *replica.Status) { n.probeStart.Store(&anHourAgo) }},
		{wire.StateHalted, wire.UnreadyRoundStalled, -1, func(n *node, _ *replica.Status) { n.progressTime.Store(&anHourAgo) }},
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
		n, status := newReadyNode(t, operator)
		test.apply(n, status)
		actual := n.getReadiness()
		if actual.state != test.state || actual.reason != test.reason || actual.failureMargin != test.margin || strings.Contains(actual.detail, "private") {
			t.Errorf("readiness %+v, expected %s with reason %q, margin %d and no path", actual, test.state, test.reason, test.margin)
		}
	}
}

func TestStorageFailureDoesNotEndARecovery(t *testing.T) {
	for isRecovering, expected := range map[bool]wire.State{false: wire.StateHalted, true: wire.StateRecovering} {
		n, status := newReadyNode(t, &Operator{network: testnet.New(3).Network})
		status.IsRecovering = isRecovering
		n.ctx, n.cancel = context.WithCancel(n.ctx)
		n.cancel()
		if actual := n.getReadiness(); actual.state != expected || actual.reason != wire.UnreadyStorageFailed {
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
		if actual := assessReadiness(status, fault{}, 5).failureMargin; actual != expected {
			t.Errorf("margin %d with %d peers heard, expected %d", actual, heardCount, expected)
		}
	}
}
