package faulttest

import (
	"bytes"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"petrel.example/petrel/client"
	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/crypto/cryptotest"
	"petrel.example/petrel/internal/operator/operatordir"
	"petrel.example/petrel/internal/testing/clustertest"
	"petrel.example/petrel/internal/testing/testnet"
	"petrel.example/petrel/protocol"
)

// In this file, an operator's number is that of its directory in the cluster, and not its index in a later roster.

var extraRotationCount = flag.Int("extra-rotations", 0, "scheduled rotations in TestReplacementsUnderLoadAndFaults")

// startNewcomer creates and starts an operator that is in no roster yet.
func (c *Cluster) startNewcomer(workerCount int) int {
	c.T.Helper()
	operator, err := c.AddNewcomer(workerCount)
	c.RequireSuccess(err)
	c.RequireSuccess(c.StartCommand(operator, c.NewCommand(operator)))
	c.StartWorkers(c.ListWorkers(operator)...)
	return operator
}

// proposeRoster drafts an amendment with amendFlags, and has each of approvers approve it.
func (c *Cluster) proposeRoster(approvers []int, amendFlags ...string) {
	c.T.Helper()
	path := filepath.Join(c.T.TempDir(), "draft.json")
	draft := c.runPetrel(append([]string{"network", "amend", "--network", c.GetNetworkPath()}, amendFlags...)...)
	c.RequireSuccess(os.WriteFile(path, draft, 0o644))
	for _, operator := range approvers {
		c.runPetrel("operator", "approve", "--dir", c.GetOperatorDirectory(operator), path)
	}
}

func (c *Cluster) formatReplacement(index, newcomer int) string {
	return fmt.Sprintf("--replace-operator=%d=%s", index, c.GetOperatorFilePath(newcomer))
}

// fetchDocument waits until operator serves the JSON document at a formatted path, and isDone accepts it.
func fetchDocument[T any](c *Cluster, operator int, isDone func(T) bool, pathFormat string, arguments ...any) (document T) {
	c.T.Helper()
	c.WaitUntil(func() error {
		response, err := http.Get(c.FormatURL(operator, pathFormat, arguments...))
		if err != nil {
			return err
		}
		defer response.Body.Close()
		document = *new(T)
		if err := json.NewDecoder(response.Body).Decode(&document); err != nil || response.StatusCode != http.StatusOK || !isDone(document) {
			return fmt.Errorf("operator %d: status %d, error %v, document %+v", operator, response.StatusCode, err, document)
		}
		return nil
	})
	return document
}

// waitForHeader returns the first latest header of operator that isMatch accepts.
func (c *Cluster) waitForHeader(operator int, isMatch func(protocol.SignedHeader) bool) protocol.SignedHeader {
	c.T.Helper()
	return fetchDocument(c, operator, isMatch, "/v1/rounds/latest")
}

// waitForNextRoster returns the first label of the next roster, once a header of operator names one.
func (c *Cluster) waitForNextRoster(operator int) uint64 {
	c.T.Helper()
	return c.waitForHeader(operator, func(h protocol.SignedHeader) bool { return !h.NextRosterID.IsZero() }).NextKeyFirstLabel
}

// waitForMembers waits until each of operators is ready, has published round, and holds no evidence.
func (c *Cluster) waitForMembers(round uint64, operators ...int) {
	c.T.Helper()
	for _, operator := range operators {
		fetchDocument(c, operator, func(s wire.Status) bool {
			return s.State == wire.StateReady && s.LatestRound >= round && s.EvidenceCount == 0
		}, "/v1/status")
	}
}

// waitForArchives waits until each of operators has all transcripts.
func (c *Cluster) waitForArchives(operators ...int) {
	c.T.Helper()
	for _, operator := range operators {
		fetchDocument(c, operator, func(s wire.Status) bool { return s.Transcripts.MissingCount == 0 }, "/v1/status")
	}
}

func (c *Cluster) waitForRetirement(operator int) {
	c.T.Helper()
	fetchDocument(c, operator, func(s wire.Status) bool { return s.Reason == wire.UnreadyRetired }, "/v1/status")
	c.WaitUntil(func() error {
		shares, _ := filepath.Glob(c.getDataPath(operator, "shares", "*"))
		keys, _ := filepath.Glob(filepath.Join(c.GetOperatorDirectory(operator), operatordir.ShareKeyName))
		if len(shares) > 0 || len(keys) > 0 && operator <= c.Network.OperatorCount() {
			return fmt.Errorf("the retired operator %d keeps %v %v", operator, shares, keys)
		}
		return nil
	})
}

// steadyLoad is a wallet that starts with only the network file, and submits without a pause at the cutoffs.
type steadyLoad struct {
	cluster *Cluster
	stop    context.CancelFunc
	senders sync.WaitGroup

	mutex    sync.Mutex
	payloads map[protocol.SubmissionID][]byte
	receipts []protocol.Receipt
}

func (c *Cluster) startSteadyLoad() *steadyLoad {
	ctx, stop := context.WithCancel(c.T.Context())
	l := &steadyLoad{cluster: c, stop: stop, payloads: map[protocol.SubmissionID][]byte{}}
	wallet := client.New(c.Network, client.Options{RetryTimeout: 3 * c.Network.RoundDuration})
	l.senders.Go(func() {
		for ticks := time.Tick(c.Network.RoundDuration / 12); ctx.Err() == nil; <-ticks {
			l.senders.Go(func() { l.submit(ctx, wallet) })
		}
	})
	c.T.Cleanup(func() {
		l.senders.Wait()
		wallet.Close()
	})
	return l
}

func (l *steadyLoad) submit(ctx context.Context, wallet *client.Client) {
	label, payload := wallet.GetOpenRound(), testnet.GeneratePayloads(1)[0]
	submissions, err := wallet.Encrypt(label, []protocol.Payload{payload}, l.cluster.IssuerKey)
	if err != nil {
		return
	}
	receipt, err := wallet.Submit(ctx, submissions[0])
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.payloads[submissions[0].ID(l.cluster.Network.ID)] = payload[:]; err == nil {
		l.receipts = append(l.receipts, *receipt)
	}
}

// finish ends the load. A new client with only the network file then verifies every round. Each receipt must be valid and
// published once, and every other submission must be published once or have an expiry proof. It returns the headers.
func (l *steadyLoad) finish() (headers []protocol.Header) {
	c := l.cluster
	c.T.Helper()
	l.stop()
	l.senders.Wait()
	auditor := client.New(c.Network, client.Options{})
	defer auditor.Close()
	publishedRounds := map[protocol.SubmissionID]uint64{}
	for round, lastRound := uint64(1), auditor.GetOpenRound()+1; round <= lastRound; round++ {
		header := cryptotest.Must(auditor.WaitForRound(c.NewContext(), round)).Header
		outputs, err := auditor.GetVerifiedOutputs(c.NewContext(), header)
		c.RequireSuccess(err)
		for _, id := range cryptotest.Must(auditor.GetInputIDs(c.NewContext(), header)) {
			isOutput := func(output client.Output) bool { return bytes.Equal(output.Payload, l.payloads[id]) }
			if publishedRounds[id] != 0 || !slices.ContainsFunc(outputs, isOutput) {
				c.T.Errorf("submission %s of round %d is repeated, or its payload is no output", id, round)
			}
			publishedRounds[id] = round
		}
		headers = append(headers, header)
	}
	for _, receipt := range l.receipts {
		if err := auditor.VerifyReceipt(&receipt); err != nil || publishedRounds[receipt.SubmissionID] == 0 {
			c.T.Errorf("submission %s has a receipt (error %v), and is in no round", receipt.SubmissionID, err)
		}
	}
	for id := range l.payloads {
		if publishedRounds[id] == 0 {
			if lookup, err := auditor.Lookup(c.NewContext(), id); err != nil || lookup.Status != wire.StatusExpired {
				c.T.Errorf("submission %s has the status %s (error %v), expected an expiry proof", id, lookup.Status, err)
			}
		}
	}
	c.T.Logf("%d rounds, %d submissions, %d receipts, %d published", len(headers), len(l.payloads), len(l.receipts), len(publishedRounds))
	return headers
}

// countWithInputs returns the number of distinct values of getID among the headers with inputs.
func countWithInputs(headers []protocol.Header, getID func(protocol.Header) protocol.Hash) int {
	ids := map[protocol.Hash]bool{}
	for _, header := range headers {
		if header.InputCount > 0 {
			ids[getID(header)] = true
		}
	}
	return len(ids)
}

func requireInputsInRosters(t *testing.T, headers []protocol.Header, expectedCount int) {
	t.Helper()
	if count := countWithInputs(headers, func(h protocol.Header) protocol.Hash { return h.RosterID }); count != expectedCount {
		t.Errorf("inputs under %d rosters, expected %d", count, expectedCount)
	}
}

// The first operator that is replaced is dead. The second is a running pool. With -extra-rotations, further
// rotations lie before, between and after the replacements.
func TestReplacementsUnderLoadAndFaults(t *testing.T) {
	c := newRotatingCluster(t, 5, protocol.MinEpochRoundCount, 2, 0, 0, 1, 0)
	c.StartWorkers(c.ListWorkers()...)
	c.StartOperators(1, 2, 3, 4, 5)
	load := c.startSteadyLoad()
	restart := func(operators ...int) {
		c.KillOperators(operators...)
		for _, operator := range operators {
			c.RequireSuccess(c.StartCommand(operator, c.NewCommand(operator)))
		}
	}
	faults := []func(){func() { restart(5) }, func() { restart(4, 5) }, func() {
		c.FindProcess(c.ListWorkers(4)[0]).Kill()
		c.StartWorkers(c.ListWorkers(4)...)
	}, func() {
		c.KillOperators(5)
		c.RequireSuccess(os.RemoveAll(c.getDataPath(5)))
		c.RequireSuccess(c.StartCommand(5, c.NewCommand(5)))
	}}
	label, rotatedCount := uint64(1), 0
	rotateKeys := func(totalCount int) {
		for ; rotatedCount < totalCount; rotatedCount++ {
			label = c.waitForHeader(2, func(h protocol.SignedHeader) bool { return h.NextKeyFirstLabel > label }).NextKeyFirstLabel
			c.sleepUntilCutoff(label-1, time.Duration(rotatedCount%3-1)*100*time.Millisecond)
			faults[rotatedCount%len(faults)]()
			c.waitForMembers(label, 2, 4, 5)
		}
	}
	extraCount := *extraRotationCount

	rotateKeys(extraCount / 3)
	c.KillOperators(3)
	c.RequireSuccess(os.RemoveAll(c.GetOperatorDirectory(3)))
	pooled := c.startNewcomer(2)
	c.proposeRoster([]int{1, 2, 4}, c.formatReplacement(3, pooled))
	label = c.waitForNextRoster(2)
	restart(pooled)
	c.sleepUntilCutoff(label-2, 0)
	c.KillOperators(5) // It misses the end of its roster, whose other operators have all restarted.
	c.waitForMembers(label, 1, 2, pooled, 4)
	c.StartOperators(5)
	c.waitForMembers(label+1, 1, 2, pooled, 4, 5)

	rotateKeys(2 * extraCount / 3)
	plain := c.startNewcomer(0)
	c.proposeRoster([]int{pooled, 4, 5}, c.formatReplacement(1, plain))
	label = c.waitForNextRoster(2)
	c.sleepUntilCutoff(label-1, 100*time.Millisecond)
	restart(4)
	c.waitForMembers(label+1, plain, 2, pooled, 4, 5)
	c.waitForRetirement(1)
	c.VerifyTranscriptAt(1, label-1)

	rotateKeys(extraCount)
	headers := load.finish()
	requireInputsInRosters(t, headers, 3)
	if count := countWithInputs(headers, func(h protocol.Header) protocol.Hash { return h.KeyID }); count < extraCount+3 {
		t.Errorf("inputs under %d keys, expected at least %d", count, extraCount+3)
	} else {
		t.Logf("inputs under %d keys", count)
	}
	for _, round := range []uint64{3, label - 1, label} { // A newcomer serves the manifests of earlier rosters.
		c.VerifyTranscriptAt(plain, round)
		c.VerifyTranscriptAt(pooled, round)
	}
}

// No operator stays, so the archive must come from those that have left. The roster then grows, and shrinks again.
func TestWholeRosterIsReplacedAndResized(t *testing.T) {
	c := newRotatingCluster(t, 3, 1000)
	c.StartOperators(1, 2, 3)
	load := c.startSteadyLoad()
	a, b, d := c.startNewcomer(0), c.startNewcomer(1), c.startNewcomer(0)
	extra, err := c.AddNewcomer(0)
	c.RequireSuccess(err)
	c.proposeRoster([]int{1, 2}, c.formatReplacement(1, a), c.formatReplacement(2, b), c.formatReplacement(3, d),
		"--add-operator", c.GetOperatorFilePath(extra))
	c.waitForStatusText(`is proposed, and needs all its operators`)
	c.WaitForLog("blockers=["+c.GetOperator(extra).Name+"]", a)
	c.RequireSuccess(c.StartCommand(extra, c.NewCommand(extra)))
	label := c.waitForNextRoster(1)
	c.waitForMembers(label+1, a, b, d, extra)
	for operator := 1; operator <= 3; operator++ {
		c.waitForRetirement(operator)
	}
	c.KillOperators(2, 3) // Operator 1 still serves its archive, and leads clients to the new roster.

	c.proposeRoster([]int{a, d, extra}, "--remove-operator", "1")
	label = c.waitForNextRoster(d)
	c.waitForMembers(label+1, b, d, extra)
	c.waitForRetirement(a)
	c.waitForStatusText(`3 of 3 operators are ready, and a quorum is 2`)
	load.stop()
	c.waitForArchives(b, d, extra)
	requireInputsInRosters(t, load.finish(), 3)
}

func TestLostStoreAfterRosterChangeAbstains(t *testing.T) {
	c := newRotatingCluster(t, 3, 1000)
	c.StartOperators(1, 2, 3)
	load := c.startSteadyLoad()
	newcomer := c.startNewcomer(0)
	c.proposeRoster([]int{1, 2}, c.formatReplacement(3, newcomer))
	label := c.waitForNextRoster(1)
	c.waitForMembers(label+1, 1, 2, newcomer)
	const abstention = "reason=abstaining"
	for _, operator := range []int{1, 2, newcomer} {
		if log := c.ReadLog(operator); bytes.Contains(log, []byte(abstention)) {
			t.Fatalf("operator %d has abstained with an intact store:\n%s", operator, log)
		}
	}
	removeAndRestart := func(operator int, paths ...string) {
		c.KillOperators(operator)
		for _, path := range paths {
			c.RequireSuccess(os.RemoveAll(filepath.Join(c.GetOperatorDirectory(operator), path)))
		}
		c.RequireSuccess(c.StartCommand(operator, c.NewCommand(operator)))
	}
	// The store shows that the file is missing. The operator fetches that, and has lost nothing.
	removeAndRestart(2, operatordir.RostersName)
	c.WaitForLog("rosters.json is missing or outdated", 2)
	c.waitForMembers(c.Client.GetOpenRound(), 2)
	if bytes.Contains(c.ReadLog(2), []byte(abstention)) {
		t.Error("operator 2 has abstained with an intact store")
	}
	// Without both, each starts as before the change.
	for _, operator := range []int{newcomer, 1} {
		removeAndRestart(operator, operatordir.RostersName, filepath.Join(operatordir.DataName, "state"))
		c.waitForMembers(c.Client.GetOpenRound(), operator)
		if log := c.ReadLog(operator); !bytes.Contains(log[bytes.LastIndex(log, []byte("the roster has changed")):], []byte(clustertest.LossMessage)) {
			t.Errorf("operator %d has resumed with a new store, and no loss:\n%s", operator, log)
		}
	}
	requireInputsInRosters(t, load.finish(), 2)
}
