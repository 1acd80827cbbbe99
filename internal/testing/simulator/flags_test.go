package simulator

import "flag"

var (
	firstSeed = flag.Uint64("first-seed", 0, "first seed of the tests that run several")
	seedCount = flag.Uint64("seed-count", 0, "least number of seeds of those tests")
)

func init() { flag.BoolVar(&PrintsEvents, "print-events", false, "print faults and timeline events") }
