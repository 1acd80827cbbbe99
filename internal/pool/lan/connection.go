// Package lan carries calls between the members of a pool, over mutual TLS 1.3 with pinned keys.
// journal/pool-membership.md compares its framing with net/http.
package lan

import (
	"bufio"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"petrel.example/petrel/protocol"
)

const (
	// handshakeTimeout covers the TLS handshake, the greeting and its reply.
	handshakeTimeout = 10 * time.Second
	// maxGreetingSize limits what a process can make another allocate before it is known to be a member.
	maxGreetingSize = 4 << 10
	// socketBufferSize lets one system call move many TLS records.
	socketBufferSize = 256 << 10
)

// ErrRefused is wrapped by the error of a dial that the other process has refused, with its cause.
var ErrRefused = errors.New("refused")

// ErrNotReady is the error with which Serve closes a connection without an answer, so that the dialer tries again.
var ErrNotReady = errors.New("not ready")

// ErrWrongKey means that the process at an address does not have the pinned key.
var ErrWrongKey = errors.New("the process at this address has another key")

// Traffic counts the bytes of connections, with their TLS overhead.
type Traffic struct{ SentBytes, ReceivedBytes atomic.Uint64 }

// Host is the key of one process, with which it dials and accepts.
type Host struct {
	// Traffic is the sum of all of the host's connections.
	Traffic Traffic
	config  *tls.Config
}

// NewHost returns a host that authenticates with key.
func NewHost(key ed25519.PrivateKey) (*Host, error) {
	certificate, err := x509.CreateCertificate(rand.Reader, &x509.Certificate{}, &x509.Certificate{}, key.Public(), key)
	if err != nil {
		return nil, fmt.Errorf("create LAN certificate: %w", err)
	}
	return &Host{config: &tls.Config{
		MinVersion:   tls.VersionTLS13,
		Certificates: []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: key}},
		// The ALPN name separates these handshakes from those of the peer protocol, which use the same identity key.
		NextProtos: []string{"petrel-pool"},
		// Both ends compare Connection.RemoteKey with a pinned key, which replaces chain verification.
		InsecureSkipVerify:          true,
		ClientAuth:                  tls.RequireAnyClientCert,
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
	}}, nil
}

// Connection is a TLS connection whose other end has proved that it holds RemoteKey.
type Connection struct {
	RemoteKey protocol.PublicKey
	tls       *tls.Conn
	socket    *socket
}

// GetLocalAddress returns the HOST:PORT of this end.
func (c *Connection) GetLocalAddress() string { return c.socket.LocalAddr().String() }

// Close closes the socket at once.
func (c *Connection) Close() { c.socket.Close() }

// Dial connects to the holder of remoteKey at address and sends greeting. It stores the acceptor's
// result through the pointer reply.
func (h *Host) Dial(
	ctx context.Context, address string, remoteKey protocol.PublicKey, greeting, reply any,
) (_ *Connection, err error) {
	tcp, err := (&net.Dialer{Timeout: handshakeTimeout}).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	defer context.AfterFunc(ctx, func() { tcp.Close() })()
	defer func() {
		if err != nil {
			tcp.Close()
		}
	}()
	c, err := h.runHandshake(tcp, tls.Client)
	if err != nil {
		return nil, err
	}
	if c.RemoteKey != remoteKey {
		return nil, ErrWrongKey
	}
	if err := c.writeValue(greeting); err != nil {
		return nil, err
	}
	var refusal string
	if err := c.readValue(&refusal); err != nil {
		return nil, err
	}
	if refusal != "" {
		return nil, fmt.Errorf("%w: %s", ErrRefused, refusal)
	}
	return c, errors.Join(c.readValue(reply), tcp.SetDeadline(time.Time{}))
}

// Admission is the result of accepting a greeting.
type Admission struct {
	// Reply is sent to the dialer.
	Reply any
	// Use takes over the connection after the reply. If it is nil, the connection is closed.
	Use func(*Connection)
}

// Serve accepts connections until listener is closed. admit must compare remoteKey with the member list.
// Its error is sent to the dialer.
func Serve[Greeting any](
	h *Host, listener net.Listener, admit func(remoteKey protocol.PublicKey, greeting Greeting) (Admission, error),
) {
	for {
		tcp, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err != nil {
			time.Sleep(pingInterval) // The process has no free file descriptor.
			continue
		}
		go func() {
			var greeting Greeting
			c, err := h.runHandshake(tcp, tls.Server)
			if err != nil || c.readValue(&greeting) != nil {
				tcp.Close()
				return
			}
			c.answerGreeting(admit(c.RemoteKey, greeting))
		}()
	}
}

func (c *Connection) answerGreeting(admission Admission, refusal error) {
	if refusal != nil {
		if !errors.Is(refusal, ErrNotReady) {
			c.writeValue(refusal.Error())
		}
		c.Close()
		return
	}
	err := errors.Join(c.writeValue(""), c.writeValue(admission.Reply), c.socket.SetDeadline(time.Time{}))
	if err != nil || admission.Use == nil {
		c.Close()
		return
	}
	admission.Use(c)
}

// runHandshake leaves the handshake's deadline set.
func (h *Host) runHandshake(tcp net.Conn, newTLS func(net.Conn, *tls.Config) *tls.Conn) (*Connection, error) {
	tcp.SetDeadline(time.Now().Add(handshakeTimeout))
	c := &Connection{socket: &socket{Conn: tcp, traffic: &h.Traffic, reader: tcp}}
	c.tls = newTLS(c.socket, h.config)
	if err := c.tls.Handshake(); err != nil {
		return nil, fmt.Errorf("TLS handshake: %w", err)
	}
	key, isEd25519 := c.tls.ConnectionState().PeerCertificates[0].PublicKey.(ed25519.PublicKey)
	if !isEd25519 {
		return nil, ErrWrongKey
	}
	c.RemoteKey = protocol.PublicKey(key)
	return c, nil
}

func (c *Connection) writeValue(value any) error {
	data, err := encoding.Marshal(value)
	if err == nil {
		_, err = c.tls.Write(append(binary.BigEndian.AppendUint32(nil, uint32(len(data))), data...))
	}
	return err
}

func (c *Connection) readValue(value any) error {
	var size uint32
	if err := binary.Read(c.tls, binary.BigEndian, &size); err != nil {
		return err
	}
	if size > maxGreetingSize {
		return fmt.Errorf("greeting of %d bytes, expected at most %d", size, maxGreetingSize)
	}
	data := make([]byte, size)
	if _, err := io.ReadFull(c.tls, data); err != nil {
		return err
	}
	return decoding.Unmarshal(data, value)
}

// socket is the connection below TLS. It counts bytes and, after startBuffering, buffers both directions.
type socket struct {
	net.Conn
	traffic *Traffic
	reader  io.Reader
	// silentTickCount is the number of ping intervals for which the current Read has waited.
	silentTickCount atomic.Int32
	isReading       atomic.Bool

	mutex  sync.Mutex // TLS also writes during a read, for an alert or a key update.
	writer *bufio.Writer
}

func (s *socket) startBuffering() {
	s.reader, s.writer = bufio.NewReaderSize(s.Conn, socketBufferSize), bufio.NewWriterSize(s.Conn, socketBufferSize)
}

func (s *socket) Read(buffer []byte) (int, error) {
	s.silentTickCount.Store(0)
	s.isReading.Store(true)
	size, err := s.reader.Read(buffer)
	s.isReading.Store(false)
	s.traffic.ReceivedBytes.Add(uint64(size))
	return size, err
}

func (s *socket) Write(data []byte) (int, error) {
	s.traffic.SentBytes.Add(uint64(len(data)))
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.writer == nil {
		return s.Conn.Write(data)
	}
	return s.writer.Write(data)
}

func (s *socket) flush() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.writer.Flush()
}
