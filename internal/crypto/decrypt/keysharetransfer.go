package decrypt

import (
	"fmt"

	"petrel.example/petrel/internal/crypto/batch"
	"petrel.example/petrel/internal/crypto/elgamal"
	"petrel.example/petrel/internal/crypto/group"
)

const encodedSecretSize = 32

// EncodeSecrets returns the secrets of k, for its operator's workers. The caller must wipe the result.
func (k *KeyShare) EncodeSecrets() []byte {
	encoded := make([]byte, 0, elgamal.KeyCount*encodedSecretSize)
	for j := range k.secrets {
		encoded = append(encoded, k.secrets[j].Bytes()...)
	}
	return encoded
}

// DecodeKeyShare reverses EncodeSecrets, and checks the result against the public key shares of operator.
func (c *Committee) DecodeKeyShare(operator int, encoded []byte) (*KeyShare, error) {
	if err := c.checkOperator(operator); err != nil {
		return nil, err
	}
	if expected := elgamal.KeyCount * encodedSecretSize; len(encoded) != expected {
		return nil, fmt.Errorf("decrypt: key share of %d bytes, expected %d", len(encoded), expected)
	}
	share := &KeyShare{committee: c, operator: operator, secrets: new([elgamal.KeyCount]group.Scalar)}
	for j, publicShare := range c.getPublicShares[operator-1]() {
		secret, err := share.secrets[j].SetCanonicalBytes(encoded[j*encodedSecretSize:][:encodedSecretSize])
		if err != nil || batch.MultiplyGenerator(secret).Equal(publicShare) != 1 {
			return nil, fmt.Errorf("decrypt: operator %d's share of key %d does not match the commitments", operator, j+1)
		}
	}
	return share, nil
}

// Wipe overwrites the secrets of k, which must not be in use.
func (k *KeyShare) Wipe() { clear(k.secrets[:]) }
