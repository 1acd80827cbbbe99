package fetch

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"petrel.example/petrel/internal/platform/retry"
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
	transport := NewTransport()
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
			body, err := Body(ctx, NewHTTPClient(transport), Request{URL: proxy.URL, MaxSize: 100})
			if cancel(); string(body) == "HTTP/2.0" {
				break
			} else if time.Now().After(deadline) {
				t.Fatalf("body %q and error %v, expected a response over HTTP/2", body, err)
			}
		}
		latest.Load().isDead.Store(true)
	}
}

type transportFunc func(*http.Request) *http.Response

func (f transportFunc) RoundTrip(request *http.Request) (*http.Response, error) {
	return f(request), nil
}

func TestOnlyTricklingResponsesTimeOut(t *testing.T) {
	for bytesPerSecond, expectedError := range map[int]error{0: ErrStalled, 100: ErrStalled, 2 * MinBytesPerSecond: nil} {
		synctest.Test(t, func(t *testing.T) {
			httpClient := NewHTTPClient(transportFunc(func(request *http.Request) *http.Response {
				reader, writer := io.Pipe()
				context.AfterFunc(request.Context(), func() { writer.CloseWithError(context.Cause(request.Context())) })
				go func() {
					defer func() { writer.CloseWithError(context.Cause(request.Context())) }()
					for i := 0; i < 100 && retry.Sleep(request.Context(), time.Second) == nil; i++ {
						writer.Write(make([]byte, bytesPerSecond))
					}
				}()
				return &http.Response{StatusCode: http.StatusOK, Body: reader}
			}))
			if _, err := Body(t.Context(), httpClient, Request{URL: "http://operator.invalid", MaxSize: MaxDocumentSize}); !errors.Is(err, expectedError) {
				t.Errorf("%d bytes a second: error %v, expected %v", bytesPerSecond, err, expectedError)
			}
		})
	}
}
