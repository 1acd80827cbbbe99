package transport

import (
	"context"
	"crypto/tls"
	"io"
	"log/slog"
	"net"
	"net/http"
	"time"

	"petrel.example/petrel/internal/peer/link"
)

// BaseURL starts the URL of every bulk request. The client, not the host name,
// selects the peer, and the connection below HTTP is mutual TLS.
const BaseURL = "http://peer"

const (
	bulkProtocol = "petrel-bulk"
	// BulkConnectionCount is the number of connections to each peer that a request can choose from.
	BulkConnectionCount = 16
	// BatchConnection carries only new batches, and is tuned for latency like the data stream.
	BatchConnection = BulkConnectionCount - 2
	// From index FirstPacedConnection on, a response has at most link.PacedStreamWindow bytes in flight.
	FirstPacedConnection = 9
	maxHeaderSize        = 16 << 10
	// maxPeerRequests bounds the open requests between two coordinators, on all their connections.
	// An honest peer has under 100 for each chain.
	maxPeerRequests = 1024
	// maxWorkerRequests bounds one operator's other requests. Each of 64 honest workers has about 35.
	maxWorkerRequests = 3072
	// maxUnsentSize is what a bulk or data connection may buffer beyond its bytes in flight.
	maxUnsentSize = 128 << 10
)

// Bulk requests are HTTP/2 streams. A waiting request then occupies no connection,
// and cancelling one keeps the connection's congestion window. To net/http the
// connections are unencrypted, because this package adds TLS below it.
var bulkProtocols = func() *http.Protocols {
	protocols := new(http.Protocols)
	protocols.SetUnencryptedHTTP2(true)
	return protocols
}()

var bulkConfig = &http.HTTP2Config{
	MaxConcurrentStreams:      512,
	MaxReadFrameSize:          257 << 10, // Four pieces of a file with their headers.
	MaxReceiveBufferPerStream: 8 << 20,
	// These close a connection that a partition has left in TCP's exponential backoff.
	SendPingTimeout:  idleTimeout,
	PingTimeout:      2 * idleTimeout,
	WriteByteTimeout: time.Minute,
}

// Handle registers handler for bulk requests that match an http.ServeMux pattern.
func (t *Transport) Handle(pattern string, handler http.Handler) { t.mux.Handle(pattern, handler) }

// GetHTTPClient returns the client for bulk requests on one connection to the peer
// index, or nil if index is not a peer. It has no timeout: bound each request with its context.
func (t *Transport) GetHTTPClient(index, connection int) *http.Client {
	if p := t.peers[index]; p != nil {
		return p.clients[connection]
	}
	return nil
}

// Get sends a GET request for path on one connection to the peer index.
func (t *Transport) Get(ctx context.Context, index, connection int, path string) (*http.Response, error) {
	return t.SendToEndpoint(ctx, http.MethodGet, index, "", connection, path, nil)
}

// Post is like Get for a POST request. It sends body in link.Spare.
func (t *Transport) Post(ctx context.Context, index, connection int, path string, body io.Reader) (*http.Response, error) {
	reader, writer := io.Pipe()
	defer reader.Close()
	go func() {
		flow := link.Flow{Scheduler: t.scheduler, Peer: index, Class: link.Spare}
		_, err := io.Copy(flow.NewWriter(ctx, writer), body)
		writer.CloseWithError(err)
	}()
	return t.SendToEndpoint(ctx, http.MethodPost, index, "", connection, path, reader)
}

func newHTTPClient(connection int, dial func() (*tls.Conn, error)) *http.Client {
	config := *bulkConfig
	if connection >= FirstPacedConnection {
		config.MaxReceiveBufferPerStream = link.PacedStreamWindow
	}
	return &http.Client{
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
		Transport: &http.Transport{
			DialContext: func(context.Context, string, string) (net.Conn, error) {
				// The pool keeps a connection that outlives its request, so only Close cancels the dial.
				dialled, err := dial()
				if err != nil {
					return nil, err
				}
				dialled.SetDeadline(time.Time{})
				if connection != BatchConnection {
					return dialled, nil
				}
				s := dialled.NetConn().(*socket)
				s.repeatBBRRestarts()
				return bulkConnection{dialled, s}, nil
			},
			Protocols:              bulkProtocols,
			HTTP2:                  &config,
			MaxConnsPerHost:        1,
			MaxResponseHeaderBytes: maxHeaderSize,
			DisableCompression:     true,
		},
	}
}

// serveBulk serves HTTP on authenticated connections, until Close.
func (t *Transport) serveBulk() {
	server := http.Server{
		Handler:           http.HandlerFunc(t.serveBulkRequest),
		Protocols:         bulkProtocols,
		HTTP2:             bulkConfig,
		ReadHeaderTimeout: handshakeTimeout,
		MaxHeaderBytes:    maxHeaderSize,
		ErrorLog:          slog.NewLogLogger(t.config.Logger.Handler(), slog.LevelWarn),
		BaseContext:       func(net.Listener) context.Context { return t.context },
		ConnContext: func(ctx context.Context, connection net.Conn) context.Context {
			return context.WithValue(ctx, socketKey{}, connection.(bulkConnection).socket)
		},
	}
	server.Serve(t.bulk) // Returns net.ErrClosed after Close.
}

// socketKey is the context key for the *socket of a bulk request.
type socketKey struct{}

func (t *Transport) serveBulkRequest(response http.ResponseWriter, request *http.Request) {
	s := request.Context().Value(socketKey{}).(*socket)
	p := s.peer.Load()
	openCount, maxCount := &p.openRequestCount, int64(maxPeerRequests)
	if s.hasWorker {
		openCount, maxCount = &p.openWorkerRequestCount, maxWorkerRequests
	}
	defer openCount.Add(-1)
	if openCount.Add(1) > maxCount {
		response.WriteHeader(http.StatusTooManyRequests)
		return
	}
	// A handler can give its response another class, through link.GetFlow.
	flow := &link.Flow{Scheduler: t.scheduler, Peer: p.index, Class: link.Spare, MaxRate: parseMaxRate(request)}
	ctx := link.WithFlow(request.Context(), flow)
	t.mux.ServeHTTP(scheduledResponse{response, flow.NewWriter(ctx, response)}, request.WithContext(ctx))
}

// scheduledResponse passes its body through the scheduler.
type scheduledResponse struct {
	http.ResponseWriter
	body io.Writer
}

func (r scheduledResponse) Write(data []byte) (int, error) { return r.body.Write(data) }

// Unwrap serves http.ResponseController.
func (r scheduledResponse) Unwrap() http.ResponseWriter { return r.ResponseWriter }

// bulkConnection hides the *tls.Conn type, because http.Server closes a TLS
// connection whose ALPN protocol it does not know.
type bulkConnection struct {
	net.Conn
	socket *socket
}

// maxRecordSize is the most that one TLS record holds.
const maxRecordSize = 16 << 10

// Write sends the TLS records of data in one system call. Each would otherwise pass through the
// network stacks of both machines, and wake the receiver, by itself.
func (c bulkConnection) Write(data []byte) (int, error) {
	c.socket.deferredRecordCount.Store(int64((len(data) - 1) / maxRecordSize))
	return c.Conn.Write(data)
}

// bulkListener yields the connections of the peer listener that selected bulkProtocol.
type bulkListener struct {
	net.Listener
	connections chan net.Conn
	done        <-chan struct{}
}

func (l *bulkListener) addConnection(connection *tls.Conn) error {
	connection.SetDeadline(time.Time{})
	s := connection.NetConn().(*socket)
	s.useDescriptor(func(descriptor int) { growReceiveBuffer(descriptor, dataWindowSize) }) // For BatchConnection.
	select {
	case l.connections <- bulkConnection{connection, s}:
		return nil
	case <-l.done:
		return net.ErrClosed
	}
}

func (l *bulkListener) Accept() (net.Conn, error) {
	select {
	case connection := <-l.connections:
		return connection, nil
	case <-l.done:
		return nil, net.ErrClosed
	}
}
