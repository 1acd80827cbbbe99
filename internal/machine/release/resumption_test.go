package release

import (
	"testing"
	"time"

	"petrel.example/petrel/internal/machine/agreement"
	"petrel.example/petrel/internal/machine/machinetest"
)

// startProcess restores a machine from disk, and forwards its decision of round 1.
func startProcess(t *testing.T, disk machinetest.Store) *Machine {
	m := New(machinetest.NewEnv(1, 9))
	if err := disk.Replay(m.Restore); err != nil {
		t.Fatal(err)
	}
	m.Decide(1, decidedRoot)
	if m.IsReleased(1) {
		t.Error("released before the decision was sent")
	}
	m.HandleResult(Barrier{1})
	return m
}

// runProcess runs m for lifetime or until its release, and returns the number of broadcasts that it has asked for.
func runProcess(m *Machine, disk machinetest.Store, lifetime time.Duration, hearsQuorum bool) (broadcastCount int) {
	for m.env.Uptime < lifetime && !m.IsReleased(1) {
		m.env.Uptime += resendInterval
		broadcastCount += len(m.CountWaits(hearsQuorum))
	}
	disk.Apply(m.env.TakeEffects().Writes)
	return broadcastCount
}

func TestShortProcessesReleaseAfterSixtyBroadcasts(t *testing.T) {
	disk := machinetest.Store{}
	for processCount := 1; processCount <= 5; processCount++ {
		m := startProcess(t, disk)
		if broadcastCount := runProcess(m, disk, 12500*time.Millisecond, true); broadcastCount != 12 || m.IsReleased(1) != (processCount == 5) {
			t.Errorf("process %d: %d broadcasts, released %t", processCount, broadcastCount, m.IsReleased(1))
		}
	}
	m := startProcess(t, disk)
	m.Forget(1)
	if disk.Apply(m.env.TakeEffects().Writes); len(startProcess(t, disk).waits) > 0 {
		t.Error("the wait of a published round is still stored")
	}
}

func TestProcessesWithinReleaseDelayAddNothing(t *testing.T) {
	disk := machinetest.Store{}
	for processCount := 1; processCount <= 30; processCount++ {
		m := startProcess(t, disk)
		if runProcess(m, disk, m.env.Network.ReleaseDelay+agreement.SummaryPeriod, true); m.IsReleased(1) {
			t.Fatalf("process %d has released", processCount)
		}
	}
}

func TestTotalWaitNeedsQuorumAndNoDispute(t *testing.T) {
	for _, isDisputed := range []bool{false, true} {
		disk := machinetest.Store{}
		for processCount := 1; processCount <= 30; processCount++ {
			m := startProcess(t, disk)
			if isDisputed && processCount == 4 {
				m.MarkDisputed(1)
			}
			if runProcess(m, disk, 19*time.Second, isDisputed); m.IsReleased(1) {
				t.Fatalf("disputed %t: process %d has released", isDisputed, processCount)
			}
		}
		m := startProcess(t, disk)
		if runProcess(m, disk, 20*time.Second, true); !m.IsReleased(1) {
			t.Errorf("disputed %t: not released after twice the release delay in one process", isDisputed)
		}
	}
}
