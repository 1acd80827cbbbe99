package faulttest

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"testing"
	"time"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/machine/agreement"
	"petrel.example/petrel/internal/machine/cascade/timeline"
	"petrel.example/petrel/internal/machine/publish"
)

// waitForEvent waits until one of operators has logged event for round.
func (c *Cluster) waitForEvent(round uint64, event string, operators ...int) {
	c.T.Helper()
	c.WaitForLog(fmt.Sprintf("round=%d event=%s ", round, event), operators...)
}

// getShuffler returns the operator at position, from 1, in a cascade in roster order that skips nobody.
func getShuffler(round uint64, position int) int {
	return agreement.GetLeader(round, uint64(position-1), OperatorCount)
}

func TestFourKilled(t *testing.T) {
	t.Parallel()
	for name, waitForInstant := range map[string]func(c *Cluster, links *proxies, round uint64){
		"before cutoff": func(*Cluster, *proxies, uint64) {},
		"in mid-cascade": func(c *Cluster, links *proxies, round uint64) {
			// The third list is announced, and is lost with its only holder.
			third := getShuffler(round, 3)
			links.setLinks(linkBlocked, func(f flow) bool { return f.isBulk && f.sender == third && f.dialler != third })
			c.waitForEvent(round, timeline.EventShuffled, third)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newParallelCluster(t)
			defer c.checkFailureMargin()
			links := c.startProxies()
			load := c.startUnderLoad()
			submission := c.obtainReceipt(1)
			round := submission.Label()
			killed := []int{getShuffler(round, 2), getShuffler(round, 3), getShuffler(round, 4), getShuffler(round, 7)}
			waitForInstant(c, links, round)
			c.KillOperators(killed...)

			survivors := listOthers(killed...)
			c.VerifyTranscript(survivors[0], round)
			if shufflers := c.WaitForRound(survivors[0], round).Shufflers; len(shufflers) < 5 {
				t.Errorf("round %d has shufflers %v, expected at least 5", round, shufflers)
			}
			c.checkShufflers(c.waitForMixedRound(survivors[0]), survivors)
			load.Finish(recordReceipts(submission))
		})
	}
}

func TestFiveKilled(t *testing.T) {
	c := newParallelCluster(t)
	defer c.checkFailureMargin()
	load := c.startUnderLoad()
	submission := c.obtainReceipt(9)
	c.KillOperators(5, 6, 7, 8, 9)
	c.checkNoQuorum(1, 2, 3, 4)
	c.sleepUntilCutoff(submission.Label()+1, 0)
	c.checkRefusal(c.getPath(1, "/v1/rounds/%d", submission.Label()), http.StatusNotFound, wire.CodeNotFound)

	// With only four peers, recovery takes 30 s, which leaves a backlog of 15 rounds or more.
	c.StartOperators(7)
	c.checkShufflers(c.WaitForRound(1, submission.Label()), []int{1, 2, 3, 4, 7})
	c.waitForMixedRound(7)
	load.Finish(recordReceipts(submission))
}

func TestRestartsAtRandomInstants(t *testing.T) {
	c := newParallelCluster(t)
	defer c.checkFailureMargin()
	load := c.startUnderLoad()
	random := rand.New(rand.NewPCG(1, 1))
	// No restart waits for readiness, so some kills interrupt a recovery.
	for range 24 {
		time.Sleep(time.Duration(random.Int64N(int64(c.Network.RoundDuration * 3 / 4))))
		for _, offset := range random.Perm(OperatorCount)[:1+random.IntN(4)] {
			c.KillOperators(offset + 1)
			c.RequireSuccess(c.StartCommand(offset+1, c.NewCommand(offset+1)))
		}
	}
	c.WaitForReadiness(allOperators...)
	c.waitForFullCascade()
	for i, round := range load.Finish().Rounds {
		c.VerifyTranscript(i%OperatorCount+1, round.Round)
	}
	c.checkNoLoss(allOperators...)
}

func TestAllRestartTogether(t *testing.T) {
	c := newParallelCluster(t)
	defer c.checkFailureMargin()
	load := c.startUnderLoad()
	var submissions []trackedSubmission
	for _, event := range []string{"", timeline.EventInputOpened, timeline.EventGateOpened, publish.EventHeaderCertified} {
		submission := c.obtainReceipt(1)
		if submissions = append(submissions, submission); event != "" {
			c.waitForEvent(submission.Label(), event, allOperators...)
		}
		c.KillOperators(allOperators...)
		c.StartOperators(allOperators...)
		c.VerifyTranscript(1, submission.Label())
	}
	c.waitForFullCascade()
	load.Finish(recordReceipts(submissions...))
	c.checkNoLoss(allOperators...)
}

func TestBacklogDrainsInOrder(t *testing.T) {
	c := newParallelCluster(t)
	defer c.checkFailureMargin()
	links := c.startProxies()
	load := c.startUnderLoad()
	// Intake and agreement go on, while no list can reach another operator.
	links.setLinks(linkBlocked, func(f flow) bool { return f.isBulk })
	first := c.obtainReceipt(1)
	c.sleepUntilCutoff(first.Label()+5, 0)
	last := c.obtainReceipt(2)
	c.checkRefusal(c.getPath(1, "/v1/rounds/%d", first.Label()), http.StatusNotFound, wire.CodeNotFound)
	links.healLinks()
	c.waitForFullCascade()
	load.Finish(recordReceipts(first, last))
}
