// Package cryptotest provides disposable keys and invalid values for tests and
// benchmarks. A network's key always comes from distributed key generation.
package cryptotest

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"slices"

	"petrel.example/petrel/internal/crypto/batch"
	"petrel.example/petrel/internal/crypto/decrypt"
	"petrel.example/petrel/internal/crypto/elgamal"
	"petrel.example/petrel/internal/crypto/group"
)

// Keys is a threshold key with all of its secrets.
type Keys struct {
	Commitments [elgamal.KeyCount][]*group.Point
	Committee   *decrypt.Committee
	// Values[k] holds the values of the polynomials at k. Values[0] is the secret key.
	Values [][elgamal.KeyCount]*group.Scalar
	// Shares[k-1] is the key share of operator k.
	Shares []*decrypt.KeyShare
}

// DealKeys returns a random key whose threshold is a majority of operatorCount.
func DealKeys(operatorCount int) *Keys {
	keys := &Keys{Values: make([][elgamal.KeyCount]*group.Scalar, operatorCount+1)}
	for j := range elgamal.KeyCount {
		coefficients := batch.DrawScalars(operatorCount/2 + 1)
		for _, coefficient := range coefficients {
			keys.Commitments[j] = append(keys.Commitments[j], batch.MultiplyGenerator(&coefficient))
		}
		for k := range keys.Values {
			value := new(group.Scalar)
			for _, coefficient := range slices.Backward(coefficients) {
				value.Multiply(value, batch.NewScalar(uint64(k))).Add(value, &coefficient)
			}
			keys.Values[k][j] = value
		}
	}
	keys.Committee = Must(decrypt.NewCommittee(operatorCount, keys.Commitments))
	for k := 1; k <= operatorCount; k++ {
		keys.Shares = append(keys.Shares, Must(keys.Committee.NewKeyShare(k, keys.Values[k])))
	}
	return keys
}

// Must returns value, and panics if err is not nil.
func Must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// DrawPayloads returns count random payloads.
func DrawPayloads(count int) []elgamal.Payload {
	payloads := make([]elgamal.Payload, count)
	for i := range payloads {
		rand.Read(payloads[i][:])
	}
	return payloads
}

// SortPayloads sorts payloads bytewise and returns them.
func SortPayloads(payloads []elgamal.Payload) []elgamal.Payload {
	slices.SortFunc(payloads, func(a, b elgamal.Payload) int { return bytes.Compare(a[:], b[:]) })
	return payloads
}

// JoinCiphertexts returns the list of the ciphertexts of encryptions.
func JoinCiphertexts(encryptions []elgamal.Encryption) []byte {
	list := make([]byte, 0, len(encryptions)*elgamal.RowSize)
	for i := range encryptions {
		list = append(list, encryptions[i].Ciphertext[:]...)
	}
	return list
}

// EncryptList returns a list that decrypts to payloads.
func (k *Keys) EncryptList(payloads []elgamal.Payload) []byte {
	return JoinCiphertexts(k.Committee.GetPublicKey().Encrypt([32]byte{}, 0, payloads))
}

// DecryptList decrypts list with the whole secret key and no bulk arithmetic.
func (k *Keys) DecryptList(list []byte) (payloads []elgamal.Payload) {
	for ciphertext := range slices.Chunk(list, elgamal.RowSize) {
		row := Must(batch.DecodePoints(ciphertext))
		for j, secret := range k.Values[0] {
			row[j+1].Subtract(row[j+1], batch.MultiplyPoint(secret, row[0]))
		}
		payloads = append(payloads, elgamal.ExtractPayload(batch.EncodePoints(row[1:]...)))
	}
	return payloads
}

// OpenList returns a List that reads data.
func OpenList(data []byte) *elgamal.List {
	return elgamal.NewList(bytes.NewReader(data), len(data)/elgamal.RowSize)
}

// AddToPoint adds offset to the point that is encoded at the start of data.
func AddToPoint(data []byte, offset *group.Point) {
	copy(data, batch.AddPoints(Must(batch.DecodePoints(data[:group.PointSize]))[0], offset).Bytes())
}

// AddOppositeErrors adds G to the point at the start of first, and -G to the
// one at the start of second. The errors cancel in an unweighted sum.
func AddOppositeErrors(first, second []byte) {
	AddCancellingErrors(first, batch.NewScalar(1), second, batch.NewScalar(1))
}

// AddCancellingErrors changes the points at the start of first and second, but not their weighted sum.
func AddCancellingErrors(first []byte, firstWeight *group.Scalar, second []byte, secondWeight *group.Scalar) {
	AddToPoint(first, batch.MultiplyGenerator(secondWeight))
	AddToPoint(second, batch.MultiplyGenerator(new(group.Scalar).Negate(firstWeight)))
}

// AddGroupOrder makes the scalar at the start of data non-canonical, with the same value.
func AddGroupOrder(data []byte) {
	carry := 1 // The order is -1, plus 1.
	for i, digit := range new(group.Scalar).Negate(batch.NewScalar(1)).Bytes() {
		carry += int(data[i]) + int(digit)
		data[i], carry = byte(carry), carry>>8
	}
}

// SetHighBit makes the point at the start of data non-canonical, with the same
// value for a decoder that ignores bit 255.
func SetHighBit(data []byte) { data[group.PointSize-1] |= 0x80 }

// ErrRead is the error of a FailingReader.
var ErrRead = errors.New("injected read error")

// FailingReader fails every read that includes the byte at Offset.
type FailingReader struct {
	Source io.ReaderAt
	Offset int64
}

// ReadAt implements io.ReaderAt.
func (r FailingReader) ReadAt(data []byte, offset int64) (int, error) {
	if offset <= r.Offset && r.Offset < offset+int64(len(data)) {
		return 0, ErrRead
	}
	return r.Source.ReadAt(data, offset)
}

// ApplyMask returns a copy of data with mask XORed in from offset, wrapping around.
func ApplyMask(data []byte, offset uint, mask []byte) []byte {
	altered := bytes.Clone(data)
	for i, value := range mask {
		altered[(offset+uint(i))%uint(len(data))] ^= value
	}
	return altered
}
