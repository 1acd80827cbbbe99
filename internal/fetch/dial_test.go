package fetch

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"net/url"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"petrel.example/petrel/internal/crypto/cryptotest"
)

func TestHostThatNeverAnswersCostsFewSockets(t *testing.T) {
	t.Parallel()
	listener := cryptotest.Must(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	var socketCount atomic.Int64
	go func() { // A frozen process: its kernel accepts connections, and no TLS handshake ends.
		for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
			socketCount.Add(1)
			context.AfterFunc(t.Context(), func() { connection.Close() })
		}
	}()
	switchedOff, limiter := NewTransport(), newDialLimiter()
	limiter.dial = func(context.Context, string, string) (net.Conn, error) {
		socketCount.Add(1)
		<-t.Context().Done()
		return nil, errors.New("the dial timed out")
	}
	switchedOff.DialContext = limiter.dialContext
	for scheme, httpClient := range map[string]*http.Client{"https": NewHTTPClient(NewTransport()), "http": NewHTTPClient(switchedOff)} {
		sendCancelledRequest := func() {
			ctx, cancel := context.WithTimeout(t.Context(), 5*time.Millisecond)
			defer cancel()
			Body(ctx, httpClient, Request{URL: scheme + "://" + listener.Addr().String()})
		}
		for socketCount.Store(0); socketCount.Load() < maxSilentDialCount; {
			sendCancelledRequest()
		}
		time.Sleep(maxDialSilence)
		earlierCount := socketCount.Load()
		for range 200 {
			sendCancelledRequest()
		}
		if count := socketCount.Load() - earlierCount; count > maxSilentDialCount {
			t.Errorf("%s: 200 requests opened %d more sockets, expected at most %d", scheme, count, maxSilentDialCount)
		}
	}
}

func TestDialsSucceedAfterAShortStall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter := newDialLimiter()
		var endDial func(bool)
		for range maxSilentDialCount {
			endDial = cryptotest.Must(limiter.startDial("host"))
		}
		time.Sleep(2 * maxDialSilence)
		time.AfterFunc(time.Second, func() { endDial(true) })
		if _, err := limiter.startDial("host"); err != nil {
			t.Error(err)
		}
	})
}

// The proxy holds the handshake for one host, and a response from the other for longer than socksTimeout.
func TestOnlyASOCKSHandshakeTimesOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		transport, limiter := NewTransport(), newDialLimiter()
		defer transport.CloseIdleConnections()
		transport.Proxy, transport.DialContext = http.ProxyURL(&url.URL{Scheme: "socks5", Host: "proxy.test:1080"}), limiter.dialContext
		limiter.dial = func(context.Context, string, string) (net.Conn, error) {
			local, remote := net.Pipe()
			go func() {
				defer remote.Close()
				buffer := make([]byte, 1024)
				remote.Read(buffer)
				remote.Write([]byte{5, 0})
				if remote.Read(buffer); bytes.Contains(buffer, []byte("slow.test")) {
					remote.Write([]byte{5, 0, 0, 1, 0, 0, 0, 0, 0, 0})
					remote.Read(buffer)
					time.Sleep(2 * socksTimeout)
					remote.Write([]byte("HTTP/1.1 204 No Content\r\n\r\n"))
				}
				io.Copy(io.Discard, remote) // If the client never closes the connection, synctest reports a deadlock.
			}()
			return local, nil
		}
		for host, expectsError := range map[string]bool{"stalled.test": true, "slow.test": false} {
			request := cryptotest.Must(http.NewRequest(http.MethodGet, "http://"+host, nil))
			if _, err := transport.RoundTrip(request.WithContext(context.WithValue(t.Context(), requestURLKey{}, request.URL))); (err != nil) != expectsError {
				t.Errorf("%s: error %v, expected one: %t", host, err, expectsError)
			}
		}
	})
}
