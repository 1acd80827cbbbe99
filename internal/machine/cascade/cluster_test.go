package cascade

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"sort"
	"sync"
	"testing"
	"time"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/testing/testnet"
	"petrel.example/petrel/protocol"
)

const (
	testRound    = 1
	testRowCount = 60_000
	messageDelay = 40 * time.Millisecond
	jobDuration  = 200 * time.Millisecond
	never        = 24 * time.Hour
)

var (
	getNetwork = sync.OnceValue(func() *testnet.Network { return testnet.New(9) })
	inputRoot  = protocol.Hash{1}
	inputList  = protocol.Hash{2}
	outputRoot = protocol.Hash{3}
)

// cluster runs nine cascades in virtual time. Each job takes the time that getDuration gives.
type cluster struct {
	t           *testing.T
	now         time.Duration
	events      []event
	nodes       []*node
	getDuration func(operator int, job machine.Job) time.Duration
	slowSenders machine.OperatorSet // No file arrives from them.
	badProver   int
	badSharer   int
}

type event struct {
	at  time.Duration
	run func()
}

type node struct {
	*Cascade
	cluster   *cluster
	isStopped bool
	stoppedAt time.Duration
	fetches   []Fetch
	jobs      []machine.Job
	combined  Combine
}

func newCluster(t *testing.T) *cluster {
	c := &cluster{t: t, getDuration: func(int, machine.Job) time.Duration { return jobDuration }}
	for _, index := range testnet.ListOperators(9) {
		env := &machine.Env{Self: index, Network: getNetwork().Network, Keys: getNetwork().GetKeys(index)}
		c.nodes = append(c.nodes, &node{Cascade: New(env, c), cluster: c})
	}
	return c
}

func (c *cluster) IsSuspected(operator int) bool {
	n := c.nodes[operator-1]
	return n.isStopped && c.now-n.stoppedAt > 1500*time.Millisecond
}

func (c *cluster) stopOperator(operator int) {
	c.nodes[operator-1].isStopped, c.nodes[operator-1].stoppedAt = true, c.now
}

func (c *cluster) decideInput() {
	for _, n := range c.nodes {
		n.scheduleStep(0, func() { n.Decide(testRound, inputRoot, testRowCount, 1); n.Release(testRound) })
	}
}

// runUntil advances virtual time until condition holds, and fails the test at deadline.
func (c *cluster) runUntil(deadline time.Duration, condition func() bool) {
	c.t.Helper()
	for !condition() {
		if c.now += 10 * time.Millisecond; c.now > deadline {
			c.t.Fatalf("condition does not hold after %v", deadline)
		}
		for _, n := range c.nodes {
			n.scheduleStep(0, func() { n.Tick(); n.advanceFetches() })
		}
		for len(c.events) > 0 && c.events[0].at <= c.now {
			next := c.events[0]
			c.events = c.events[1:]
			next.run()
		}
	}
}

func (c *cluster) expectShufflers(deadline time.Duration, observers, expected []int) {
	c.t.Helper()
	for _, observer := range observers {
		n := c.nodes[observer-1]
		c.runUntil(deadline, func() bool { _, ok := n.GetOutput(testRound); return ok })
		var actual []int
		for _, shuffle := range n.combined.Chain {
			actual = append(actual, shuffle.Stage.Operator)
		}
		if !slices.Equal(actual, expected) {
			c.t.Errorf("operator %d decrypted the chain %v, expected %v", observer, actual, expected)
		}
	}
	c.t.Logf("decrypted after %v", c.now)
}

func (n *node) scheduleStep(delay time.Duration, step func()) {
	c := n.cluster
	index := sort.Search(len(c.events), func(i int) bool { return c.events[i].at > c.now+delay })
	c.events = slices.Insert(c.events, index, event{c.now + delay, func() {
		if n.isStopped {
			return
		}
		n.env.Uptime = c.now
		step()
		effects := n.env.TakeEffects()
		for _, envelope := range effects.Messages {
			for _, peer := range c.nodes {
				if peer != n && (envelope.Recipient == machine.AllPeers || envelope.Recipient == peer.env.Self) {
					peer.scheduleStep(messageDelay, func() { peer.HandleMessage(n.env.Self, envelope.Message) })
				}
			}
		}
		for _, job := range effects.Jobs {
			n.startJob(job)
		}
	}})
}

func (n *node) deliverResult(delay time.Duration, result machine.Result) {
	n.scheduleStep(delay, func() { n.HandleResult(result) })
}

func (n *node) startJob(job machine.Job) {
	c := n.cluster
	n.jobs = append(n.jobs, job)
	duration := c.getDuration(n.env.Self, job)
	newHash := func(kind string) protocol.Hash { return sha256.Sum256(fmt.Append(nil, n.env.Self, kind, len(n.jobs))) }
	switch job := job.(type) {
	case OpenInput:
		n.deliverResult(0, Done{job.Task, inputList, duration})
	case Cancel:
		n.fetches = slices.DeleteFunc(n.fetches, func(f Fetch) bool { return f.Task == job.Task })
	case Fetch:
		n.startJob(Cancel{job.Task})
		n.fetches = append(n.fetches, job)
	case Shuffle:
		n.deliverResult(duration, ListReady{job.Task, newHash("list")})
		n.deliverResult(duration+c.getDuration(n.env.Self, ListReady{}), Done{Task: job.Task, Hash: newHash("proof")})
	case AbsorbProof:
		n.deliverResult(duration, Done{Task: job.Task})
	case VerifyChain:
		if n.rounds[0].stagesByID[job.Last.Stage.ID()].shufflers.Contains(c.badProver) {
			n.deliverResult(duration, Rejected{job.Task, c.badProver})
		} else {
			n.deliverResult(duration, Done{Task: job.Task})
		}
	case CreateShare:
		n.deliverResult(duration, Done{Task: job.Task, Hash: newHash("share")})
	case Combine:
		if n.combined = job; slices.ContainsFunc(job.Shares, func(s protocol.ShareV1) bool { return s.Operator == c.badSharer }) {
			n.deliverResult(duration, Rejected{job.Task, c.badSharer})
		} else {
			n.finishCombine(job, duration)
		}
	}
}

func (n *node) finishCombine(job Combine, duration time.Duration) {
	if slices.ContainsFunc(job.Shares, func(s protocol.ShareV1) bool { return !n.rounds[0].isHeld(File{ShareFile, s.RowCount, s.File}) }) {
		n.scheduleStep(jobDuration, func() { n.finishCombine(job, duration) })
	} else {
		n.deliverResult(duration, Done{Task: job.Task, Hash: outputRoot})
	}
}

// advanceFetches completes each fetch that has a working source with the whole file.
func (n *node) advanceFetches() {
	n.fetches = slices.DeleteFunc(n.fetches, func(fetch Fetch) bool {
		hasSource := slices.ContainsFunc(fetch.Sources, func(peer int) bool {
			source := n.cluster.nodes[peer-1]
			return !source.isStopped && !n.cluster.slowSenders.Contains(peer) && source.rounds[0].isHeld(fetch.File)
		})
		if hasSource {
			n.deliverResult(messageDelay, Done{Task: fetch.Task})
		}
		return hasSource
	})
}

func countJobs[Job any](n *node) (count int) {
	for _, job := range n.jobs {
		if _, ok := job.(Job); ok {
			count++
		}
	}
	return count
}
