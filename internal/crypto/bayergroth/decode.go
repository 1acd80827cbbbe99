package bayergroth

import (
	"context"
	"fmt"
	"io"

	"petrel.example/petrel/internal/crypto/batch"
	"petrel.example/petrel/internal/crypto/group"
	"petrel.example/petrel/internal/platform/parallel"
)

// decodedProof is what one range reads of a proof. Every encoding in it is canonical.
type decodedProof struct {
	span
	pointEncodings []byte
	points         [pointCount]group.CompactPoint
	scalars        [scalarCount]group.Scalar
	vectors        [vectorCount][]group.Scalar // vF and vQ also have the first entry of the next range.
}

// decodeProof reads the points, the scalars and the entries s of a proof, in file order.
func decodeProof(ctx context.Context, source io.ReaderAt, s span) (*decodedProof, error) {
	header, err := new(batch.Buffer).Read(source, 0, vectorsOffset)
	if err != nil {
		return nil, fmt.Errorf("shuffle proof: %w", err)
	}
	proof := &decodedProof{span: s, pointEncodings: header[:scalarsOffset]}
	var points group.Matrix
	if points.Decode(proof.pointEncodings, 1) != nil {
		return nil, batch.ErrInvalidEncoding
	}
	points.Store(proof.points[:])
	if err := batch.DecodeScalars(proof.scalars[:], header[scalarsOffset:]); err != nil {
		return nil, err
	}
	for vector := range proof.vectors {
		length := s.length
		if !s.isLast() && (vector == vectorFactors || vector == vectorPrefixes) {
			length++
		}
		proof.vectors[vector] = make([]group.Scalar, length)
		// One core takes the page faults. Workers that share a fresh page would all wait for it.
		clear(proof.vectors[vector])
	}
	const readLength = 1024
	blockCount := parallel.CountBlocks(len(proof.vectors[vectorFactors]), readLength)
	return proof, batch.ForEachTask(ctx, vectorCount*blockCount, func(space *batch.Workspace, task int) error {
		vector, start := task/blockCount, task%blockCount*readLength
		entries := proof.vectors[vector][start:min(start+readLength, len(proof.vectors[vector]))]
		if len(entries) == 0 {
			return nil
		}
		data, err := space.Buffer.Read(source, locateEntry(vector, s.n, s.Start+start), len(entries)*group.ScalarSize)
		if err != nil {
			return fmt.Errorf("shuffle proof: %w", err)
		}
		return batch.DecodeScalars(entries, data)
	})
}
