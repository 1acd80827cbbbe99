package simulator

import (
	"fmt"
	"testing"
	"time"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/cascade"
	"petrel.example/petrel/internal/machine/cascade/job"
	"petrel.example/petrel/internal/machine/cascade/timeline"
)

// This file bounds the work and the time that a round of the cascade takes.

// alternateShufflers have positions 2, 4, 6 and 8 in the ring of round 1.
var alternateShufflers = newSet(3, 5, 7, 9)

// startRound returns a network whose round 1 has rowCount rows.
func startRound(t *testing.T, rowCount int) *world {
	w := startScenario(t, 1)
	w.updateLinks(allOperators, allOperators, func(l *link) { l.delay = 40 * time.Millisecond })
	// Without round trip times, jitter cannot reorder the ring.
	w.filterMessage = func(message machine.Message) bool { _, ok := message.(cascade.ClockOffsets); return !ok }
	for range rowCount {
		w.submitForReceipt(1)
	}
	t.Cleanup(func() { t.Log("ended", w.now-w.getCutoff(1), "after cutoff") })
	return w
}

func TestHealthyRoundRepeatsNoWork(t *testing.T) {
	t.Parallel()
	w := startRound(t, operatorCount)
	type operatorJob struct {
		operator int
		name     string
	}
	jobCounts := map[operatorJob]int{}
	w.observeJob = func(n *node, spec machine.Job) {
		key := operatorJob{n.index, fmt.Sprintf("%T", spec)}
		if fetch, ok := spec.(job.Fetch); ok {
			key.name = fmt.Sprintf("%+v", fetch.File)
			w.expect(jobCounts[key] == 0, "operator %d fetches %s twice", n.index, key.name)
		}
		jobCounts[key]++
	}
	w.waitForPublication(allOperators, 1)
	for _, n := range w.nodes {
		// Each slice has one spare share.
		for name, expected := range map[string]int{"OpenInput": 1, "Shuffle": 1, "Prove": 1, "VerifyChain": 1, "AddProof": operatorCount,
			"EncryptShare": quorum + 1, "CreateShare": 0, "CombineSlice": 1, "SortOutputs": 1} {
			actual := jobCounts[operatorJob{n.index, "job." + name}]
			w.expect(actual == expected, "operator %d started %d %s jobs, expected %d", n.index, actual, name, expected)
		}
	}
}

func TestFourShufflersCrashOneAfterAnother(t *testing.T) {
	t.Parallel()
	// A victim crashes once it knows the stage that is this many positions before its own.
	for name, distance := range map[string]int{"before the list": 1, "before the proof": 0} {
		t.Run(name, func(t *testing.T) {
			w := startRound(t, operatorCount)
			w.observeEvent = func(n *node, event machine.Event) {
				if alternateShufflers.Contains(n.index) && event.Name == timeline.EventShuffled && event.Operator == n.index-distance {
					w.schedule(0, n.crash)
				}
			}
			w.expectPublicationWithin(allOperators&^alternateShufflers, 1, 13*time.Second)
			w.expectShufflers(1, allOperators&^alternateShufflers)
		})
	}
}

func TestCrashSpoilsEachOfFourCompleteChains(t *testing.T) {
	t.Parallel()
	w, victims := startRound(t, operatorCount), firstLeaders
	w.observeJob = func(n *node, spec machine.Job) {
		if prove, ok := spec.(job.Prove); ok && prove.Position == 1 && victims.Contains(n.index) {
			w.schedule(0, n.crash)
		}
	}
	w.expectPublicationWithin(allOperators&^victims, 1, 20*time.Second)
	w.expectShufflers(1, allOperators&^victims)
}

func TestResponsiveFaultyOperatorsCostBoundedTime(t *testing.T) {
	t.Parallel()
	useTactic := func(tactic mixTactic) (attack strategy) {
		attack.mixPercents[tactic] = 100
		return attack
	}
	for name, test := range map[string]struct {
		attack           strategy
		members, skipped machine.OperatorSet
		rowCount         int
		limit            time.Duration
	}{
		"four make no list":                     {useTactic(withholdStage), alternateShufflers, alternateShufflers, 9, 25 * time.Second},
		"four make no proof":                    {useTactic(withholdProof), alternateShufflers, alternateShufflers, 9, 25 * time.Second},
		"four serve no bytes":                   {strategy{deniedDownloads: allOperators}, alternateShufflers, alternateShufflers, 3, 25 * time.Second},
		"four serve no bytes of a relayed list": {strategy{deniedDownloads: allOperators}, alternateShufflers, alternateShufflers, 9, 25 * time.Second},
		"one invalid shuffle":                   {useTactic(tagColumn), newSet(5), newSet(5), 9, 10 * time.Second},
		"one invalid share":                     {useTactic(sendInvalidShare), newSet(5), 0, 9, 6 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			w := startRound(t, test.rowCount)
			w.coalition.members, w.coalition.strategy = test.members, test.attack
			w.expectPublicationWithin(w.getHonest(), 1, test.limit)
			w.expectShufflers(1, allOperators&^test.skipped)
		})
	}
}
