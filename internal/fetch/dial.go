package fetch

import (
	"context"
	"errors"
	"net"
	"net/url"
	"os"
	"sync"
	"time"
)

const (
	dialTimeout = 10 * time.Second
	// Dials to a host wait without a socket while it has maxSilentDialCount pending ones, and has
	// completed none for maxDialSilence. They do not fail at once, because a stall of this process looks the same.
	maxSilentDialCount = 16
	maxDialSilence     = time.Second
	// socksTimeout equals the timeout of net/http for CONNECT. It has none for SOCKS.
	socksTimeout = time.Minute
)

var errHostSilent = errors.New("the host answers no connection attempt")

// requestURLKey is the context key of the *url.URL that a connection is for.
type requestURLKey struct{}

// dialLimiter bounds the sockets that a host costs if it is switched off or frozen.
// net/http continues a dial and its TLS handshake after the request has been cancelled.
type dialLimiter struct {
	dial func(ctx context.Context, network, address string) (net.Conn, error)

	mutex       sync.Mutex
	dialsByHost map[string]*pendingDials
}

type pendingDials struct {
	count, waitingCount int
	lastProgressAt      time.Time
	dialEnded           chan struct{} // Closed and replaced whenever a dial ends.
}

func newDialLimiter() *dialLimiter {
	return &dialLimiter{dial: (&net.Dialer{Timeout: dialTimeout}).DialContext, dialsByHost: map[string]*pendingDials{}}
}

func (l *dialLimiter) dialContext(ctx context.Context, network, address string) (net.Conn, error) {
	target, hasURL := ctx.Value(requestURLKey{}).(*url.URL) // address can be that of a proxy.
	if !hasURL {
		target = &url.URL{Host: address}
	}
	endDial, err := l.startDial(target.Host)
	if err != nil {
		return nil, err
	}
	connection, err := l.dial(ctx, network, address)
	if host, _, _ := net.SplitHostPort(address); err == nil && host != target.Hostname() {
		connection.SetDeadline(time.Now().Add(socksTimeout))
		connection = &proxiedConn{Conn: connection}
	}
	if err != nil || target.Scheme != "https" {
		endDial(!os.IsTimeout(err))
		return connection, err
	}
	return &handshakingConn{Conn: connection, endDial: endDial}, nil
}

func (l *dialLimiter) startDial(host string) (endDial func(hasAnswered bool), err error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	dials := l.dialsByHost[host]
	if dials == nil {
		dials = &pendingDials{lastProgressAt: time.Now(), dialEnded: make(chan struct{})}
		l.dialsByHost[host] = dials
	}
	deadline := time.Now().Add(dialTimeout)
	for dials.count >= maxSilentDialCount && time.Since(dials.lastProgressAt) > maxDialSilence {
		if !time.Now().Before(deadline) {
			return nil, errHostSilent
		}
		dialEnded := dials.dialEnded
		dials.waitingCount++
		l.mutex.Unlock()
		select {
		case <-dialEnded:
		case <-time.After(time.Until(deadline)):
		}
		l.mutex.Lock()
		dials.waitingCount--
	}
	dials.count++
	return func(hasAnswered bool) {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		if dials.count--; dials.count+dials.waitingCount == 0 {
			delete(l.dialsByHost, host)
		} else if hasAnswered {
			dials.lastProgressAt = time.Now()
		}
		close(dials.dialEnded)
		dials.dialEnded = make(chan struct{})
	}, nil
}

// handshakingConn counts as a pending dial until it receives its first byte.
type handshakingConn struct {
	net.Conn
	once    sync.Once
	endDial func(hasAnswered bool)
}

func (c *handshakingConn) Read(buffer []byte) (int, error) {
	size, err := c.Conn.Read(buffer)
	c.once.Do(func() { c.endDial(size > 0) })
	return size, err
}

func (c *handshakingConn) Close() error {
	c.once.Do(func() { c.endDial(false) })
	return c.Conn.Close()
}

// proxiedConn keeps its deadline until the first write that is no part of a SOCKS handshake.
type proxiedConn struct {
	net.Conn
	once sync.Once
}

func (c *proxiedConn) Write(data []byte) (int, error) {
	const socksVersion, passwordVersion = 5, 1 // Neither HTTP nor TLS starts with these bytes.
	if len(data) > 0 && data[0] != socksVersion && data[0] != passwordVersion {
		c.once.Do(func() { c.SetDeadline(time.Time{}) })
	}
	return c.Conn.Write(data)
}
