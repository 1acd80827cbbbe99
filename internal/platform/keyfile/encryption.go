package keyfile

import (
	"bytes"
	"errors"
	"slices"

	"filippo.io/age"
	"filippo.io/age/armor"
	"golang.org/x/text/unicode/norm"

	"petrel.example/petrel/internal/platform/textfile"
)

// maxWorkFactor bounds the memory that a file can make scrypt use to 1 GiB.
const maxWorkFactor = 20

// ErrWrongPassphrase means that the passphrase does not decrypt a key file.
var ErrWrongPassphrase = errors.New("wrong passphrase")

// IsEncrypted reports whether path is a readable, encrypted key file.
func IsEncrypted(path string) bool {
	text, err := textfile.ReadFile(path, maxFileSize)
	return err == nil && isEncrypted(text)
}

func isEncrypted(text []byte) bool {
	return bytes.HasPrefix(bytes.TrimSpace(text), []byte(armor.Header))
}

// encryptText returns text as an ASCII-armored age file.
func encryptText(text []byte, passphrase string) ([]byte, error) {
	recipient, err := age.NewScryptRecipient(passphrase)
	if err != nil {
		return nil, err
	}
	var encrypted bytes.Buffer
	armored := armor.NewWriter(&encrypted)
	writer, err := age.Encrypt(armored, recipient)
	if err != nil {
		return nil, err
	}
	_, err = writer.Write(text)
	err = errors.Join(err, writer.Close(), armored.Close())
	return encrypted.Bytes(), err
}

// decryptText reverses encryptText, with passphrase or with otherPassphrase.
func decryptText(encrypted []byte, passphrase, otherPassphrase string) ([]byte, error) {
	armored, err := textfile.TrimLines(encrypted)
	if err != nil {
		return nil, err
	}
	// Keyboards and editors differ in whether an accented letter is one code point or two.
	candidates := []string{passphrase, norm.NFC.String(passphrase), norm.NFD.String(passphrase), otherPassphrase}
	var identities []age.Identity
	for index, candidate := range candidates {
		// NewScryptIdentity fails only for an empty passphrase.
		if identity, err := age.NewScryptIdentity(candidate); err == nil && slices.Index(candidates, candidate) == index {
			identity.SetMaxWorkFactor(maxWorkFactor)
			identities = append(identities, identity)
		}
	}
	reader, err := age.Decrypt(armor.NewReader(bytes.NewReader(armored)), identities...)
	if _, isMismatch := errors.AsType[*age.NoIdentityMatchError](err); isMismatch {
		return nil, ErrWrongPassphrase
	} else if err != nil {
		return nil, err
	}
	return textfile.ReadAll(reader, maxFileSize)
}
