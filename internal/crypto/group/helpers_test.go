package group

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/gtank/ristretto255"

	"petrel.example/petrel/internal/crypto/field"
	"petrel.example/petrel/internal/crypto/field/fieldtest"
)

func TestSlowerKernels(t *testing.T) { fieldtest.RerunWithSlowerKernels(t, field.ListKernelNames()) }

var groupOrder, _ = new(big.Int).SetString("7237005577332262213973186563042994240857116359379907606001950938285454250989", 10)

// sampler draws reproducible test values, with a large share of edge cases.
type sampler struct {
	*rand.Rand
	source *rand.ChaCha8
}

func newSampler(t testing.TB) sampler {
	source := rand.NewChaCha8(sha256.Sum256([]byte(t.Name())))
	return sampler{rand.New(source), source}
}

func (s sampler) drawBytes(length int) []byte {
	data := make([]byte, length)
	s.source.Read(data)
	return data
}

func convertToScalar(value *big.Int) Scalar {
	encoding := new(big.Int).Mod(value, groupOrder).FillBytes(make([]byte, ScalarSize))
	slices.Reverse(encoding)
	scalar, _ := new(Scalar).SetCanonicalBytes(encoding)
	return *scalar
}

func getScalarLimit(bitCount int) *big.Int {
	if bitCount == FullScalarBits {
		return groupOrder
	}
	return new(big.Int).Lsh(big.NewInt(1), uint(bitCount))
}

func (s sampler) drawUniformScalars(count, bitCount int) []Scalar {
	scalars := make([]Scalar, count)
	for i := range scalars {
		value := new(big.Int).SetBytes(s.drawBytes(UniformSize))
		scalars[i] = convertToScalar(value.Mod(value, getScalarLimit(bitCount)))
	}
	return scalars
}

func (s sampler) drawScalars(count, bitCount int) []Scalar {
	scalars := s.drawUniformScalars(count, bitCount)
	for i := range scalars {
		switch s.IntN(10) {
		case 0:
			scalars[i] = Scalar{}
		case 1:
			scalars[i] = convertToScalar(new(big.Int).Sub(getScalarLimit(bitCount), big.NewInt(1)))
		case 2:
			scalars[i] = *newPowerOfTwo(s.IntN(bitCount))
		case 3:
			scalars[i].Subtract(newPowerOfTwo(s.IntN(bitCount)), newPowerOfTwo(0))
		}
	}
	return scalars
}

func (s sampler) drawPoints(count int) []*Point {
	points := make([]*Point, count)
	for i := range points {
		points[i] = ristretto255.NewGeneratorElement()
		switch s.IntN(8) {
		case 0:
			points[i] = ristretto255.NewIdentityElement()
		case 1:
			points[i].Negate(points[i])
		case 2:
		default:
			points[i].SetUniformBytes(s.drawBytes(UniformSize))
		}
	}
	return points
}

// drawMatrix returns points and their result of drawRepresentatives.
func (s sampler) drawMatrix(rowCount, columnCount int) (*Matrix, []*Point) {
	points := s.drawPoints(rowCount * columnCount)
	return s.drawRepresentatives(points, columnCount), points
}

// drawRepresentatives adds a random point of order dividing 4 to each of points. Half of its matrices have z != 1.
func (s sampler) drawRepresentatives(points []*Point, columnCount int) *Matrix {
	m := new(Matrix)
	m.SetPoints(points, columnCount)
	m.isAffine = s.IntN(2) == 0
	for i := range m.packs {
		p := &m.packs[i]
		for range 3 {
			var x, y field.Element
			isRotated := field.Mask(s.Uint32())
			x.Multiply(&p.y, field.SqrtMinusOne)
			y.Multiply(&p.x, field.SqrtMinusOne)
			p.x.Select(&x, &p.x, isRotated)
			p.y.Select(&y, &p.y, isRotated)
		}
		p.completeAffine()
		if !m.isAffine {
			for k := range p.asRecord() {
				p.asRecord()[k].Multiply(&p.asRecord()[k], curveD)
			}
		}
	}
	return m
}

func encodeMatrix(m *Matrix) []byte {
	data := make([]byte, m.rowCount*m.columnCount*PointSize)
	m.Encode(data)
	return data
}

// checkEncodings compares data with count points that the library computes.
func checkEncodings(t *testing.T, data []byte, count int, getExpected func(index int) *Point) {
	t.Helper()
	if len(data) != count*PointSize {
		t.Fatalf("got %d bytes, expected %d points", len(data), count)
	}
	for index := range count {
		if actual, expected := data[index*PointSize:][:PointSize], getExpected(index).Bytes(); !bytes.Equal(actual, expected) {
			t.Fatalf("point %d is %x, expected %x", index, actual, expected)
		}
	}
}

// runShapes runs test on shapes that are empty, fill packs partly and exactly,
// and have columns that start in the middle of a pack.
func runShapes(t *testing.T, test func(t *testing.T, s sampler, rowCount, columnCount int)) {
	for _, shape := range [][2]int{{0, 3}, {1, 1}, {1, 10}, {3, 9}, {7, 1}, {8, 2}, {15, 4}, {16, 10}, {41, 3}, {100, 1}} {
		t.Run(fmt.Sprintf("%dx%d", shape[0], shape[1]), func(t *testing.T) { test(t, newSampler(t), shape[0], shape[1]) })
	}
}
