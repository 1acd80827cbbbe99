// Package dkg is the arithmetic of Pedersen's distributed key generation for nine
// independent threshold keys.
//
// For each key j, dealer d draws a polynomial f(x) = a_0 + ... + a_(t-1) x^(t-1),
// publishes the commitments A_k = a_k G with a proof of possession of a_0, and
// encrypts f(i) to operator i. The secret key is the sum of all dealers' a_0, and
// operator i's share is the sum of their f(i). Package ceremony orders the steps.
package dkg

import (
	"crypto/ecdh"
	"errors"
	"fmt"

	"github.com/gtank/ristretto255"

	"petrel.example/petrel/internal/crypto/batch"
	"petrel.example/petrel/internal/crypto/elgamal"
	"petrel.example/petrel/internal/crypto/fiatshamir"
)

// The reasons for which a dealing is refused.
var (
	ErrMalformedDealing = errors.New("malformed dealing")
	ErrInvalidProof     = errors.New("invalid proof of possession")
	ErrInvalidShare     = errors.New("invalid share")
)

// InvalidShareKeyError names an operator to whose share key nothing can be encrypted.
type InvalidShareKeyError struct {
	Operator int
	Err      error
}

func (e *InvalidShareKeyError) Error() string {
	return fmt.Sprintf("encrypt to the share key of operator %d: %v", e.Operator, e.Err)
}

// Ceremony identifies one run of key generation. Every hash, proof and
// ciphertext binds ID and Roster.
type Ceremony struct {
	ID     [32]byte // Fresh for each run.
	Roster [32]byte // A hash of the roster and the network parameters.
	// ShareKeys[i-1] is the X25519 key to which operator i's shares are encrypted.
	ShareKeys [][32]byte
	Threshold int
}

// Dealing is one dealer's public message.
type Dealing struct {
	// Commitments[j][k] is A_k for key j.
	Commitments [][][32]byte
	// Proofs[j] proves knowledge of the logarithm of Commitments[j][0].
	Proofs []PossessionProof
	// EncryptedShares[i-1] holds f(i) of all keys, for operator i.
	EncryptedShares [][]byte
}

// PossessionProof is a Schnorr proof (R, s).
type PossessionProof struct {
	Commitment [32]byte
	Response   [32]byte
}

// Share holds one operator's value of each key's polynomial. It is secret.
type Share = [elgamal.KeyCount]*ristretto255.Scalar

// commitmentTable holds the decoded Dealing.Commitments.
type commitmentTable [elgamal.KeyCount][]*ristretto255.Element

// newState starts a hash that binds the ceremony and the dealer.
func (c Ceremony) newState(domain string, dealer int) *fiatshamir.State {
	state := fiatshamir.New(domain)
	state.AppendBytes(c.ID[:], c.Roster[:])
	state.AppendUint64(uint64(dealer))
	return state
}

// CreateDealing draws fresh polynomials for dealer. They are not retained: the
// dealer decrypts its own share like any other operator.
func (c Ceremony) CreateDealing(dealer int) (Dealing, error) {
	var dealing Dealing
	shares := make([]Share, len(c.ShareKeys))
	for keyIndex := range elgamal.KeyCount {
		coefficients := batch.DrawScalars(c.Threshold)
		commitments := make([][32]byte, c.Threshold)
		for k := range coefficients {
			commitments[k] = multiplyBase(&coefficients[k])
		}
		dealing.Commitments = append(dealing.Commitments, commitments)
		dealing.Proofs = append(dealing.Proofs, c.provePossession(dealer, keyIndex, &coefficients[0]))
		for offset := range shares {
			shares[offset][keyIndex] = evaluatePolynomial(coefficients, offset+1)
		}
	}
	for offset, share := range shares {
		ciphertext, err := c.encryptShare(dealer, offset+1, share)
		if err != nil {
			return Dealing{}, &InvalidShareKeyError{offset + 1, err}
		}
		dealing.EncryptedShares = append(dealing.EncryptedShares, ciphertext)
	}
	return dealing, nil
}

// HashDealing returns the value to which a dealer commits before any dealing is revealed.
func (c Ceremony) HashDealing(dealer int, dealing Dealing) [32]byte {
	state := c.newState("petrel/v1/dkg/dealing", dealer)
	state.AppendUint64(uint64(len(dealing.Commitments)), uint64(len(dealing.Proofs)), uint64(len(dealing.EncryptedShares)))
	for _, commitments := range dealing.Commitments {
		state.AppendUint64(uint64(len(commitments)))
		for _, commitment := range commitments {
			state.AppendBytes(commitment[:])
		}
	}
	for _, proof := range dealing.Proofs {
		state.AppendBytes(proof.Commitment[:], proof.Response[:])
	}
	state.AppendBytes(dealing.EncryptedShares...)
	return state.DeriveSeed("hash")
}

// VerifyDealing checks the public part of dealing, and the share in it for
// recipient. Only ErrInvalidShare depends on the recipient.
func (c Ceremony) VerifyDealing(dealer int, dealing Dealing, recipient int, shareKey *ecdh.PrivateKey) error {
	commitments, err := c.decodeCommitments(dealing)
	if err != nil {
		return err
	}
	for keyIndex, proof := range dealing.Proofs {
		if !c.verifyPossession(dealer, keyIndex, commitments[keyIndex][0], proof) {
			return fmt.Errorf("%w for key %d", ErrInvalidProof, keyIndex)
		}
	}
	share, err := c.decryptShare(dealer, dealing, recipient, shareKey)
	if err != nil {
		return err
	}
	return verifyShare(share, recipient, commitments)
}

// decodeCommitments checks every length in dealing and decodes its commitments.
func (c Ceremony) decodeCommitments(dealing Dealing) (table commitmentTable, err error) {
	if len(dealing.Commitments) != elgamal.KeyCount || len(dealing.Proofs) != elgamal.KeyCount {
		return table, fmt.Errorf("%w: %d polynomials and %d proofs, expected %d of each",
			ErrMalformedDealing, len(dealing.Commitments), len(dealing.Proofs), elgamal.KeyCount)
	}
	if err := c.checkEncryptedShares(dealing); err != nil {
		return table, err
	}
	for keyIndex, encodings := range dealing.Commitments {
		// One longer polynomial would raise the threshold of the joint key.
		if len(encodings) != c.Threshold {
			return table, fmt.Errorf("%w: %d commitments for key %d, expected %d", ErrMalformedDealing, len(encodings), keyIndex, c.Threshold)
		}
		for k, encoding := range encodings {
			point, err := ristretto255.NewIdentityElement().SetCanonicalBytes(encoding[:])
			if err != nil {
				return table, fmt.Errorf("%w: commitment %d for key %d is not a canonical point", ErrMalformedDealing, k, keyIndex)
			}
			table[keyIndex] = append(table[keyIndex], point)
		}
	}
	return table, nil
}

// provePossession returns R = wG and s = w + e a_0, for a random w.
func (c Ceremony) provePossession(dealer, keyIndex int, secret *ristretto255.Scalar) PossessionProof {
	nonce := &batch.DrawScalars(1)[0]
	commitment := multiplyBase(nonce)
	response := c.deriveChallenge(dealer, keyIndex, multiplyBase(secret), commitment)
	response.Multiply(response, secret).Add(response, nonce)
	return PossessionProof{commitment, [32]byte(response.Bytes())}
}

// verifyPossession checks R = sG - e A_0.
func (c Ceremony) verifyPossession(dealer, keyIndex int, public *ristretto255.Element, proof PossessionProof) bool {
	response, err := ristretto255.NewScalar().SetCanonicalBytes(proof.Response[:])
	if err != nil {
		return false
	}
	challenge := c.deriveChallenge(dealer, keyIndex, [32]byte(public.Bytes()), proof.Commitment)
	expected := ristretto255.NewIdentityElement().VarTimeDoubleScalarBaseMult(challenge.Negate(challenge), public, response)
	return [32]byte(expected.Bytes()) == proof.Commitment
}

// deriveChallenge returns e = H(ceremony ID, roster, dealer, key index, A_0, R).
func (c Ceremony) deriveChallenge(dealer, keyIndex int, public, commitment [32]byte) *ristretto255.Scalar {
	state := c.newState("petrel/v1/dkg/possession", dealer)
	state.AppendUint64(uint64(keyIndex))
	state.AppendBytes(public[:], commitment[:])
	return state.DeriveScalar("challenge")
}

// multiplyBase returns the encoding of scalar times G, in constant time.
func multiplyBase(scalar *ristretto255.Scalar) [32]byte {
	return [32]byte(batch.MultiplyGenerator(scalar).Bytes())
}

// evaluatePolynomial returns f(operator) by Horner's rule, in constant time.
func evaluatePolynomial(coefficients []ristretto255.Scalar, operator int) *ristretto255.Scalar {
	x, value := batch.NewScalar(uint64(operator)), ristretto255.NewScalar()
	for k := len(coefficients) - 1; k >= 0; k-- {
		value.Multiply(value, x).Add(value, &coefficients[k])
	}
	return value
}
