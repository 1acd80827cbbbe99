package workertest

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/testing/clustertest"
	"petrel.example/petrel/protocol"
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
		waitForCapacity(c, operator, expected)
	}
}

func fetchCapacity(c *clustertest.Cluster, operator int) float64 {
	return listSamples(fetchMetrics(c, operator), "petrel_round_capacity_submissions")[0]
}

func waitForCapacity(c *clustertest.Cluster, operator int, expected float64) {
	c.T.Helper()
	c.WaitUntil(func() error {
		if actual := fetchCapacity(c, operator); actual != expected {
			return fmt.Errorf("operator %d has the capacity %v, expected %v", operator, actual, expected)
		}
		return nil
	})
}

// Operators with two workers of 25 MiB each report a capacity. Two labels then offer one round twice as much.
func TestOperatorsEnforceTheCapacityThatTheyReport(t *testing.T) {
	t.Parallel()
	const capacity, requestSize = 2 * (25 << 20 / 4 / 2400), 200
	parameters := clustertest.NewParameters()
	parameters.RoundDuration = time.Hour
	parameters.GenesisTime = time.Now().Add(-parameters.RoundDuration)
	c := clustertest.NewCluster(t, 3, parameters, 2)
	for _, worker := range c.ListWorkers() {
		c.RequireSuccess(c.StartWorker(worker, "GOMAXPROCS=1", "GOMEMLIMIT=25MiB"))
	}
	c.StartOperators(1, 2, 3)
	c.WaitForWorkers(c.ListWorkers()...)
	c.WaitForRound(1, 1)
	waitForCapacity(c, 1, capacity)
	wallet, receiptCount := newWorkerClient(c), 0
	for request := range 2 * capacity / requestSize {
		submissions, err := c.Client.Encrypt(uint64(1+request%2), createPayloads(requestSize), c.IssuerKey)
		c.RequireSuccess(err)
		// A busy machine can have other refusals, which pass.
		c.WaitUntil(func() error {
			results, err := wallet.GetOperator(1).SubmitBatch(c.NewContext(), submissions)
			count := 0
			for _, result := range results {
				if result.Problem == nil {
					count++
				} else if result.Problem.Reason != wire.ReasonMemory {
					return result.Problem
				}
			}
			receiptCount += count
			return err
		})
	}
	if receiptCount != capacity {
		t.Errorf("%d receipts, expected the capacity of %d", receiptCount, capacity)
	}
}

// Each self-test keeps its fastest sample, so both capacities only grow. The test compares speeds, so it is not parallel.
func TestOneMachineAcceptsRoundsAsLargeAsAnEqualPool(t *testing.T) {
	single := clustertest.NewCluster(t, 3, protocol.NewDefaultParameters())
	pools := clustertest.NewCluster(t, 3, protocol.NewDefaultParameters(), 2)
	for _, worker := range pools.ListWorkers() {
		pools.RequireSuccess(pools.StartWorker(worker, "GOMAXPROCS=1"))
	}
	for _, c := range []*clustertest.Cluster{single, pools} {
		c.StartOperators(1, 2, 3)
		// Operators that become ready together run their self-tests together, and so on shared cores.
		// The speed of two counts. After a restart, each has the cores to itself for its first series.
		for operator := 1; operator <= 2; operator++ {
			c.KillOperators(operator)
			c.StartOperators(operator)
			c.WaitForWorkers(c.ListWorkers(operator)...)
			time.Sleep(3500 * time.Millisecond)
		}
	}
	single.WaitUntil(func() error {
		singleCapacity, poolCapacity := fetchCapacity(single, 1), fetchCapacity(pools, 1)
		summary := fmt.Sprintf("one process with two cores accepts %.0f rows, and two workers with one each %.0f", singleCapacity, poolCapacity)
		isMeasured := max(singleCapacity, poolCapacity) < protocol.MaxRoundSizeLimit
		if ratio := singleCapacity / poolCapacity; !isMeasured || ratio < 0.9 || ratio > 1.25 {
			return errors.New(summary)
		}
		t.Log(summary)
		return nil
	})
}

// The outage outlasts the interval of the self-tests, so one of them fails.
func TestSelfTestsResumeAfterALostWorker(t *testing.T) {
	c := startCluster(t, 1)
	c.FindProcess(c.ListWorkers()[0]).Kill()
	c.WaitForRound(2, c.Client.GetOpenRound()+3)
	c.StartWorkers(c.ListWorkers()...)
	c.WaitUntil(func() error { return checkWholePool(c, 1) })
	c.WaitUntil(func() error {
		if slow := c.GetStatus(1).ObservedSlow; slices.Contains(slow, 1) {
			return fmt.Errorf("operator 1 observes the operators %v as slow, expected that its self-tests end", slow)
		}
		return nil
	})
}
