// Package pooltest runs the ranges of a computation in one process, for tests.
package pooltest

import (
	"context"

	"petrel.example/petrel/internal/crypto/partition"
	"petrel.example/petrel/internal/pool"
)

// RunParts calls run concurrently for each range of ranges, as one job, and returns each result or the first error.
// Unlike partition.New, the caller may give a small list several ranges.
func RunParts[Result any](ctx context.Context, ranges partition.Partition, run func(context.Context, partition.Part) (Result, error)) ([]Result, error) {
	endpoints := make([]pool.Endpoint, ranges.CountRanges())
	for index := range endpoints {
		endpoints[index].Weight = 1
	}
	_, workers := pool.NewLocalLayouts(ctx, endpoints...)
	parts := make([]partition.Part, len(workers))
	for index, layout := range workers {
		parts[index] = pool.NewMailbox(layout).NewPart(1, ranges)
	}
	return pool.RunTasks(ctx, len(parts), func(ctx context.Context, index int) (Result, error) { return run(ctx, parts[index]) })
}
