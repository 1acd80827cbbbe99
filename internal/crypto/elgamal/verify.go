package elgamal

import (
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/gtank/ristretto255"

	"petrel.example/petrel/internal/crypto/batch"
	"petrel.example/petrel/internal/crypto/fiatshamir"
	"petrel.example/petrel/internal/crypto/group"
	"petrel.example/petrel/internal/platform/parallel"
)

// The verdicts of VerifyBatch.
var (
	ErrInvalidEncoding = batch.ErrInvalidEncoding
	ErrInvalidProof    = errors.New("encryption proof is invalid")
)

const (
	// minBatchSize is the number of proofs from which one weighted sum is faster
	// than checking each.
	minBatchSize = 4
	// maxBatchSize is the number of proofs in one weighted sum.
	maxBatchSize = 2048
	// decodingBlockSize is the number of encryptions that are decoded together, in 266 kB.
	decodingBlockSize = 128
)

// retryBatchSizes are the sizes of the parts into which a failing batch is divided, in turn.
// The proofs of a failing part of the last size are checked one by one.
var retryBatchSizes = [...]int{512, 32}

// VerifyBatch checks all encodings and proofs, and returns one verdict for each
// encryption: nil, ErrInvalidEncoding or ErrInvalidProof.
func VerifyBatch(networkID [32]byte, encryptions []Encryption) []error {
	verdicts := make([]error, len(encryptions))
	// The callback returns no error.
	_ = parallel.ForBlocks(context.Background(), len(encryptions), maxBatchSize, func(_, start, end int) error {
		decodeProofs(&networkID, encryptions[start:end], verdicts[start:end]).markInvalid(0, end-start)
		return nil
	})
	return verdicts
}

// proofTerms holds the terms of each encryption's two equations,
//
//	(E1) sG  = W  + cA
//	(E2) sG' = W' + cA',
//
// multiplied by independent random 128-bit weights z and z', or by 0 if an encoding is invalid.
// Each slice has two entries for each encryption, so both equations share one sum.
type proofTerms struct {
	statements  []group.CompactPoint // A and A'
	commitments []group.CompactPoint // W and W'
	weights     []group.Scalar       // z and z'
	challenges  []group.Scalar       // zc and z'c
	responses   []group.Scalar       // zs and z's

	networkID   *[32]byte
	encryptions []Encryption
	verdicts    []error
}

// decodeProofs also sets the verdict of each encryption with an invalid encoding.
func decodeProofs(networkID *[32]byte, encryptions []Encryption, verdicts []error) *proofTerms {
	count := len(encryptions)
	terms := &proofTerms{
		statements:  make([]group.CompactPoint, 2*count),
		commitments: make([]group.CompactPoint, 2*count),
		weights:     make([]group.Scalar, 2*count),
		challenges:  make([]group.Scalar, 2*count),
		responses:   make([]group.Scalar, 2*count),
		networkID:   networkID,
		encryptions: encryptions,
		verdicts:    verdicts,
	}
	for start := 0; start < count; start += decodingBlockSize {
		terms.decodePoints(start, min(start+decodingBlockSize, count))
	}
	seed := fiatshamir.NewRandomSeed()
	for i := range encryptions {
		var response group.Scalar
		_, err := response.SetCanonicalBytes(encryptions[i].Proof[proofPointsSize:])
		if err != nil || verdicts[i] != nil {
			verdicts[i] = ErrInvalidEncoding
			continue
		}
		challenge := encryptions[i].deriveChallenge(networkID)
		for k := 2 * i; k < 2*i+2; k++ {
			terms.weights[k] = seed.DeriveWeight(k)
			terms.challenges[k].Multiply(&terms.weights[k], challenge)
			terms.responses[k].Multiply(&terms.weights[k], &response)
		}
	}
	return terms
}

// decodePoints sets the points of encryptions [start, end), and the verdict of each with an invalid point.
func (t *proofTerms) decodePoints(start, end int) {
	const columnCount = ColumnCount + proofPointsSize/PointSize // A, A', W, W', B_1, ..., B_9.
	space := workspaces.Get().(*workspace)
	defer workspaces.Put(space)
	data := space.buffer.Resize((end - start) * columnCount * PointSize)[:0]
	for i := start; i < end; i++ {
		data = append(data, t.encryptions[i].Ciphertext[:PointSize]...)
		data = append(data, t.encryptions[i].Proof[:proofPointsSize]...)
		data = append(data, t.encryptions[i].Ciphertext[PointSize:]...)
	}
	isValid := make([]bool, (end-start)*columnCount)
	space.points.DecodeEach(data, columnCount, isValid)
	for i := range end - start {
		if slices.Contains(isValid[i*columnCount:][:columnCount], false) {
			t.verdicts[start+i] = ErrInvalidEncoding
		}
	}
	space.pairs.SetColumns(&space.points, 0, 2)
	space.pairs.Store(t.statements[2*start : 2*end])
	space.pairs.SetColumns(&space.points, 2, 4)
	space.pairs.Store(t.commitments[2*start : 2*end])
}

// markInvalid sets the verdict of each invalid proof in [start, end).
func (t *proofTerms) markInvalid(start, end int) {
	if end-start >= minBatchSize && t.checkSums(start, end) {
		return
	}
	for _, partSize := range retryBatchSizes {
		if end-start > partSize {
			for ; start < end; start += partSize {
				t.markInvalid(start, min(start+partSize, end))
			}
			return
		}
	}
	for i := start; i < end; i++ {
		if t.verdicts[i] == nil {
			t.verdicts[i] = t.encryptions[i].checkProof(t.networkID)
		}
	}
}

// checkProof checks one proof without weights.
func (e *Encryption) checkProof(networkID *[32]byte) error {
	points, pointErr := batch.DecodePoints(slices.Concat(e.Ciphertext[:PointSize], e.Proof[:proofPointsSize])) // A, A', W, W'.
	response, scalarErr := new(group.Scalar).SetCanonicalBytes(e.Proof[proofPointsSize:])
	if pointErr != nil || scalarErr != nil {
		return ErrInvalidEncoding
	}
	scalars := []*group.Scalar{response, new(group.Scalar).Negate(e.deriveChallenge(networkID))}
	// (E1) sG - cA = W, then (E2) sG' - cA' = W'.
	for k, base := range []*group.Point{ristretto255.NewGeneratorElement(), proofGenerator} {
		if ristretto255.NewIdentityElement().VarTimeMultiScalarMult(scalars, []*group.Point{base, points[k]}).Equal(points[2+k]) != 1 {
			return ErrInvalidProof
		}
	}
	return nil
}

// getProofBases returns G and G'.
var getProofBases = sync.OnceValue(func() []group.CompactPoint {
	var bases group.Matrix
	bases.SetPoints([]*group.Point{ristretto255.NewGeneratorElement(), proofGenerator}, 1)
	points := make([]group.CompactPoint, 2)
	bases.Store(points)
	return points
})

// checkSums reports whether the weighted sum over [start, end) holds:
//
//	Σ (zW + z'W') + Σ (zcA + z'cA') - (Σ zs)G - (Σ z's)G' = 0.
func (t *proofTerms) checkSums(start, end int) bool {
	space := workspaces.Get().(*workspace)
	defer workspaces.Put(space)
	points, count := &space.pairs, 2*(end-start)
	scalars := append(slices.Clip(t.challenges[2*start:2*end]), group.Scalar{}, group.Scalar{})
	for k := range count {
		scalars[count+k%2].Subtract(&scalars[count+k%2], &t.responses[2*start+k])
	}
	points.LoadEach(len(scalars), 1, func(k int) *group.CompactPoint {
		if k >= count {
			return &getProofBases()[k-count]
		}
		return &t.statements[2*start+k]
	})
	statements := points.VarTimeSumRows(scalars)[0]
	points.Load(t.commitments[2*start:2*end], 1)
	return batch.IsIdentity(statements.Add(statements, points.VarTimeSumRows(t.weights[2*start : 2*end])[0]))
}
