package simulator

import (
	"flag"
	"os"
	"runtime/debug"
	"testing"
)

var (
	firstSeed = flag.Uint64("first-seed", 0, "first seed of the tests that run several")
	seedCount = flag.Uint64("seed-count", 0, "least number of seeds of those tests")
)

func TestMain(m *testing.M) {
	flag.BoolVar(&PrintsEvents, "print-events", false, "print faults and timeline events")
	debug.SetGCPercent(800) // The live heap is a few megabytes, so the default would collect constantly.
	os.Exit(m.Run())
}

// countSeeds returns the number of seeds for a test whose default is defaultCount. With -short, a quarter of them run.
func countSeeds(defaultCount uint64) uint64 {
	if testing.Short() {
		defaultCount = (defaultCount + 3) / 4
	}
	return max(*seedCount, defaultCount)
}

// skipIfShort is for the tests that simulate the whole publicationDeadline.
func skipIfShort(t *testing.T) {
	if testing.Short() {
		t.Skip("runs only without -short")
	}
}
