package transport

import (
	"net"
	"sync/atomic"
	"syscall"
)

// socket is a TCP connection that, once admitted, counts its bytes for a peer.
type socket struct {
	net.Conn
	peer        atomic.Pointer[peer]
	writtenSize atomic.Int64
	// acknowledgedSize belongs to the caller of collectAcknowledgedBytes.
	acknowledgedSize int64
}

// collectAcknowledgedBytes returns how many bytes the peer has acknowledged since the last call.
func (s *socket) collectAcknowledgedBytes() (count int64) {
	outstandingSize := s.writtenSize.Load() - s.acknowledgedSize
	if outstandingSize == 0 {
		return 0
	}
	// These calls fail only for a closed socket, which delivers nothing more.
	if raw, err := s.Conn.(syscall.Conn).SyscallConn(); err == nil {
		raw.Control(func(descriptor uintptr) {
			if size, err := countUnacknowledgedBytes(int(descriptor)); err == nil {
				count = max(outstandingSize-int64(size), 0)
			}
		})
	}
	s.acknowledgedSize += count
	return count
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
