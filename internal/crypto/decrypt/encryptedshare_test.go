package decrypt_test

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"io"
	"testing"
	"testing/iotest"

	"petrel.example/petrel/internal/crypto/cryptotest"
	"petrel.example/petrel/internal/crypto/decrypt"
)

func TestEncryptedShareNeedsItsOwnKey(t *testing.T) {
	f := newFixture(3, 200)
	var ciphertext bytes.Buffer
	key := decrypt.NewTransferKey()
	if err := f.Shares[0].WriteEncryptedShare(t.Context(), f.slice, cryptotest.OpenColumns(f.list), nil, key, &ciphertext); err != nil {
		t.Fatal(err)
	}
	if key == decrypt.NewTransferKey() {
		t.Error("two shares have the same key")
	}
	// One key stream must cover all segments and their proofs.
	share := make([]byte, ciphertext.Len())
	cipher.NewCTR(cryptotest.Must(aes.NewCipher(key[:])), make([]byte, aes.BlockSize)).XORKeyStream(share, ciphertext.Bytes())
	if err := f.verifyShare(1, share); err != nil {
		t.Error(err)
	}
	if err := iotest.TestReader(io.NewSectionReader(key.NewReader(bytes.NewReader(ciphertext.Bytes())), 0, int64(len(share))), share); err != nil {
		t.Errorf("%.200v", err)
	}
}
