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
)

// inlineTransport sends small submissions and lookups over plain HTTP on the caller's goroutine. That takes a
// quarter less CPU time than http.Transport, with two more goroutines for each connection, which sends the rest.
type inlineTransport struct {
	standard *http.Transport

	mutex      sync.Mutex
	idleByHost map[string][]*inlineConnection // The most recently used is last.
}

type inlineConnection struct {
	net.Conn
	limiter   *io.LimitedReader
	buffers   *bufio.ReadWriter
	idleSince time.Time
}

func newInlineTransport() *inlineTransport {
	standard := fetch.NewTransport()
	standard.MaxIdleConnsPerHost = maxIdleConnectionsPerHost
	return &inlineTransport{standard: standard, idleByHost: map[string][]*inlineConnection{}}
}

func (t *inlineTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	proxyURL, err := t.standard.Proxy(request)
	if proxyURL != nil || err != nil || request.URL.Scheme != "http" ||
		request.ContentLength > wire.MaxSubmissionBodySize || !strings.Contains(request.URL.Path, "/v1/submissions") {
		return t.standard.RoundTrip(request)
	}
	ctx, address := request.Context(), net.JoinHostPort(request.URL.Hostname(), cmp.Or(request.URL.Port(), "80"))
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
	socket, err := (&net.Dialer{Timeout: dialTimeout}).DialContext(ctx, "tcp", address)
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
) (*http.Response, error) {
	stop := context.AfterFunc(request.Context(), func() { connection.Close() })
	response, err := connection.exchangeMessages(request)
	isOpen := stop()
	if !isOpen || err != nil || response.Close || !t.addIdleConnection(address, connection) {
		connection.Close()
	}
	if err != nil {
		return nil, cmp.Or(context.Cause(request.Context()), err)
	}
	return response, nil
}

func (c *inlineConnection) exchangeMessages(request *http.Request) (*http.Response, error) {
	c.limiter.N = maxInlineResponseSize
	if err := cmp.Or(request.Write(c.buffers.Writer), c.buffers.Flush()); err != nil {
		return nil, err
	}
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
	t.idleByHost[address] = idle
	return connection
}

func (t *inlineTransport) addIdleConnection(address string, connection *inlineConnection) (isAdded bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(t.idleByHost[address]) == maxIdleConnectionsPerHost {
		return false
	}
	connection.idleSince = time.Now()
	t.idleByHost[address] = append(t.idleByHost[address], connection)
	return true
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
}
