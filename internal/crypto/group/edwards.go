package group

import "petrel.example/petrel/internal/crypto/field"

// This file applies the package's formulas to points of the whole Edwards curve, as
// Ed25519 signatures have them. They are complete there too. No such point leaves it in a Matrix.

// VarTimeSumEdwardsPoints returns the sum of scalars[i] times point i of encodings. The points and
// the result are encoded as in RFC 8032, section 5.1.2. As ZIP-215 requires, y may be unreduced,
// and x = 0 may have either sign. isValid is false if an encoding is not on the curve.
// It panics unless the scalars are below 2^ShortScalarBits, because the digits of a full
// scalar hold only modulo the group order, which these points need not have.
func VarTimeSumEdwardsPoints(encodings []byte, scalars []Scalar) (sum [PointSize]byte, isValid bool) {
	var points Matrix
	if !points.decodeEdwards(encodings) {
		return sum, false
	}
	a := NewAccumulator(1, ShortScalarBits, len(scalars))
	a.IsPublic = true
	a.VarTimeAdd(&points, scalars)
	a.flushRows()
	var affine [1]CompactPoint
	a.sums.Store(affine[:])
	sum = affine[0].y
	sum[PointSize-1] |= affine[0].x[0] << 7
	return sum, true
}

// decodeEdwards follows RFC 8032, section 5.1.3, without its two checks for canonical encodings.
func (m *Matrix) decodeEdwards(data []byte) bool {
	w := acquireWorkspace()
	defer releaseWorkspace(w)
	m.setShape(countRows(len(data), PointSize), 1, true)
	var indices [laneCount]int
	for start := 0; start < len(m.packs); start += field.ChainCount {
		packs := m.packs[start:min(start+field.ChainCount, len(m.packs))]
		var isNegative [field.ChainCount]field.Mask
		for i := range packs {
			encodings := field.Words{{1, 1, 1, 1, 1, 1, 1, 1}} // Unused lanes get the identity.
			for lane, index := range m.listIndices(start+i, &indices) {
				encodings.SetBytes(lane, data[index*PointSize:])
				isNegative[i] |= field.Mask(encodings[3][lane]>>63) << lane
			}
			// x^2 = u/v, for u = y^2 - 1 and v = d*y^2 + 1, which is never zero.
			y, u, v := &packs[i].y, &packs[i].x, &w.a
			y.SetWords(&encodings)
			u.Square(y)
			v.Multiply(u, curveD)
			v.Add(v, field.One)      // [2]
			u.Subtract(u, field.One) // [2]
			w.roots[i].Multiply(u, v)
		}
		wasSquare := w.inverter.InvertSqrt(w.roots[:len(packs)])
		for i := range packs {
			x := &packs[i].x
			if wasSquare[i]|x.IsZero() != field.AllLanes {
				return false
			}
			x.Multiply(x, &w.roots[i]) // u / sqrt(u*v)
			x.NegateIf(x, x.IsNegative()^isNegative[i])
			packs[i].completeAffine()
		}
	}
	return true
}
