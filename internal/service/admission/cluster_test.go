package admission

import (
	"context"
	"io/fs"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/intake"
	"petrel.example/petrel/internal/operator/api"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/internal/service/batchstore"
	"petrel.example/petrel/internal/store"
	"petrel.example/petrel/internal/testing/testnet"
	"petrel.example/petrel/protocol"
)

// codeReceipt is the expected code of a result with a receipt.
const codeReceipt wire.Code = ""

// node is a Service with a real store and intake machine.
type node struct {
	*Service
	*store.Store
	freeBytes    atomic.Uint64
	writtenBytes atomic.Uint64 // In the files of unpublished rounds.
	health       atomic.Pointer[Health]
	evidence     chan roundrecord.Evidence
	// steps run on the machine's goroutine.
	steps chan func(*intake.Machine)
	stop  func()
}

func (n *node) GetFreeBytes(reservedBytes uint64) (uint64, error) {
	return n.freeBytes.Load() + min(n.writtenBytes.Load(), reservedBytes), nil
}

// runStep calls step on the machine's goroutine and waits for its effects.
func (n *node) runStep(step func(*intake.Machine)) {
	for _, next := range []func(*intake.Machine){step, (*intake.Machine).Tick} {
		isDone := make(chan struct{})
		n.steps <- func(m *intake.Machine) { next(m); close(isDone) }
		<-isDone
	}
}

// cluster connects nodes in memory. Its clock moves only when a test sets it.
type cluster struct {
	t           testing.TB
	network     *testnet.Network
	directories []string
	nodes       []atomic.Pointer[node] // Indexed by operator. Nil while stopped.
	elapsed     atomic.Int64
	// skippedUptime is added to the monotonic clock of every machine.
	skippedUptime atomic.Int64
	// linkDelay is the time that a message or a frame takes.
	linkDelay atomic.Int64
	// areRoundsReadable makes every round an empty one that is in the archive.
	areRoundsReadable atomic.Bool
	// dropsMessages applies to the messages of the machines, and not to frames.
	dropsMessages    atomic.Bool
	workerReplyCount atomic.Int64
}

func newCluster(t testing.TB, operatorCount int, options ...func(*protocol.NetworkProposal)) *cluster {
	c := &cluster{t: t, network: testnet.New(operatorCount, options...), nodes: make([]atomic.Pointer[node], operatorCount+1)}
	for range operatorCount + 1 {
		c.directories = append(c.directories, t.TempDir())
	}
	for operator := 1; operator <= operatorCount; operator++ {
		c.startNode(operator)
	}
	return c
}

func (c *cluster) getNode(operator int) *node { return c.nodes[operator].Load() }

func (c *cluster) getTime() time.Time {
	return c.network.GenesisTime.Add(time.Duration(c.elapsed.Load()))
}

func (c *cluster) readRound(uint64) (PublishedRound, error) {
	if !c.areRoundsReadable.Load() {
		return PublishedRound{}, fs.ErrNotExist
	}
	return PublishedRound{}, nil
}

func (c *cluster) requireNoError(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}

func (c *cluster) startNode(self int) {
	n := &node{steps: make(chan func(*intake.Machine), 1<<16), evidence: make(chan roundrecord.Evidence, 16)}
	n.freeBytes.Store(1 << 40)
	n.health.Store(&Health{HasQuorum: true})
	var err error
	n.Store, err = store.Open(c.directories[self], store.Options{})
	c.requireNoError(err)
	env := &machine.Env{
		Self: self, Network: c.network.Network, Keys: c.network.GetKeys(self),
		Configuration: protocol.NewConfiguration(c.network.Network), ConfiguredLabel: 20,
	}
	m := intake.New(env)
	c.requireNoError(n.Load(m.Restore))
	bodies, err := batchstore.NewLocator(n.Store)
	c.requireNoError(err)
	n.Service, err = New(Config{
		Self: self, Network: c.network.Network, Signer: env.Keys, Store: n, Bodies: bodies, GetTime: c.getTime,
		Deliver: func(result machine.Result) { n.steps <- func(m *intake.Machine) { m.HandleResult(result) } },
		SendFrame: func(recipient int, frame []byte, _ bool) {
			if peer := c.getNode(recipient); peer != nil {
				c.runAfterLinkDelay(func() { peer.ReceiveFrame(self, frame) })
			}
		},
		WouldDropReply:    func(int, protocol.Hash) bool { return false },
		WaitForSync:       func() { n.runStep(func(*intake.Machine) {}) },
		GetHealth:         func() Health { return *n.health.Load() },
		GetClientKey:      func(context.Context) string { return "" },
		GetReplyExtension: api.GetReplyExtension,
		GetFilter:         func() Filter { return openFilter{n.Service} },
		Logger:            slog.New(slog.DiscardHandler),
		ReadRound:         c.readRound,
		ReportEvidence:    func(evidence roundrecord.Evidence, _ []byte) { n.evidence <- evidence },
	})
	c.requireNoError(err)
	n.workers.Go(func() { c.runMachine(n, env, m) })
	n.stop = sync.OnceFunc(func() {
		c.nodes[self].Store(nil)
		n.Service.Close()
		c.requireNoError(n.Store.Close())
	})
	c.t.Cleanup(n.stop)
	n.runStep((*intake.Machine).Tick)
	c.nodes[self].Store(n)
}

func (c *cluster) restartNode(self int) {
	c.getNode(self).stop()
	c.startNode(self)
}

func (c *cluster) runAfterLinkDelay(deliver func()) {
	if delay := time.Duration(c.linkDelay.Load()); delay > 0 {
		time.AfterFunc(delay, deliver)
	} else {
		deliver()
	}
}

func (c *cluster) runMachine(n *node, env *machine.Env, m *intake.Machine) {
	start, ticks := time.Now(), time.Tick(10*time.Millisecond)
	for {
		step := (*intake.Machine).Tick
		select {
		case step = <-n.steps:
		case <-ticks:
		case <-n.ctx.Done():
			return
		}
		env.Wall, env.Uptime = c.getTime(), time.Since(start)+time.Duration(c.skippedUptime.Load())
		env.Monotonic = env.Uptime
		step(m)
		m.Tick()
		effects := env.TakeEffects()
		if err := n.Apply(effects.Writes); err != nil {
			c.t.Error(err)
		}
		for _, job := range effects.Jobs {
			n.Start(job)
		}
		if c.dropsMessages.Load() {
			continue
		}
		for _, envelope := range effects.Messages {
			for index := range c.nodes {
				if peer := c.getNode(index); peer != nil && peer != n && (envelope.Recipient == index || envelope.Recipient == machine.AllPeers) {
					c.runAfterLinkDelay(func() { peer.steps <- func(m *intake.Machine) { m.HandleMessage(env.Self, envelope.Message) } })
				}
			}
		}
	}
}

func encodeAll(submissions []*protocol.Submission) [][]byte {
	return slices.Collect(slices.Chunk(roundrecord.JoinSubmissions(submissions), protocol.SubmissionSize))
}

// submitAll submits to operator, verifies every receipt and counts the results by code.
func (c *cluster) submitAll(ctx context.Context, operator int, submissions []*protocol.Submission) map[wire.Code]int {
	return c.countResults(submissions, c.getNode(operator).Submit(ctx, encodeAll(submissions)))
}

func (c *cluster) countResults(submissions []*protocol.Submission, results []wire.SubmitResult) map[wire.Code]int {
	counts := map[wire.Code]int{}
	verifier := protocol.NewCachingVerifier(c.network)
	for i, result := range results {
		if problem := result.Problem; problem != nil {
			counts[problem.Code]++
			if result.Receipt != nil || problem.Code.IsRetryable() != (problem.RetryAfterSeconds > 0) {
				c.t.Errorf("inconsistent refusal %+v", problem)
			}
		} else if err := result.Receipt.Verify(verifier); err != nil || result.Receipt.SubmissionID != submissions[i].ID(c.network.ID) {
			c.t.Errorf("result %d has a wrong receipt: %v", i, err)
		} else {
			counts[codeReceipt]++
		}
	}
	return counts
}

func (c *cluster) checkSubmit(operator int, expected wire.Code, submissions ...*protocol.Submission) {
	c.t.Helper()
	if counts := c.submitAll(c.t.Context(), operator, submissions); counts[expected] != len(submissions) {
		c.t.Errorf("operator %d returned %v, expected %d of %q", operator, counts, len(submissions), expected)
	}
}

func (c *cluster) countBatched(operator int, label uint64) (count int) {
	c.getNode(operator).runStep(func(m *intake.Machine) { count = m.GetSubmissionCount(label) })
	return count
}

func (c *cluster) waitUntil(description string, isMet func() bool) {
	c.t.Helper()
	ticks, timeout := time.Tick(time.Millisecond), time.After(time.Minute)
	for !isMet() {
		select {
		case <-ticks:
		case <-timeout:
			c.t.Fatalf("timeout waiting until %s", description)
		}
	}
}
