package decrypt

import (
	"context"
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"encoding/binary"
	"io"

	"petrel.example/petrel/internal/crypto/elgamal"
)

// TransferKey encrypts exactly one share, with its proofs, in AES-256-CTR from counter 0. The encryption
// needs no authentication: a wrong key or ciphertext gives a wrong share, which its author could also send in the clear.
type TransferKey [32]byte

// NewTransferKey returns a fresh key.
func NewTransferKey() (key TransferKey) {
	rand.Read(key[:])
	return key
}

// WriteEncryptedShare is WriteShare under key, which serves one call in each range of the slice. A peer
// can supply a point whose share it knows, so a repeated key stream would reveal another share.
// Whoever releases the key must have verified the chain that ends in list.
func (k *KeyShare) WriteEncryptedShare(ctx context.Context, slice Slice, list *elgamal.Columns, prepared *PreparedShare, key TransferKey, output io.Writer) error {
	if err := slice.checkList(list); err != nil {
		return err
	}
	return k.writeSegments(ctx, slice.newLayout(list), prepared, &key, output)
}

// NewReader returns the share that key has encrypted to ciphertext.
func (key TransferKey) NewReader(ciphertext io.ReaderAt) io.ReaderAt {
	return decrypter{key, ciphertext}
}

// newStream returns the key stream from the byte at offset on.
func (key TransferKey) newStream(offset int64) cipher.Stream {
	block, _ := aes.NewCipher(key[:]) // The key size is valid.
	var counter, skipped [aes.BlockSize]byte
	binary.BigEndian.PutUint64(counter[aes.BlockSize-8:], uint64(offset/aes.BlockSize))
	stream := cipher.NewCTR(block, counter[:])
	stream.XORKeyStream(skipped[:], skipped[:offset%aes.BlockSize])
	return stream
}

type decrypter struct {
	key        TransferKey
	ciphertext io.ReaderAt
}

func (d decrypter) ReadAt(buffer []byte, offset int64) (int, error) {
	size, err := d.ciphertext.ReadAt(buffer, offset)
	d.key.newStream(offset).XORKeyStream(buffer, buffer[:size])
	return size, err
}
