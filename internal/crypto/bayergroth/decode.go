package bayergroth

import (
	"context"
	"fmt"
	"io"

	"petrel.example/petrel/internal/crypto/batch"
	"petrel.example/petrel/internal/crypto/group"
	"petrel.example/petrel/internal/platform/parallel"
)

// decodedProof is a proof in which every encoding is canonical.
type decodedProof struct {
	n              int
	pointEncodings []byte
	points         [pointCount]group.CompactPoint
	scalars        [scalarCount]group.Scalar
	vectors        [vectorCount][]group.Scalar
}

// decodeProof reads a proof with vectors of length n, in file order.
func decodeProof(ctx context.Context, source io.ReaderAt, n int) (*decodedProof, error) {
	header, err := new(batch.Buffer).Read(source, 0, vectorsOffset)
	if err != nil {
		return nil, fmt.Errorf("shuffle proof: %w", err)
	}
	proof := &decodedProof{n: n, pointEncodings: header[:scalarsOffset]}
	var points group.Matrix
	if points.Decode(proof.pointEncodings, 1) != nil {
		return nil, batch.ErrInvalidEncoding
	}
	points.Store(proof.points[:])
	if err := batch.DecodeScalars(proof.scalars[:], header[scalarsOffset:]); err != nil {
		return nil, err
	}
	for vector := range proof.vectors {
		proof.vectors[vector] = make([]group.Scalar, n)
		// One core takes the page faults. Workers that share a fresh page would all wait for it.
		clear(proof.vectors[vector])
	}
	const blockLength = 1024
	blockCount := parallel.CountBlocks(n, blockLength)
	return proof, batch.ForEachTask(ctx, vectorCount*blockCount, func(space *batch.Workspace, task int) error {
		vector, start := task/blockCount, task%blockCount*blockLength
		entries := proof.vectors[vector][start:min(start+blockLength, n)]
		data, err := space.Buffer.Read(source, locateEntry(vector, n, start), len(entries)*group.ScalarSize)
		if err != nil {
			return fmt.Errorf("shuffle proof: %w", err)
		}
		return batch.DecodeScalars(entries, data)
	})
}
