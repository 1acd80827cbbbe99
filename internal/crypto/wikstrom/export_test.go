package wikstrom

import (
	"bytes"
	"fmt"

	"petrel.example/petrel/internal/crypto/cryptotest"
	"petrel.example/petrel/internal/crypto/elgamal"
	"petrel.example/petrel/internal/crypto/group"
)

var (
	ChainGenerator   = chainGenerator
	GetRowGenerators = getRowGenerators
	Workspaces       = &workspaces
)

// DeriveChallenges returns the seed of the per-row challenges, and the final challenge.
func DeriveChallenges(key *elgamal.PublicKey, statement Statement, proof []byte) [2]string {
	challenger := newChallenger(key, statement, bytes.NewReader(proof))
	return [2]string{fmt.Sprint(cryptotest.Must(challenger.deriveRowSeed())), cryptotest.Must(challenger.deriveChallenge()).String()}
}

func (s *Shuffler) GetPermutation() []int { return s.permutation }

// GetSecretScalars returns the first chunk's scalars without copying them.
func (s *Shuffler) GetSecretScalars() [][]group.Scalar {
	chunk := s.getChunk(0)
	return [][]group.Scalar{chunk.factors, chunk.commitmentBlinds.scalars, chunk.chainBlinds.scalars, chunk.nonceBlinds.scalars, chunk.rowNonces}
}
