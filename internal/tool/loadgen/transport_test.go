package loadgen

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"petrel.example/petrel/internal/fetch"
)

func TestInlineTransportReusesAndReplacesConnections(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		switch string(body) {
		case "cancel":
			cancel()
			<-request.Context().Done()
			return
		case "close":
			writer.Header().Set("Connection", "close")
		case "chunked":
			http.NewResponseController(writer).Flush()
		case "oversized":
			body = make([]byte, maxInlineResponseSize)
		}
		writer.Write(body)
	}))
	var connectionCount atomic.Int64
	server.Config.ConnState = func(_ net.Conn, state http.ConnState) {
		if state == http.StateNew {
			connectionCount.Add(1)
		}
	}
	server.Start()
	defer server.Close()
	httpClient := fetch.NewHTTPClient(newInlineTransport(1024))
	defer httpClient.CloseIdleConnections()
	expectEcho := func(ctx context.Context, text string, expectedErr error, expectedCount int64) {
		t.Helper()
		request := fetch.Request{URL: server.URL + "/v1/submissions", Body: []byte(text), MaxSize: 1 << 30}
		body, err := fetch.Body(ctx, httpClient, request)
		if !errors.Is(err, expectedErr) || err == nil && string(body) != text || connectionCount.Load() != expectedCount {
			t.Fatalf("%q: body %.20q, error %v and %d connections, expected error %v and %d connections",
				text, body, err, connectionCount.Load(), expectedErr, expectedCount)
		}
	}
	expectEcho(t.Context(), "first", nil, 1)
	expectEcho(t.Context(), "chunked", nil, 1)
	expectEcho(t.Context(), "close", nil, 1)
	expectEcho(t.Context(), "after close", nil, 2)
	server.CloseClientConnections()
	expectEcho(t.Context(), "after an idle close", nil, 3)
	expectEcho(ctx, "cancel", context.Canceled, 3)
	expectEcho(t.Context(), "after cancel", nil, 4)
	expectEcho(t.Context(), "oversized", fetch.ErrUnreachable, 4)
	expectEcho(t.Context(), "last", nil, 5)
}

func TestConnectionsStayWithinTheDescriptorLimit(t *testing.T) {
	const descriptorLimit, maxConnectionCount = 8, 6
	transport := newInlineTransport(descriptorLimit)
	httpClient := fetch.NewHTTPClient(transport)
	defer httpClient.CloseIdleConnections()
	for range 3 { // Each server's connections replace the idle ones of the previous server.
		var arrivalCount atomic.Int64
		saturated := make(chan struct{})
		server := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
			if arrivalCount.Add(1) == maxConnectionCount {
				close(saturated)
			}
			<-saturated
			time.Sleep(time.Millisecond) // The service time makes requests overlap.
		}))
		defer server.Close()
		var requests sync.WaitGroup
		for range 50 {
			requests.Go(func() {
				_, err := fetch.Body(t.Context(), httpClient, fetch.Request{URL: server.URL + "/v1/submissions"})
				if err != nil {
					t.Error(err)
				}
			})
		}
		requests.Wait()
		openCount := 0
		for _, idle := range transport.idleByHost {
			openCount += len(idle)
		}
		if openCount > maxConnectionCount || openCount != transport.idleCount {
			t.Errorf("%d open connections and idleCount %d, expected equal counts of at most %d",
				openCount, transport.idleCount, maxConnectionCount)
		}
	}
}

func TestCancelledRequestLeavesItsConnectionForTheNext(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	hasReturned := make(chan struct{})
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		cancel()
		<-hasReturned
		io.WriteString(writer, request.URL.RawQuery)
	}))
	defer server.Close()
	transport := newInlineTransport(1024)
	httpClient := fetch.NewHTTPClient(transport)
	defer httpClient.CloseIdleConnections()
	_, err := fetch.Body(ctx, httpClient, fetch.Request{URL: server.URL + "/v1/submissions?first", MaxSize: 100})
	if close(hasReturned); !errors.Is(err, context.Canceled) {
		t.Fatalf("error %v, expected a cancellation", err)
	}
	countIdle := func() int {
		transport.mutex.Lock()
		defer transport.mutex.Unlock()
		return transport.idleCount
	}
	for deadline := time.Now().Add(time.Minute); countIdle() == 0; time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("the connection has not become idle")
		}
	}
	body, err := fetch.Body(t.Context(), httpClient, fetch.Request{URL: server.URL + "/v1/submissions?second", MaxSize: 100})
	if string(body) != "second" || countIdle() != 1 {
		t.Errorf("body %q with error %v and %d idle connections, expected the second body and 1", body, err, countIdle())
	}
}
