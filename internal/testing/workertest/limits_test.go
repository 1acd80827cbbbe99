package workertest

// This file has the loads and networks that are hardest for pools. journal/next-limits.md has their figures.

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/crypto/partition"
	"petrel.example/petrel/internal/operator/operatordir"
	"petrel.example/petrel/internal/testing/clustertest"
	"petrel.example/petrel/internal/tool/loadgen"
	"petrel.example/petrel/protocol"
)

var (
	limitRowCount = flag.Int("limit-rows", 2*partition.MinRangeRowCount, "the size of the large rounds in limits_test.go")
	uplinkRate    = flag.Int("uplink-rate", 4<<20, "the bytes a second that the workers behind one uplink may send together")
	regionDelay   = flag.Duration("region-delay", 120*time.Millisecond, "the one-way delay between two regions")
)

// requireWholeRound requires round number to have exactly payloads and every operator's shuffle.
func requireWholeRound(c *clustertest.Cluster, number uint64, payloads []protocol.Payload) *wire.Round {
	c.T.Helper()
	round := c.WaitForRound(1, number)
	c.T.Logf("round %d: %d rows in %.1f s", number, round.InputCount, round.PublishedAt.Sub(c.Network.Cutoff(number)).Seconds())
	if len(round.Shufflers) != c.Network.OperatorCount() || len(round.Skips) > 0 {
		c.T.Errorf("round %d has shufflers %v and skips %+v, expected all operators and no skip", number, round.Shufflers, round.Skips)
	}
	requireOutputs(c, round.Header, payloads)
	return round
}

// The late label comes first in the list, so half of the rows are not where their IDs predict.
func TestUnequalPoolsMixTwoFullLabelsInOneRound(t *testing.T) {
	late, current := createPayloads(*limitRowCount/2), createPayloads(*limitRowCount/2)
	c := startCustomRound(t, [][]protocol.Payload{late, current}, func(c *clustertest.Cluster) {
		for _, id := range c.ListWorkers() {
			coreCounts := [][]int{{1, 7}, {4, 1, 1}}[id.Operator-1]
			c.RequireSuccess(c.StartWorker(id, fmt.Sprint("GOMAXPROCS=", coreCounts[id.Worker-1])))
		}
		c.StartOperators(1, 2, 3)
		c.WaitForWorkers(c.ListWorkers()...)
	}, 2, 3, 0)
	requireWholeRound(c, 2, slices.Concat(late, current))
}

func TestPendingLargeRoundsSurviveAnOutageOfAllMachines(t *testing.T) {
	first, second := createPayloads(*limitRowCount), createPayloads(*limitRowCount/2)
	var submissions []*protocol.Submission
	c := startCustomRound(t, [][]protocol.Payload{first}, func(c *clustertest.Cluster) {
		startProcesses(c)
		var err error
		submissions, err = c.Client.Encrypt(2, second, c.IssuerKey)
		c.RequireSuccess(err)
	}, 2, 2, 0)
	// Intake has priority over mixing, so round 1 outlasts these receipts.
	for _, result := range c.Client.SubmitAll(c.NewContext(), submissions) {
		c.RequireSuccess(result.Err)
	}
	t.Logf("%d rounds with a cutoff are unpublished at the outage", len(c.GetStatus(1).Rounds))
	for _, id := range c.ListProcesses() {
		c.RequireSuccess(c.FindProcess(id).Pause())
	}
	for _, id := range c.ListProcesses() {
		c.FindProcess(id).Kill()
		(&victim{Cluster: c, id: id}).loseUnsyncedWrites()
	}
	time.Sleep(time.Until(c.Network.Cutoff(2)))
	restartTime := time.Now()
	startProcesses(c)
	for index, payloads := range [][]protocol.Payload{first, second} {
		round := c.WaitForRound(1, uint64(index+1))
		t.Logf("round %d: %d rows and shufflers %v, %.1f s after the restart", round.Round, round.InputCount, round.Shufflers, round.PublishedAt.Sub(restartTime).Seconds())
		requireOutputs(c, round.Header, payloads)
	}
}

// relayWorkers puts a relay before each worker of operator, for its connections from other operators.
func relayWorkers(c *clustertest.Cluster, operator int, inbound, outbound relayPath) {
	for _, id := range c.ListWorkers(operator) {
		editWorkerConfig(c, id, func(config *operatordir.WorkerConfig) {
			config.PeerAddress = startRelay(c, config.PeerAddress, inbound, outbound)
		})
	}
}

// Each worker has its own rate control, and none knows of the others.
func TestWorkersBehindOneUplinkKeepTheirShuffle(t *testing.T) {
	payloads := createPayloads(*limitRowCount)
	c := startCustomRound(t, [][]protocol.Payload{payloads}, func(c *clustertest.Cluster) {
		for operator := 1; operator <= 3; operator++ {
			relayWorkers(c, operator, relayPath{}, relayPath{observer: newSharedLink(*uplinkRate)})
		}
		startProcesses(c)
	}, 4, 2, 1)
	round := requireWholeRound(c, 1, payloads)
	t.Logf("operator 1 sent %d bytes, which take %.1f s", round.Usage.BytesSent, float64(round.Usage.BytesSent)/float64(*uplinkRate))
}

// Each operator is a region of its own, at three times the round trip of the reference cluster.
func TestDistantRegionsSkipNoOperator(t *testing.T) {
	payloads, path := createPayloads(*limitRowCount), relayPath{delay: *regionDelay}
	c := startCustomRound(t, [][]protocol.Payload{payloads}, func(c *clustertest.Cluster) {
		for _, target := range c.Network.Operators {
			relayWorkers(c, target.Index, path, path)
			flag := fmt.Sprintf("--peer=%d=%s", target.Index, startRelay(c, target.PeerAddress, path, path))
			for _, dialler := range c.Network.Operators {
				if dialler.Index != target.Index {
					c.Flags[dialler.Index] = append(c.Flags[dialler.Index], flag)
				}
			}
		}
		startProcesses(c)
	}, 2, 2, 1)
	requireWholeRound(c, 1, payloads)
}

// sendLoad sends workload to entries in the next roundCount rounds, and checks the promises.
func sendLoad(c *clustertest.Cluster, entries loadgen.Entries, workload loadgen.Workload, roundCount int) loadgen.Report {
	c.T.Helper()
	history, err := loadgen.Run(c.T.Context(), loadgen.Config{
		Network: c.Network, IssuerKey: c.IssuerKey, Entries: entries, Workload: workload, RoundCount: roundCount, Timeout: clustertest.Timeout,
	})
	c.RequireSuccess(err)
	defer history.Close()
	report, err := history.Check(c.NewContext(), loadgen.PublicationDeadline)
	c.RequireSuccess(err)
	c.T.Logf("outcomes %v; receipts %+v; refusals %+v", report.Outcomes, report.ReceiptLatency, report.FailureLatency)
	for _, violation := range report.Violations {
		c.T.Errorf("%s: %s", violation.Promise, violation.Detail)
	}
	return report
}

func TestFloodAtOneWorkerKeepsItsLayout(t *testing.T) {
	parameters := clustertest.NewParameters()
	parameters.RoundDuration, parameters.MaxMessageDelay = 6*time.Second, time.Second
	c := clustertest.NewCluster(t, 3, parameters, 2, 0, 0)
	startProcesses(c)
	entries, err := c.ListEntries()
	c.RequireSuccess(err)
	report := sendLoad(c, loadgen.Entries{1: entries[1][:1]}, loadgen.Workload{
		BurstRate: float64(*limitRowCount) * 2, BurstDuration: time.Second, BatchSize: 100,
		BusyEntries: []int{1}, BusyShare: 1, IsSingleAttempt: true,
	}, 1)
	if report.Outcomes[loadgen.OutcomeReceipt] == 0 || report.Outcomes[loadgen.OutcomeNoResponse] > 0 {
		t.Error("expected some receipts, and a response to every request")
	}
	for _, round := range report.Rounds {
		t.Logf("round %d: %d rows in %.1f s", round.Round, round.InputCount, *round.CutoffToPublishSeconds)
		if round.InputCount > 0 && round.ShuffleCount != 3 {
			t.Errorf("round %d has %d shuffles, expected 3", round.Round, round.ShuffleCount)
		}
	}
	c.RequireSuccess(checkWholePool(c, 1))
}
