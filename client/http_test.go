package client

import (
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// lossyConnection drops what is written to it once isDead is set, like a path whose NAT entry has expired.
type lossyConnection struct {
	net.Conn
	isDead atomic.Bool
}

func (c *lossyConnection) Write(data []byte) (int, error) {
	if c.isDead.Load() {
		return len(data), nil
	}
	return c.Conn.Write(data)
}

func TestDeadHTTP2ConnectionIsRedialled(t *testing.T) {
	t.Parallel()
	proxy := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) { io.WriteString(writer, request.Proto) }))
	proxy.EnableHTTP2 = true
	proxy.StartTLS()
	defer proxy.Close()
	transport := newTransport()
	defer transport.CloseIdleConnections()
	transport.HTTP2.SendPingTimeout /= 10
	transport.HTTP2.PingTimeout /= 10
	transport.TLSClientConfig, transport.ForceAttemptHTTP2 = proxy.Client().Transport.(*http.Transport).TLSClientConfig, true
	var latest atomic.Pointer[lossyConnection]
	transport.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		connection, err := new(net.Dialer).DialContext(ctx, network, address)
		latest.Store(&lossyConnection{Conn: connection})
		return latest.Load(), err
	}
	for range 2 {
		for deadline := time.Now().Add(time.Minute); ; {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			body, err := fetchBody(ctx, newHTTPClient(transport), httpRequest{url: proxy.URL, maxSize: 100})
			if cancel(); string(body) == "HTTP/2.0" {
				break
			} else if time.Now().After(deadline) {
				t.Fatalf("body %q and error %v, expected a response over HTTP/2", body, err)
			}
		}
		latest.Load().isDead.Store(true)
	}
}

// countFreeSlots acquires slots until acquireSlot blocks, and then releases them. It requires synctest.
func countFreeSlots(window *batchWindow) int {
	var acquiredCount atomic.Int64
	release := make(chan struct{})
	for range window.maxSize + 1 {
		go func() {
			defer window.acquireSlot()()
			acquiredCount.Add(1)
			<-release
		}()
	}
	synctest.Wait()
	freeCount := int(acquiredCount.Load())
	close(release)
	synctest.Wait()
	return freeCount
}

func TestBatchWindowFollowsLatency(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const maxSize = minWindowSize + 3
		window := newBatchWindow(1, maxSize)
		for _, step := range []struct {
			latency                    time.Duration
			requestCount, expectedSize int
		}{
			{time.Second, minWindowSize - 2, minWindowSize},
			{time.Second, 10, maxSize},
			{2 * time.Second, 10, minWindowSize},
			{7 * time.Second, 10, 1},
			{2 * time.Second, 20, minWindowSize},
		} {
			for range step.requestCount {
				releaseSlot := window.acquireSlot()
				window.recordRequest(batchSize, step.latency, nil)
				releaseSlot()
			}
			if freeCount := countFreeSlots(window); freeCount != step.expectedSize {
				t.Errorf("%d slots at latency %v, expected %d", freeCount, step.latency, step.expectedSize)
			}
		}
	})
}
