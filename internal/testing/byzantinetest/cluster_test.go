package byzantinetest

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"petrel.example/petrel/client"
	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/cascade"
	"petrel.example/petrel/internal/machine/cascade/recordlog"
	"petrel.example/petrel/internal/operator"
	"petrel.example/petrel/internal/operator/operatordir"
	"petrel.example/petrel/internal/platform/keyfile"
	"petrel.example/petrel/internal/platform/parallel"
	"petrel.example/petrel/internal/store"
	"petrel.example/petrel/internal/testing/clustertest"
	"petrel.example/petrel/internal/testing/sample"
	"petrel.example/petrel/internal/testing/testnet"
	"petrel.example/petrel/protocol"
)

const (
	operatorCount = 9
	// rowCount is the number of submissions that startCluster sends.
	rowCount = 12
	// waitTimeout is the deadline of P4.
	waitTimeout  = 180 * time.Second
	pollInterval = 50 * time.Millisecond
)

// The malicious operators lead views 0 to 3 of round 1 and views 0 to 2 of round 2.
var malicious, honest = []int{2, 3, 4, 5}, []int{1, 6, 7, 8, 9}

// clusterSlots gives each running cluster about three cores. With less, ticks and heartbeats
// take most of the CPU time, and honest operators are skipped for being slow.
var clusterSlots = make(chan struct{}, (runtime.GOMAXPROCS(0)+2)/3)

// TestMain sets up the scheduler as "petrel operator run" does. On a busy machine, workers with
// a nice value would otherwise hold every processor, and delay the heartbeats of honest operators.
func TestMain(m *testing.M) {
	parallel.AddProcessors()
	m.Run()
}

// cluster is nine running operators. They share a clock that only closeRound advances
// past a cutoff.
type cluster struct {
	*testing.T
	network     *testnet.Network
	client      *client.Client
	nodes       [operatorCount + 1]*node // By roster index.
	clockOffset atomic.Int64
	// inputs are the submissions of startCluster, and payloads their plaintexts.
	inputs   []*protocol.Submission
	payloads []protocol.Payload

	malicious, honest []int
	injectedRecords   []recordlog.Record
	injectedFiles     [][]byte
}

// startCluster returns a healthy cluster that has receipts for rowCount submissions with label 1.
func startCluster(t *testing.T) *cluster { return startClusterWith(t, malicious) }

// startClusterWith is startCluster with other malicious operators. Each of pooled has two workers.
func startClusterWith(t *testing.T, malicious []int, pooled ...int) *cluster {
	return startClusterIn(t, testnet.New, malicious, pooled...)
}

// startClusterIn is startClusterWith for a network that newNetwork creates.
func startClusterIn(
	t *testing.T, newNetwork func(int, ...func(*protocol.NetworkProposal)) *testnet.Network, malicious []int,
	pooled ...int,
) *cluster {
	sample.SkipUnlessSelected(t)
	if len(pooled) == 0 { // A round with several ranges needs all cores.
		t.Parallel()
	}
	clusterSlots <- struct{}{}
	t.Cleanup(func() { <-clusterSlots })
	c := &cluster{T: t, malicious: malicious}
	c.honest = slices.DeleteFunc(testnet.ListOperators(operatorCount), func(index int) bool { return slices.Contains(malicious, index) })
	basePort := clustertest.ReservePorts(t)
	formatAddress := func(offset int) string { return fmt.Sprintf("127.0.0.1:%d", basePort+offset) }
	c.network = newNetwork(operatorCount, func(proposal *protocol.NetworkProposal) {
		proposal.RoundDuration, proposal.MaxMessageDelay, proposal.ReleaseDelay = time.Hour, 250*time.Millisecond, 500*time.Millisecond
		proposal.MaxRoundSize = 10 * largeRowCount
		for i := range proposal.Operators {
			proposal.Operators[i].APIURL = "http://" + formatAddress(1+i)
			proposal.Operators[i].PeerAddress = formatAddress(1 + i + operatorCount)
		}
	})

	c.createNodes(pooled)
	var operators sync.WaitGroup
	path := t.TempDir()
	t.Cleanup(operators.Wait)
	for _, member := range c.network.Operators {
		directory := &operatordir.Directory{
			Path:        fmt.Sprintf("%s/%d", path, member.Index),
			Config:      operatordir.Config{APIListen: formatAddress(member.Index), PeerListen: member.PeerAddress, AdminListen: "127.0.0.1:0"},
			IdentityKey: c.network.IdentityKeys[member.Index-1],
		}
		c.requireNoError(os.Mkdir(directory.Path, 0o700))
		if offset := slices.Index(pooled, member.Index); offset >= 0 {
			first := 2*operatorCount + 1 + 3*offset
			c.startPool(member.Index, directory, formatAddress(first), formatAddress(first+1), formatAddress(first+2))
		}
		started := c.createOperator(member.Index, directory)
		operators.Go(func() {
			if err := started.Run(t.Context()); err != nil {
				t.Errorf("operator %d: %v", member.Index, err)
			}
		})
	}
	c.client = client.New(c.network.Network, client.Options{PreferredEntries: c.honest})
	context.AfterFunc(t.Context(), c.client.Close)
	c.waitForEach(testnet.ListOperators(operatorCount), "healthy connections to all peers", c.isConnected)
	c.payloads = testnet.GeneratePayloads(rowCount)
	c.inputs = c.submitPayloads(c.payloads)
	return c
}

func (c *cluster) createNodes(pooled []int) {
	all := map[int]*node{}
	for index := 1; index <= operatorCount; index++ {
		all[index] = &node{isPool: slices.Contains(pooled, index)}
	}
	for index, n := range all {
		c.nodes[index], n.peers = n, maps.Clone(all)
		delete(n.peers, index)
	}
}

// createOperator writes the files that key generation leaves in directory.
func (c *cluster) createOperator(index int, directory *operatordir.Directory) *operator.Operator {
	c.requireNoError(store.Create(directory.GetPath(operatordir.DataName)))
	c.requireNoError(keyfile.Create(directory.GetPath(operatordir.ShareKeyName), keyfile.Share, c.network.ShareKeys[index-1].Bytes(), ""))
	c.requireNoError(os.WriteFile(directory.GetPath(operatordir.NetworkName), c.network.Encode(), 0o644))
	c.nodes[index].dataPath = directory.GetPath(operatordir.DataName)
	created, err := operator.New(operator.Options{
		Directory:         directory,
		Logger:            c.newLogger(index),
		GetTime:           func() time.Time { return time.Now().Add(time.Duration(c.clockOffset.Load())) },
		WrapSender:        c.nodes[index].wrapSender,
		MaxCachedRowCount: largeRowCount - 1,
		Cascade:           cascade.Options{MinRelayedRowCount: largeRowCount},
		WrapOutput:        c.nodes[index].wrapOutput,
		WrapFileServer:    c.nodes[index].wrapFileServer,
	})
	c.requireNoError(err)
	return created
}

// newLogger fails the test if an honest operator logs a failed job. That makes
// the operator unready and delays its other jobs, so no peer may cause it.
func (c *cluster) newLogger(index int) *slog.Logger {
	checkMessage := func(_ []string, attribute slog.Attr) slog.Attr {
		if attribute.Equal(slog.String(slog.MessageKey, "cascade job failed")) && slices.Contains(c.honest, index) &&
			!c.nodes[index].hasLostWorker.Load() {
			c.Errorf("a job of the honest operator %d has failed", index)
		}
		return attribute
	}
	return slog.New(slog.NewTextHandler(c.Output(), &slog.HandlerOptions{Level: slog.LevelWarn, ReplaceAttr: checkMessage})).With("self", index)
}

func (c *cluster) requireNoError(err error) {
	c.Helper()
	if err != nil {
		c.Fatal(err)
	}
}

// waitUntil fails the test unless isDone returns true within waitTimeout.
func (c *cluster) waitUntil(description string, isDone func() bool) {
	c.Helper()
	for deadline := time.Now().Add(waitTimeout); !isDone(); time.Sleep(pollInterval) {
		if time.Now().After(deadline) {
			c.Fatalf("timeout after %v: expected %s; operator %d has status %+v", waitTimeout, description, c.honest[0], c.getStatus(c.honest[0]))
		}
	}
}

func (c *cluster) waitForEach(operators []int, description string, isDone func(index int) bool) {
	c.Helper()
	for _, index := range operators {
		c.waitUntil(fmt.Sprintf("%s at operator %d", description, index), func() bool { return isDone(index) })
	}
}

// getStatus returns the zero value if the operator does not answer.
func (c *cluster) getStatus(index int) wire.Status {
	if status, err := c.client.GetOperator(index).GetStatus(c.Context()); err == nil {
		return *status
	}
	return wire.Status{}
}

func (c *cluster) isConnected(index int) bool {
	status := c.getStatus(index)
	for _, peer := range status.Peers {
		if !peer.IsHeard || peer.IsSuspected {
			return false
		}
	}
	return status.State == wire.StateReady
}

// submitPayloads obtains a receipt with label 1 for each payload.
func (c *cluster) submitPayloads(payloads []protocol.Payload) []*protocol.Submission {
	submissions := c.network.EncryptPayloads(1, payloads)
	for _, result := range c.client.SubmitAll(c.Context(), submissions) {
		c.requireNoError(result.Err)
	}
	return submissions
}

// closeRound advances every clock to the cutoff of round.
func (c *cluster) closeRound(round uint64) {
	c.clockOffset.Store(int64(time.Until(c.network.Cutoff(round))))
}

func (c *cluster) setMaliciousBehaviour(newBehaviour func(index int) behaviour) {
	for _, index := range c.malicious {
		c.nodes[index].setBehaviour(newBehaviour(index))
	}
}

// setRewriter passes each later message of operators through rewrite, which may be nil.
func (c *cluster) setRewriter(operators []int, rewrite func(machine.Message) machine.Message) {
	for _, index := range operators {
		c.nodes[index].setBehaviour(behaviour{rewriteMessage: rewrite})
	}
}
