package transport

import (
	"bytes"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"petrel.example/petrel/internal/peer/congestion"
)

// socket is a TCP connection that, once admitted, counts its bytes for a peer.
type socket struct {
	net.Conn
	peer           atomic.Pointer[peer]
	writtenSize    atomic.Int64
	carriesBatches atomic.Bool
	hasWorker      bool // At either end. It is set on admission.
	// These belong to the caller of collectDelivery and paceBacklog.
	acknowledgedSize, retransmittedSize int64
	pacingRate                          int

	// deferredRecordCount is the number of TLS records that wait for the write of the record after them.
	deferredRecordCount atomic.Int64
	deferredRecords     *bytes.Buffer // From recordBuffers, or nil. TLS serializes the calls of Write.
}

// useDescriptor calls use, unless s is closed.
func (s *socket) useDescriptor(use func(descriptor int)) (isOpen bool) {
	raw, err := s.Conn.(syscall.Conn).SyscallConn()
	return err == nil && raw.Control(func(descriptor uintptr) { use(int(descriptor)) }) == nil
}

// repeatBBRRestarts calls restartBBR in every bbrRestartInterval, until s is closed.
func (s *socket) repeatBBRRestarts() {
	time.AfterFunc(bbrRestartInterval, func() {
		if isOpen := s.useDescriptor(restartBBR); isOpen {
			s.repeatBBRRestarts()
		}
	})
}

// limitUnsentBytes makes writes block once little is waiting to be sent. A slow connection then
// takes a small part of a download, and the kernel holds few bytes that the scheduler cannot reorder.
func (s *socket) limitUnsentBytes() {
	s.useDescriptor(func(descriptor int) {
		unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsentSize) // A failure costs only time.
	})
}

// sendState is what TCP knows about the bytes written to a socket.
type sendState struct {
	// undeliveredSize counts the bytes that the peer has not acknowledged, cumulatively or selectively.
	undeliveredSize int64
	// retransmittedSize counts from the start of the connection.
	retransmittedSize int64
}

// collectDelivery adds to delivery the backlog of s, and its counts since the last call.
func (s *socket) collectDelivery(delivery *congestion.Delivery) {
	previousBacklogSize := s.getBacklogSize()
	if previousBacklogSize == 0 {
		return
	}
	s.useDescriptor(func(descriptor int) {
		state, err := getSendState(descriptor)
		if err != nil {
			return
		}
		size := max(previousBacklogSize-state.undeliveredSize, 0)
		delivery.AcknowledgedSize += size
		delivery.RetransmittedSize += state.retransmittedSize - s.retransmittedSize
		delivery.BacklogSize += previousBacklogSize - size
		s.acknowledgedSize, s.retransmittedSize = s.acknowledgedSize+size, state.retransmittedSize
	})
}

func (s *socket) getBacklogSize() int64 { return s.writtenSize.Load() - s.acknowledgedSize }

// paceBacklog gives s its share of peerRate while it has a backlog, which the scheduler can no longer hold back.
// peerBacklogSize is the backlog of all connections to the peer. A peerRate of 0 means no limit.
func (s *socket) paceBacklog(peerRate float64, peerBacklogSize int64) {
	rate := 0
	if size := s.getBacklogSize(); size >= congestion.MinBacklogSize {
		rate = int(peerRate * float64(size) / float64(max(peerBacklogSize, size)))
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

var recordBuffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// Write takes one TLS record.
func (s *socket) Write(record []byte) (int, error) {
	isDeferred := s.deferredRecordCount.Add(-1) >= 0
	if s.deferredRecords == nil {
		if !isDeferred {
			return s.sendBytes(record)
		}
		s.deferredRecords = recordBuffers.Get().(*bytes.Buffer)
	}
	s.deferredRecords.Write(record)
	if isDeferred {
		return len(record), nil
	}
	_, err := s.sendBytes(s.deferredRecords.Bytes())
	s.deferredRecords.Reset()
	recordBuffers.Put(s.deferredRecords)
	s.deferredRecords = nil
	if err != nil {
		return 0, err
	}
	return len(record), nil
}

func (s *socket) sendBytes(buffer []byte) (int, error) {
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
		delete(p.workerSockets, s)
		p.mutex.Unlock()
	}
	return s.Conn.Close()
}
