package loadgen

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"time"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/fetch"
)

const (
	// maxIdleConnectionsPerHost is high because the receipts of a batch free their connections together.
	maxIdleConnectionsPerHost = 4096
	// maxInlineResponseSize covers the headers and the body.
	maxInlineResponseSize = 2 * fetch.MaxQuerySize
	dialTimeout           = 10 * time.Second
	// drainTimeout is the time within which an operator answers.
	drainTimeout = 3 * time.Second
)

// inlineTransport sends small submissions and lookups over plain HTTP on the caller's goroutine. That takes a
// quarter less CPU time than http.Transport, with two more goroutines for each connection, which sends the rest.
type inlineTransport struct {
	standard *http.Transport
	// requestSlots has an element for each submission or lookup in progress. Its capacity bounds
	// the sum of those and of the connections in idleByHost.
	requestSlots chan struct{}

	mutex      sync.Mutex
	idleByHost map[string][]*inlineConnection // The most recently used is last.
	idleCount  int
}

type inlineConnection struct {
	net.Conn
	limiter   *io.LimitedReader
	buffers   *bufio.ReadWriter
	idleSince time.Time
}

// newInlineTransport uses 3/4 of descriptorLimit for submissions and lookups, and 1/8 for the idle connections
// of http.Transport. The remainder is reserved for downloads, long polls and scratch files.
func newInlineTransport(descriptorLimit int) *inlineTransport {
	standard := fetch.NewTransport()
	standard.MaxIdleConnsPerHost = maxIdleConnectionsPerHost
	standard.MaxIdleConns = descriptorLimit / 8
	return &inlineTransport{standard: standard, requestSlots: make(chan struct{}, descriptorLimit*3/4),
		idleByHost: map[string][]*inlineConnection{}}
}

func (t *inlineTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if !strings.Contains(request.URL.Path, "/v1/submissions") {
		return t.standard.RoundTrip(request)
	}
	select {
	case t.requestSlots <- struct{}{}:
		defer func() { <-t.requestSlots }()
	case <-request.Context().Done():
		return nil, context.Cause(request.Context())
	}
	proxyURL, err := t.standard.Proxy(request)
	if proxyURL != nil || err != nil || request.URL.Scheme != "http" ||
		request.ContentLength > wire.MaxSubmissionBodySize {
		t.closeExcessConnections()
		return t.standard.RoundTrip(request)
	}
	ctx, address := request.Context(), net.JoinHostPort(request.URL.Hostname(), cmp.Or(request.URL.Port(), "80"))
	if ctx.Value(newConnectionKey{}) != nil {
		return t.sendOnNewConnection(address, request)
	}
	if connection := t.takeIdleConnection(address); connection != nil {
		response, err := t.sendRequest(address, connection, request)
		if err == nil || ctx.Err() != nil || connection.limiter.N < maxInlineResponseSize {
			return response, err
		}
		// The server has closed the idle connection. Submissions are idempotent.
		if request = request.WithContext(ctx); request.GetBody != nil {
			request.Body, _ = request.GetBody() // The body is in memory.
		}
	}
	return t.sendOnNewConnection(address, request)
}

// newConnectionKey marks the context of a request that must not use an idle connection.
type newConnectionKey struct{}

func (t *inlineTransport) sendOnNewConnection(address string, request *http.Request) (*http.Response, error) {
	t.closeExcessConnections()
	socket, err := (&net.Dialer{Timeout: dialTimeout}).DialContext(request.Context(), "tcp", address)
	if err != nil {
		return nil, err
	}
	limiter := &io.LimitedReader{R: socket}
	buffers := bufio.NewReadWriter(bufio.NewReader(limiter), bufio.NewWriter(socket))
	return t.sendRequest(address, &inlineConnection{Conn: socket, limiter: limiter, buffers: buffers}, request)
}

// sendRequest reads the whole response, and then closes connection or makes it idle.
func (t *inlineTransport) sendRequest(
	address string, connection *inlineConnection, request *http.Request,
) (response *http.Response, err error) {
	isInterrupted := make(chan struct{})
	stop := context.AfterFunc(request.Context(), func() {
		connection.SetDeadline(time.Now())
		close(isInterrupted)
	})
	connection.limiter.N = maxInlineResponseSize
	writeErr := cmp.Or(request.Write(connection.buffers.Writer), connection.buffers.Flush())
	if err = writeErr; err == nil {
		response, err = connection.readResponse(request)
	}
	if isRunning := stop(); !isRunning {
		<-isInterrupted
		if writeErr == nil && connection.limiter.N == maxInlineResponseSize {
			t.drainConnection(address, connection)
		} else {
			connection.Close()
		}
	} else if err != nil || response.Close {
		connection.Close()
	} else {
		t.addIdleConnection(address, connection)
	}
	if err != nil {
		return nil, cmp.Or(context.Cause(request.Context()), err)
	}
	return response, nil
}

// drainConnection discards the response to a cancelled request, and then makes connection idle. Closing it would
// make each hedge cost a handshake, which slows a generator that is already late. It leaves an eighth of the slots free.
func (t *inlineTransport) drainConnection(address string, connection *inlineConnection) {
	if len(t.requestSlots) > cap(t.requestSlots)*7/8 {
		connection.Close()
		return
	}
	go func() {
		t.requestSlots <- struct{}{}
		defer func() { <-t.requestSlots }()
		connection.SetDeadline(time.Now().Add(drainTimeout))
		response, err := connection.readResponse(nil)
		connection.SetDeadline(time.Time{})
		if err != nil || response.Close {
			connection.Close()
		} else {
			t.addIdleConnection(address, connection)
		}
	}()
}

func (c *inlineConnection) readResponse(request *http.Request) (*http.Response, error) {
	response, err := http.ReadResponse(c.buffers.Reader, request)
	if err != nil {
		return nil, err
	}
	body := bytes.NewBuffer(make([]byte, 0, min(response.ContentLength, fetch.MaxReceiptSize)+bytes.MinRead))
	_, err = body.ReadFrom(response.Body)
	response.Body = io.NopCloser(body)
	return response, err
}

// takeIdleConnection returns nil if address has no connection within the idle timeout.
func (t *inlineTransport) takeIdleConnection(address string) (connection *inlineConnection) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	idle := t.idleByHost[address]
	for len(idle) > 0 && time.Since(idle[0].idleSince) > t.standard.IdleConnTimeout {
		idle[0].Close()
		idle = idle[1:]
	}
	if len(idle) > 0 {
		connection, idle = idle[len(idle)-1], idle[:len(idle)-1]
	}
	t.idleCount -= len(t.idleByHost[address]) - len(idle)
	t.idleByHost[address] = idle
	return connection
}

// closeExcessConnections closes idle connections until each request in progress can have a descriptor.
func (t *inlineTransport) closeExcessConnections() {
	for connection := t.takeExcessConnection(); connection != nil; connection = t.takeExcessConnection() {
		connection.Close()
	}
}

// takeExcessConnection returns the connection that has been idle longest, or nil if none has to be closed.
func (t *inlineTransport) takeExcessConnection() (oldest *inlineConnection) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.idleCount == 0 || t.idleCount+len(t.requestSlots) <= cap(t.requestSlots) {
		return nil
	}
	var oldestAddress string
	for address, idle := range t.idleByHost {
		if len(idle) > 0 && (oldest == nil || idle[0].idleSince.Before(oldest.idleSince)) {
			oldest, oldestAddress = idle[0], address
		}
	}
	t.idleByHost[oldestAddress], t.idleCount = t.idleByHost[oldestAddress][1:], t.idleCount-1
	return oldest
}

func (t *inlineTransport) addIdleConnection(address string, connection *inlineConnection) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	connection.idleSince = time.Now()
	t.idleCount++
	t.idleByHost[address] = append(t.idleByHost[address], connection)
}

// CloseIdleConnections serves http.Client.
func (t *inlineTransport) CloseIdleConnections() {
	t.standard.CloseIdleConnections()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, idle := range t.idleByHost {
		for _, connection := range idle {
			connection.Close()
		}
	}
	clear(t.idleByHost)
	t.idleCount = 0
}
