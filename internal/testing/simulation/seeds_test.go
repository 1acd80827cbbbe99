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
	defaultSeedCount, shortSeedCount = 2000, 100
	maxReportedFailures              = 10
)

var (
	firstSeed = flag.Uint64("first-seed", 0, "first seed of TestSeeds and TestSearch")
	seedCount = flag.Int("seed-count", 0, "number of seeds of TestSeeds (default 2000, or 100 with -short)")
)

func TestMain(m *testing.M) {
	flag.BoolVar(&simulator.PrintsEvents, "print-events", false, "print faults and timeline events")
	debug.SetGCPercent(800) // The live heap is a few megabytes, so the default would collect constantly.
	os.Exit(m.Run())
}

func TestSeeds(t *testing.T) {
	count := cmp.Or(*seedCount, defaultSeedCount)
	if testing.Short() {
		count = cmp.Or(*seedCount, shortSeedCount)
	}
	var failureCount atomic.Int64
	var mutex sync.Mutex
	total := simulator.Coverage{}
	simulator.RunInParallel(count, func(offset int) {
		if failureCount.Load() >= maxReportedFailures {
			return
		}
		result := simulator.RunSeed(*firstSeed + uint64(offset))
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
		if seen == 0 && count >= shortSeedCount && failureCount.Load() == 0 {
			t.Errorf("%d seeds cover no %s", count, name)
		}
	}
}

func TestSeedReplaysExactly(t *testing.T) {
	simulator.RunInParallel(simulator.FaultModelCount, func(seed int) {
		first, second := simulator.RunSeed(uint64(seed)), simulator.RunSeed(uint64(seed))
		if first.Checksum != second.Checksum || first.Duration != second.Duration {
			t.Errorf("seed %d: checksum %08x at %v, then %08x at %v",
				seed, first.Checksum, first.Duration, second.Checksum, second.Duration)
		}
	})
}
