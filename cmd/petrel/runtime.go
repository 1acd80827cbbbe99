package main

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"petrel.example/petrel/internal/platform/parallel"
)

// An operator's heap is mostly pointer-free buffers, so a collection costs less than the page
// faults of a larger heap. Garbage may reach maxGarbageSize, within these percentages of the live heap.
const (
	minGCPercent, maxGCPercent = 8, 30
	maxGarbageSize             = 256 << 20
)

// A small heap may have minGarbageSize of garbage, up to smallHeapGCPercent. It would otherwise
// be collected dozens of times a second at the start of a burst, which delays receipts.
const (
	smallHeapGCPercent = 400
	minGarbageSize     = 64 << 20
	// A collection costs time for each byte that it scans, as in the stacks of thousands of requests.
	garbagePerScannedByte = 8
)

// tuneRuntime sets up the scheduler and the garbage collector of an operator.
func tuneRuntime(ctx context.Context) {
	// Under a cgroup's CPU limit, more threads would spend each period's quota early,
	// and the kernel would then stop all of them, also those that serve I/O.
	if hasCPULimit := os.Getenv("GOMAXPROCS") == "" && runtime.GOMAXPROCS(0) < runtime.NumCPU(); !hasCPULimit {
		parallel.AddProcessors()
	}
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(maxGCPercent)
		go adjustGCPercent(ctx)
	}
}

func adjustGCPercent(ctx context.Context) {
	sizes, percent := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/total:bytes"}}, maxGCPercent
	for ticks := time.Tick(200 * time.Millisecond); ctx.Err() == nil; <-ticks {
		metrics.Read(sizes)
		if target := chooseGCPercent(sizes[0].Value.Uint64(), sizes[1].Value.Uint64()); target != percent {
			percent = target
			debug.SetGCPercent(percent)
		}
	}
}

func chooseGCPercent(liveSize, scannedSize uint64) int {
	getPercent := func(garbageSize uint64) int { return int(100 * garbageSize / (1 + liveSize)) }
	floorSize := min(max(minGarbageSize, garbagePerScannedByte*scannedSize), maxGarbageSize)
	return max(minGCPercent, min(getPercent(maxGarbageSize), maxGCPercent), min(getPercent(floorSize), smallHeapGCPercent))
}
