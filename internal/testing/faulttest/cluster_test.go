package faulttest

import (
	"runtime"
	"testing"

	"petrel.example/petrel/internal/testing/clustertest"
	"petrel.example/petrel/protocol"
)

// OperatorCount is the size of a cluster, unless a test says otherwise.
const OperatorCount = 9

// clusterSlots allows one running cluster for every two cores.
var clusterSlots = make(chan struct{}, max(1, runtime.GOMAXPROCS(0)/2))

// Cluster adds fault injection to the harness.
type Cluster struct{ *clustertest.Cluster }

// NewCluster waits for a free slot, runs key generation and starts no operator.
func NewCluster(t *testing.T, parameters protocol.Parameters) *Cluster {
	t.Helper()
	return newClusterOfSize(t, OperatorCount, parameters)
}

func newClusterOfSize(t *testing.T, operatorCount int, parameters protocol.Parameters) *Cluster {
	t.Helper()
	clusterSlots <- struct{}{}
	t.Cleanup(func() { <-clusterSlots })
	return &Cluster{clustertest.NewCluster(t, operatorCount, parameters)}
}
