package workertest

import (
	"errors"
	"flag"
	"fmt"
	"testing"

	"petrel.example/petrel/internal/testing/clustertest"
)

// The limits are small, so that memory and not the speed of a busy machine decides each capacity.
// A quarter of such a limit counts, with 2,400 bytes a row on a worker and 600 on a coordinator.
func TestCapacityFollowsTheMemoryOfAllMachines(t *testing.T) {
	t.Parallel()
	c := clustertest.NewCluster(t, 3, clustertest.NewParameters(), 0, 2, 2)
	for _, worker := range c.ListWorkers() {
		c.RequireSuccess(c.StartWorker(worker, "GOMAXPROCS=1", "GOMEMLIMIT=200MiB"))
	}
	for operator, limit := range map[int]string{1: "400MiB", 2: "400MiB", 3: "75MiB"} {
		command := c.NewCommand(operator)
		command.Env = append(command.Env, "GOMEMLIMIT="+limit)
		c.RequireSuccess(c.StartCommand(operator, command))
	}
	c.WaitForReadiness(1, 2, 3)
	c.WaitForWorkers(c.ListWorkers()...)
	const workerCapacity, coordinatorCapacity = 400 << 20 / 4 / 2400, 75 << 20 / 4 / 600
	for operator, expected := range map[int]float64{1: workerCapacity, 2: workerCapacity, 3: coordinatorCapacity} {
		c.WaitUntil(func() error {
			if actual := listSamples(fetchMetrics(c, operator), "petrel_round_capacity_submissions")[0]; actual != expected {
				return fmt.Errorf("operator %d has the capacity %v, expected %v", operator, actual, expected)
			}
			return nil
		})
	}
}

var hasIdleCores = flag.Bool("idle-cores", false, "runs the tests that compare speeds, and so need a machine without other load")

// Each self-test keeps its fastest sample, so both capacities only grow.
func TestOneMachineAcceptsRoundsAsLargeAsAnEqualPool(t *testing.T) {
	if !*hasIdleCores {
		t.Skip("needs -idle-cores")
	}
	single := clustertest.NewCluster(t, 3, clustertest.NewParameters())
	single.StartOperators(1, 2, 3)
	pools := clustertest.NewCluster(t, 3, clustertest.NewParameters(), 2)
	for _, worker := range pools.ListWorkers() {
		pools.RequireSuccess(pools.StartWorker(worker, "GOMAXPROCS=1"))
	}
	pools.StartOperators(1, 2, 3)
	pools.WaitForWorkers(pools.ListWorkers()...)
	// That leaves time for the first series of self-tests, and for one more.
	pools.WaitForRound(1, pools.Client.GetOpenRound()+4)
	getCapacity := func(c *clustertest.Cluster) float64 {
		return listSamples(fetchMetrics(c, 1), "petrel_round_capacity_submissions")[0]
	}
	single.WaitUntil(func() error {
		singleCapacity, poolCapacity := getCapacity(single), getCapacity(pools)
		summary := fmt.Sprintf("one process with two cores accepts %.0f rows, and two workers with one each %.0f", singleCapacity, poolCapacity)
		if ratio := singleCapacity / poolCapacity; ratio < 0.9 || ratio > 1.25 {
			return errors.New(summary)
		}
		t.Log(summary)
		return nil
	})
}
