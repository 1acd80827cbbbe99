// Package decrypt is threshold ElGamal decryption with batched Chaum-Pedersen proofs.
//
// Operator k of n holds the value at k of each of the nine key polynomials. It
// decrypts with these values divided by k!(n-k)!, written x_j with X_j = x_j G,
// so that shares combine with small integer coefficients. Its share of the row
// (A, B_1, ..., B_9) is D_j = x_j A.
//
// A list is decrypted in slices. One operator combines the shares of a slice, and
// everybody else checks its result by decrypting a single CheckRow.
package decrypt

import (
	"fmt"
	"slices"
	"sync"

	"github.com/gtank/ristretto255"

	"petrel.example/petrel/internal/crypto/batch"
	"petrel.example/petrel/internal/crypto/elgamal"
	"petrel.example/petrel/internal/crypto/group"
)

// Committee holds the public key and every operator's public key shares. It is
// safe for concurrent use.
type Committee struct {
	threshold int
	publicKey *elgamal.PublicKey
	// getPublicShares[k-1] returns X_1 to X_9 of operator k.
	getPublicShares []func() []*group.Point
}

// NewCommittee derives the keys from the joint commitments: commitments[j][k]
// is the sum over all dealers of the commitment to coefficient k of key j's
// polynomial. The threshold is len(commitments[j]).
func NewCommittee(operatorCount int, commitments [elgamal.KeyCount][]*ristretto255.Element) (*Committee, error) {
	threshold := len(commitments[0])
	if threshold < 1 || threshold > operatorCount {
		return nil, fmt.Errorf("decrypt: threshold is %d, expected 1 to operatorCount %d", threshold, operatorCount)
	}
	var points [elgamal.KeyCount]*group.Point
	for j := range commitments {
		if len(commitments[j]) != threshold {
			return nil, fmt.Errorf("decrypt: key %d has %d commitments, expected %d", j+1, len(commitments[j]), threshold)
		}
		commitments[j] = slices.Clone(commitments[j])
		points[j] = commitments[j][0]
	}
	publicKey, err := elgamal.NewPublicKey(points)
	if err != nil {
		return nil, err
	}
	committee := &Committee{threshold: threshold, publicKey: publicKey}
	for operator := 1; operator <= operatorCount; operator++ {
		committee.getPublicShares = append(committee.getPublicShares, sync.OnceValue(func() (shares []*group.Point) {
			scale := computeShareScale(operatorCount, operator)
			for j := range commitments {
				shares = append(shares, batch.MultiplyPoint(scale, VarTimeEvaluateCommitments(commitments[j], operator)))
			}
			return shares
		}))
	}
	return committee, nil
}

// GetPublicKey returns the joint public key.
func (c *Committee) GetPublicKey() *elgamal.PublicKey { return c.publicKey }

// CountOperators returns the size of the roster.
func (c *Committee) CountOperators() int { return len(c.getPublicShares) }

func (c *Committee) checkOperator(operator int) error {
	if operator < 1 || operator > c.CountOperators() {
		return fmt.Errorf("decrypt: operator is %d, expected 1 to %d", operator, c.CountOperators())
	}
	return nil
}

// VarTimeEvaluateCommitments returns the sum of operator^k * commitments[k].
func VarTimeEvaluateCommitments(commitments []*ristretto255.Element, operator int) *ristretto255.Element {
	powers := make([]*group.Scalar, len(commitments))
	power, base := batch.NewScalar(1), batch.NewScalar(uint64(operator))
	for k := range powers {
		powers[k], power = power, ristretto255.NewScalar().Multiply(power, base)
	}
	return ristretto255.NewIdentityElement().VarTimeMultiScalarMult(powers, commitments)
}

// computeShareScale returns 1/(k!(n-k)!) for operator k of n.
func computeShareScale(operatorCount, operator int) *group.Scalar {
	product := batch.NewScalar(1)
	for _, limit := range []int{operator, operatorCount - operator} {
		for factor := 2; factor <= limit; factor++ {
			product.Multiply(product, batch.NewScalar(uint64(factor)))
		}
	}
	return ristretto255.NewScalar().Invert(product)
}

// KeyShare is one operator's share of the nine secret keys. All arithmetic on
// it is constant time.
type KeyShare struct {
	committee *Committee
	operator  int
	secrets   *[elgamal.KeyCount]group.Scalar // x_1 to x_9.
}

// NewKeyShare checks secrets, the values of the joint polynomials at operator
// (from 1), against the public key shares.
func (c *Committee) NewKeyShare(operator int, secrets [elgamal.KeyCount]*ristretto255.Scalar) (*KeyShare, error) {
	if err := c.checkOperator(operator); err != nil {
		return nil, err
	}
	share := &KeyShare{committee: c, operator: operator, secrets: new([elgamal.KeyCount]group.Scalar)}
	scale := computeShareScale(c.CountOperators(), operator)
	for j, publicShare := range c.getPublicShares[operator-1]() {
		share.secrets[j].Multiply(secrets[j], scale)
		if batch.MultiplyGenerator(&share.secrets[j]).Equal(publicShare) != 1 {
			return nil, fmt.Errorf("decrypt: operator %d's share of key %d does not match the commitments", operator, j+1)
		}
	}
	return share, nil
}

// GetOperator returns the roster index of the share's owner.
func (k *KeyShare) GetOperator() int { return k.operator }

// Format implements fmt.Formatter, so that no verb prints the secrets.
func (k KeyShare) Format(state fmt.State, _ rune) {
	fmt.Fprintf(state, "key share of operator %d", k.operator)
}
