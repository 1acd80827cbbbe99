package recovery

import (
	"testing"
	"time"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/machinetest"
	"petrel.example/petrel/internal/roundrecord"
)

func startFixtureOnHost(t *testing.T, disk machinetest.Store, bootID string, reply Reply) *fixture {
	f := startFixtureWithConfig(t, disk, Config{Host: Host{BootID: bootID}, IsSuspected: func(int) bool { return false }})
	f.deliverReplies(reply, 2, 3, 4, 5, 6, 7, 8, 9)
	f.advanceTime(0)
	return f
}

func TestCheckpointOfAPeerIsStoredSoonAndAtALimitedRate(t *testing.T) {
	const step = 10 * time.Millisecond
	f := startFixtureOnHost(t, machinetest.Store{}, "first", newReply())
	writeCount := 0
	for sequence := range uint64(checkpointStoreInterval / step) {
		f.HandleMessage(2, Checkpoint{Sequence: sequence + 1})
		writeCount += len(f.advanceTime(step).Writes)
	}
	f = startFixtureOnHost(t, f.disk, "first", newReply())
	f.HandleMessage(2, Query{})
	if shown := f.env.TakeEffects().Messages[0].Message.(Reply).Checkpoint; shown.Sequence == 0 || writeCount != 1 {
		t.Errorf("showed checkpoint %d after %d writes, expected the latest after one", shown.Sequence, writeCount)
	}
}

func TestRestartAfterARebootStillFetchesTheTips(t *testing.T) {
	f, reply := startFixtureOnHost(t, machinetest.Store{}, "first", newReply()), newReply()
	reply.Tips = []roundrecord.Tip{missingTip}
	for start := range 2 {
		if f = startFixtureOnHost(t, f.disk, "second", reply); f.MaySign(1) {
			t.Errorf("start %d after the reboot may sign without the batch", start+1)
		}
	}
	f.advanceTime(catchUpTimeout)
	if f = startFixtureOnHost(t, f.disk, "second", reply); !f.MaySign(1) {
		t.Error("a start after the timeout waits for the batch again")
	}
}

func TestOnlyAnAuthenticLaterRecoveryProvesALoss(t *testing.T) {
	for _, isForged := range []bool{false, true} {
		reply := newReply()
		reply.Checkpoint = Checkpoint{TouchedRound: 50, TouchedRoundMAC: computeMAC(Host{}.LastingSecret, 50)}
		if isForged {
			reply.Checkpoint.TouchedRound++
		}
		f := startFixtureOnHost(t, machinetest.Store{}, "first", newReply())
		f = startFixtureWithConfig(t, f.disk, Config{Host: f.host, IsSuspected: f.isSuspected})
		if f.deliverReplies(reply, 2); f.IsDataLost() == isForged {
			t.Errorf("forged: %t; the data is lost: %t", isForged, f.IsDataLost())
		}
		f.deliverReplies(reply, 3, 4, 5, 6, 7, 8, 9)
		f.advanceTime(0)
		f = startFixtureWithConfig(t, f.disk, Config{Host: f.host, IsSuspected: f.isSuspected})
		if f.deliverReplies(reply, 2); f.IsDataLost() {
			t.Errorf("forged: %t; the same checkpoint proves a loss after the recovery", isForged)
		}
	}
}

func TestFirstStartInARosterNeedsAQuorumOfPeersOnlyAfterAReboot(t *testing.T) {
	member, newcomer := startFixtureOnHost(t, machinetest.Store{}, "first", newReply()), machinetest.Store{}
	newcomer.Apply([]machine.Write{CreateNewcomerCheckpoint(member.host)})
	for name, earlier := range map[string]machinetest.Store{"member": member.disk, "newcomer": newcomer} {
		for bootID, expectsResume := range map[string]bool{"first": true, "second": false} {
			records, err := CreateRosterRecords(member.env.Network, true, func(key string) []byte { return earlier[key] })
			if err != nil {
				t.Fatal(err)
			}
			f := startFixtureWithConfig(t, records, Config{Host: Host{BootID: bootID}, IsSuspected: member.isSuspected})
			f.deliverReplies(newReply(), 2, 3, 4, 5)
			if f.advanceTime(minorityTimeout); f.IsRecovering() == expectsResume {
				t.Errorf("%s in the %s boot is recovering with four peers: %t", name, bootID, f.IsRecovering())
			}
			f.deliverReplies(newReply(), 6)
			if f.advanceTime(minorityTimeout); f.IsRecovering() {
				t.Errorf("%s in the %s boot is recovering with five peers", name, bootID)
			}
		}
	}
}
