package decrypt

import (
	"fmt"

	"github.com/gtank/ristretto255"

	"petrel.example/petrel/internal/crypto/elgamal"
	"petrel.example/petrel/internal/crypto/group"
)

// SumCommitments returns the joint commitments C_jk = Σ_d C_djk of the dealers d.
// getCommitments(d)[j][k] is the commitment of operator d+1 to coefficient k of key j.
func SumCommitments[Encoding ~[group.PointSize]byte](
	dealerCount, threshold int, getCommitments func(index int) [][]Encoding,
) ([][]Encoding, error) {
	var sums [elgamal.KeyCount][]*group.Point
	for d := range dealerCount {
		points, err := decodeCommitments(threshold, getCommitments(d))
		if err != nil {
			return nil, fmt.Errorf("dealing of operator %d: %w", d+1, err)
		}
		for j := range sums {
			for k, sum := range sums[j] {
				points[j][k].Add(points[j][k], sum)
			}
		}
		sums = points
	}
	encodings := make([][]Encoding, len(sums))
	for j := range sums {
		for _, sum := range sums[j] {
			encodings[j] = append(encodings[j], Encoding(sum.Bytes()))
		}
	}
	return encodings, nil
}

// DecodeCommittee is NewCommittee for a result of SumCommitments.
func DecodeCommittee[Encoding ~[group.PointSize]byte](
	operatorCount, threshold int, commitments [][]Encoding,
) (*Committee, error) {
	points, err := decodeCommitments(threshold, commitments)
	if err != nil {
		return nil, err
	}
	return NewCommittee(operatorCount, points)
}

func decodeCommitments[Encoding ~[group.PointSize]byte](
	threshold int, encodings [][]Encoding,
) (points [elgamal.KeyCount][]*group.Point, err error) {
	for j := range points {
		if len(encodings) != elgamal.KeyCount || len(encodings[j]) != threshold {
			return points, fmt.Errorf("expected %d polynomials of %d commitments", elgamal.KeyCount, threshold)
		}
		for k := range threshold {
			commitment, err := ristretto255.NewIdentityElement().SetCanonicalBytes(encodings[j][k][:])
			if err != nil {
				return points, fmt.Errorf("commitment %d of key %d is not a canonical point", k, j+1)
			}
			points[j] = append(points[j], commitment)
		}
	}
	return points, nil
}
