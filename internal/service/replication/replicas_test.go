package replication

import (
	"maps"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"petrel.example/petrel/internal/service/archive"
)

func TestRarestRoundsAreRepairedFirst(t *testing.T) {
	peers := survey{inventories: map[int]inventory{
		1: {Held: []roundRange{{1, 6}}},
		2: {Held: []roundRange{{1, 1}, {3, 6}}},
		3: {Held: []roundRange{{1, 1}, {4, 6}}},
	}}
	queue := newRepairQueue()
	for round := range uint64(6) {
		queue.addRound(round + 1)
	}
	copies := newReplicaCounts(inventory{FirstRetainedRound: 1}, 6, peers, 5)
	if rounds, expected := queue.listDueRounds(copies, 6), []uint64{6, 2, 3, 5, 4, 1}; !slices.Equal(rounds, expected) {
		t.Errorf("order %v, expected %v", rounds, expected)
	}
}

func TestReplicaCountsMatchACountOfEachRound(t *testing.T) {
	const latestRound, quorum = 12, 3
	rapid.Check(t, func(t *rapid.T) {
		inventories := map[int]inventory{}
		var copyCounts, retainerCounts [latestRound + 1]int
		for operator := range 5 {
			missingRounds := rapid.MapOf(rapid.Uint64Range(1, latestRound), rapid.Just(true)).Draw(t, "missing")
			retainedCount := rapid.Uint64Range(1, latestRound).Draw(t, "retained")
			inventories[operator] = buildInventory(&archive.Contents{LatestRound: latestRound, FirstRetainedRound: latestRound - retainedCount + 1, MissingRounds: archive.NewRoundSet(slices.Collect(maps.Keys(missingRounds))...)})
			for round := latestRound - retainedCount + 1; round <= latestRound; round++ {
				if retainerCounts[round]++; !missingRounds[round] {
					copyCounts[round]++
				}
			}
		}
		own := inventories[0]
		delete(inventories, 0)
		copies := newReplicaCounts(own, latestRound, survey{inventories: inventories, lastRound: latestRound}, quorum)
		var expectedCount uint64
		for round := own.FirstRetainedRound; round <= latestRound; round++ {
			if count := copies.findSegment(round).countCopies(); count != copyCounts[round] {
				t.Fatalf("round %d has %d copies, expected %d", round, count, copyCounts[round])
			} else if count > 0 && count < min(quorum, retainerCounts[round]) {
				expectedCount++
			}
		}
		if copies.status.UnderReplicatedCount != expectedCount {
			t.Fatalf("status %+v, expected %d under-replicated rounds", copies.status, expectedCount)
		}
	})
}
