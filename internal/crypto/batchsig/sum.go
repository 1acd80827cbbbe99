package batchsig

import (
	"errors"

	"filippo.io/edwards25519"

	"petrel.example/petrel/internal/crypto/group"
)

var errInvalidPoint = errors.New("point is not on the curve")

// minBulkPointCount is the number of points from which package group is faster than the library.
var minBulkPointCount = map[string]int{"avx512": 8, "avx2": 12, "portable": 128}[group.GetKernelName()]

// varTimeSumWeighted returns Σ weights[i]·R_i for the encoded points R_i, or an error if one is not on the curve.
func varTimeSumWeighted(weights []*edwards25519.Scalar, encodings []byte) (*edwards25519.Point, error) {
	if len(weights) >= minBulkPointCount {
		return varTimeSumInBulk(weights, encodings)
	}
	points := make([]*edwards25519.Point, len(weights))
	for i := range points {
		var err error
		if points[i], err = new(edwards25519.Point).SetBytes(encodings[i*group.PointSize:][:group.PointSize]); err != nil {
			return nil, errInvalidPoint
		}
	}
	return edwards25519.NewIdentityPoint().VarTimeMultiScalarMult(weights, points), nil
}

func varTimeSumInBulk(weights []*edwards25519.Scalar, encodings []byte) (*edwards25519.Point, error) {
	scalars := make([]group.Scalar, len(weights))
	for i, weight := range weights {
		_, _ = scalars[i].SetCanonicalBytes(weight.Bytes()) // Both types have the same order.
	}
	sum, isValid := group.VarTimeSumEdwardsPoints(encodings, scalars)
	if !isValid {
		return nil, errInvalidPoint
	}
	return new(edwards25519.Point).SetBytes(sum[:])
}
