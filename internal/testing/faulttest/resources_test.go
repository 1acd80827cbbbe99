package faulttest

import (
	"fmt"
	"math"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/crypto/cryptotest"
	"petrel.example/petrel/internal/operator/operatordir"
	"petrel.example/petrel/internal/testing/clustertest"
	"petrel.example/petrel/internal/tool/loadgen"
	"petrel.example/petrel/protocol"
)

const (
	heapMetric       = "live_heap_bytes" // Derived from the heap profile.
	profileRate      = 2048
	descriptorMetric = "process_open_fds"

	// roundBufferSize is the heap of a running round. On a busy machine, each round starts before
	// the buffers of the last one are freed, so only measurements without load can omit it.
	roundBufferSize = 35 << 20
)

var liveBytesPattern = regexp.MustCompile(`(?m)^([1-9]\d*): (\d+) \[`)

// startProfiledOperator starts operator with the sampling rate that measureResources requires.
func (c *Cluster) startProfiledOperator(operator int) {
	command := c.NewCommand(operator)
	command.Env = append(command.Env, "GODEBUG=memprofilerate="+strconv.Itoa(profileRate))
	c.RequireSuccess(c.StartCommand(operator, command))
}

// measureResources returns the metrics of operator after garbage collection, and
// saves its heap profile as an artifact.
func (c *Cluster) measureResources(operator int, profileName string) map[string]float64 {
	for range 2 { // The second collection empties each sync.Pool.
		profile := c.getAdminPath(operator, "/debug/pprof/heap?gc=1")
		c.RequireSuccess(os.WriteFile(filepath.Join(c.T.ArtifactDir(), profileName), profile, 0o644))
	}
	// Work files stay open for slower peers. Their number follows the recent load.
	workFiles, err := os.ReadDir(c.getDataPath(operator, "work"))
	c.RequireSuccess(err)
	metrics := c.readMetrics(operator)
	// Pebble's memory tables and cache have fixed limits, which small rounds take long to reach.
	// The profile has the live objects of one instant. The runtime's heap metric would add
	// the garbage of whatever has run since, which is megabytes on a busy machine.
	profile := string(c.getAdminPath(operator, "/debug/pprof/heap?debug=1"))
	if !strings.Contains(profile, fmt.Sprintf("@ heap/%d\n", 2*profileRate)) {
		c.T.Fatalf("operator %d does not sample its heap every %d bytes", operator, profileRate)
	}
	for sample := range strings.SplitSeq(profile, "\n\n") {
		if match := liveBytesPattern.FindStringSubmatch(sample); match != nil && !strings.Contains(sample, "cockroachdb/pebble") {
			objectCount, byteCount := cryptotest.Must(strconv.ParseFloat(match[1], 64)), cryptotest.Must(strconv.ParseFloat(match[2], 64))
			samplingProbability := 1 - math.Exp(-byteCount/objectCount/profileRate)
			metrics[heapMetric] += byteCount / samplingProbability
		}
	}
	if metrics[heapMetric] == 0 {
		c.T.Fatal("no sample of the heap profile matches liveBytesPattern")
	}
	metrics[descriptorMetric] -= float64(len(workFiles))
	return metrics
}

// measureBaseline returns the lowest values of several measurements, which are those between two rounds.
func (c *Cluster) measureBaseline(operator int) map[string]float64 {
	lowest := c.measureResources(operator, "before.pprof")
	for range 4 {
		for name, value := range c.measureResources(operator, "before.pprof") {
			lowest[name] = min(lowest[name], value)
		}
	}
	return lowest
}

// checkGrowth waits until no metric of operator exceeds before by more than its limit.
// A round in progress exceeds them briefly, and a leak permanently.
func (c *Cluster) checkGrowth(operator int, before, limits map[string]float64) {
	c.T.Helper()
	var after map[string]float64
	c.WaitUntil(func() error {
		after = c.measureResources(operator, "after.pprof")
		for name, limit := range limits {
			if before[name] == 0 || after[name] > before[name]+limit {
				return fmt.Errorf("%s grew from %.0f to %.0f, expected at most %.0f more", name, before[name], after[name], limit)
			}
		}
		return nil
	})
	for name := range limits {
		c.T.Logf("%s went from %.0f to %.0f", name, before[name], after[name])
	}
}

func TestResourcesStayLevel(t *testing.T) {
	t.Parallel()
	// The warm-up outlasts the 30 s for which the mixer keeps a round's files.
	const warmUpRoundCount, roundCount = 66, 100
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
	c.checkGrowth(1, loaded, map[string]float64{"go_goroutines": roundCount / 2, descriptorMetric: roundCount / 2, heapMetric: roundBufferSize})
	load.Finish()
	c.checkGrowth(1, idle, map[string]float64{heapMetric: 1 << 20})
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

func TestRetention(t *testing.T) {
	const pruning, pruningLater, keeping = 1, 2, 3
	c := newParallelCluster(t)
	setRetention := func(operator int) {
		c.EditConfig(c.GetOperatorDirectory(operator), func(config *operatordir.Config) { config.Retention.Duration = 2 * c.Network.RoundDuration })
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
		c.checkRefusal(c.getPath(operator, "/v1/rounds/%d/transcript/%s", round.Round, protocol.ManifestFile), http.StatusGone, wire.CodePruned)
		c.WaitUntil(func() error {
			if entries, err := os.ReadDir(c.getDataPath(operator, "rounds", fmt.Sprint(round.Round))); len(entries) != 3 {
				return fmt.Errorf("operator %d keeps %v (error %v), expected the record, input IDs and outputs", operator, entries, err)
			}
			return nil
		})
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
