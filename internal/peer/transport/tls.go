package transport

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/hex"
	"errors"
	"fmt"
	"time"

	"golang.org/x/time/rate"

	"petrel.example/petrel/internal/platform/descriptors"
	"petrel.example/petrel/internal/platform/fairness"
)

// ErrScopeMismatch means that a peer runs another network or another proposal.
var ErrScopeMismatch = errors.New("peer uses another proposal fingerprint or network ID")

// instanceID identifies one process. It is the random serial number of its certificate.
type instanceID string

// createCertificate returns a self-signed certificate for one process, with the
// scope as its common name. Peers pin the key and ignore the validity period.
func createCertificate(key ed25519.PrivateKey, scope [32]byte) (tls.Certificate, error) {
	// CreateCertificate draws a random serial number when the template has none.
	template := &x509.Certificate{Subject: pkix.Name{CommonName: hex.EncodeToString(scope[:])}}
	encoded, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		return tls.Certificate{}, fmt.Errorf("create peer certificate: %w", err)
	}
	return tls.Certificate{Certificate: [][]byte{encoded}, PrivateKey: key}, nil
}

// identifyPeer returns the roster member and process at the other end of a
// connection. TLS itself checks that it holds the certificate's private key.
func (t *Transport) identifyPeer(state tls.ConnectionState) (*peer, instanceID, error) {
	certificate := state.PeerCertificates[0]
	for _, p := range t.peers {
		if !p.publicKey.Equal(certificate.PublicKey) {
			continue
		}
		if scope := certificate.Subject.CommonName; scope != hex.EncodeToString(t.config.Scope[:]) {
			return nil, "", fmt.Errorf("%w: %.64q, expected \"%x\"", ErrScopeMismatch, scope, t.config.Scope)
		}
		return p, instanceID(certificate.SerialNumber.Bytes()), nil
	}
	return nil, "", errors.New("peer's identity key is not that of another operator in the roster")
}

// newTLSConfig returns the configuration for either end of a connection.
func (t *Transport) newTLSConfig(protocols ...string) *tls.Config {
	return &tls.Config{
		MinVersion:   tls.VersionTLS13,
		Certificates: []tls.Certificate{t.certificate},
		NextProtos:   protocols,
		// VerifyConnection pins the roster keys, which replaces chain verification.
		InsecureSkipVerify: true,
		ClientAuth:         tls.RequireAnyClientCert,
		VerifyConnection: func(state tls.ConnectionState) error {
			_, _, err := t.identifyPeer(state)
			return err
		},
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
	}
}

// dialPeer opens an authenticated connection to p for one ALPN protocol.
func (t *Transport) dialPeer(ctx context.Context, p *peer, protocol string) (_ *tls.Conn, err error) {
	startTime := time.Now()
	defer p.updateStatus(func(status *PeerStatus) {
		if err != nil && status.connectTime.Before(startTime) {
			status.dialFailureTime = time.Now()
		}
	})
	status := p.getStatus()
	connection, err := t.dialPeerAddress(ctx, p, protocol, status.Address)
	if err != nil && status.fallbackAddress != status.Address {
		if fallback, fallbackErr := t.dialPeerAddress(ctx, p, protocol, status.fallbackAddress); fallbackErr == nil {
			return fallback, nil
		}
	}
	return connection, err
}

func (t *Transport) dialPeerAddress(ctx context.Context, p *peer, protocol, address string) (_ *tls.Conn, err error) {
	tcp, err := t.dialer.dialAddress(ctx, address)
	if err != nil {
		return nil, err
	}
	s := &socket{Conn: tcp}
	defer func() {
		if err != nil {
			s.Close()
		}
	}()
	connection := tls.Client(s, t.newTLSConfig(protocol))
	responder, instance, err := t.runHandshake(ctx, connection)
	if err != nil {
		return nil, err
	}
	if responder != p {
		return nil, fmt.Errorf("operator %d answers at the address of operator %d", responder.index, p.index)
	}
	return connection, p.admitSocket(s, instance, true)
}

// runHandshake authenticates connection. It leaves the handshake deadline set.
func (t *Transport) runHandshake(ctx context.Context, connection *tls.Conn) (*peer, instanceID, error) {
	connection.SetDeadline(time.Now().Add(handshakeTimeout))
	if err := connection.HandshakeContext(ctx); err != nil {
		return nil, "", fmt.Errorf("TLS handshake: %w", err)
	}
	return t.identifyPeer(connection.ConnectionState())
}

// acceptConnections authenticates each incoming connection and serves it, until Close.
func (t *Transport) acceptConnections() {
	config := fairness.NewRunQueueLimiter().LimitHandshakes(t.newTLSConfig(streamProtocols[Control], streamProtocols[Data], bulkProtocol))
	pending := newHandshakeTable(descriptors.GetShares().PeerHandshakes)
	warnings := rate.Sometimes{Interval: time.Minute}
	for t.context.Err() == nil {
		tcp, err := t.listener.Accept()
		if err != nil {
			if t.waitForRetry(nil) {
				t.config.Logger.Warn("accept on the peer listener failed", "error", err)
			}
			continue
		}
		handshake, evicted := pending.addHandshake(t.context, tcp)
		if evicted != nil {
			evicted.cancel()
			evicted.connection.Close()
			warnings.Do(func() {
				t.config.Logger.Warn("too many unfinished handshakes on the peer port: closing those of the source with the most", "source", evicted.source.key)
			})
		}
		t.tasks.Go(func() {
			s := &socket{Conn: tcp}
			connection := tls.Server(s, config)
			p, instance, err := t.runHandshake(handshake.ctx, connection)
			pending.removeHandshake(handshake)
			if err == nil {
				err = t.serveConnection(p, instance, connection, s)
			}
			if err != nil {
				t.config.Logger.Debug("incoming peer connection closed", "address", tcp.RemoteAddr(), "error", err)
				s.Close()
			}
		})
	}
}

// serveConnection dispatches an authenticated connection by its ALPN protocol.
// It returns nil if it has passed the connection to the bulk server.
func (t *Transport) serveConnection(p *peer, instance instanceID, connection *tls.Conn, s *socket) error {
	switch protocol := connection.ConnectionState().NegotiatedProtocol; protocol {
	case streamProtocols[Control]:
		return t.receiveStream(p, instance, Control, connection, s)
	case streamProtocols[Data]:
		return t.receiveStream(p, instance, Data, connection, s)
	case bulkProtocol:
		if err := p.admitSocket(s, instance, false); err != nil {
			return err
		}
		s.limitUnsentBytes()
		return t.bulk.addConnection(p, connection)
	default:
		return fmt.Errorf("unknown ALPN protocol %q", protocol)
	}
}
