package workertest

import (
	"fmt"
	"strings"
	"testing"

	"petrel.example/petrel/internal/operator/operatordir"
	"petrel.example/petrel/internal/testing/clustertest"
)

func waitForMargin(c *clustertest.Cluster, expected int) {
	c.T.Helper()
	c.WaitUntil(func() error {
		for _, operator := range c.Network.Operators {
			if margin := c.GetStatus(operator.Index).FailureMargin; margin != expected {
				return fmt.Errorf("operator %d has the failure margin %d, expected %d", operator.Index, margin, expected)
			}
		}
		return nil
	})
}

// The worker announces the port of its coordinator. Its operator is ready, and no round has inputs.
func TestMarginOmitsAnOperatorWithAnUnreachableWorker(t *testing.T) {
	c := newCluster(t, 1)
	worker, fullMargin := c.ListWorkers(1)[0], len(c.Network.Operators)-c.Network.Quorum()
	var address string
	editWorkerConfig(c, worker, func(config *operatordir.WorkerConfig) {
		address, config.PeerAddress = config.PeerAddress, c.Network.Operators[0].PeerAddress
	})
	startProcesses(c)
	c.WaitForLog("a peer's worker is unreachable", 2)
	waitForMargin(c, fullMargin-1)
	if status := runPetrel(t, 0, "status", "--network", c.GetNetworkPath()); !strings.Contains(status, "omits operators [1]") {
		t.Errorf("expected a margin without operator 1 in:\n%s", status)
	}

	c.RequireSuccess(c.FindProcess(worker).Stop())
	editWorkerConfig(c, worker, func(config *operatordir.WorkerConfig) { config.PeerAddress = address })
	c.StartWorkers(worker)
	c.WaitForWorkers(worker)
	waitForMargin(c, fullMargin)
}
