package replica

import (
	"errors"
	"reflect"
	"testing"
	"time"

	"petrel.example/petrel/internal/machine/liveness"
	"petrel.example/petrel/internal/machine/machinetest"
	"petrel.example/petrel/internal/machine/recovery"
	"petrel.example/petrel/protocol"
)

func newRecoveringReplica() *Replica {
	r := New(Config{Self: 1, Network: machinetest.NewNetwork(9), Keys: machinetest.Keys{Self: 1, RosterSize: 9}})
	r.SetTime(r.env.Network.GenesisTime, 0)
	r.Tick()
	return r
}

func newRunningReplica() *Replica {
	r := newRecoveringReplica()
	for peer := 2; peer <= 9; peer++ {
		r.HandleMessage(peer, recovery.Reply{IsIntact: true})
	}
	return r
}

func newAmendment(minRoundSize int, approvers ...int) protocol.Amendment {
	amendment := protocol.Amendment{Version: protocol.FormatVersion, ExpiryRound: 10, MinRoundSize: minRoundSize}
	amendment.Approvals = machinetest.SignAll(machinetest.NewOperatorSet(approvers...), amendment.Statement())
	return amendment
}

func TestPauseDoesNotCountAsUptime(t *testing.T) {
	r := newRunningReplica()
	r.SetTime(r.env.Wall.Add(time.Minute), time.Minute)
	r.Tick()
	if peer := r.GetStatus().Peers[0]; r.env.Uptime != maxTimeStep || peer.IsSuspected {
		t.Errorf("after a pause: uptime %v, expected %v; peer %+v", r.env.Uptime, maxTimeStep, peer)
	}
}

func TestReprobeTimeFollowsACorrectedClock(t *testing.T) {
	r := newRunningReplica()
	for !r.detector.IsSuspected(2) {
		r.SetTime(r.env.Network.GenesisTime.Add(24*time.Hour), r.env.Monotonic+maxTimeStep)
		r.Tick()
	}
	r.SetTime(r.env.Network.GenesisTime, r.env.Monotonic)
	r.HandleMessage(2, liveness.Heartbeat{UnixNanoseconds: r.env.Wall.UnixNano(), Heard: machinetest.NewOperatorSet(1, 3, 4, 5)})
	r.Tick()
	if actual, expected := r.slowness.reprobeTimes[2], r.cascade.GetNextProbedCutoff(); !actual.Equal(expected) {
		t.Errorf("the slowness of operator 2 is ignored until %v, expected %v", actual, expected)
	}
}

func TestApproveAmendmentErrors(t *testing.T) {
	if err := newRecoveringReplica().ApproveAmendment(newAmendment(1)); !errors.Is(err, ErrRecovering) {
		t.Errorf("error %v, expected ErrRecovering", err)
	}
	r := newRunningReplica()
	for size := 1; size <= maxPendingApprovals; size++ {
		if err := errors.Join(r.ApproveAmendment(newAmendment(size)), r.ApproveAmendment(newAmendment(size))); err != nil {
			t.Fatal(err)
		}
	}
	if err := r.ApproveAmendment(newAmendment(100)); !errors.Is(err, ErrTooManyApprovals) {
		t.Errorf("error %v, expected ErrTooManyApprovals", err)
	}
}

func TestAmendmentPoolResistsFloodsAndForgeries(t *testing.T) {
	r := newRunningReplica()
	for size := 1; size <= 100; size++ {
		r.HandleMessage(2, Approvals{newAmendment(size, 2)})
	}
	forged := newAmendment(200, 2, 3, 4, 5)
	forged.Approvals = append(forged.Approvals, forged.Approvals[0], newAmendment(1, 6).Approvals[0])
	r.HandleMessage(2, Approvals{forged})
	if pendingCount := len(r.GetStatus().PendingAmendments); pendingCount != maxPendingApprovals+1 || len(r.amendments.listApproved()) != 0 {
		t.Errorf("%d pending, expected %d; approved %+v, expected none", pendingCount, maxPendingApprovals+1, r.amendments.listApproved())
	}

	r.HandleMessage(6, Approvals{newAmendment(200, 6)})
	disk, restarted := machinetest.Store{}, newRecoveringReplica()
	disk.Apply(r.TakeEffects().Writes)
	if err := disk.Replay(restarted.Restore); err != nil {
		t.Fatal(err)
	}
	if approved := restarted.amendments.listApproved(); len(approved) != 1 || approved[0].Verify(r.env.Keys) != nil {
		t.Errorf("approved after a restart: %+v, expected one valid amendment", approved)
	}
}

func TestCodecKnowsEveryMessageType(t *testing.T) {
	for _, message := range listMessages() {
		if decoded, err := DecodeMessage(EncodeMessage(message)); err != nil || !reflect.DeepEqual(decoded, message) {
			t.Errorf("%s: decoded %#v with error %v", message.MessageKind(), decoded, err)
		}
	}
	if _, err := DecodeMessage([]byte("agreement/other\x00\xa0")); !errors.Is(err, ErrUnknownMessage) {
		t.Errorf("error %v, expected ErrUnknownMessage", err)
	}
}
