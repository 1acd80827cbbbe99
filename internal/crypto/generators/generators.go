// Package generators derives the points H, H_0, H_1, ... of Pedersen commitments
// from a hash, so that nobody knows a relation between them.
package generators

import (
	"context"
	"crypto/sha512"
	"encoding/binary"
	"slices"
	"sync"

	"petrel.example/petrel/internal/crypto/batch"
	"petrel.example/petrel/internal/crypto/group"
)

const vectorDomain = "petrel/v1/generator/row"

// extensionCount is the number of generators derived in one hold of the lock, so
// that a large request neither delays a small one nor loses its work when cancelled.
const extensionCount = 64 * group.BlockPointCount

// H is the generator that has no index. It must not be modified.
var H = batch.HashToPoint("petrel/v1/generator/chain")

// cache holds H_0, H_1, ... for the process. Entries never change.
var cache struct {
	mutex  sync.Mutex
	points []group.CompactPoint
}

// GetVector returns H_0 to H_count-1, which must not be modified. The process
// keeps them, at 64 bytes each.
func GetVector(ctx context.Context, count int) ([]group.CompactPoint, error) {
	for {
		points, err := extendCache(ctx, count)
		if err != nil {
			return nil, err
		}
		if len(points) >= count {
			return points[:count], nil
		}
	}
}

// extendCache takes one step toward count generators and returns the cache.
func extendCache(ctx context.Context, count int) ([]group.CompactPoint, error) {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	first := len(cache.points)
	if first >= count {
		return cache.points, nil
	}
	addedCount := min(count-first, extensionCount)
	points := slices.Grow(cache.points, count-first)[:first+addedCount]
	err := batch.ForEachBlock(ctx, addedCount, func(space *batch.Workspace, start, end int) error {
		digests := space.Buffer.Resize((end - start) * sha512.Size)[:0]
		input := make([]byte, len(vectorDomain)+8)
		copy(input, vectorDomain)
		for i := first + start; i < first+end; i++ {
			binary.BigEndian.PutUint64(input[len(vectorDomain):], uint64(i))
			digest := sha512.Sum512(input)
			digests = append(digests, digest[:]...)
		}
		space.Points.SetUniformBytes(digests, 1)
		space.Points.Store(points[first+start : first+end])
		return nil
	})
	if err != nil {
		return nil, err
	}
	cache.points = points
	return points, nil
}
