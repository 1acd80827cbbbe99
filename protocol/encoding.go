package protocol

import (
	"bytes"
	"encoding/hex"

	"petrel.example/petrel/internal/platform/canonical"
	"petrel.example/petrel/internal/platform/textfile"
)

func appendKeys(e canonical.Encoder, keys []PublicKey) canonical.Encoder {
	e = e.AppendInt(len(keys))
	for _, key := range keys {
		e = e.Append32(key)
	}
	return e
}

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
