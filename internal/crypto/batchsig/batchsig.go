// Package batchsig verifies many Ed25519 signatures by one key under the rules
// of ZIP-215. With one key, the batch equation has a single full-size scalar
// instead of one for each signature.
package batchsig

import (
	"crypto/rand"
	"crypto/sha512"

	"filippo.io/edwards25519"
	"github.com/hdevalence/ed25519consensus"
)

// weightSize is the size in bytes of a random batch weight.
const weightSize = 16

// Entry is a message and its signature.
type Entry struct {
	Message   []byte
	Signature [64]byte
}

// VarTimeVerify reports for each entry whether its signature is valid under
// publicKey. It accepts an invalid one with probability at most 2^-128.
func VarTimeVerify(publicKey [32]byte, entries []Entry) []bool {
	isBatchValid := len(entries) > 1 && varTimeCheckBatch(publicKey, entries)
	verdicts := make([]bool, len(entries))
	for i, entry := range entries {
		verdicts[i] = isBatchValid || ed25519consensus.Verify(publicKey[:], entry.Message, entry.Signature[:])
	}
	return verdicts
}

// varTimeCheckBatch checks, for random z_i and k_i = SHA-512(R_i || A || M_i),
//
//	8·(Σ z_i·R_i + (Σ z_i·k_i)·A − (Σ z_i·s_i)·B) = 0.
//
// As ZIP-215 requires, points may have non-canonical encodings and scalars may not.
func varTimeCheckBatch(publicKey [32]byte, entries []Entry) bool {
	A, err := new(edwards25519.Point).SetBytes(publicKey[:])
	if err != nil {
		return false
	}
	var keyScalar, baseScalar, s, k edwards25519.Scalar
	weights, commitments := make([]*edwards25519.Scalar, 0, len(entries)), make([]byte, 0, 32*len(entries))
	var hashInput []byte
	for _, entry := range entries {
		if _, err := s.SetCanonicalBytes(entry.Signature[32:]); err != nil {
			return false
		}
		hashInput = append(append(append(hashInput[:0], entry.Signature[:32]...), publicKey[:]...), entry.Message...)
		setReduced(&k, sha512.Sum512(hashInput))
		var weight [64]byte
		rand.Read(weight[:weightSize])
		z := setReduced(new(edwards25519.Scalar), weight)

		keyScalar.MultiplyAdd(z, &k, &keyScalar)
		baseScalar.MultiplyAdd(z, &s, &baseScalar)
		weights, commitments = append(weights, z), append(commitments, entry.Signature[:32]...)
	}
	commitmentSum, err := varTimeSumWeighted(weights, commitments)
	if err != nil {
		return false
	}
	baseScalar.Negate(&baseScalar)
	sum := edwards25519.NewIdentityPoint().VarTimeDoubleScalarBaseMult(&keyScalar, A, &baseScalar)
	sum.Add(sum, commitmentSum)
	return sum.MultByCofactor(sum).Equal(edwards25519.NewIdentityPoint()) == 1
}

// setReduced sets scalar to the little-endian integer wide modulo the group order.
func setReduced(scalar *edwards25519.Scalar, wide [64]byte) *edwards25519.Scalar {
	// SetUniformBytes fails only for a length other than 64.
	scalar, _ = scalar.SetUniformBytes(wide[:])
	return scalar
}
