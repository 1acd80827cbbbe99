package lan

import (
	"bufio"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"time"
)

const (
	pingInterval = 250 * time.Millisecond
	// SilenceTimeout is how long a connection may deliver no byte. It is counted in ticks of pingInterval,
	// so time in which this process does not run is not held against the other.
	SilenceTimeout = 5 * time.Second
	// maxChunkSize is how much of one message is sent before other messages have a turn.
	maxChunkSize = socketBufferSize - 4<<10
)

// A frame is its kind, a message ID of 8 bytes, a payload length of 4 bytes, and the payload.
type frameKind byte

const (
	pingFrame   frameKind = iota
	headerFrame           // Starts a message.
	dataFrame             // Continues the first incomplete segment of a message.
	cancelFrame           // Abandons an incomplete message, or cancels the handler of a complete request.

	framePrefixSize = 13
)

// messageID is even for a request. The response has the next one.
type messageID uint64

// stream interleaves messages on one connection. It has no flow control: a receiver accepts every message at once.
type stream struct {
	connection *Connection
	writeLock  chan struct{} // Waiters are served in order.
	writer     *bufio.Writer // Joins small frames into one TLS record.
}

func newStream(connection *Connection) *stream {
	connection.socket.startBuffering()
	return &stream{connection, make(chan struct{}, 1), bufio.NewWriter(connection.tls)}
}

// writeFrames sends the frames that write passes to writeFrame, in one system call.
func (s *stream) writeFrames(write func()) error {
	s.writeLock <- struct{}{}
	defer func() { <-s.writeLock }()
	// The buffer is empty here. It is wiped after use, because a frame may hold a pool.Secret.
	defer clear(s.writer.AvailableBuffer()[:s.writer.Available()])
	write()
	if err := s.writer.Flush(); err != nil {
		return err
	}
	return s.connection.socket.flush()
}

func (s *stream) writeFrame(kind frameKind, id messageID, payload []byte) {
	prefix := binary.BigEndian.AppendUint64(append(s.writer.AvailableBuffer(), byte(kind)), uint64(id))
	s.writer.Write(binary.BigEndian.AppendUint32(prefix, uint32(len(payload))))
	s.writer.Write(payload)
}

func (s *stream) sendSignal(kind frameKind, id messageID) error {
	return s.writeFrames(func() { s.writeFrame(kind, id, nil) })
}

// sendMessage consumes the segments of m. If ctx ends first, it abandons the message and isComplete is false.
func (s *stream) sendMessage(ctx context.Context, id messageID, m *message) (isComplete bool, err error) {
	encodedHeader, err := encoding.Marshal(&m.header)
	for segments := m.segments; err == nil && !isComplete; isComplete = len(segments) == 0 {
		if ctx.Err() != nil {
			return false, s.sendSignal(cancelFrame, id)
		}
		err = s.writeFrames(func() {
			if encodedHeader != nil {
				s.writeFrame(headerFrame, id, encodedHeader)
				encodedHeader = nil
			}
			for budget := maxChunkSize; budget > 0 && len(segments) > 0; {
				size := min(budget, len(segments[0]))
				s.writeFrame(dataFrame, id, segments[0][:size])
				budget, segments[0] = budget-size, segments[0][size:]
				if len(segments[0]) == 0 {
					segments = segments[1:]
				}
			}
		})
	}
	return isComplete, err
}

// receiveMessages reads frames until the connection fails. The callbacks must not block.
func (s *stream) receiveMessages(deliver func(messageID, *message), cancel func(messageID)) error {
	incomplete := map[messageID]*message{}
	for prefix := make([]byte, framePrefixSize); ; {
		if _, err := io.ReadFull(s.connection.tls, prefix); err != nil {
			return err
		}
		id, size := messageID(binary.BigEndian.Uint64(prefix[1:])), int(binary.BigEndian.Uint32(prefix[9:]))
		var err error
		switch frameKind(prefix[0]) {
		case headerFrame:
			incomplete[id], err = s.readHeader(size)
		case dataFrame:
			var isComplete bool
			if isComplete, err = s.readData(incomplete[id], size); isComplete {
				deliver(id, incomplete[id])
				delete(incomplete, id)
			}
		case cancelFrame:
			delete(incomplete, id)
			cancel(id)
		}
		if err != nil {
			return err
		}
	}
}

func (s *stream) readHeader(size int) (*message, error) {
	m, data := &message{}, make([]byte, size)
	if _, err := io.ReadFull(s.connection.tls, data); err != nil {
		return nil, err
	}
	return m, decoding.Unmarshal(data, &m.header)
}

// readData reads a payload of size bytes into its final position in m.
func (s *stream) readData(m *message, size int) (isComplete bool, err error) {
	if m == nil {
		return false, fmt.Errorf("data frame of %d bytes without a header frame", size)
	}
	last := len(m.segments) - 1
	if last < 0 || len(m.segments[last]) == m.Sizes[last] {
		last++
		m.segments = append(m.segments, make([]byte, 0, m.Sizes[last]))
	}
	offset := len(m.segments[last])
	m.segments[last] = m.segments[last][:offset+size]
	_, err = io.ReadFull(s.connection.tls, m.segments[last][offset:])
	return err == nil && last == len(m.Sizes)-1 && offset+size == m.Sizes[last], err
}

// sendPings returns when ctx ends or a write fails.
func (s *stream) sendPings(ctx context.Context) error {
	return runTicks(ctx, func() error { return s.sendSignal(pingFrame, 0) })
}

// detectSilence returns when ctx ends or the connection has been silent for SilenceTimeout.
func (s *stream) detectSilence(ctx context.Context) error {
	socket := s.connection.socket
	return runTicks(ctx, func() error {
		if !socket.isReading.Load() {
			return nil
		}
		tickCount := socket.silentTickCount.Add(1)
		if time.Duration(tickCount)*pingInterval > SilenceTimeout {
			return fmt.Errorf("no byte received for %v", SilenceTimeout)
		}
		return nil
	})
}

func runTicks(ctx context.Context, tick func() error) error {
	ticker := time.NewTicker(pingInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-ticker.C:
			if err := tick(); err != nil {
				return err
			}
		}
	}
}
