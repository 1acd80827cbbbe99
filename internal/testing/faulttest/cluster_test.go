package faulttest

import (
	"runtime"
	"testing"

	"golang.org/x/sync/semaphore"

	"petrel.example/petrel/internal/testing/clustertest"
	"petrel.example/petrel/internal/testing/sample"
	"petrel.example/petrel/protocol"
)

// OperatorCount is the size of a cluster, unless a test says otherwise.
const OperatorCount = 9

// operatorsPerCore follows from the CPU time of an operator under the default load: a quarter to a third of a core.
const operatorsPerCore = 4

// operatorSlots limits the operators of all running clusters. A cluster that lacks
// CPU time falls behind its cutoffs, and then has more rounds to publish.
var (
	slotCount     = max(OperatorCount, operatorsPerCore*runtime.GOMAXPROCS(0))
	operatorSlots = semaphore.NewWeighted(int64(slotCount))
)

// acquireSlots waits for operatorCount slots, and holds them until t ends. Under -short,
// it skips the tests outside the sample.
func acquireSlots(t *testing.T, operatorCount int) {
	sample.SkipUnlessSelected(t)
	operatorCount = min(operatorCount, slotCount) // A larger cluster runs alone.
	if err := operatorSlots.Acquire(t.Context(), int64(operatorCount)); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { operatorSlots.Release(int64(operatorCount)) })
}

// Cluster adds fault injection to the harness.
type Cluster struct{ *clustertest.Cluster }

// NewCluster waits for free slots, runs key generation and starts no operator.
func NewCluster(t *testing.T, parameters protocol.Parameters) *Cluster {
	t.Helper()
	return newClusterOfSize(t, OperatorCount, parameters)
}

func newClusterOfSize(t *testing.T, operatorCount int, parameters protocol.Parameters) *Cluster {
	t.Helper()
	acquireSlots(t, operatorCount)
	return &Cluster{clustertest.NewCluster(t, operatorCount, parameters)}
}
