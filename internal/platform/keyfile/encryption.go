package keyfile

import (
	"bytes"
	"errors"
	"fmt"

	"filippo.io/age"
	"filippo.io/age/armor"

	"petrel.example/petrel/internal/platform/textfile"
)

// maxWorkFactor bounds the memory that a file can make scrypt use to 1 GiB.
const maxWorkFactor = 20

// ErrWrongPassphrase means that the passphrase does not decrypt a key file.
var ErrWrongPassphrase = errors.New("wrong passphrase")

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

// decryptText reverses encryptText, with the passphrase of the process.
func decryptText(encrypted []byte) ([]byte, error) {
	passphrase, err := getPassphrase(false)
	if err != nil {
		return nil, fmt.Errorf("the key is encrypted: %w", err)
	}
	identity, err := age.NewScryptIdentity(passphrase)
	if err != nil {
		return nil, err
	}
	identity.SetMaxWorkFactor(maxWorkFactor)
	// The armor reader refuses indentation, trailing spaces and blank lines.
	var armored bytes.Buffer
	err = textfile.ReadLines(bytes.NewReader(encrypted), maxFileSize, func(_ int, line []byte) error {
		_, err := fmt.Fprintf(&armored, "%s\n", line)
		return err
	})
	if err != nil {
		return nil, err
	}
	reader, err := age.Decrypt(armor.NewReader(&armored), identity)
	if _, isMismatch := errors.AsType[*age.NoIdentityMatchError](err); isMismatch {
		return nil, ErrWrongPassphrase
	} else if err != nil {
		return nil, err
	}
	return textfile.ReadAll(reader, maxFileSize)
}
