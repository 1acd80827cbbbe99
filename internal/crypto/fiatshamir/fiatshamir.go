// Package fiatshamir derives proof challenges from one length-prefixed,
// domain-separated SHA-256 state.
package fiatshamir

import (
	"crypto/rand"
	"crypto/sha256"
	"crypto/sha512"
	"encoding/binary"
	"hash"

	"github.com/gtank/ristretto255"
)

// State is the hash of a domain and all fields appended after it.
type State struct {
	hash   hash.Hash
	prefix [8]byte
}

// New returns a State whose first field is domain.
func New(domain string) *State {
	state := &State{hash: sha256.New()}
	state.AppendBytes([]byte(domain))
	return state
}

// AppendBytes hashes u64be(len(field)) || field for each field.
func (s *State) AppendBytes(fields ...[]byte) {
	for _, field := range fields {
		binary.BigEndian.PutUint64(s.prefix[:], uint64(len(field)))
		s.hash.Write(s.prefix[:])
		s.hash.Write(field)
	}
}

// AppendUint64 appends each value as an eight-byte big-endian field.
func (s *State) AppendUint64(values ...uint64) {
	for _, value := range values {
		s.AppendBytes(binary.BigEndian.AppendUint64(nil, value))
	}
}

// DeriveSeed appends label as a field and returns the hash of all fields so
// far. The state stays usable, so a later challenge binds all earlier fields.
func (s *State) DeriveSeed(label string) Seed {
	s.AppendBytes([]byte(label))
	return Seed(s.hash.Sum(nil))
}

// DeriveScalar returns SHA-512(DeriveSeed(label)), read as a little-endian
// integer, modulo the group order.
func (s *State) DeriveScalar(label string) *ristretto255.Scalar {
	seed := s.DeriveSeed(label)
	digest := sha512.Sum512(seed[:])
	// SetUniformBytes fails only on a length other than 64.
	scalar, _ := ristretto255.NewScalar().SetUniformBytes(digest[:])
	return scalar
}

// WeightSize is the size in bytes of a per-row challenge or batch weight.
const WeightSize = 16

// Seed expands to any number of 128-bit weights, in any order.
type Seed [sha256.Size]byte

// NewRandomSeed returns a seed from the system CSPRNG, for batch weights that
// a prover must not predict.
func NewRandomSeed() (seed Seed) {
	rand.Read(seed[:])
	return seed
}

// DeriveWeight returns the first 16 bytes of SHA-256(seed || u64be(index)),
// read as a little-endian integer.
func (s *Seed) DeriveWeight(index int) ristretto255.Scalar {
	var input [sha256.Size + 8]byte
	copy(input[:], s[:])
	binary.BigEndian.PutUint64(input[sha256.Size:], uint64(index))
	return hashToWeight(input[:])
}

// DeriveKeyedWeight is DeriveWeight with a hash in place of the index.
func (s *Seed) DeriveKeyedWeight(key [sha256.Size]byte) ristretto255.Scalar {
	var input [2 * sha256.Size]byte
	copy(input[copy(input[:], s[:]):], key[:])
	return hashToWeight(input[:])
}

func hashToWeight(input []byte) (weight ristretto255.Scalar) {
	digest := sha256.Sum256(input)
	clear(digest[WeightSize:])
	// A value below 2^128 is canonical.
	_, _ = weight.SetCanonicalBytes(digest[:])
	return weight
}

// DeriveWeights returns the weights with indexes 0 to count-1.
func (s *Seed) DeriveWeights(count int) []ristretto255.Scalar {
	weights := make([]ristretto255.Scalar, count)
	for i := range weights {
		weights[i] = s.DeriveWeight(i)
	}
	return weights
}
