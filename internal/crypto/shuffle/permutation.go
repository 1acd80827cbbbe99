package shuffle

import (
	"context"
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"math/bits"
	"math/rand/v2"

	"petrel.example/petrel/internal/platform/parallel"
)

const (
	maxBucketCount = 256
	// permutationBlockRowCount is the number of rows in one task, and about the size of a bucket.
	permutationBlockRowCount = 1 << 14
)

// derivePermutation expands seed to a uniform permutation, which does not depend on the number of cores.
// It is the Rao-Sandelius method: each row joins an independent, uniform bucket, and each bucket gets a
// Fisher-Yates shuffle. Unlike one such shuffle of all rows, that runs on all cores and within their caches.
func derivePermutation(ctx context.Context, seed *[32]byte, rowCount, blockRowCount int) ([]uint32, error) {
	key, _ := aes.NewCipher(seed[:]) // It fails only for another key size.
	blockCount := parallel.CountBlocks(rowCount, blockRowCount)
	bucketCount := min(maxBucketCount, 1<<bits.Len(uint(blockCount-1)))
	// cursors has the number of rows of each block in each bucket, and then the index for the next of them.
	cursors, permutation := make([][maxBucketCount]uint32, blockCount), make([]uint32, rowCount)
	defer clear(cursors)
	forEachRow := func(visit func(cursor *uint32, row int)) error {
		return parallel.ForBlocks(ctx, rowCount, blockRowCount, func(_, start, end int) error {
			buckets := make([]byte, end-start)
			defer clear(buckets)
			newKeyStream(key, start/blockRowCount).XORKeyStream(buckets, buckets)
			blockCursors := &cursors[start/blockRowCount]
			for i, bucket := range buckets {
				visit(&blockCursors[int(bucket)&(bucketCount-1)], start+i)
			}
			return nil
		})
	}
	if err := forEachRow(func(count *uint32, _ int) { *count++ }); err != nil {
		return nil, err
	}
	bounds := make([]uint32, bucketCount+1)
	for bucket := range bucketCount {
		index := bounds[bucket]
		for block := range cursors {
			cursors[block][bucket], index = index, index+cursors[block][bucket]
		}
		bounds[bucket+1] = index
	}
	err := forEachRow(func(index *uint32, row int) {
		permutation[*index] = uint32(row)
		*index++
	})
	if err != nil {
		return nil, err
	}
	return permutation, parallel.For(ctx, bucketCount, func(_, bucket int) error {
		source := &streamSource{stream: newKeyStream(key, blockCount+bucket)}
		defer clear(source.buffer[:])
		random, rows := rand.New(source), permutation[bounds[bucket]:bounds[bucket+1]]
		for i := range rows {
			j := random.Uint64N(uint64(i + 1))
			rows[i], rows[j] = rows[j], rows[i]
		}
		return nil
	})
}

// newKeyStream returns one of 2^64 disjoint key streams.
func newKeyStream(key cipher.Block, index int) cipher.Stream {
	var counter [aes.BlockSize]byte
	binary.BigEndian.PutUint64(counter[:], uint64(index))
	return cipher.NewCTR(key, counter[:])
}

// streamSource is a key stream as a buffered source for math/rand/v2.
type streamSource struct {
	stream cipher.Stream
	buffer [4096]byte
	unread []byte
}

func (s *streamSource) Uint64() uint64 {
	if len(s.unread) == 0 {
		s.unread = s.buffer[:]
		clear(s.unread)
		s.stream.XORKeyStream(s.unread, s.unread)
	}
	value := binary.LittleEndian.Uint64(s.unread)
	s.unread = s.unread[8:]
	return value
}
