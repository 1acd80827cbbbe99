package workertest

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"testing"
	"time"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/testing/clustertest"
	"petrel.example/petrel/internal/tool/localcluster"
)

// heartbeatDelay is the time in which peers learn that an operator is ready again.
const heartbeatDelay = time.Second

// newCluster has three operators. The first has workerCount workers.
func newCluster(t *testing.T, workerCount int) *clustertest.Cluster {
	t.Parallel()
	parameters := clustertest.NewParameters()
	parameters.RoundDuration = 4 * time.Second
	return clustertest.NewCluster(t, 3, parameters, workerCount, 0, 0)
}

func startCluster(t *testing.T, workerCount int) *clustertest.Cluster {
	c := newCluster(t, workerCount)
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

// checkWholePool returns nil if operator is ready, and all its workers are active.
func checkWholePool(c *clustertest.Cluster, operator int) error {
	ctx, cancel := context.WithTimeout(c.T.Context(), time.Second)
	defer cancel()
	status, err := c.Client.GetOperator(operator).GetStatus(ctx)
	if err != nil {
		return err
	}
	isInactive := func(worker wire.WorkerStatus) bool { return worker.State != wire.WorkerActive }
	if status.State != wire.StateReady || slices.ContainsFunc(status.Workers, isInactive) {
		return fmt.Errorf("state %s with reason %q and workers %+v", status.State, status.Reason, status.Workers)
	}
	return nil
}

// intakePhase is the time before a cutoff. Each other phase is the event of operator 1 that starts it.
const intakePhase = "intake"

var (
	phases = []string{
		"shuffle_started", "input_set_built", "shuffled", "proved", "gate_opened", intakePhase, "slice_combined",
		"closed", "header_signed",
	}
	usesAllPhases = flag.Bool("all-phases", false, "makes the tests of a lost worker try each fault in each phase")
)

func selectPhases(index int) []string {
	if *usesAllPhases {
		return phases
	}
	return phases[index:][:1]
}

// startBusyLoad gives each phase of a round enough rows for a test to hit it.
func startBusyLoad(c *clustertest.Cluster) *clustertest.Load {
	workload := clustertest.NewWorkload()
	workload.BurstRate, workload.BatchSize = 400, 10
	return c.StartLoad(workload)
}

// waitForPhase returns the round in which operator 1 has just reached phase.
func waitForPhase(c *clustertest.Cluster, phase string) (round uint64) {
	round = c.Client.GetOpenRound()
	if phase == intakePhase {
		round++
		time.Sleep(time.Until(c.Network.Cutoff(round).Add(-200 * time.Millisecond)))
		return round
	}
	offset := len(c.ReadLog(1))
	pattern := regexp.MustCompile(`round=(\d+) event=` + phase + ` operator=[01]\n`)
	clustertest.WaitUntil(c.T, time.Millisecond, func() error {
		match := pattern.FindSubmatch(c.ReadLog(1)[offset:])
		if match == nil {
			return fmt.Errorf("operator 1 has not logged the event %s", phase)
		}
		round, _ = strconv.ParseUint(string(match[1]), 10, 64)
		return nil
	})
	return round
}

// listLayoutTimes returns when each layout of operator 1 started.
func listLayoutTimes(c *clustertest.Cluster) (startTimes []time.Time) {
	for _, match := range regexp.MustCompile(`time=(\S+) level=INFO msg="layout started"`).FindAllSubmatch(c.ReadLog(1), -1) {
		startTime, err := time.Parse(time.RFC3339, string(match[1]))
		c.RequireSuccess(err)
		startTimes = append(startTimes, startTime)
	}
	return startTimes
}

// A silent worker is lost after 5 s, which can span two of these short rounds. The round that is running then
// may lack the operator's shuffle, and the next one must have it, although the worker is still damaged.
func TestLostWorkerCostsOneShuffleAndNoReceipt(t *testing.T) {
	t.Parallel()
	for index, name := range []string{"kill", "pause", "cut", "power loss", "full disk", "empty disk", "old disk"} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 2)
			// A small round has one range, which the first worker owns.
			v := newVictim(c, localcluster.ProcessID{Operator: 1, Worker: 1})
			if name == "full disk" {
				v.useSmallDisk(448)
			}
			startProcesses(c)
			load := startBusyLoad(c)
			waitForPhase(c, "slice_combined")
			v.takeSnapshot()
			for _, phase := range selectPhases(index) {
				t.Logf("phase %s", phase)
				layoutCount := len(listLayoutTimes(c))
				round := waitForPhase(c, phase)
				repair := faults[name](v)
				c.WaitUntil(func() error {
					if len(listLayoutTimes(c)) == layoutCount {
						return errors.New("no new layout has started")
					}
					return nil
				})
				interrupted := c.WaitForRound(1, max(round, c.Client.GetOpenRound()-1))
				recoveryTime := slices.MaxFunc([]time.Time{interrupted.PublishedAt, listLayoutTimes(c)[layoutCount]}, time.Time.Compare)
				requireNextShuffle(c, c.Network.OpenRound(recoveryTime.Add(heartbeatDelay)))

				repair()
				c.WaitUntil(func() error { return checkWholePool(c, 1) })
				requireNextShuffle(c, c.Client.GetOpenRound())
				c.VerifyTranscript(1, round)
			}
			load.Finish()
		})
	}
}

// With operator 3 down, no round is published without operator 1, which must repeat its work in the new layout.
func TestOperatorThatTheQuorumNeedsFinishesTheRoundWithoutItsWorker(t *testing.T) {
	c := newCluster(t, 2)
	v := newVictim(c, localcluster.ProcessID{Operator: 1, Worker: 1})
	startProcesses(c)
	c.KillOperators(3)
	load := startBusyLoad(c)
	waitForPhase(c, "slice_combined")
	for _, phase := range selectPhases(slices.Index(phases, "proved")) {
		round := waitForPhase(c, phase)
		repair := killProcess(v)
		c.VerifyTranscript(2, round)
		t.Logf("phase %s: published after %v", phase, c.WaitForRound(2, round).PublishedAt.Sub(c.Network.Cutoff(round)))
		repair()
		c.WaitUntil(func() error { return checkWholePool(c, 1) })
	}
	load.Finish()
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
