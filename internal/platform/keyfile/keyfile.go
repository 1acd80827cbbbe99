// Package keyfile reads and writes private keys. A key file is one line,
//
//	petrel-KIND-key-v1:HEX
//
// where HEX is 32 bytes: an Ed25519 seed or an X25519 private key. The kind keeps
// a key from being used in another role, or mistaken for a public key.
//
// An encrypted key file is that line in an ASCII-armored age file with a passphrase.
package keyfile

import (
	"bytes"
	"crypto/ecdh"
	"crypto/ed25519"
	"crypto/rand"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"

	"petrel.example/petrel/internal/platform/durable"
	"petrel.example/petrel/internal/platform/secret"
	"petrel.example/petrel/internal/platform/textfile"
)

// Kind is the role of a key.
type Kind string

// The kinds of key.
const (
	Identity Kind = "identity" // An operator's Ed25519 signing key.
	Share    Kind = "share"    // An operator's X25519 key, which decrypts its key share.
	Worker   Kind = "worker"   // A worker's Ed25519 key, which authenticates it in its pool.
	Issuer   Kind = "issuer"   // A wallet back end's Ed25519 signing key.
)

const (
	keySize     = 32
	maxFileSize = 4096
)

var prefixPattern = regexp.MustCompile(`^petrel-([a-z]{1,16})-key-v([0-9]{1,4}):`)

// Generate writes a new random key to path with mode 0600, encrypted unless
// passphrase is empty. It fails with fs.ErrExist if path exists.
func Generate(path string, kind Kind, passphrase string) error {
	key := make([]byte, keySize)
	rand.Read(key)
	return Create(path, kind, key, passphrase)
}

// Create is like Generate for an existing 32-byte key.
func Create(path string, kind Kind, key []byte, passphrase string) error {
	text, err := encodeKey(kind, key, passphrase)
	if err != nil {
		return err
	}
	return durable.CreateFile(path, text, 0o600)
}

func encodeKey(kind Kind, key []byte, passphrase string) ([]byte, error) {
	text := fmt.Appendf(nil, "petrel-%s-key-v1:%x\n", kind, key)
	if passphrase == "" {
		return text, nil
	}
	return encryptText(text, passphrase)
}

// The permission bits that a secret file may have.
const (
	OwnerOnly     fs.FileMode = 0o700
	OwnerAndGroup fs.FileMode = 0o770
)

// ListModeWarnings describes each regular file in paths that has a permission beyond allowedMode.
func ListModeWarnings(allowedMode fs.FileMode, paths ...string) (warnings []string) {
	for _, path := range paths {
		// systemd grants a credential through an ACL, whose mask shows as the group's bits.
		if info, err := os.Stat(path); err == nil && info.Mode().IsRegular() && info.Mode().Perm()&^allowedMode != 0 && path != FindCredential(filepath.Base(path)) {
			warnings = append(warnings, fmt.Sprintf("the private key %s has mode %04o, so other users can access it; restrict it with chmod 600",
				secret.Redact(path, path), info.Mode().Perm()))
		}
	}
	return warnings
}

// ReadSigningKey reads an Identity or Issuer key.
func ReadSigningKey(path string, kind Kind) (ed25519.PrivateKey, error) {
	seed, _, err := ReadKey(path, kind)
	if err != nil {
		return nil, err
	}
	return ed25519.NewKeyFromSeed(seed), nil
}

// ReadShareKey reads a Share key.
func ReadShareKey(path string) (*ecdh.PrivateKey, error) {
	key, _, err := ReadKey(path, Share)
	if err != nil {
		return nil, err
	}
	return ecdh.X25519().NewPrivateKey(key)
}

// ReadKey returns the 32-byte key at path and its passphrase, which is empty if the file is not encrypted.
func ReadKey(path string, kind Kind) (key []byte, passphrase string, err error) {
	text, passphrase, err := readText(path, "")
	if err != nil {
		return nil, "", err
	}
	if key, err = parseKey(text, kind); err != nil {
		return nil, "", fmt.Errorf("%s: %w", path, err)
	}
	return key, passphrase, nil
}

// readText returns the content of the key file at path. If that is encrypted, it tries
// the passphrase of the process, which it returns, and otherPassphrase, which may be empty.
func readText(path, otherPassphrase string) (text []byte, passphrase string, err error) {
	if text, err = textfile.ReadFile(path, maxFileSize); err != nil || !isEncrypted(text) {
		return text, "", err
	}
	if passphrase, err = GetPassphrase(); err != nil {
		return nil, "", fmt.Errorf("%s: the key is encrypted: %w", path, err)
	}
	if text, err = decryptText(text, passphrase, otherPassphrase); err != nil {
		return nil, "", fmt.Errorf("%s: %w", path, err)
	}
	return text, passphrase, nil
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
