package group

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"errors"
	"math/big"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/gtank/ristretto255"
)

func TestEncodeAndStore(t *testing.T) {
	check := func(t *testing.T, s sampler, rowCount, columnCount int) {
		m, points := s.drawMatrix(rowCount, columnCount)
		data := encodeMatrix(m)
		checkEncodings(t, data, len(points), func(i int) *Point { return points[i] })
		m.EncodeDoubled(data)
		checkEncodings(t, data, len(points), func(i int) *Point { return new(Point).Add(points[i], points[i]) })

		for _, m.isAffine = range []bool{m.isAffine, false} {
			compact := make([]CompactPoint, len(points))
			m.Store(compact)
			slices.Reverse(compact)
			var loaded Matrix
			loaded.Load(compact, columnCount)
			checkEncodings(t, encodeMatrix(&loaded), len(points), func(i int) *Point { return points[len(points)-1-i] })
		}
	}
	runShapes(t, check)
	t.Run("several inversions", func(t *testing.T) { check(t, newSampler(t), inversionPackCount+1, 9) })
}

func TestAddDoubledAndEncode(t *testing.T) {
	check := func(t *testing.T, s sampler, rowCount, columnCount int) {
		m, halves := s.drawMatrix(rowCount, columnCount)
		var data []byte
		sums := s.drawPoints(len(halves))
		for i, point := range sums {
			// Equal and opposite operands are the exceptions of incomplete addition laws.
			double := new(Point).Add(halves[i], halves[i])
			point = []*Point{point, point, double, new(Point).Negate(double)}[s.IntN(4)]
			data, sums[i] = append(data, point.Bytes()...), new(Point).Add(point, double)
		}
		var decoded Matrix
		if err := decoded.Decode(data, columnCount); err != nil {
			t.Fatal(err)
		}
		m.AddDoubledAndEncode(data, &decoded, data, m)
		checkEncodings(t, data, len(sums), func(i int) *Point { return sums[i] })

		// A further addition exposes coordinates that encode correctly but are not on the curve.
		offsets, offsetPoints := s.drawMatrix(rowCount, columnCount)
		m.Add(m, offsets)
		checkEncodings(t, encodeMatrix(m), len(sums), func(i int) *Point { return new(Point).Add(sums[i], offsetPoints[i]) })
	}
	runShapes(t, check)
	t.Run("several inversions", func(t *testing.T) { check(t, newSampler(t), inversionPackCount+1, 9) })
}

// listExtremePoints returns the points whose encodings are near zero, a limb boundary or the modulus.
func listExtremePoints() (points []*Point) {
	for exponent := uint(0); exponent <= 255; exponent += 51 {
		for offset := int64(-40); offset <= 40; offset++ {
			value := new(big.Int).Lsh(big.NewInt(1), exponent)
			encoding := value.Add(value, big.NewInt(offset)).FillBytes(make([]byte, PointSize))
			slices.Reverse(encoding)
			if point, err := new(Point).SetCanonicalBytes(encoding); err == nil {
				points = append(points, point)
			}
		}
	}
	return points
}

// A malicious predecessor chooses the input. Each extreme point also occurs as the pad and as the sum.
func TestAddDoubledAndEncodeExtremePoints(t *testing.T) {
	var inputs []byte
	var halves, sums []*Point
	points, oneHalf := listExtremePoints(), new(Scalar).Invert(newPowerOfTwo(1))
	halfPoints := make([]*Point, len(points))
	for i, point := range points {
		halfPoints[i] = new(Point).ScalarMult(oneHalf, point)
	}
	for i, input := range points {
		inputs = append(inputs, bytes.Repeat(input.Bytes(), 2*len(points))...)
		for j, other := range points {
			halves = append(halves, halfPoints[j], new(Point).Subtract(halfPoints[j], halfPoints[i]))
			sums = append(sums, new(Point).Add(input, other), other)
		}
	}
	var m, decoded Matrix
	if err := decoded.Decode(inputs, 1); err != nil {
		t.Fatal(err)
	}
	m.SetPoints(halves, 1)
	m.AddDoubledAndEncode(inputs, &decoded, inputs, &m)
	for _, encodings := range [][]byte{inputs, encodeMatrix(&m)} {
		checkEncodings(t, encodings, len(sums), func(i int) *Point { return sums[i] })
	}
}

func TestSetUniformBytes(t *testing.T) {
	runShapes(t, func(t *testing.T, s sampler, rowCount, columnCount int) {
		data := s.drawBytes(rowCount * columnCount * UniformSize)
		copy(data[len(data)/2:], listEdgeEncodings())
		var m Matrix
		m.SetUniformBytes(data, columnCount)
		checkEncodings(t, encodeMatrix(&m), rowCount*columnCount, func(i int) *Point {
			point, _ := new(Point).SetUniformBytes(data[i*UniformSize:][:UniformSize])
			return point
		})
	})
}

// listEdgeEncodings returns the integers near 0, the modulus, 2^255 and 2^256.
func listEdgeEncodings() (data []byte) {
	for offset := range byte(40) {
		for _, topBit := range []byte{0, 0x80} {
			data = slices.Concat(data, []byte{offset}, make([]byte, 30), []byte{topBit})
			data = slices.Concat(data, []byte{^offset}, bytes.Repeat([]byte{0xff}, 30), []byte{0x7f | topBit})
		}
	}
	return data
}

// listPowerEncodings returns the integers within 20 of each power of two below 2^256.
func listPowerEncodings() (data []byte) {
	for exponent := range 8 * PointSize {
		for offset := int64(-20); offset <= 20; offset++ {
			value := new(big.Int).SetBit(new(big.Int), exponent, 1)
			encoding := value.Add(value, big.NewInt(offset)).FillBytes(make([]byte, PointSize))
			slices.Reverse(encoding)
			data = append(data, encoding...)
		}
	}
	return data
}

func FuzzDecode(f *testing.F) {
	s := newSampler(f)
	valid, _ := s.drawMatrix(5, 10)
	f.Add(encodeMatrix(valid), uint8(9))
	f.Add(listEdgeEncodings(), uint8(3))
	f.Add(listPowerEncodings(), uint8(0))
	f.Add(s.drawBytes(900*PointSize), uint8(8))
	f.Add(s.drawBytes(33), uint8(0))
	f.Fuzz(func(t *testing.T, data []byte, lastColumn uint8) {
		columnCount := int(lastColumn) + 1
		var m Matrix
		if len(data)%(columnCount*PointSize) != 0 && m.Decode(data, columnCount) == nil {
			t.Fatal("Decode accepted a partial row")
		}
		data = data[:len(data)-len(data)%(columnCount*PointSize)]
		isValid := make([]bool, len(data)/PointSize)
		m.DecodeEach(data, columnCount, isValid)
		checkEncodings(t, encodeMatrix(&m), len(isValid), func(i int) *Point {
			point := ristretto255.NewIdentityElement()
			if _, err := point.SetCanonicalBytes(data[i*PointSize:][:PointSize]); (err == nil) != isValid[i] {
				t.Fatalf("isValid[%d] is %t, but the library returns %v", i, isValid[i], err)
			}
			return point
		})
		checkFirstInvalid(t, data, columnCount, slices.Index(isValid, false))
	})
}

// checkFirstInvalid checks the index that Decode reports, with -1 for no error.
func checkFirstInvalid(t *testing.T, data []byte, columnCount, expected int) {
	t.Helper()
	err := new(Matrix).Decode(data, columnCount)
	if expected == -1 && err == nil {
		return
	}
	invalid, ok := errors.AsType[*InvalidPointError](err)
	if !ok || *invalid != (InvalidPointError{expected / columnCount, expected % columnCount}) {
		t.Fatalf("Decode returned %v, expected the invalid index %d", err, expected)
	}
}

type hexBytes []byte

func (h *hexBytes) UnmarshalText(text []byte) (err error) {
	*h, err = hex.AppendDecode(nil, text)
	return err
}

func TestRFC9496Vectors(t *testing.T) {
	directory := os.Getenv("PETREL_VECTORS_DIR")
	if directory == "" {
		t.Skip("PETREL_VECTORS_DIR is not set")
	}
	var vectors struct {
		Multiples []hexBytes                          `json:"generator_multiples"`
		Invalid   []hexBytes                          `json:"invalid_encodings"`
		Derived   []struct{ Input, Element hexBytes } `json:"from_uniform_bytes"`
	}
	content, err := os.ReadFile(filepath.Join(directory, "rfc9496.json"))
	if err != nil {
		t.Fatal(err)
	}
	if err := json.Unmarshal(content, &vectors); err != nil || len(vectors.Multiples)*len(vectors.Invalid)*len(vectors.Derived) == 0 {
		t.Fatalf("rfc9496.json lacks a list of vectors; parse error: %v", err)
	}

	// Every lane of every interleaved exponentiation.
	const rowCount = 32
	var m Matrix
	checkAllRows := func(expected []byte) {
		t.Helper()
		if actual := encodeMatrix(&m); !bytes.Equal(actual, bytes.Repeat(expected, rowCount)) {
			t.Fatalf("rows are %x, expected %x in each", actual, expected)
		}
	}
	table := NewBaseTable([]*Point{ristretto255.NewGeneratorElement()}, rowCount)
	var multiplier Scalar
	for _, encoding := range vectors.Multiples {
		if err := m.Decode(bytes.Repeat(encoding, rowCount), 1); err != nil {
			t.Fatal(err)
		}
		checkAllRows(encoding)
		m.VarTimeMultiplyBases(table, slices.Repeat([]Scalar{multiplier}, rowCount))
		checkAllRows(encoding)
		multiplier.Add(&multiplier, newPowerOfTwo(0))
	}
	for _, vector := range vectors.Derived {
		m.SetUniformBytes(bytes.Repeat(vector.Input, rowCount), 1)
		checkAllRows(vector.Element)
	}
	for _, encoding := range vectors.Invalid {
		for row := range rowCount {
			data := bytes.Repeat(vectors.Multiples[1], rowCount)
			copy(data[row*PointSize:], encoding)
			checkFirstInvalid(t, data, 1, row)
		}
	}
}
