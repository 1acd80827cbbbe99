package transport

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/hex"
	"errors"
	"fmt"
)

// ErrScopeMismatch means that a peer runs another network or another proposal.
var ErrScopeMismatch = errors.New("peer uses another proposal fingerprint or network ID")

// instanceID identifies the process that holds an identity key. It is the random serial number of its certificate.
type instanceID string

// workerInstance stands for every worker of an operator. A coordinator with this serial number only loses its streams.
const workerInstance instanceID = "worker"

// signCertificate returns a certificate for key, with the scope as its common name and the public
// identity key as its authority key ID. Peers pin that key and ignore the validity period.
func signCertificate(identityKey ed25519.PrivateKey, scope [32]byte, key ed25519.PublicKey) ([]byte, error) {
	// CreateCertificate draws a random serial number when the template has none.
	template := &x509.Certificate{
		Subject:        pkix.Name{CommonName: hex.EncodeToString(scope[:])},
		AuthorityKeyId: identityKey.Public().(ed25519.PublicKey),
	}
	encoded, err := x509.CreateCertificate(rand.Reader, template, template, key, identityKey)
	if err != nil {
		return nil, fmt.Errorf("create peer certificate: %w", err)
	}
	return encoded, nil
}

// IssueWorkerCertificate returns the Config.WorkerCertificate of the worker that has workerKey.
// With it, peers of scope accept that worker as this operator in bulk requests, and never on a stream.
func IssueWorkerCertificate(
	identityKey ed25519.PrivateKey, scope [32]byte, workerKey ed25519.PublicKey,
) ([]byte, error) {
	if len(workerKey) != ed25519.PublicKeySize || workerKey.Equal(identityKey.Public()) {
		return nil, errors.New("invalid worker key: expected an Ed25519 key other than the identity key")
	}
	return signCertificate(identityKey, scope, workerKey)
}

// loadCertificate returns the certificate of this process, after the checks that peers will make.
func loadCertificate(config Config) (_ tls.Certificate, err error) {
	encoded, key := config.WorkerCertificate, config.PrivateKey.Public().(ed25519.PublicKey)
	if encoded == nil {
		if encoded, err = signCertificate(config.PrivateKey, config.Scope, key); err != nil {
			return tls.Certificate{}, err
		}
	}
	leaf, err := x509.ParseCertificate(encoded)
	if err != nil {
		return tls.Certificate{}, fmt.Errorf("parse worker certificate: %w", err)
	}
	isMember := config.Self >= 1 && config.Self <= len(config.Roster)
	if isMember {
		_, isMember = identifyInstance(leaf, config.Roster[config.Self-1].PublicKey)
	}
	if !isMember {
		return tls.Certificate{}, fmt.Errorf("identity key is not that of operator %d in the roster", config.Self)
	} else if !key.Equal(leaf.PublicKey) {
		return tls.Certificate{}, errors.New("the worker certificate is for another key")
	}
	return tls.Certificate{Certificate: [][]byte{encoded}, PrivateKey: config.PrivateKey}, checkScope(leaf, config.Scope)
}

// identifyInstance returns false unless certificate is that of identityKey, or of a worker of its operator.
func identifyInstance(certificate *x509.Certificate, identityKey ed25519.PublicKey) (instanceID, bool) {
	if identityKey.Equal(certificate.PublicKey) {
		return instanceID(certificate.SerialNumber.Bytes()), true
	}
	isIssuer := identityKey.Equal(ed25519.PublicKey(certificate.AuthorityKeyId))
	return workerInstance, isIssuer && ed25519.Verify(identityKey, certificate.RawTBSCertificate, certificate.Signature)
}

func checkScope(certificate *x509.Certificate, expected [32]byte) error {
	if scope := certificate.Subject.CommonName; scope != hex.EncodeToString(expected[:]) {
		return fmt.Errorf("%w: %.64q, expected \"%x\"", ErrScopeMismatch, scope, expected)
	}
	return nil
}

// identifyPeer returns the roster member and process at the other end of a
// connection. TLS itself checks that it holds the certificate's private key.
func (t *Transport) identifyPeer(state tls.ConnectionState) (*peer, instanceID, error) {
	certificate := state.PeerCertificates[0]
	for _, p := range t.peers {
		if instance, isMember := identifyInstance(certificate, p.publicKey); isMember {
			return p, instance, checkScope(certificate, t.config.Scope)
		}
	}
	return nil, "", errors.New("peer's identity key is not that of another operator in the roster")
}
