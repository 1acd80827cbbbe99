// Package keyfile reads and writes private keys. A key file is one line,
//
//	petrel-KIND-key-v1:HEX
//
// where HEX is 32 bytes: an Ed25519 seed or an X25519 private key. The kind keeps
// a key from being used in another role, or mistaken for a public key.
package keyfile

import (
	"bytes"
	"crypto/ecdh"
	"crypto/ed25519"
	"crypto/rand"
	"fmt"
	"regexp"

	"petrel.example/petrel/internal/platform/durable"
	"petrel.example/petrel/internal/platform/textfile"
)

// Kind is the role of a key.
type Kind string

// The kinds of key.
const (
	Identity Kind = "identity" // An operator's Ed25519 signing key.
	Share    Kind = "share"    // An operator's X25519 key, which decrypts its key share.
	Issuer   Kind = "issuer"   // A wallet back end's Ed25519 signing key.
)

const (
	keySize     = 32
	maxFileSize = 4096
)

var prefixPattern = regexp.MustCompile(`^petrel-([a-z]{1,16})-key-v([0-9]{1,4}):`)

// Generate writes a new random key to path with mode 0600. It fails with
// fs.ErrExist if path exists.
func Generate(path string, kind Kind) error {
	key := make([]byte, keySize)
	rand.Read(key)
	return Create(path, kind, key)
}

// Create is like Generate for an existing 32-byte key.
func Create(path string, kind Kind, key []byte) error {
	return durable.CreateFile(path, fmt.Appendf(nil, "petrel-%s-key-v1:%x\n", kind, key), 0o600)
}

// ReadSigningKey reads an Identity or Issuer key.
func ReadSigningKey(path string, kind Kind) (ed25519.PrivateKey, error) {
	seed, err := readKey(path, kind)
	if err != nil {
		return nil, err
	}
	return ed25519.NewKeyFromSeed(seed), nil
}

// ReadShareKey reads a Share key.
func ReadShareKey(path string) (*ecdh.PrivateKey, error) {
	key, err := readKey(path, Share)
	if err != nil {
		return nil, err
	}
	return ecdh.X25519().NewPrivateKey(key)
}

func readKey(path string, kind Kind) ([]byte, error) {
	text, err := textfile.ReadFile(path, maxFileSize)
	if err != nil {
		return nil, err
	}
	key, err := parseKey(text, kind)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return key, nil
}

// parseKey returns the key in text. Its errors never quote the key.
func parseKey(text []byte, kind Kind) ([]byte, error) {
	text = bytes.ToLower(bytes.TrimSpace(text))
	match := prefixPattern.FindSubmatch(text)
	switch {
	case match == nil:
		return nil, fmt.Errorf("not a private key file: expected a line that starts with \"petrel-%s-key-v1:\"", kind)
	case Kind(match[1]) != kind:
		return nil, fmt.Errorf("key of kind %q, expected %q", match[1], kind)
	case string(match[2]) != "1":
		return nil, fmt.Errorf("key file version %s, expected 1", match[2])
	}
	key := make([]byte, keySize)
	return key, textfile.DecodeHex(key, text[len(match[0]):])
}
