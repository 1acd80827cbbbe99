package loadgen

import (
	"maps"
	"math"
	"slices"
	"time"
)

// Latency summarizes the times from the scheduled send to the verified answer, or to the
// final error. Each is rounded up to three significant digits. Copies are excluded.
type Latency struct {
	Count       int     `json:"count"`
	P50Seconds  float64 `json:"p50_seconds"`
	P90Seconds  float64 `json:"p90_seconds"`
	P99Seconds  float64 `json:"p99_seconds"`
	P999Seconds float64 `json:"p999_seconds"`
	MaxSeconds  float64 `json:"max_seconds"`
}

// histogram counts durations by their upper bound with three significant digits. The
// sum of two histograms is exactly the histogram of all their samples.
type histogram map[time.Duration]int

func (h *histogram) addSample(duration time.Duration) {
	unit := time.Microsecond
	for duration/unit >= 1000 {
		unit *= 10
	}
	addCount(h, (duration+unit-1)/unit*unit, 1)
}

// summarizeLatency returns the nearest-rank percentiles.
func (h histogram) summarizeLatency() (latency Latency) {
	for _, count := range h {
		latency.Count += count
	}
	bounds := slices.Sorted(maps.Keys(h))
	getQuantile := func(fraction float64) float64 {
		remainingCount := int(math.Ceil(fraction * float64(latency.Count)))
		for _, bound := range bounds {
			if remainingCount -= h[bound]; remainingCount <= 0 {
				return bound.Seconds()
			}
		}
		return 0
	}
	return Latency{latency.Count, getQuantile(0.5), getQuantile(0.9), getQuantile(0.99), getQuantile(0.999), getQuantile(1)}
}

// addCount allocates counts if it is nil.
func addCount[Counts ~map[Key]int, Key comparable](counts *Counts, key Key, count int) {
	if *counts == nil {
		*counts = Counts{}
	}
	(*counts)[key] += count
}

func addCounts[Counts ~map[Key]int, Key comparable](counts *Counts, added Counts) {
	for key, count := range added {
		addCount(counts, key, count)
	}
}
