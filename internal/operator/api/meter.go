package api

import (
	"net"

	"petrel.example/petrel/internal/peer/link"
)

// meteredListener reports the bytes sent to clients to the scheduler of the link that they share with the peers.
type meteredListener struct {
	net.Listener
	scheduler *link.Scheduler
}

func (l meteredListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if tcp, isTCP := connection.(*net.TCPConn); isTCP && l.scheduler != nil {
		link.LimitBackoff(tcp)
		return meteredConnection{tcp, l.scheduler}, nil
	}
	return connection, err
}

type meteredConnection struct {
	*net.TCPConn
	scheduler *link.Scheduler
}

func (c meteredConnection) Write(data []byte) (int, error) {
	size, err := c.TCPConn.Write(data)
	c.scheduler.CountPublicBytes(size)
	return size, err
}
