package workertest

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/testing/clustertest"
	"petrel.example/petrel/internal/tool/localcluster"
)

// heartbeatDelay is the time in which peers learn that an operator is ready again.
const heartbeatDelay = time.Second

// startCluster runs three operators. The first has workerCount workers.
func startCluster(t *testing.T, workerCount int) *clustertest.Cluster {
	t.Parallel()
	parameters := clustertest.NewParameters()
	parameters.RoundDuration = 4 * time.Second
	c := clustertest.NewCluster(t, 3, parameters, workerCount, 0, 0)
	startProcesses(c)
	return c
}

// requireNextShuffle requires operator 1 among the shufflers of the first round with inputs from firstRound on.
func requireNextShuffle(c *clustertest.Cluster, firstRound uint64) {
	c.T.Helper()
	for number := firstRound; ; number++ {
		round := c.WaitForRound(1, number)
		if round.InputCount == 0 {
			continue
		}
		if !slices.Contains(round.Shufflers, 1) {
			c.T.Fatalf("round %d has shufflers %v, expected operator 1 among them", number, round.Shufflers)
		}
		c.VerifyTranscript(1, number)
		return
	}
}

// waitForMixing returns once operator 1 has started a round with inputs, and has not published it.
func waitForMixing(c *clustertest.Cluster) {
	clustertest.WaitUntil(c.T, time.Millisecond, func() error {
		if slices.ContainsFunc(c.GetStatus(1).Rounds, func(r wire.RoundProgress) bool { return r.InputCount > 0 }) {
			return nil
		}
		return errors.New("no round with inputs is running")
	})
}

func TestLostWorkerLosesNoReceipt(t *testing.T) {
	// A small round has one range, which the first worker owns.
	victim := localcluster.ProcessID{Operator: 1, Worker: 1}
	for name, isPaused := range map[string]bool{"killed": false, "paused": true} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 2)
			load := c.StartLoad(clustertest.NewWorkload())
			process := c.FindProcess(victim)
			waitForMixing(c)
			if isPaused {
				c.RequireSuccess(process.Pause())
			} else {
				process.Kill()
			}
			waitForStates(c, 1, wire.WorkerDisconnected, wire.WorkerActive)
			interrupted := c.WaitForRound(1, c.Client.GetOpenRound()-1)
			requireNextShuffle(c, c.Network.OpenRound(interrupted.PublishedAt.Add(heartbeatDelay)))

			if isPaused {
				c.RequireSuccess(process.Resume())
			} else {
				c.StartWorkers(victim)
			}
			waitForStates(c, 1, wire.WorkerActive, wire.WorkerActive)
			requireNextShuffle(c, c.Client.GetOpenRound())
			load.Finish()
		})
	}
}

func TestOperatorIsUnreadyWithoutWorkers(t *testing.T) {
	c := startCluster(t, 1)
	load, only := c.StartLoad(clustertest.NewWorkload()), c.ListWorkers()[0]
	waitForMixing(c)
	c.FindProcess(only).Kill()
	c.WaitUntil(func() error {
		if status := c.GetStatus(1); status.Reason != wire.UnreadyNoWorkers {
			return fmt.Errorf("state %s with reason %q, expected %q", status.State, status.Reason, wire.UnreadyNoWorkers)
		}
		return nil
	})
	c.WaitForRound(1, c.Client.GetOpenRound())
	c.StartWorkers(only)
	c.WaitForReadiness(1)
	requireNextShuffle(c, c.Client.GetOpenRound()+1)
	load.Finish()
}

func TestWorkersReturnToARestartedCoordinator(t *testing.T) {
	c := startCluster(t, 2)
	load := c.StartLoad(clustertest.NewWorkload())
	waitForMixing(c)
	c.KillOperators(1)
	c.StartOperators(1)
	waitForStates(c, 1, wire.WorkerActive, wire.WorkerActive)
	requireNextShuffle(c, c.Client.GetOpenRound()+1)
	load.Finish()
}
