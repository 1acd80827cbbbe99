// Package bayergroth implements the Bayer-Groth argument that one list of ElGamal
// ciphertexts is a shuffle of another: C'_i = C_π(i) + ρ_i·(G, Y).
//
// It follows algorithms 8.11 to 8.26 of Swiss Post's "Cryptographic Primitives of
// the Swiss Post Voting System", version 1.2.0, with two differences. All
// challenges come from one running hash, and the zero, single value product and
// multi-exponentiation arguments all commit before any of them is challenged.
//
// Both lists are padded with identity rows to m·n rows, where m is 8. Row n·i + j
// is entry j of vector i. Com(v; r) is r·H + Σ v_j·H_j. docs/spec-shuffle.md defines the
// proof, in the notation that the comments here use.
//
// The prover and the verifier run on the ranges of package partition. A range holds only
// its own entries of each vector, and numbers them from 0.
package bayergroth

import (
	"petrel.example/petrel/internal/crypto/fiatshamir"
	"petrel.example/petrel/internal/crypto/group"
	"petrel.example/petrel/internal/crypto/partition"
	"petrel.example/petrel/internal/platform/extent"
)

const (
	// m is the number of vectors into which a list is split.
	m = partition.VectorCount
	// ColumnCount is the number of points in a ciphertext.
	ColumnCount = 2
)

// Ciphertext is an ElGamal ciphertext (A, B).
type Ciphertext = [ColumnCount]*group.Point

// Statement is the public input of a proof.
type Statement struct {
	// Transcript must already bind both lists and the context of the proof.
	// Prove and Verify append to it, so it serves one call.
	Transcript *fiatshamir.State
	// Key is Y.
	Key *group.Point
	// Part is the caller's range. Its RowCount is the length of each list without padding, at least 1.
	Part partition.Part
	// Step is the prefix of the steps of all exchanges.
	Step string
}

// span is the entries that one range has of each vector.
type span struct {
	partition.Interval
	n      int
	length int // The number of entries.
}

func newSpan(part partition.Part) span {
	entries := part.GetEntries(part.Index)
	return span{Interval: entries, n: partition.GetVectorLength(part.RowCount), length: entries.GetLength()}
}

func (s span) isFirst() bool { return s.Start == 0 }
func (s span) isLast() bool  { return s.End == s.n }

// A proof is a sequence of points, then of scalars, then of vectors of n scalars.
// These are the indices of its points.
const (
	// Message 1.
	pointPermutation = 0 // cA_i, for i in [0, m)
	// Message 2.
	pointPowers = pointPermutation + m // cB_i, for i in [0, m)
	// Message 3.
	pointProduct         = pointPowers + m  // cP
	pointPartialProducts = pointProduct + 1 // cH_i, for i in [0, m)
	// Message 4.
	pointZeroLeftNonce  = pointPartialProducts + m     // cL
	pointZeroRightNonce = pointZeroLeftNonce + 1       // cR
	pointZeroDiagonals  = pointZeroRightNonce + 1      // cZ_k, for k in [0, 2m]
	pointFactorNonce    = pointZeroDiagonals + 2*m + 1 // cd
	pointConstantTerms  = pointFactorNonce + 1         // cδ
	pointLinearTerms    = pointConstantTerms + 1       // cΔ
	pointExponentNonce  = pointLinearTerms + 1         // cN
	pointMasks          = pointExponentNonce + 1       // cM_k, for k in [0, 2m)
	pointDiagonals      = pointMasks + 2*m             // E_k, for k in [0, 2m), each A and then B
	pointCount          = pointDiagonals + 2*m*ColumnCount
)

// Indices of the scalars of a proof.
const (
	scalarZeroLeftBlind     = iota // rL
	scalarZeroRightBlind           // rR
	scalarZeroDiagonalBlind        // rZ
	scalarFactorBlind              // rF
	scalarPrefixBlind              // rQ
	scalarExponentBlind            // rE
	scalarMask                     // β
	scalarMaskBlind                // rM
	scalarRandomizer               // τ
	scalarCount
)

// Indices of the vectors of a proof.
const (
	vectorZeroLeft  = iota // vL
	vectorZeroRight        // vR
	vectorFactors          // vF
	vectorPrefixes         // vQ
	vectorExponents        // vE
	vectorCount
)

// Byte offsets in a proof.
const (
	scalarsOffset = pointCount * group.PointSize
	vectorsOffset = scalarsOffset + scalarCount*group.ScalarSize
)

// locateEntry returns the byte offset of entry j of a vector of length n.
func locateEntry(vector, n, j int) int64 {
	return vectorsOffset + (int64(vector)*int64(n)+int64(j))*group.ScalarSize
}

// GetProofSize returns the exact size in bytes of a proof for rowCount rows.
func GetProofSize(rowCount int) int64 {
	return locateEntry(vectorCount, partition.GetVectorLength(rowCount), 0)
}

// LocateProof returns the bytes of a proof that belong to the range at index: its entries of
// each vector and, in range 0, the points and scalars.
func LocateProof(ranges partition.Partition, index int) (extents extent.Set) {
	if index == 0 {
		extents = extent.NewSet(0, vectorsOffset)
	}
	s := newSpan(partition.Part{Partition: ranges, Index: index})
	for vector := range vectorCount {
		extents = extents.Add(extent.Extent{Start: locateEntry(vector, s.n, s.Start),
			End: locateEntry(vector, s.n, s.End)})
	}
	return extents
}

// challenges derives each challenge from the statement and all earlier messages.
// The messages are hashed in the order of their numbers.
type challenges struct {
	transcript *fiatshamir.State
	proof      []byte // Only the points are read.

	x, y, z                    *group.Scalar
	hadamardX, hadamardY       *group.Scalar // xH, yH
	zeroX, productX, exponentX *group.Scalar // xZ, xV, xE
}

func newChallenges(statement Statement, proof []byte) *challenges {
	statement.Transcript.AppendUint64(uint64(statement.Part.RowCount))
	statement.Transcript.AppendBytes(statement.Key.Bytes())
	return &challenges{transcript: statement.Transcript, proof: proof}
}

// getPoint returns a point of the proof, which is known to be canonically encoded.
func (c *challenges) getPoint(index int) *group.Point { return decodePoint(c.proof, index) }

func decodePoint(encodings []byte, index int) *group.Point {
	point, err := new(group.Point).SetCanonicalBytes(encodings[index*group.PointSize:][:group.PointSize])
	if err != nil {
		panic(err)
	}
	return point
}

func (c *challenges) appendMessage(firstPoint, endPoint int) {
	c.transcript.AppendBytes(c.proof[firstPoint*group.PointSize : endPoint*group.PointSize])
}

func (c *challenges) hashMessage1() {
	c.appendMessage(pointPermutation, pointPowers)
	c.x = c.transcript.DeriveScalar("x")
}

func (c *challenges) hashMessage2() {
	c.appendMessage(pointPowers, pointProduct)
	c.y = c.transcript.DeriveScalar("y")
	c.z = c.transcript.DeriveScalar("z")
}

func (c *challenges) hashMessage3() {
	c.appendMessage(pointProduct, pointZeroLeftNonce)
	c.hadamardX = c.transcript.DeriveScalar("xH")
	c.hadamardY = c.transcript.DeriveScalar("yH")
}

func (c *challenges) hashMessage4() {
	c.appendMessage(pointZeroLeftNonce, pointCount)
	c.zeroX = c.transcript.DeriveScalar("xZ")
	c.productX = c.transcript.DeriveScalar("xV")
	c.exponentX = c.transcript.DeriveScalar("xE")
}
