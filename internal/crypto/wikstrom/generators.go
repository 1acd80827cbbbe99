package wikstrom

import (
	"context"
	"crypto/sha512"
	"encoding/binary"
	"slices"
	"sync"

	"petrel.example/petrel/internal/crypto/batch"
	"petrel.example/petrel/internal/crypto/group"
)

const rowGeneratorDomain = "petrel/v1/generator/row"

// generatorStep is the number of generators derived in one hold of the lock, so
// that a large request neither delays a small one nor loses its work when cancelled.
const generatorStep = 32 * ChunkRowCount

// chainGenerator is H. Nobody knows its logarithm, or that of any H_i.
var chainGenerator = batch.HashToPoint("petrel/v1/generator/chain")

// rowGenerators caches H_0, H_1, ... for the process. Entries never change.
var rowGenerators struct {
	mutex  sync.Mutex
	points []group.CompactPoint
}

// GrowGenerators extends the process-wide generator cache to rowCount rows
// ahead of time, at 64 bytes a row. It is optional.
func GrowGenerators(ctx context.Context, rowCount int) error {
	_, err := getRowGenerators(ctx, rowCount)
	return err
}

// getRowGenerators returns H_0 to H_rowCount-1.
func getRowGenerators(ctx context.Context, rowCount int) ([]group.CompactPoint, error) {
	for {
		points, err := extendRowGenerators(ctx, rowCount)
		if err != nil {
			return nil, err
		}
		if len(points) >= rowCount {
			return points[:rowCount], nil
		}
	}
}

// extendRowGenerators takes one step toward rowCount and returns the cache.
func extendRowGenerators(ctx context.Context, rowCount int) ([]group.CompactPoint, error) {
	rowGenerators.mutex.Lock()
	defer rowGenerators.mutex.Unlock()
	first := len(rowGenerators.points)
	if first >= rowCount {
		return rowGenerators.points, nil
	}
	count := min(rowCount-first, generatorStep)
	points := slices.Grow(rowGenerators.points, rowCount-first)[:first+count]
	err := forEachChunk(ctx, count, func(space *workspace, start, end int) error {
		digests := space.buffer.Resize((end - start) * sha512.Size)[:0]
		input := make([]byte, len(rowGeneratorDomain)+8)
		copy(input, rowGeneratorDomain)
		for i := first + start; i < first+end; i++ {
			binary.BigEndian.PutUint64(input[len(rowGeneratorDomain):], uint64(i))
			digest := sha512.Sum512(input)
			digests = append(digests, digest[:]...)
		}
		space.points.SetUniformBytes(digests, 1)
		space.points.Store(points[first+start : first+end])
		return nil
	})
	if err != nil {
		return nil, err
	}
	rowGenerators.points = points
	return points, nil
}
