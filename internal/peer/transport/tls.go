package transport

import (
	"context"
	"crypto/tls"
	"fmt"
	"time"

	"golang.org/x/time/rate"

	"petrel.example/petrel/internal/platform/descriptors"
	"petrel.example/petrel/internal/platform/fairness"
)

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

// dialPeer opens an authenticated connection to the coordinator of p for one ALPN protocol.
func (t *Transport) dialPeer(ctx context.Context, p *peer, protocol string) (_ *tls.Conn, err error) {
	startTime := time.Now()
	defer p.updateStatus(func(status *PeerStatus) {
		if err != nil && status.connectTime.Before(startTime) {
			status.dialFailureTime = time.Now()
		}
	})
	status := p.getStatus()
	connection, err := t.dialProcess(ctx, t.dialer, p, protocol, status.Address, false)
	if err != nil && status.fallbackAddress != status.Address {
		fallback, fallbackErr := t.dialProcess(ctx, t.dialer, p, protocol, status.fallbackAddress, false)
		if fallbackErr == nil {
			return fallback, nil
		}
	}
	return connection, err
}

// dialProcess opens an authenticated connection to the coordinator of p, or to a worker of p, at address.
func (t *Transport) dialProcess(
	ctx context.Context, dialer *hostDialer, p *peer, protocol, address string, expectsWorker bool,
) (_ *tls.Conn, err error) {
	tcp, err := dialer.dialAddress(ctx, address)
	if err != nil {
		return nil, err
	}
	s := &socket{Conn: tcp}
	defer func() {
		if err != nil {
			s.Close()
		}
	}()
	// A peer can announce any address. A wrong process must not get this one's certificate, or it
	// would count the connection against this operator's limits.
	config := t.newTLSConfig(protocol)
	config.VerifyConnection = func(state tls.ConnectionState) error {
		return t.checkResponder(state, p, address, expectsWorker)
	}
	connection := tls.Client(s, config)
	_, instance, err := t.runHandshake(ctx, connection)
	if err != nil {
		return nil, err
	}
	return connection, t.admitSocket(p, s, instance, true)
}

// checkResponder returns an error unless the process at address belongs to p, and has the expected role.
func (t *Transport) checkResponder(state tls.ConnectionState, p *peer, address string, expectsWorker bool) error {
	responder, instance, err := t.identifyPeer(state)
	if err != nil {
		return err
	} else if responder != p {
		return fmt.Errorf("operator %d answers at the address of operator %d", responder.index, p.index)
	} else if isWorker := instance == workerInstance; isWorker != expectsWorker {
		roles := map[bool]string{false: "the coordinator", true: "a worker"}
		return fmt.Errorf("%s of operator %d answers at %s, expected %s",
			roles[isWorker], p.index, address, roles[!isWorker])
	}
	return nil
}

// admitSocket registers an authenticated connection with the process instance of p.
func (t *Transport) admitSocket(p *peer, s *socket, instance instanceID, isDialled bool) error {
	if t.isWorker() || instance == workerInstance {
		return p.admitWorkerSocket(s)
	}
	return p.admitSocket(s, instance, isDialled)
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
	protocol := connection.ConnectionState().NegotiatedProtocol
	if protocol != bulkProtocol && (t.isWorker() || instance == workerInstance) {
		return fmt.Errorf("ALPN protocol %q is not for workers", protocol)
	}
	switch protocol {
	case streamProtocols[Control]:
		return t.receiveStream(p, instance, Control, connection, s)
	case streamProtocols[Data]:
		return t.receiveStream(p, instance, Data, connection, s)
	case bulkProtocol:
		if err := t.admitSocket(p, s, instance, false); err != nil {
			return err
		}
		s.limitUnsentBytes()
		return t.bulk.addConnection(connection)
	default:
		return fmt.Errorf("unknown ALPN protocol %q", protocol)
	}
}
