package batchsig

import (
	"math/bits"

	"filippo.io/edwards25519"
)

// minBucketPointCount is the number of points from which Pippenger's bucket method
// is faster than the library's, which builds a table for each point.
const minBucketPointCount = 128

// varTimeSumWeighted returns Σ weights[i]·points[i], for weights of at most weightSize bytes.
func varTimeSumWeighted(weights []*edwards25519.Scalar, points []*edwards25519.Point) *edwards25519.Point {
	if len(points) < minBucketPointCount {
		return edwards25519.NewIdentityPoint().VarTimeMultiScalarMult(weights, points)
	}
	encodings := make([][32]byte, len(weights))
	for i, weight := range weights {
		encodings[i] = [32]byte(weight.Bytes())
	}
	// A window of at most eight bits lies within two bytes.
	width := min(bits.Len(uint(len(points)))-3, 8)
	identity, sum := edwards25519.NewIdentityPoint(), edwards25519.NewIdentityPoint()
	buckets := make([]edwards25519.Point, 1<<width)
	for bit := (8*weightSize - 1) / width * width; bit >= 0; bit -= width {
		for range width {
			sum.Double(sum)
		}
		for digit := range buckets {
			buckets[digit].Set(identity)
		}
		for i, point := range points {
			digit := (int(encodings[i][bit/8]) | int(encodings[i][bit/8+1])<<8) >> (bit % 8) % len(buckets)
			buckets[digit].Add(&buckets[digit], point)
		}
		// Bucket d is in d of the suffix sums.
		suffixSum := edwards25519.NewIdentityPoint()
		for digit := len(buckets) - 1; digit > 0; digit-- {
			sum.Add(sum, suffixSum.Add(suffixSum, &buckets[digit]))
		}
	}
	return sum
}
