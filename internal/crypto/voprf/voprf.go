// Package voprf is the verifiable oblivious pseudorandom function of RFC 9497, with the suite ristretto255-SHA512:
//
//	client:   B = b·H(x), for a secret blind b
//	server:   E = k·B, with a proof that k is the key behind k·G
//	client:   output = Hash(x, E/b)
//	verifier: output = Hash(x, k·H(x))
//
// B is uniform whatever x is, so the server cannot link an output to its request.
// The first three steps are those of package circl/oprf. The last runs on the kernels of package group.
package voprf

import (
	"crypto/rand"
	"encoding"
	"errors"

	"github.com/cloudflare/circl/oprf"
	"github.com/cloudflare/circl/zk/dleq"
)

var suite = oprf.SuiteRistretto255

// Output is a value of the function.
type Output = [64]byte

// encodeValue is for the values of suite, whose encoding cannot fail.
func encodeValue(value encoding.BinaryMarshaler) []byte {
	encoded, _ := value.MarshalBinary()
	return encoded
}

// GenerateKey returns the encoding of a random private key.
func GenerateKey() [32]byte {
	key, _ := oprf.GenerateKey(suite, rand.Reader) // Only a nil reader or another suite is refused.
	return [32]byte(encodeValue(key))
}

// PrivateKey is safe for concurrent use.
type PrivateKey struct {
	Encoded, PublicKey [32]byte
	server             oprf.VerifiableServer
}

// ParsePrivateKey refuses zero and an unreduced scalar.
func ParsePrivateKey(encoded [32]byte) (*PrivateKey, error) {
	key := &oprf.PrivateKey{}
	if err := key.UnmarshalBinary(suite, encoded[:]); err != nil {
		return nil, errors.New("the private key is not a canonical, nonzero scalar")
	}
	// Public caches its result without a lock, so this call must precede concurrent use.
	return &PrivateKey{encoded, [32]byte(encodeValue(key.Public())), oprf.NewVerifiableServer(suite, key)}, nil
}

// CheckElement returns an error unless encoded is a valid public key or blinded element.
func CheckElement(encoded [32]byte) error {
	_, err := parseElement(encoded)
	return err
}

// parseElement accepts one encoding of each element, and refuses the identity.
func parseElement(encoded [32]byte) (oprf.Blinded, error) {
	element := suite.Group().NewElement()
	if element.UnmarshalBinary(encoded[:]) != nil || element.IsIdentity() || [32]byte(encodeValue(element)) != encoded {
		return nil, errors.New("the value is not a canonical ristretto255 element other than the identity")
	}
	return element, nil
}

// EvaluateBlinded is the server's step.
func (k *PrivateKey) EvaluateBlinded(blinded [32]byte) (evaluated [32]byte, proof []byte, err error) {
	element, err := parseElement(blinded)
	if err != nil {
		return evaluated, nil, err
	}
	evaluation, err := k.server.Evaluate(&oprf.EvaluationRequest{Elements: []oprf.Blinded{element}})
	if err != nil {
		return evaluated, nil, err
	}
	return [32]byte(encodeValue(evaluation.Elements[0])), encodeValue(evaluation.Proof), nil
}

// DeriveBlind hashes secret to a scalar.
func DeriveBlind(secret []byte, domain string) [32]byte {
	return [32]byte(encodeValue(suite.Group().HashToScalar(secret, []byte(domain))))
}

// Request is the client's state. Its blinded element does not depend on the server's key.
type Request struct {
	Blinded [32]byte
	state   *oprf.FinalizeData
}

// BlindInput is the client's first step.
func BlindInput(input []byte, encodedBlind [32]byte) (Request, error) {
	blind, anyKey := suite.Group().NewScalar(), &oprf.PublicKey{}
	err := errors.Join(blind.UnmarshalBinary(encodedBlind[:]),
		anyKey.UnmarshalBinary(suite, encodeValue(suite.Group().Generator())))
	if err != nil {
		return Request{}, err
	}
	state, request, err := oprf.NewVerifiableClient(suite, anyKey).
		DeterministicBlind([][]byte{input}, []oprf.Blind{blind})
	if err != nil {
		return Request{}, err
	}
	return Request{[32]byte(encodeValue(request.Elements[0])), state}, nil
}

// FinalizeOutput is the client's last step. It fails unless the server has used the key behind publicKey.
func (r Request) FinalizeOutput(publicKey, evaluated [32]byte, encodedProof []byte) (Output, error) {
	key, proof := &oprf.PublicKey{}, &dleq.Proof{}
	element, err := parseElement(evaluated)
	err = errors.Join(err, key.UnmarshalBinary(suite, publicKey[:]), proof.UnmarshalBinary(suite.Group(), encodedProof))
	if err != nil {
		return Output{}, err
	}
	evaluation := &oprf.Evaluation{Elements: []oprf.Evaluated{element}, Proof: proof}
	outputs, err := oprf.NewVerifiableClient(suite, key).Finalize(r.state, evaluation)
	if err != nil {
		return Output{}, err
	}
	return Output(outputs[0]), nil
}
