// Package canonical holds the encodings that all signed formats share: the input
// of a hash or signature, and the one valid JSON text of a transcript's documents.
package canonical

import (
	"crypto/sha256"
	"encoding/binary"
)

// Encoder builds a canonical byte string. Every integer takes eight big-endian
// bytes, and every field of variable size starts with its length.
type Encoder []byte

// NewEncoder starts a hash input or signed message with its domain separator.
func NewEncoder(domain string) Encoder { return make(Encoder, 0, 256).AppendString(domain) }

// AppendUint64 appends value in eight big-endian bytes.
func (e Encoder) AppendUint64(value uint64) Encoder { return binary.BigEndian.AppendUint64(e, value) }

// AppendInt is AppendUint64 for an int.
func (e Encoder) AppendInt(value int) Encoder { return e.AppendUint64(uint64(value)) }

// Append32 appends a hash, key or point without a length.
func (e Encoder) Append32(value [32]byte) Encoder { return append(e, value[:]...) }

// AppendString appends the length of value, and then value.
func (e Encoder) AppendString(value string) Encoder { return append(e.AppendInt(len(value)), value...) }

// AppendBool appends the integer 1 or 0.
func (e Encoder) AppendBool(value bool) Encoder {
	if value {
		return e.AppendInt(1)
	}
	return e.AppendInt(0)
}

// Sum returns the SHA-256 hash of e.
func (e Encoder) Sum() [32]byte { return sha256.Sum256(e) }
