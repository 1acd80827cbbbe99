package cascade

import (
	"slices"
	"testing"
	"time"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/testing/testnet"
)

var (
	allOperators  = testnet.ListOperators(9)
	oddOperators  = []int{1, 3, 5, 7, 9}
	evenOperators = []int{2, 4, 6, 8}
)

func TestHealthyRoundHasNineShufflesAndNoRepeatedWork(t *testing.T) {
	c := newCluster(t)
	c.decideInput()
	c.expectShufflers(5*time.Second, allOperators, allOperators)
	sentShareCounts := make([]int, 10)
	for _, n := range c.nodes {
		actual := []int{countJobs[Shuffle](n), countJobs[AbsorbProof](n), countJobs[VerifyChain](n), countJobs[CreateShare](n), countJobs[Combine](n)}
		if expected := []int{1, 9, 1, 1, 1}; !slices.Equal(actual, expected) {
			t.Errorf("operator %d: job counts %v, expected %v", n.env.Self, actual, expected)
		}
		for _, share := range n.combined.Shares {
			sentShareCounts[share.Operator]++
		}
	}
	if slices.Max(sentShareCounts) != 5 {
		t.Errorf("shares are used unevenly: %v", sentShareCounts[1:])
	}
}

func TestEvenlyOverloadedClusterSkipsNobody(t *testing.T) {
	c := newCluster(t)
	c.getDuration = func(int, machine.Job) time.Duration { return 8 * time.Second }
	c.decideInput()
	c.expectShufflers(150*time.Second, allOperators, allOperators)
}

func TestFourOperatorsDieOneAfterAnother(t *testing.T) {
	for name, delay := range map[string]time.Duration{"before the list": 0, "before the proof": jobDuration + 100*time.Millisecond} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			c.decideInput()
			for _, operator := range evenOperators {
				n := c.nodes[operator-1]
				c.runUntil(time.Minute, func() bool { return countJobs[Shuffle](n) > 0 })
				n.scheduleStep(delay, func() { c.stopOperator(operator) })
			}
			c.expectShufflers(13*time.Second, oddOperators, oddOperators)
		})
	}
}

func TestFourOperatorsStallWhileAlive(t *testing.T) {
	stallJob := func(isStalled func(machine.Job) bool) func(*cluster) {
		return func(c *cluster) {
			c.getDuration = func(operator int, job machine.Job) time.Duration {
				if operator%2 == 0 && isStalled(job) {
					return never
				}
				return jobDuration
			}
		}
	}
	for name, injectFault := range map[string]func(*cluster){
		"no list":  stallJob(func(job machine.Job) bool { _, ok := job.(Shuffle); return ok }),
		"no proof": stallJob(func(job machine.Job) bool { _, ok := job.(ListReady); return ok }),
		"no bytes": func(c *cluster) { c.slowSenders = 0b010101010 },
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			injectFault(c)
			c.decideInput()
			c.expectShufflers(25*time.Second, oddOperators, oddOperators)
		})
	}
}

func TestSkippedOperatorIsAskedAgainToReachQuorum(t *testing.T) {
	c := newCluster(t)
	for _, operator := range evenOperators {
		c.stopOperator(operator)
	}
	c.getDuration = func(operator int, job machine.Job) time.Duration {
		if _, ok := job.(Shuffle); ok && operator == 3 {
			return 10 * time.Second
		}
		return jobDuration
	}
	c.decideInput()
	c.expectShufflers(30*time.Second, oddOperators, []int{1, 5, 7, 9, 3})
}

func TestInvalidShuffleIsLeftOut(t *testing.T) {
	c := newCluster(t)
	c.badProver = 4
	c.decideInput()
	honest := []int{1, 2, 3, 5, 6, 7, 8, 9}
	c.expectShufflers(10*time.Second, honest, honest)
}

func TestInvalidShareIsReplaced(t *testing.T) {
	c := newCluster(t)
	c.badSharer = 4
	c.decideInput()
	c.expectShufflers(6*time.Second, allOperators, allOperators)
}

func TestOnlyOldestRoundRuns(t *testing.T) {
	n := newCluster(t).nodes[0]
	for number := range uint64(50) {
		n.Decide(number+1, inputRoot, testRowCount, 1)
	}
	n.jobs = n.env.TakeEffects().Jobs
	if actual := countJobs[OpenInput](n); actual != 1 {
		t.Errorf("%d of 50 overdue rounds were opened, expected 1", actual)
	}
}
