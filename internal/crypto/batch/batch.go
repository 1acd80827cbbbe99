// Package batch holds the operations on short sequences of bytes, scalars and
// library points that all proofs share. Bulk arithmetic is in package group.
package batch

import (
	"crypto/rand"
	"crypto/sha512"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/gtank/ristretto255"

	"petrel.example/petrel/internal/crypto/group"
)

// ErrInvalidEncoding reports a point or scalar in any but its canonical encoding.
var ErrInvalidEncoding = errors.New("point or scalar is not canonically encoded")

// Buffer is reusable memory for one worker. The zero value is ready for use.
type Buffer struct{ data []byte }

// Resize returns length bytes with unspecified content, valid until the next call.
func (b *Buffer) Resize(length int) []byte {
	b.data = slices.Grow(b.data[:0], length)[:length]
	return b.data
}

// Read returns exactly length bytes of source from offset, valid until the next call.
func (b *Buffer) Read(source io.ReaderAt, offset int64, length int) ([]byte, error) {
	data := b.Resize(length)
	if count, err := source.ReadAt(data, offset); count < length {
		return nil, fmt.Errorf("read %d bytes at offset %d: %w", length, offset, err)
	}
	return data, nil
}

// FillRandom sets every scalar of vectors to a uniform one from the system CSPRNG.
func FillRandom(vectors ...[]group.Scalar) {
	var buffer [16 * group.UniformSize]byte
	for _, scalars := range vectors {
		for block := range slices.Chunk(scalars, len(buffer)/group.UniformSize) {
			rand.Read(buffer[:len(block)*group.UniformSize])
			for i := range block {
				// SetUniformBytes fails only on a length other than UniformSize.
				_, _ = block[i].SetUniformBytes(buffer[i*group.UniformSize:][:group.UniformSize])
			}
		}
	}
	clear(buffer[:])
}

// DrawScalars returns count uniform scalars from the system CSPRNG.
func DrawScalars(count int) []group.Scalar {
	scalars := make([]group.Scalar, count)
	FillRandom(scalars)
	return scalars
}

// DrawScalar returns a uniform scalar from the system CSPRNG.
func DrawScalar() group.Scalar {
	var scalars [1]group.Scalar
	FillRandom(scalars[:])
	return scalars[0]
}

// DecodeScalars sets scalars from consecutive encodings in data.
func DecodeScalars(scalars []group.Scalar, data []byte) error {
	for i := range scalars {
		if _, err := scalars[i].SetCanonicalBytes(data[i*group.ScalarSize:][:group.ScalarSize]); err != nil {
			return ErrInvalidEncoding
		}
	}
	return nil
}

// DecodePoints decodes a few consecutive encodings. Use group.Matrix for many.
func DecodePoints(data []byte) ([]*group.Point, error) {
	var points []*group.Point
	for encoding := range slices.Chunk(data, group.PointSize) {
		point, err := ristretto255.NewIdentityElement().SetCanonicalBytes(encoding)
		if err != nil {
			return nil, ErrInvalidEncoding
		}
		points = append(points, point)
	}
	return points, nil
}

// EncodePoints returns the concatenated encodings of points.
func EncodePoints(points ...*group.Point) []byte {
	data := make([]byte, 0, len(points)*group.PointSize)
	for _, point := range points {
		data = append(data, point.Bytes()...)
	}
	return data
}

// NewScalar returns value as a scalar.
func NewScalar(value uint64) *group.Scalar {
	var encoding [group.ScalarSize]byte
	binary.LittleEndian.PutUint64(encoding[:], value)
	// A value below 2^64 is canonical.
	scalar, _ := ristretto255.NewScalar().SetCanonicalBytes(encoding[:])
	return scalar
}

// AddPoints returns the sum of points.
func AddPoints(points ...*group.Point) *group.Point {
	sum := ristretto255.NewIdentityElement()
	for _, point := range points {
		sum.Add(sum, point)
	}
	return sum
}

// SubtractPoints returns left - right.
func SubtractPoints(left, right *group.Point) *group.Point {
	return ristretto255.NewIdentityElement().Subtract(left, right)
}

// MultiplyPoint returns scalar*point in constant time.
func MultiplyPoint(scalar *group.Scalar, point *group.Point) *group.Point {
	return ristretto255.NewIdentityElement().ScalarMult(scalar, point)
}

// MultiplyGenerator returns scalar*G in constant time.
func MultiplyGenerator(scalar *group.Scalar) *group.Point {
	return ristretto255.NewIdentityElement().ScalarBaseMult(scalar)
}

// IsIdentity reports whether point is the identity.
func IsIdentity(point *group.Point) bool {
	return point.Equal(ristretto255.NewIdentityElement()) == 1
}

// HashToPoint returns RFC 9496's element derivation of SHA-512(input).
func HashToPoint(input string) *group.Point {
	digest := sha512.Sum512([]byte(input))
	// SetUniformBytes fails only on a length other than UniformSize.
	point, _ := ristretto255.NewIdentityElement().SetUniformBytes(digest[:])
	return point
}
