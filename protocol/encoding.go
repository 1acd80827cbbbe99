package protocol

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"

	"petrel.example/petrel/internal/platform/textfile"
)

// encoder builds a canonical byte string. Every integer takes eight big-endian
// bytes, and every field of variable size starts with its length.
type encoder []byte

// newEncoder starts a hash input or signed message with its domain separator.
func newEncoder(domain string) encoder {
	return make(encoder, 0, 256).appendString(domain)
}

func (e encoder) appendUint64(value uint64) encoder { return binary.BigEndian.AppendUint64(e, value) }
func (e encoder) appendInt(value int) encoder       { return e.appendUint64(uint64(value)) }
func (e encoder) append32(value [32]byte) encoder   { return append(e, value[:]...) }
func (e encoder) appendString(value string) encoder { return append(e.appendInt(len(value)), value...) }

func (e encoder) appendBool(value bool) encoder {
	if value {
		return e.appendInt(1)
	}
	return e.appendInt(0)
}

func (e encoder) appendKeys(keys []PublicKey) encoder {
	e = e.appendInt(len(keys))
	for _, key := range keys {
		e = e.append32(key)
	}
	return e
}

func (e encoder) sum() Hash { return sha256.Sum256(e) }

// PublicKey is an Ed25519 or X25519 public key.
type PublicKey [32]byte

// Point is the encoding of a ristretto255 element.
type Point [32]byte

// HexBytes is a byte string that is hexadecimal in JSON.
type HexBytes []byte

// Compare orders hashes bytewise.
func (h Hash) Compare(other Hash) int { return bytes.Compare(h[:], other[:]) }

// IsZero reports whether h is all zeros, which stands for "none".
func (h Hash) IsZero() bool { return h == Hash{} }

// String returns h in lower-case hexadecimal.
func (h Hash) String() string { return hex.EncodeToString(h[:]) }

// MarshalText implements encoding.TextMarshaler.
func (h Hash) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, h[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (h *Hash) UnmarshalText(text []byte) error { return textfile.DecodeHex(h[:], text) }

// String returns k in lower-case hexadecimal.
func (k PublicKey) String() string { return hex.EncodeToString(k[:]) }

// MarshalText implements encoding.TextMarshaler.
func (k PublicKey) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, k[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (k *PublicKey) UnmarshalText(text []byte) error { return textfile.DecodeHex(k[:], text) }

// MarshalText implements encoding.TextMarshaler.
func (p Point) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, p[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (p *Point) UnmarshalText(text []byte) error { return textfile.DecodeHex(p[:], text) }

// MarshalText implements encoding.TextMarshaler.
func (s SignatureBytes) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, s[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *SignatureBytes) UnmarshalText(text []byte) error { return textfile.DecodeHex(s[:], text) }

// MarshalText implements encoding.TextMarshaler.
func (b HexBytes) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, b), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (b *HexBytes) UnmarshalText(text []byte) (err error) {
	*b, err = hex.AppendDecode(nil, textfile.TrimHex(text))
	return err
}
