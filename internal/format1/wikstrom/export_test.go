package wikstrom

import (
	"bytes"
	"fmt"

	"petrel.example/petrel/internal/crypto/cryptotest"
	"petrel.example/petrel/internal/crypto/elgamal"
)

// DeriveChallenges returns the seed of the per-row challenges, and the final challenge.
func DeriveChallenges(key *elgamal.PublicKey, statement Statement, proof []byte) [2]string {
	challenger := newChallenger(key, statement, bytes.NewReader(proof))
	return [2]string{fmt.Sprint(cryptotest.Must(challenger.deriveRowSeed())), cryptotest.Must(challenger.deriveChallenge()).String()}
}
