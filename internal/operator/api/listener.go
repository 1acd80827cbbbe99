package api

import (
	"context"
	"net"
	"sync/atomic"
	"time"

	"petrel.example/petrel/internal/peer/link"
)

// lateReplyTimeout keeps the promised 3 s after a handshake that has taken over a second.
const lateReplyTimeout = time.Second

// meteredListener reports the bytes sent to clients to the scheduler of the link that they share with the peers.
type meteredListener struct {
	net.Listener
	scheduler *link.Scheduler
}

func (l meteredListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if tcp, isTCP := connection.(*net.TCPConn); isTCP && l.scheduler != nil {
		link.LimitBackoff(tcp)
		metered := &meteredConnection{TCPConn: tcp, scheduler: l.scheduler}
		metered.isRequestLate.Store(link.HasRetransmitted(tcp))
		return metered, nil
	}
	return connection, err
}

type meteredConnection struct {
	*net.TCPConn
	scheduler *link.Scheduler
	// isRequestLate says that the next request has waited for a retransmitted handshake.
	isRequestLate atomic.Bool
}

func (c *meteredConnection) Write(data []byte) (int, error) {
	size, err := c.TCPConn.Write(data)
	c.scheduler.CountPublicBytes(size)
	return size, err
}

func (c *meteredConnection) Close() error {
	link.RestoreBackoff(c.TCPConn)
	return c.TCPConn.Close()
}

// withReplyTimeout shortens the wait for receipts if the request of ctx is late.
func withReplyTimeout(ctx context.Context) (context.Context, context.CancelFunc) {
	if c, isMetered := ctx.Value(connectionContextKey{}).(*meteredConnection); isMetered && c.isRequestLate.Swap(false) {
		return context.WithTimeout(ctx, lateReplyTimeout)
	}
	return ctx, func() {}
}
