package transport

import (
	"net"
	"sync/atomic"
	"syscall"

	"golang.org/x/sys/unix"

	"petrel.example/petrel/internal/peer/link"
)

// socket is a TCP connection that, once admitted, counts its bytes for a peer.
type socket struct {
	net.Conn
	peer        atomic.Pointer[peer]
	writtenSize atomic.Int64
	// These belong to the caller of collectDelivery and paceBacklog.
	acknowledgedSize, retransmittedSize int64
	pacingRate                          int
}

// useDescriptor calls use, unless s is closed.
func (s *socket) useDescriptor(use func(descriptor int)) {
	if raw, err := s.Conn.(syscall.Conn).SyscallConn(); err == nil {
		raw.Control(func(descriptor uintptr) { use(int(descriptor)) })
	}
}

// limitUnsentBytes makes writes block once little is waiting to be sent. A slow connection then
// takes a small part of a download, and the kernel holds few bytes that the scheduler cannot reorder.
func (s *socket) limitUnsentBytes() {
	s.useDescriptor(func(descriptor int) {
		unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsentSize) // A failure costs only time.
	})
}

// collectDelivery adds to delivery the bytes that were acknowledged and retransmitted since the last call.
func (s *socket) collectDelivery(delivery *link.Delivery) {
	outstandingSize := s.writtenSize.Load() - s.acknowledgedSize
	if outstandingSize == 0 {
		return
	}
	s.useDescriptor(func(descriptor int) {
		if size, err := countUnacknowledgedBytes(descriptor); err == nil {
			count := max(outstandingSize-int64(size), 0)
			s.acknowledgedSize += count
			delivery.AcknowledgedSize += count
		}
		if size := countRetransmittedBytes(descriptor); size > s.retransmittedSize {
			delivery.RetransmittedSize += size - s.retransmittedSize
			s.retransmittedSize = size
		}
	})
}

// paceBacklog limits s to rate bytes a second while it has a backlog, which the scheduler can no longer hold back. 0 means no limit.
func (s *socket) paceBacklog(rate int) {
	if s.writtenSize.Load()-s.acknowledgedSize < maxUnsentSize {
		rate = 0
	}
	if rate != s.pacingRate {
		s.pacingRate = rate
		s.useDescriptor(func(descriptor int) { setPacingRate(descriptor, rate) })
	}
}

func (s *socket) Read(buffer []byte) (int, error) {
	count, err := s.Conn.Read(buffer)
	if p := s.peer.Load(); p != nil {
		p.bytesReceived.Add(uint64(count))
	}
	return count, err
}

func (s *socket) Write(buffer []byte) (int, error) {
	count, err := s.Conn.Write(buffer)
	s.writtenSize.Add(int64(count))
	if p := s.peer.Load(); p != nil {
		p.bytesSent.Add(uint64(count))
	}
	return count, err
}

func (s *socket) Close() error {
	if p := s.peer.Load(); p != nil {
		p.mutex.Lock()
		delete(p.sockets, s)
		p.mutex.Unlock()
	}
	return s.Conn.Close()
}
