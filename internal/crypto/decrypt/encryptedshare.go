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

// WriteEncryptedShare is WriteShare under a fresh key, which it returns. Whoever
// releases that key must have verified the chain that ends in list.
func (k *KeyShare) WriteEncryptedShare(ctx context.Context, slice Slice, list *elgamal.Columns, prepared *PreparedShare, output io.Writer) (TransferKey, error) {
	var key TransferKey
	rand.Read(key[:])
	if err := k.WriteShare(ctx, slice, list, prepared, inPlaceEncrypter{key.newStream(0), output}); err != nil {
		return TransferKey{}, err
	}
	return key, nil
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

// inPlaceEncrypter overwrites the segment buffers that it is given, which saves a copy.
type inPlaceEncrypter struct {
	stream cipher.Stream
	output io.Writer
}

func (e inPlaceEncrypter) Write(segment []byte) (int, error) {
	e.stream.XORKeyStream(segment, segment)
	return e.output.Write(segment)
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
