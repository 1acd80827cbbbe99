package dkg

import (
	"crypto/ecdh"
	"crypto/hpke"
	"fmt"

	"github.com/gtank/ristretto255"

	"petrel.example/petrel/internal/crypto/decrypt"
	"petrel.example/petrel/internal/crypto/elgamal"
)

const scalarSize = 32

// EncryptedShareSize is the size in bytes of an encrypted share: the encapsulated
// key, nine scalars and the authentication tag.
const EncryptedShareSize = 32 + elgamal.KeyCount*scalarSize + 16

// RecoverShare returns recipient's share of the joint keys: the sum over all
// dealers of f(recipient). dealings[d-1] is by dealer d. Only EncryptedShares is
// read, so the caller checks the result against the public key shares.
func (c Ceremony) RecoverShare(dealings []Dealing, recipient int, shareKey *ecdh.PrivateKey) (Share, error) {
	var sum Share
	for keyIndex := range sum {
		sum[keyIndex] = ristretto255.NewScalar()
	}
	for offset, dealing := range dealings {
		share, err := c.decryptShare(offset+1, dealing, recipient, shareKey)
		if err != nil {
			return Share{}, fmt.Errorf("dealing of operator %d: %w", offset+1, err)
		}
		for keyIndex, value := range share {
			sum[keyIndex].Add(sum[keyIndex], value)
		}
	}
	return sum, nil
}

// deriveShareInfo returns the HPKE info, H(ceremony ID, roster, dealer, recipient).
func (c Ceremony) deriveShareInfo(dealer, recipient int) []byte {
	state := c.newState("petrel/v1/dkg/share", dealer)
	state.AppendUint64(uint64(recipient))
	info := state.DeriveSeed("info")
	return info[:]
}

// encryptShare uses HPKE in base mode with DHKEM(X25519, HKDF-SHA256),
// HKDF-SHA256 and ChaCha20-Poly1305.
func (c Ceremony) encryptShare(dealer, recipient int, share Share) ([]byte, error) {
	publicKey, err := hpke.DHKEM(ecdh.X25519()).NewPublicKey(c.ShareKeys[recipient-1][:])
	if err != nil {
		return nil, err
	}
	plaintext := make([]byte, 0, elgamal.KeyCount*scalarSize)
	defer clear(plaintext[:cap(plaintext)])
	for _, value := range share {
		plaintext = append(plaintext, value.Bytes()...)
	}
	return hpke.Seal(publicKey, hpke.HKDFSHA256(), hpke.ChaCha20Poly1305(), c.deriveShareInfo(dealer, recipient), plaintext)
}

func (c Ceremony) checkEncryptedShares(dealing Dealing) error {
	if len(dealing.EncryptedShares) != len(c.ShareKeys) {
		return fmt.Errorf("%w: %d encrypted shares, expected %d", ErrMalformedDealing, len(dealing.EncryptedShares), len(c.ShareKeys))
	}
	for offset, ciphertext := range dealing.EncryptedShares {
		if len(ciphertext) != EncryptedShareSize {
			return fmt.Errorf("%w: encrypted share of %d bytes for operator %d, expected %d",
				ErrMalformedDealing, len(ciphertext), offset+1, EncryptedShareSize)
		}
	}
	return nil
}

func (c Ceremony) decryptShare(dealer int, dealing Dealing, recipient int, shareKey *ecdh.PrivateKey) (share Share, err error) {
	// f(0) is the dealer's secret, so 0 is never an operator's index.
	if recipient < 1 || recipient > len(c.ShareKeys) {
		return share, fmt.Errorf("recipient index %d, expected 1 to %d", recipient, len(c.ShareKeys))
	}
	if err := c.checkEncryptedShares(dealing); err != nil {
		return share, err
	}
	privateKey, err := hpke.NewDHKEMPrivateKey(shareKey)
	if err != nil {
		return share, err
	}
	plaintext, err := hpke.Open(privateKey, hpke.HKDFSHA256(), hpke.ChaCha20Poly1305(),
		c.deriveShareInfo(dealer, recipient), dealing.EncryptedShares[recipient-1])
	if err != nil {
		return share, fmt.Errorf("%w: decryption failed", ErrInvalidShare)
	}
	defer clear(plaintext)
	for keyIndex := range share {
		if share[keyIndex], err = ristretto255.NewScalar().SetCanonicalBytes(plaintext[keyIndex*scalarSize:][:scalarSize]); err != nil {
			return Share{}, fmt.Errorf("%w: non-canonical scalar for key %d", ErrInvalidShare, keyIndex)
		}
	}
	return share, nil
}

// verifyShare checks f(i) G = A_0 + i A_1 + ... + i^(t-1) A_(t-1) for each key.
func verifyShare(share Share, recipient int, commitments commitmentTable) error {
	for keyIndex, value := range share {
		expected := decrypt.VarTimeEvaluateCommitments(commitments[keyIndex], recipient)
		if ristretto255.NewIdentityElement().ScalarBaseMult(value).Equal(expected) != 1 {
			return fmt.Errorf("%w: value for key %d does not match the commitments", ErrInvalidShare, keyIndex)
		}
	}
	return nil
}
