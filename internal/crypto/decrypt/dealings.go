package decrypt

import (
	"fmt"

	"github.com/gtank/ristretto255"

	"petrel.example/petrel/internal/crypto/elgamal"
	"petrel.example/petrel/internal/crypto/group"
)

// DeriveCommittee is NewCommittee for the encoded commitments of key generation.
// getCommitments(d)[j][k] is the commitment of operator d+1 to coefficient k of key j.
func DeriveCommittee[Encoding ~[group.PointSize]byte](operatorCount, threshold int, getCommitments func(index int) [][]Encoding) (*Committee, error) {
	var sums [elgamal.KeyCount][]*group.Point
	for j := range sums {
		for k := range threshold {
			// C_jk = Σ_d C_djk, over the dealers d.
			sum := ristretto255.NewIdentityElement()
			for d := range operatorCount {
				encodings := getCommitments(d)
				if len(encodings) != elgamal.KeyCount || len(encodings[j]) != threshold {
					return nil, fmt.Errorf("dealing of operator %d: expected %d polynomials of %d commitments", d+1, elgamal.KeyCount, threshold)
				}
				commitment, err := new(group.Point).SetCanonicalBytes(encodings[j][k][:])
				if err != nil {
					return nil, fmt.Errorf("dealing of operator %d: commitment %d of key %d is not a canonical point", d+1, k, j+1)
				}
				sum.Add(sum, commitment)
			}
			sums[j] = append(sums[j], sum)
		}
	}
	return NewCommittee(operatorCount, sums)
}
