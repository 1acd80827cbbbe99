package transport

import (
	"cmp"
	"net"
	"sync/atomic"
	"syscall"
	"time"

	"petrel.example/petrel/internal/peer/link"
)

// socket is a TCP connection that, once admitted, counts its bytes for a peer.
type socket struct {
	net.Conn
	peer        atomic.Pointer[peer]
	writtenSize atomic.Int64
	// These belong to the caller of measureLink.
	acknowledgedSize int64
	minRoundTripTime time.Duration
}

// queryDescriptor returns the result of query, or false if s is closed.
func queryDescriptor[T any](s *socket, query func(descriptor int) (T, error)) (value T, isOpen bool) {
	if raw, err := s.Conn.(syscall.Conn).SyscallConn(); err == nil {
		raw.Control(func(descriptor uintptr) {
			value, err = query(int(descriptor))
			isOpen = err == nil
		})
	}
	return value, isOpen
}

// collectAcknowledgedBytes returns how many bytes the peer has acknowledged since the last call.
func (s *socket) collectAcknowledgedBytes() (count int64) {
	if outstandingSize := s.writtenSize.Load() - s.acknowledgedSize; outstandingSize > 0 {
		if size, isOpen := queryDescriptor(s, countUnacknowledgedBytes); isOpen {
			count = max(outstandingSize-int64(size), 0)
		}
	}
	s.acknowledgedSize += count
	return count
}

// measureQueueDelay returns by how much the round-trip time exceeds its lowest value, or false if s is closed.
func (s *socket) measureQueueDelay() (time.Duration, bool) {
	roundTripTime, isOpen := queryDescriptor(s, getRoundTripTime)
	s.minRoundTripTime = min(cmp.Or(s.minRoundTripTime, roundTripTime), roundTripTime)
	return roundTripTime - s.minRoundTripTime, isOpen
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

func (t *Transport) measureLink() (measurement link.Measurement) {
	for _, p := range t.peers {
		p.mutex.Lock()
		for s := range p.sockets {
			measurement.AcknowledgedSize += s.collectAcknowledgedBytes()
		}
		p.mutex.Unlock()
		// Heartbeats keep the round-trip time of the control stream current.
		if s := p.outboundControl.Load(); s != nil {
			if delay, isOpen := s.measureQueueDelay(); isOpen {
				measurement.QueueDelays = append(measurement.QueueDelays, delay)
			}
		}
	}
	return measurement
}
