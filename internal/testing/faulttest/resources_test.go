package faulttest

import (
	"fmt"
	"net/http"
	"os"
	"testing"
	"time"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/operator/operatordir"
	"petrel.example/petrel/internal/testing/clustertest"
	"petrel.example/petrel/internal/tool/loadgen"
	"petrel.example/petrel/protocol"
)

func TestResourcesStayLevel(t *testing.T) {
	t.Parallel()
	// The warm-up outlasts the 30 s for which the mixer keeps a round's files.
	const warmUpRoundCount, roundCount, maxGrowthSize = 66, 100, 1 << 20
	parameters := clustertest.NewParameters()
	parameters.RoundDuration = 500 * time.Millisecond
	c := newClusterOfSize(t, 3, parameters)
	c.startProfiledOperator(1)
	c.StartOperators(2, 3)
	warmUp := c.StartLoad(clustertest.NewWorkload())
	c.WaitForRound(1, c.Client.GetOpenRound()+warmUpRoundCount)
	loaded := c.measureBaseline(1)
	warmUp.Finish()
	idle := c.measureBaseline(1)
	load := c.StartLoad(clustertest.NewWorkload())
	c.WaitForRound(1, c.Client.GetOpenRound()+roundCount)
	c.checkGrowth(1, loaded, map[string]float64{"go_goroutines": roundCount / 2, descriptorMetric: roundCount / 2, heapMetric: roundBufferSize, retainedHeapMetric: maxGrowthSize})
	load.Finish()
	c.checkGrowth(1, idle, map[string]float64{heapMetric: maxGrowthSize})
}

func TestSustainedOverload(t *testing.T) {
	t.Parallel()
	parameters := clustertest.NewParameters()
	parameters.MaxRoundSize = 100
	c := NewCluster(t, parameters)
	c.startProfiledOperator(1)
	c.StartOperators(listOthers(1)...)
	c.WaitForReadiness(1)
	// Every round is offered ten times its capacity.
	workload := loadgen.Workload{BaseRate: 500, BatchSize: 20, BusyEntries: []int{1}, BusyShare: 0.5}
	const maxGrowthSize = 4 << 20
	warmUp := c.StartLoad(workload)
	c.waitForMixedRound(1)
	outcomes := warmUp.Finish().Outcomes
	before := c.measureBaseline(1)
	load := c.StartLoad(workload)
	c.WaitForRound(1, c.waitForMixedRound(1).Round+5)
	c.checkGrowth(1, before, map[string]float64{heapMetric: maxGrowthSize + roundBufferSize})
	for outcome, count := range load.Finish().Outcomes {
		outcomes[outcome] += count
	}
	c.checkGrowth(1, before, map[string]float64{heapMetric: maxGrowthSize})
	if outcomes[loadgen.OutcomeNoResponse] > 0 ||
		outcomes[string(wire.CodeRoundFull)]+outcomes[string(wire.CodeExpired)] < outcomes[loadgen.OutcomeReceipt] {
		t.Errorf("outcomes %v, expected an answer to every submission and mostly refusals", outcomes)
	}
}

// In TestSustainedOverload, running rounds and requests could hide a backlog. Here none is
// running at the measurements, and no cutoff has passed that would free a backlog.
func TestOverloadLeavesNoBacklogInTheOpenRound(t *testing.T) {
	t.Parallel()
	const roundSize, refusedRequestCount, maxGrowthSize = 100, 30, 256 << 10
	parameters := clustertest.NewParameters()
	parameters.RoundDuration, parameters.MaxRoundSize = time.Hour, roundSize
	c := steppedCluster{newClusterOfSize(t, 3, parameters)}
	c.startProfiledOperator(1)
	c.StartOperators(2, 3)
	c.WaitForReadiness(1)
	label := c.Client.GetOpenRound()
	c.checkReceipts(1, c.encryptBatch(label, roundSize))
	isRoundFull := func(result wire.SubmitResult) bool {
		return result.Problem != nil && result.Problem.Code == wire.CodeRoundFull
	}
	// A backlog grows in every attempt, whereas the tables that are precomputed for the round grow once.
	before := c.measureBaseline(1)
	for range 3 {
		for range refusedRequestCount {
			c.submitUntil(1, c.encryptBatch(label, roundSize), isRoundFull)
		}
		after := c.measureBaseline(1)
		growthSize := after.metrics[heapMetric] - before.metrics[heapMetric]
		t.Logf("the heap grew by %.0f bytes; by site: %v", growthSize, after.listGrownSites(before))
		if growthSize <= maxGrowthSize {
			return
		}
		before = after
	}
	t.Errorf("the heap grew by over %d bytes in every attempt", maxGrowthSize)
}

func TestRetention(t *testing.T) {
	const pruning, pruningLater, keeping = 1, 2, 3
	// maxPruningDelay covers the survey that finds a peer's copy, and the next pass of pruning. Each runs once a second.
	const maxPruningDelay = 10 * time.Second
	c := newParallelCluster(t)
	retention := 2 * c.Network.RoundDuration
	setRetention := func(operator int) {
		c.EditConfig(c.GetOperatorDirectory(operator), func(config *operatordir.Config) { config.Retention.Duration = retention })
	}
	setRetention(pruning)
	load := c.startUnderLoad()
	round := c.waitForFullCascade()
	c.WaitForRound(pruning, round.Round+2)
	c.WaitForRound(pruningLater, round.Round+2)
	c.KillOperators(pruningLater)
	setRetention(pruningLater)
	c.StartOperators(pruningLater)

	for _, operator := range []int{pruning, pruningLater} {
		c.WaitForRound(operator, c.Network.OpenRound(c.WaitForRound(operator, round.Round).PublishedAt.Add(retention)))
		deadline := time.Now().Add(maxPruningDelay)
		c.WaitUntil(func() error {
			isLate := time.Now().After(deadline)
			if entries, err := os.ReadDir(c.getDataPath(operator, "rounds", fmt.Sprint(round.Round))); len(entries) != 3 {
				err = fmt.Errorf("operator %d keeps %v (error %v), expected the record, input IDs and outputs", operator, entries, err)
				if isLate {
					t.Fatalf("%v after the end of the retention: %v", maxPruningDelay, err)
				}
				return err
			}
			return nil
		})
		c.checkRefusal(c.getPath(operator, "/v1/rounds/%d/transcript/%s", round.Round, protocol.ManifestFile), http.StatusGone, wire.CodePruned)
		// The client checks each of these against the signed header.
		endpoint, header := c.Client.GetOperator(operator), c.WaitForRound(operator, round.Round).Header
		_, err := endpoint.GetOutputs(t.Context(), header)
		c.RequireSuccess(err)
		ids, err := endpoint.GetInputIDs(t.Context(), header)
		c.RequireSuccess(err)
		if lookup, err := endpoint.Lookup(t.Context(), ids[0]); err != nil || lookup.Round != round.Round {
			t.Errorf("the lookup returned round %d and error %v, expected round %d", lookup.Round, err, round.Round)
		}
	}
	c.VerifyTranscript(keeping, round.Round)
	load.Finish()
}
