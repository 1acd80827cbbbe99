// Package keyfiletest writes encrypted key files that are quick to open.
package keyfiletest

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"testing"

	"filippo.io/age"
	"filippo.io/age/armor"
)

// WriteEncryptedKey writes a key file to path with the lowest scrypt work factor.
func WriteEncryptedKey(t testing.TB, path, kind string, key []byte, passphrase string) {
	t.Helper()
	recipient, err := age.NewScryptRecipient(passphrase)
	if err != nil {
		t.Fatal(err)
	}
	recipient.SetWorkFactor(1)
	var text bytes.Buffer
	armored := armor.NewWriter(&text)
	writer, err := age.Encrypt(armored, recipient)
	if err != nil {
		t.Fatal(err)
	}
	_, err = fmt.Fprintf(writer, "petrel-%s-key-v1:%x\n", kind, key)
	if err := errors.Join(err, writer.Close(), armored.Close(), os.WriteFile(path, text.Bytes(), 0o600)); err != nil {
		t.Fatal(err)
	}
}
