package workertest

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"petrel.example/petrel/client"
	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/operator/operatordir"
	"petrel.example/petrel/internal/testing/clustertest"
	"petrel.example/petrel/internal/tool/loadgen"
	"petrel.example/petrel/internal/tool/localcluster"
	"petrel.example/petrel/protocol"
)

// intakeCluster is three operators whose clients reach the workers.
type intakeCluster struct {
	*clustertest.Cluster
	wallet   *client.Client
	label    uint64
	receipts []protocol.SubmissionID
}

func startIntakeCluster(t *testing.T, workerCounts ...int) *intakeCluster {
	t.Parallel()
	parameters := clustertest.NewParameters()
	parameters.RoundDuration = 20 * time.Second
	c := &intakeCluster{Cluster: clustertest.NewCluster(t, 3, parameters, workerCounts...)}
	startProcesses(c.Cluster)
	c.wallet = newWorkerClient(c.Cluster)
	return c
}

// newWorkerClient returns a client that sends submissions to the workers.
func newWorkerClient(c *clustertest.Cluster) *client.Client {
	entries, err := c.ListEntries()
	c.RequireSuccess(err)
	wallet := client.New(c.Network, client.Options{Transport: loadgen.Entries(entries).NewTransport(c.Network), RetryTimeout: clustertest.Timeout})
	c.T.Cleanup(wallet.Close)
	return wallet
}

// submitRequests gets receipts for requestCount requests of requestSize, one after another and from the operators in turn.
func (c *intakeCluster) submitRequests(requestCount, requestSize int) {
	for request := range requestCount {
		c.label = c.Client.GetOpenRound()
		submissions, err := c.Client.Encrypt(c.label, createPayloads(requestSize), c.IssuerKey)
		c.RequireSuccess(err)
		c.WaitUntil(func() error {
			results, err := c.wallet.GetOperator(1+request%3).SubmitBatch(c.NewContext(), submissions)
			for _, result := range results {
				if result.Problem != nil {
					return result.Problem
				}
			}
			return err
		})
		for _, submission := range submissions {
			c.receipts = append(c.receipts, submission.ID(c.Network.ID))
		}
	}
}

// requirePublication returns once operator has published each submission with a receipt, exactly once.
func (c *intakeCluster) requirePublication(operator int) {
	c.T.Helper()
	var published []protocol.SubmissionID
	for round := c.receipts[0].Label; round <= c.label || round == c.label+1 && len(published) < len(c.receipts); round++ {
		ids, err := c.Client.GetInputIDs(c.NewContext(), c.WaitForRound(operator, round).Header)
		c.RequireSuccess(err)
		published = append(published, ids...)
	}
	slices.SortFunc(published, protocol.SubmissionID.Compare)
	if !slices.Equal(published, slices.SortedFunc(slices.Values(c.receipts), protocol.SubmissionID.Compare)) {
		c.T.Fatalf("the %d inputs are not the %d submissions with receipts", len(published), len(c.receipts))
	}
}

// destroyWorkers kills workers, and deletes their data.
func (c *intakeCluster) destroyWorkers(workers ...localcluster.ProcessID) {
	for _, worker := range workers {
		c.FindProcess(worker).Kill()
		c.RequireSuccess(os.RemoveAll(filepath.Join(c.GetDirectory(worker), operatordir.DataName)))
	}
}

func countLANBytes(c *clustertest.Cluster, operator int) float64 {
	metrics := fetchMetrics(c, operator)
	return listSamples(metrics, "petrel_lan_sent_bytes_total")[0] + listSamples(metrics, "petrel_lan_received_bytes_total")[0]
}

func TestCoordinatorMovesUnder100BytesARow(t *testing.T) {
	const requestCount, requestSize = 60, 400
	c := startIntakeCluster(t, 2)
	c.submitRequests(6, 1) // The workers connect to their peers' with their first batch.
	before, cutoff := countLANBytes(c.Cluster, 1), c.Network.Cutoff(c.label)
	// However fast the machine is, the second half of the load runs across the cutoff.
	c.submitRequests(requestCount/2, requestSize)
	time.Sleep(time.Until(cutoff.Add(-300 * time.Millisecond)))
	c.submitRequests(requestCount/2, requestSize)
	c.requirePublication(1)
	rowSize := (countLANBytes(c.Cluster, 1) - before) / (requestCount * requestSize)
	if t.Logf("the coordinator sent and received %.1f LAN bytes a row", rowSize); rowSize >= 100 {
		t.Error("expected under 100")
	}
}

// No operator has a complete copy of the batches on any one worker.
func TestReceiptsSurviveTheLossOfADiskAtEveryOperator(t *testing.T) {
	c := startIntakeCluster(t, 3)
	c.submitRequests(30, 5)
	for operator := 1; operator <= 3; operator++ {
		c.destroyWorkers(localcluster.ProcessID{Operator: operator, Worker: operator})
	}
	c.requirePublication(1)
}

// No copy of a body is left that a worker has not synced.
func TestReceiptsSurviveAPowerLossOfEveryWorker(t *testing.T) {
	c := startIntakeCluster(t, 2)
	c.submitRequests(30, 5)
	for _, worker := range c.ListWorkers() {
		c.RequireSuccess(c.FindProcess(worker).Pause())
	}
	for _, worker := range c.ListWorkers() {
		c.FindProcess(worker).Kill()
		(&victim{Cluster: c.Cluster, id: worker}).loseUnsyncedWrites()
	}
	c.StartWorkers(c.ListWorkers()...)
	c.requirePublication(1)
}

func TestOperatorSignsOnlyWhileItHasItsBodies(t *testing.T) {
	c := startIntakeCluster(t, 2, 0, 0)
	c.submitRequests(12, 5)
	c.KillOperators(2)
	c.destroyWorkers(c.ListWorkers(1)...)
	waitForStates(c.Cluster, 1, wire.WorkerDisconnected, wire.WorkerDisconnected)
	// Operators 1 and 3 are a quorum, and an operator without workers otherwise still votes.
	round := c.Client.GetOpenRound()
	if round <= c.label+1 {
		time.Sleep(time.Until(c.Network.Cutoff(round).Add(3 * time.Second)))
		for _, progress := range c.GetStatus(3).Rounds {
			if progress.Round == round && progress.Phase != "agreeing" {
				t.Fatalf("round %d is %s, although operator 1 cannot supply its batches", round, progress.Phase)
			}
		}
	}
	// The workers return with empty disks, so the bodies must come from operator 3.
	c.StartWorkers(c.ListWorkers(1)...)
	c.requirePublication(1)
}

func TestRemovedWorkersHandOverTheirBatches(t *testing.T) {
	c := startIntakeCluster(t, 1)
	c.submitRequests(12, 5)
	for operator := 1; operator <= 3; operator++ {
		runPetrel(t, 0, "operator", "remove-worker", "--dir", c.GetOperatorDirectory(operator), "worker-1")
	}
	for operator := 1; operator <= 3; operator++ {
		waitForStates(c.Cluster, operator)
	}
	c.requirePublication(1)
}

func TestWorkerServesTheWholeAPI(t *testing.T) {
	c := startIntakeCluster(t, 1, 0, 0)
	entries, err := c.ListEntries()
	c.RequireSuccess(err)
	getStatusCode := func(ctx context.Context, path string) int {
		request, _ := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+entries[1][0]+path, nil)
		response, err := http.DefaultClient.Do(request)
		c.RequireSuccess(err)
		if response.Body.Close(); len(response.Header.Values("Access-Control-Allow-Origin")) != 1 {
			t.Errorf("GET %s has the header %v", path, response.Header)
		}
		return response.StatusCode
	}
	c.submitRequests(1, 1)
	for path, expected := range map[string]int{
		"/readyz": http.StatusOK, "/v1/status": http.StatusOK, "/v1/network": http.StatusOK, "/": http.StatusOK,
		"/v1/submissions/" + c.receipts[0].String(): http.StatusOK,
		"/v1/submissions": http.StatusMethodNotAllowed, "/v1/other": http.StatusNotFound,
		fmt.Sprintf("/v1/rounds/%d?wait=100ms", c.label+9): http.StatusNotFound,
	} {
		if actual := getStatusCode(c.NewContext(), path); actual != expected {
			t.Errorf("GET %s: status %d, expected %d", path, actual, expected)
		}
	}
}
