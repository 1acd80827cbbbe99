package client

import (
	"context"
	"errors"
	"net"
	"net/http"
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
	switchedOff, limiter := newTransport(), newDialLimiter()
	limiter.dial = func(context.Context, string, string) (net.Conn, error) {
		socketCount.Add(1)
		<-t.Context().Done()
		return nil, errors.New("the dial timed out")
	}
	switchedOff.DialContext = limiter.dialContext
	for scheme, httpClient := range map[string]*http.Client{"https": newHTTPClient(newTransport()), "http": newHTTPClient(switchedOff)} {
		sendCancelledRequest := func() {
			ctx, cancel := context.WithTimeout(t.Context(), 5*time.Millisecond)
			defer cancel()
			fetchBody(ctx, httpClient, httpRequest{url: scheme + "://" + listener.Addr().String()})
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
