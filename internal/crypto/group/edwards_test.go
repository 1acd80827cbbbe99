package group

import (
	"bytes"
	"slices"
	"testing"

	"filippo.io/edwards25519"
)

// The edge encodings include points of small order, unreduced values of y, and x = 0 with a sign.
func TestEdwardsSumMatchesLibrary(t *testing.T) {
	s := newSampler(t)
	var validEncodings []byte
	var scalars []Scalar
	total := edwards25519.NewIdentityPoint()
	for encoding := range slices.Chunk(slices.Concat(listEdgeEncodings(), s.drawBytes(200*PointSize)), PointSize) {
		scalar := s.drawUniformScalars(1, ShortScalarBits)
		actual, isValid := VarTimeSumEdwardsPoints(encoding, scalar)
		point, err := new(edwards25519.Point).SetBytes(encoding)
		if isValid != (err == nil) {
			t.Fatalf("isValid is %t for %x, but the library returns %v", isValid, encoding, err)
		} else if !isValid {
			if _, isValid := VarTimeSumEdwardsPoints(slices.Concat(validEncodings, encoding), slices.Concat(scalars, scalar)); isValid {
				t.Fatalf("%x is accepted at index %d", encoding, len(scalars))
			}
			continue
		}
		weight, _ := new(edwards25519.Scalar).SetCanonicalBytes(scalar[0].Bytes())
		if expected := point.ScalarMult(weight, point).Bytes(); !bytes.Equal(actual[:], expected) {
			t.Fatalf("the multiple of %x is %x, expected %x", encoding, actual, expected)
		}
		validEncodings, scalars, total = append(validEncodings, encoding...), append(scalars, scalar...), total.Add(total, point)
	}
	if actual, _ := VarTimeSumEdwardsPoints(validEncodings, scalars); !bytes.Equal(actual[:], total.Bytes()) {
		t.Errorf("the sum of %d points is %x, expected %x", len(scalars), actual, total.Bytes())
	}
}

// The digits of a full scalar can exceed it by the group order, which changes the multiple of a point of order 2.
func TestEdwardsSumRefusesAFullScalar(t *testing.T) {
	orderTwo := slices.Concat([]byte{0xec}, bytes.Repeat([]byte{0xff}, PointSize-2), []byte{0x7f})
	defer func() { _ = recover() }()
	sum, _ := VarTimeSumEdwardsPoints(orderTwo, []Scalar{*new(Scalar).Negate(newPowerOfTwo(0))})
	t.Errorf("an even multiple of the point of order 2 is %x, expected a panic", sum)
}
