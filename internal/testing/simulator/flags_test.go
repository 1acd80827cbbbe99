package simulator

import (
	"flag"
	"testing"
)

var (
	firstSeed = flag.Uint64("first-seed", 0, "first seed of the tests that run several")
	seedCount = flag.Uint64("seed-count", 0, "least number of seeds of those tests")
)

func init() { flag.BoolVar(&PrintsEvents, "print-events", false, "print faults and timeline events") }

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
