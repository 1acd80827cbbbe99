package prooftest

import (
	"cmp"
	"encoding/binary"
	"math/big"
	"slices"

	"petrel.example/petrel/internal/crypto/batch"
	"petrel.example/petrel/internal/crypto/cryptotest"
	"petrel.example/petrel/internal/crypto/decrypt"
	"petrel.example/petrel/internal/crypto/elgamal"
	"petrel.example/petrel/internal/crypto/fiatshamir"
	"petrel.example/petrel/internal/crypto/group"
)

// ShareProver creates decryption shares of one segment, for at most 20 operators.
type ShareProver struct {
	OperatorCount, Operator int
	// Values holds the values of the key polynomials at Operator.
	Values [elgamal.KeyCount]*group.Scalar
	// SubstituteValues replaces Values where it is not nil, in the elements and
	// the proof alike. That breaks only D1.
	SubstituteValues [elgamal.KeyCount]*group.Scalar
	// AlterElements changes the elements before they are hashed. That breaks only D2.
	AlterElements func(elements []byte)
}

func newSliceState(domain string, slice decrypt.Slice, extraFields ...[]byte) *fiatshamir.State {
	state := fiatshamir.New(domain)
	state.AppendBytes(slice.NetworkID[:], binary.BigEndian.AppendUint64(nil, slice.Round), slice.InputRoot[:], slice.ListHash[:])
	state.AppendUint64(uint64(slice.RowCount), uint64(slice.Start), uint64(slice.End))
	state.AppendBytes(extraFields...)
	return state
}

func decodeFirstColumn(slice decrypt.Slice, list []byte) []*group.Point {
	return cryptotest.Must(batch.DecodePoints(list[slice.Start*group.PointSize : slice.End*group.PointSize]))
}

func sumWeightedPoints(weights []group.Scalar, points []*group.Point) *group.Point {
	sum := batch.AddPoints()
	for i, point := range points {
		sum.Add(sum, batch.MultiplyPoint(&weights[i], point))
	}
	return sum
}

// DeriveCheckWeights returns the weights r_i of the check row of slice and plaintextHash.
func DeriveCheckWeights(slice decrypt.Slice, plaintextHash [32]byte) []group.Scalar {
	seed := newSliceState("petrel/v2/check-row", slice, plaintextHash[:]).DeriveSeed("rows")
	return seed.DeriveWeights(slice.End - slice.Start)
}

// CreateSliceShare returns the share of slice of the column-major list, and the
// weights e_i and f_j of its proof.
func (p ShareProver) CreateSliceShare(slice decrypt.Slice, list []byte) (share []byte, rowWeights, columnWeights []group.Scalar) {
	return p.createSegment(newSliceState("petrel/v2/proof/decryption", slice), decodeFirstColumn(slice, list))
}

// CreateCheckShare returns the share of the check row of slice and plaintextHash.
func (p ShareProver) CreateCheckShare(slice decrypt.Slice, list []byte, plaintextHash [32]byte) []byte {
	point := sumWeightedPoints(DeriveCheckWeights(slice, plaintextHash), decodeFirstColumn(slice, list))
	share, _, _ := p.createSegment(newSliceState("petrel/v2/proof/check-share", slice, plaintextHash[:]), []*group.Point{point})
	return share
}

func (p ShareProver) createSegment(state *fiatshamir.State, firstColumn []*group.Point) (share []byte, rowWeights, columnWeights []group.Scalar) {
	divisor := new(big.Int).MulRange(1, int64(p.Operator)).Uint64() * new(big.Int).MulRange(1, int64(p.OperatorCount-p.Operator)).Uint64()
	scale := new(group.Scalar).Invert(batch.NewScalar(divisor))
	var secrets [elgamal.KeyCount]group.Scalar
	var publicShares []*group.Point
	for j := range secrets {
		secrets[j].Multiply(scale, cmp.Or(p.SubstituteValues[j], p.Values[j]))
		publicShares = append(publicShares, batch.MultiplyPoint(scale, batch.MultiplyGenerator(p.Values[j])))
	}
	for _, point := range firstColumn {
		for j := range secrets {
			share = append(share, batch.MultiplyPoint(&secrets[j], point).Bytes()...)
		}
	}
	if p.AlterElements != nil {
		p.AlterElements(share)
	}

	state.AppendUint64(uint64(p.Operator))
	state.AppendBytes(batch.EncodePoints(publicShares...), share)
	rowSeed, columnSeed := state.DeriveSeed("rows"), state.DeriveSeed("columns")
	rowWeights, columnWeights = rowSeed.DeriveWeights(len(firstColumn)), columnSeed.DeriveWeights(elgamal.KeyCount)

	base, response, nonce := sumWeightedPoints(rowWeights, firstColumn), batch.NewScalar(0), &batch.DrawScalars(1)[0]
	for j := range secrets {
		response.Add(response, new(group.Scalar).Multiply(&columnWeights[j], &secrets[j]))
	}
	noncePoints := batch.EncodePoints(batch.MultiplyGenerator(nonce), batch.MultiplyPoint(nonce, base))
	state.AppendBytes(noncePoints)
	response.Multiply(response, state.DeriveScalar("challenge")).Add(response, nonce)
	return slices.Concat(share, noncePoints, response.Bytes()), rowWeights, columnWeights
}
