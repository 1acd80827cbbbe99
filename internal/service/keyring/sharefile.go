package keyring

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/platform/durable"
	"petrel.example/petrel/protocol"
)

// shareName is what a share file's name says. It suffices to decide on erasing a file that cannot be read.
type shareName struct {
	expiryRound uint64 // Of the key's amendment.
	keyID       protocol.Hash
}

func (n shareName) getName() string { return fmt.Sprintf("%d-%s.share", n.expiryRound, n.keyID) }

func parseShareName(text string) (name shareName, isValid bool) {
	var keyID string
	_, err := fmt.Sscanf(text, "%d-%64s.share", &name.expiryRound, &keyID)
	err = errors.Join(err, name.keyID.UnmarshalText([]byte(keyID)))
	return name, err == nil && name.getName() == text
}

// shareFile is a share in memory. It stays encrypted until a task needs it.
type shareFile struct {
	shareName
	key        protocol.JointKey
	ciphertext []byte
}

// shareContent is the plaintext of a share file.
type shareContent struct {
	Key     protocol.JointKey
	Secrets []byte
}

// fileCipher is AES-256-GCM with the file's name as additional data.
type fileCipher struct{ aead cipher.AEAD }

func newFileCipher(secret []byte, networkID protocol.Hash) (fileCipher, error) {
	key, err := hkdf.Key(sha256.New, secret, networkID[:], "petrel/v1/share-file", 32)
	if err != nil {
		return fileCipher{}, err
	}
	block, err := aes.NewCipher(key)
	if err != nil {
		return fileCipher{}, err
	}
	aead, err := cipher.NewGCMWithRandomNonce(block)
	return fileCipher{aead}, err
}

func (c fileCipher) seal(name string, content shareContent) []byte {
	plaintext := machine.Encode(content)
	defer clear(plaintext)
	return c.aead.Seal(nil, nil, plaintext, []byte(name))
}

func (c fileCipher) open(name string, ciphertext []byte) (content shareContent, err error) {
	plaintext, err := c.aead.Open(nil, nil, ciphertext, []byte(name))
	if err != nil {
		return content, fmt.Errorf("share file %s: %w", name, err)
	}
	defer clear(plaintext)
	err = machine.Decode(plaintext, &content)
	return content, err
}

// writeInPlace syncs content over the file at path. A temporary copy could outlive the share.
func writeInPlace(path string, content []byte) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	return errors.Join(err, file.Truncate(int64(len(content))), file.Sync(), file.Close())
}

// writeTo creates no parent of directory. Its disk may be unmounted, and would later hide the file from its erasure.
func (f *shareFile) writeTo(directory string) error {
	if _, err := os.Stat(filepath.Dir(directory)); err != nil {
		return err
	}
	if err := durable.MakeDirectory(directory, 0o700); err != nil {
		return err
	}
	return errors.Join(writeInPlace(filepath.Join(directory, f.getName()), f.ciphertext),
		durable.SyncDirectory(directory))
}

// eraseFile overwrites and removes the file at path.
func eraseFile(path string) error {
	info, err := os.Stat(path)
	if err != nil {
		return err
	}
	if err := writeInPlace(path, make([]byte, info.Size())); err != nil {
		return err
	}
	return errors.Join(os.Remove(path), durable.SyncDirectory(filepath.Dir(path)))
}
