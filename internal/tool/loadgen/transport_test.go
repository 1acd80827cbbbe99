package loadgen

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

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
	httpClient := fetch.NewHTTPClient(newInlineTransport())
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
