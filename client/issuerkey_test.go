package client_test

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/sha512"
	"errors"
	"io"
	"os"
	"slices"
	"sync/atomic"
	"testing"

	"petrel.example/petrel/client"
	"petrel.example/petrel/internal/operator/api/apitest"
	"petrel.example/petrel/internal/testing/testnet"
	"petrel.example/petrel/protocol"
)

func TestOnlyAnIssuerAtTheLabelSigns(t *testing.T) {
	cluster := apitest.Start(t, 3)
	addedIssuer, addedKey := testnet.GenerateSigningKey()
	_, outsiderKey := testnet.GenerateSigningKey()
	cluster.PublishRound(protocol.Amendment{AddIssuers: []protocol.PublicKey{addedIssuer}, RevokeIssuers: cluster.Issuers, FinalRound: 9})
	const amendedLabel = 1 + protocol.AmendmentDelay
	checkAuthorize := func(label uint64, key ed25519.PrivateKey, expected error) {
		t.Helper()
		submissions := cluster.Encryptor.Encrypt(label, testnet.GeneratePayloads(1))
		if err := newClient(t, cluster, client.Options{}).Authorize(label, submissions, key); !errors.Is(err, expected) || submissions[0].IsSigned() != (expected == nil) {
			t.Errorf("label %d: error %v, expected %v", label, err, expected)
		}
	}
	checkAuthorize(1, outsiderKey, protocol.ErrUnknownIssuer)
	checkAuthorize(1, nil, protocol.ErrUnsigned)
	checkAuthorize(amendedLabel-1, addedKey, protocol.ErrUnknownIssuer)
	checkAuthorize(amendedLabel-1, cluster.IssuerKey, nil)
	checkAuthorize(amendedLabel, addedKey, nil)
	checkAuthorize(amendedLabel, cluster.IssuerKey, protocol.ErrUnknownIssuer)
	checkAuthorize(10, addedKey, client.ErrWrongLabel)
	requireValue(newClient(t, cluster, client.Options{}).Encrypt(amendedLabel, testnet.GeneratePayloads(1), addedKey))
	_, err := newClient(t, cluster, client.Options{}).Encrypt(1, testnet.GeneratePayloads(1), outsiderKey)
	expectError(t, err, protocol.ErrUnknownIssuer, "is not an issuer")

	cluster.SetFaults(apitest.Faults{Intercept: apitest.DropConnection})
	checkAuthorize(1, cluster.IssuerKey, nil)
	checkAuthorize(1, outsiderKey, protocol.ErrUnknownIssuer)
	c, earlierCount := newClient(t, cluster, client.Options{}), cluster.Servers[0].RequestCount.Load()
	for range 50 {
		c.Authorize(1, cluster.GenerateSubmissions(1, 1), cluster.IssuerKey)
	}
	if count := cluster.Servers[0].RequestCount.Load() - earlierCount; count > 1 {
		t.Errorf("%d requests for 50 authorizations in one round, expected 1", count)
	}
}

// remoteSigner hides its private key, as an HSM does.
type remoteSigner struct {
	crypto.Signer
	signMessage func(message []byte) ([]byte, error)
}

func (s remoteSigner) Sign(_ io.Reader, message []byte, _ crypto.SignerOpts) ([]byte, error) {
	return s.signMessage(message)
}

func TestAuthorizeWithARemoteSigner(t *testing.T) {
	cluster := apitest.Start(t, 3)
	c, key := newClient(t, cluster, client.Options{}), cluster.IssuerKey
	submissions := requireValue(c.Encrypt(1, testnet.GeneratePayloads(50), ed25519.PrivateKey(nil)))
	var signatureCount atomic.Int64
	failingOnce := remoteSigner{key, func(message []byte) ([]byte, error) {
		if signatureCount.Add(1) == 40 {
			return nil, os.ErrDeadlineExceeded
		}
		return ed25519.Sign(key, message), nil
	}}
	prehashing := remoteSigner{key, func(message []byte) ([]byte, error) {
		return key.Sign(nil, new(sha512.Sum512(message))[:], crypto.SHA512)
	}}
	expectError(t, c.Authorize(1, submissions, failingOnce), os.ErrDeadlineExceeded, "issuer signer")
	expectError(t, c.Authorize(1, submissions, prehashing), protocol.ErrInvalidIssuerSignature, "prehashing")
	expectError(t, c.Authorize(1, submissions, requireValue(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))), protocol.ErrUnknownIssuer, "expected Ed25519")
	if slices.ContainsFunc(submissions, (*protocol.Submission).IsSigned) {
		t.Error("a failed call signed a submission")
	}
	if err := errors.Join(c.Authorize(1, submissions, failingOnce), errors.Join(c.Configuration().VerifySubmissions(submissions)...)); err != nil {
		t.Error(err)
	}
}
