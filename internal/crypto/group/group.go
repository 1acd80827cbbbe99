// Package group implements bulk arithmetic in ristretto255 (RFC 9496). For single
// operations, use the library types Point and Scalar.
//
// Every operation runs on one goroutine over one Matrix; callers split long lists
// into blocks and process those in parallel. Temporaries come from pools, so
// operations on reused matrices do not allocate. Bad bytes return errors, and
// mismatched shapes panic.
//
// Operations run in constant time unless their name contains VarTime. Decoding
// reveals only which encodings are invalid.
package group

import (
	"github.com/gtank/ristretto255"

	"petrel.example/petrel/internal/crypto/field"
)

type (
	// Point is a single group element.
	Point = ristretto255.Element
	// Scalar is an integer modulo the group order.
	Scalar = ristretto255.Scalar
)

const (
	// PointSize is the size of an encoded point in bytes.
	PointSize = 32
	// ScalarSize is the size of an encoded scalar in bytes.
	ScalarSize = 32
	// UniformSize is the number of uniform bytes that derive a point or a scalar.
	UniformSize = 64
	// ShortScalarBits is the bit length of batch weights and per-row challenges.
	ShortScalarBits = 128
	// FullScalarBits is the bit length of the group order.
	FullScalarBits = 253

	laneCount = field.LaneCount
)

// GetKernelName returns the field kernel in use: "avx512", "avx2" or "portable".
func GetKernelName() string { return field.GetKernelName() }
