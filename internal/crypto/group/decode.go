package group

import (
	"fmt"

	"petrel.example/petrel/internal/crypto/field"
)

// InvalidPointError reports the first encoding, in row-major order, that is not
// the canonical encoding of a point. Row and Column count from 0.
type InvalidPointError struct{ Row, Column int }

func (e *InvalidPointError) Error() string {
	return fmt.Sprintf("group: invalid point encoding at row %d, column %d", e.Row, e.Column)
}

// Decode sets m from rows of columnCount encoded points. It returns an
// *InvalidPointError, or another error if data is not a whole number of rows.
func (m *Matrix) Decode(data []byte, columnCount int) error {
	if rowSize := columnCount * PointSize; len(data)%rowSize != 0 {
		return fmt.Errorf("group: data length %d is not a multiple of the row size %d", len(data), rowSize)
	}
	firstInvalid := len(data)
	m.decodeAll(data, columnCount, func(index int) { firstInvalid = min(firstInvalid, index) })
	if firstInvalid < len(data) {
		return &InvalidPointError{Row: firstInvalid / columnCount, Column: firstInvalid % columnCount}
	}
	return nil
}

// DecodeEach is like Decode, but reports in isValid whether each encoding is
// valid. Invalid ones become the identity.
func (m *Matrix) DecodeEach(data []byte, columnCount int, isValid []bool) {
	requireEqual("len(isValid)", len(isValid), len(data)/PointSize)
	for i := range isValid {
		isValid[i] = true
	}
	m.decodeAll(data, columnCount, func(index int) { isValid[index] = false })
}

// decodeAll follows RFC 9496, section 4.3.1.
func (m *Matrix) decodeAll(data []byte, columnCount int, reportInvalid func(index int)) {
	w := acquireWorkspace()
	defer releaseWorkspace(w)
	m.setShape(countRows(len(data), columnCount*PointSize), columnCount, true)
	var indices [laneCount]int
	for start := 0; start < len(m.packs); start += field.ChainCount {
		packs := m.packs[start:min(start+field.ChainCount, len(m.packs))]
		var isCanonical [field.ChainCount]field.Mask
		for i := range packs {
			var encodings field.Words
			m.readEncodings(&encodings, data, start+i)
			isCanonical[i] = w.startDecoding(&packs[i], &w.roots[i], &encodings)
		}
		wasSquare := w.inverter.InvertSqrt(w.roots[:len(packs)])
		for i := range packs {
			isValid := w.finishDecoding(&packs[i], &w.roots[i], isCanonical[i]&wasSquare[i])
			if isValid == field.AllLanes {
				continue
			}
			for lane, index := range m.listIndices(start+i, &indices) {
				if isValid>>lane&1 == 0 {
					reportInvalid(index)
				}
			}
		}
	}
}

// readEncodings sets the used lanes of encodings from the positions in data of the points of one pack.
func (m *Matrix) readEncodings(encodings *field.Words, data []byte, packIndex int) {
	var indices [laneCount]int
	for lane, index := range m.listIndices(packIndex, &indices) {
		encodings.SetBytes(lane, data[index*PointSize:])
	}
}

// startDecoding sets radicand, and leaves s, u1, u2 and v in p for finishDecoding.
// It returns the lanes whose encoding is below the modulus and not negative.
func (w *workspace) startDecoding(p *pack, radicand *field.Element, encodings *field.Words) field.Mask {
	s, u1, u2, v := &p.x, &p.y, &p.z, &p.t
	s.SetWords(encodings)
	w.a.Square(s)
	field.AddAndSubtract(u2, u1, field.One, &w.a) // u2 = 1 + s^2 [2], u1 = 1 - s^2 [2]
	w.a.Square(u1)
	w.b.Square(u2)
	w.a.Multiply(&w.a, curveD)
	v.Subtract(field.Zero, &w.b)
	v.Subtract(v, &w.a)        // v = -d*u1^2 - u2^2 [2]
	radicand.Multiply(v, &w.b) // v * u2^2

	var reduced field.Words
	s.GetWords(&reduced)
	return reduced.Equal(encodings) &^ encodings.IsOdd()
}

// finishDecoding returns the lanes of isValid that pass the remaining checks, and
// sets the other lanes of p to the identity. The sign of inverseRoot cancels.
func (w *workspace) finishDecoding(p *pack, inverseRoot *field.Element, isValid field.Mask) field.Mask {
	s, u1, u2, v := &p.x, &p.y, &p.z, &p.t
	xDenominator, yDenominator := &w.a, &w.b
	xDenominator.Multiply(inverseRoot, u2)
	yDenominator.Multiply(inverseRoot, v)
	s.Add(s, s) // [2]
	p.x.Multiply(s, xDenominator)
	yDenominator.Multiply(yDenominator, xDenominator)
	p.x.Absolute(&p.x)
	p.y.Multiply(u1, yDenominator)
	p.completeAffine()

	isValid &^= p.t.IsNegative() | p.y.IsZero()
	p.x.Select(&p.x, field.Zero, isValid)
	p.y.Select(&p.y, field.One, isValid)
	p.t.Select(&p.t, field.Zero, isValid)
	return isValid
}
