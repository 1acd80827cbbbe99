package workertest

import (
	"fmt"
	"testing"

	"petrel.example/petrel/internal/crypto/field"
	"petrel.example/petrel/internal/crypto/partition"
	"petrel.example/petrel/internal/testing/clustertest"
	"petrel.example/petrel/protocol"
)

// The first worker of operator 1 has the portable kernel. Its peers must follow the unequal ranges too.
func TestSlowWorkerGetsASmallerRange(t *testing.T) {
	if field.GetKernelName() == "portable" {
		t.Skip("needs a vector kernel")
	}
	payloads := createPayloads(2*partition.MinRangeRowCount + 41)
	c := startCustomRound(t, [][]protocol.Payload{payloads}, func(c *clustertest.Cluster) {
		workers := c.ListWorkers()
		c.RequireSuccess(c.StartWorker(workers[0], "PETREL_KERNEL=portable"))
		for _, id := range workers[1:] {
			c.RequireSuccess(c.StartWorker(id))
		}
		c.StartOperators(1, 2, 3)
		c.WaitForWorkers(workers...)
		c.WaitForLog("resized the workers' ranges", 1)
	}, 2, 2, 0)
	requireWholeRound(c, 1, payloads)
	c.WaitUntil(func() error {
		sizes := listSamples(fetchMetrics(c, 1), "petrel_worker_peer_received_bytes_total")
		if listSize := float64(len(payloads) * protocol.CiphertextSize); len(sizes) != 2 || sizes[1] < sizes[0]+listSize/2 {
			return fmt.Errorf("the workers received %v bytes, expected half a list of %v more at the fast one", sizes, listSize)
		}
		return nil
	})
}
