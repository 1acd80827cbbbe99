package simulation

import (
	"cmp"
	"flag"
	"os"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"testing"

	"petrel.example/petrel/internal/testing/simulator"
)

const (
	defaultSeedCount, supermajoritySeedCount, anyTimingSeedCount = 2000, 108, 48
	shortSeedDivisor                                             = 20
	// minCoveringSeedCount seeds of all fault models exercise everything that Coverage counts.
	minCoveringSeedCount = 100
	maxReportedFailures  = 10
)

var (
	firstSeed = flag.Uint64("first-seed", 0, "first seed of TestSeeds and TestSearch")
	seedCount = flag.Int("seed-count", 0, "number of seeds of TestSeeds, TestRotationSeeds and TestLiarsAtAnyTiming (default by test)")
)

func TestMain(m *testing.M) {
	flag.BoolVar(&simulator.PrintsEvents, "print-events", false, "print faults and timeline events")
	debug.SetGCPercent(800) // The live heap is a few megabytes, so the default would collect constantly.
	os.Exit(m.Run())
}

func TestSeeds(t *testing.T) {
	runSeedsOnBothRosters(t, defaultSeedCount, supermajoritySeedCount, simulator.RunSeed)
}

func TestRotationSeeds(t *testing.T) { runSeedsOnBothRosters(t, 40, 5, simulator.RunRotationSeed) }

func TestRosterSeeds(t *testing.T) { runSeedsOnBothRosters(t, 30, 3, simulator.RunRosterSeed) }

func TestLiarsAtAnyTiming(t *testing.T) {
	runSeeds(t, anyTimingSeedCount, simulator.Supermajority, simulator.RunSeedAtAnyTiming)
}

// The faults of TestLiarsAtAnyTiming would prove nothing if five of nine resisted them too.
func TestLiarsAtAnyTimingForkMajority(t *testing.T) {
	for seed := range uint64(anyTimingSeedCount) {
		if simulator.RunSeedAtAnyTiming(simulator.Majority, seed).Coverage["forks"] > 0 {
			return
		}
	}
	t.Errorf("none of %d seeds forks", anyTimingSeedCount)
}

type seedRunner = func(simulator.Roster, uint64) simulator.SeedResult

func runSeedsOnBothRosters(t *testing.T, majorityCount, supermajorityCount int, runSeed seedRunner) {
	t.Run("majority", func(t *testing.T) { runSeeds(t, majorityCount, simulator.Majority, runSeed) })
	t.Run("supermajority", func(t *testing.T) { runSeeds(t, supermajorityCount, simulator.Supermajority, runSeed) })
}

func runSeeds(t *testing.T, defaultCount int, roster simulator.Roster, runSeed seedRunner) {
	count := cmp.Or(*seedCount, defaultCount)
	if testing.Short() {
		count = cmp.Or(*seedCount, defaultCount/shortSeedDivisor)
	}
	var failureCount atomic.Int64
	var mutex sync.Mutex
	total := simulator.Coverage{}
	simulator.RunInParallel(count, func(offset int) {
		if failureCount.Load() >= maxReportedFailures {
			return
		}
		result := runSeed(roster, *firstSeed+uint64(offset))
		if result.Err != nil {
			failureCount.Add(1)
			t.Error(result.Err)
		}
		mutex.Lock()
		defer mutex.Unlock()
		for name, seen := range result.Coverage {
			total[name] += seen
		}
	})
	t.Logf("%d seeds: %v", count, total)
	for name, seen := range total {
		if seen == 0 && count >= minCoveringSeedCount && failureCount.Load() == 0 {
			t.Errorf("%d seeds cover no %s", count, name)
		}
	}
}

func TestSeedReplaysExactly(t *testing.T) {
	simulator.RunInParallel(simulator.FaultModelCount, func(seed int) {
		first := simulator.RunSeed(simulator.Majority, uint64(seed))
		second := simulator.RunSeed(simulator.Majority, uint64(seed))
		if first.Checksum != second.Checksum || first.Duration != second.Duration {
			t.Errorf("seed %d: checksum %08x at %v, then %08x at %v",
				seed, first.Checksum, first.Duration, second.Checksum, second.Duration)
		}
	})
}
