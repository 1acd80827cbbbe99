package transport

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"hash/maphash"
	"time"

	"golang.org/x/time/rate"
)

// The state machines repeat their messages on a timer, since they never learn what a broken connection has lost.
// The connection itself does know what it has carried. So a control stream replaces the repetition of a recent
// frame by a reference, and the receiver delivers its own copy again. Only whole frames match, so a size reveals
// nothing about a secret beside text that a peer has chosen.

const (
	// referenceFlag, in the position of a frame's length, marks the number of frames that
	// the history has gained since the repeated one.
	referenceFlag = 1 << 31
	// resetMarker, in the same position, empties the history. The sender writes it every historyLifetime,
	// so that a connection does not keep the memory of its busiest period.
	resetMarker     = 1<<32 - 1
	historyLifetime = 10 * time.Second
	// A history holds frames of these sizes, up to historyCapacity bytes.
	minHistoryFrameSize, maxHistoryFrameSize = 48, 128 << 10
	historyCapacity                          = 512 << 10
	// maxRepeatRate limits the bytes a second that a peer can have delivered without sending them.
	maxRepeatRate = 4 << 20
)

// frameHistory holds the latest frames of one connection, and is equal at both of its ends.
type frameHistory struct {
	frames     [][]byte // Oldest first.
	size       int
	addedCount uint64
}

func fitsHistory(frame []byte) bool {
	return len(frame) >= minHistoryFrameSize && len(frame) <= maxHistoryFrameSize
}

// addFrame calls evict for each frame that makes room.
func (h *frameHistory) addFrame(frame []byte, evict func(frame []byte)) {
	h.frames, h.size, h.addedCount = append(h.frames, frame), h.size+len(frame)+frameOverhead, h.addedCount+1
	for h.size > historyCapacity {
		evict(h.frames[0])
		h.size -= len(h.frames[0]) + frameOverhead
		h.frames[0], h.frames = nil, h.frames[1:]
	}
}

// findFrame returns nil unless the history still has the frame that distance others have followed.
func (h *frameHistory) findFrame(distance uint64) []byte {
	if distance >= uint64(len(h.frames)) {
		return nil
	}
	return h.frames[len(h.frames)-1-int(distance)]
}

// historyWriter writes the frames of one control connection.
type historyWriter struct {
	frameHistory
	seed maphash.Seed
	// addedCounts holds, by the hash of each frame, addedCount just after it.
	addedCounts map[uint64]uint64
	resetTime   time.Time
}

func newHistoryWriter() *historyWriter {
	return &historyWriter{seed: maphash.MakeSeed(), addedCounts: map[uint64]uint64{}, resetTime: time.Now()}
}

// bufferFrame is the function of that name, with references.
func (w *historyWriter) bufferFrame(writer *bufio.Writer, frame []byte) {
	if time.Since(w.resetTime) >= historyLifetime {
		*w = *newHistoryWriter()
		writer.Write(binary.BigEndian.AppendUint32(writer.AvailableBuffer(), resetMarker))
	}
	if fitsHistory(frame) {
		hash := maphash.Bytes(w.seed, frame)
		if distance := w.addedCount - w.addedCounts[hash]; bytes.Equal(w.findFrame(distance), frame) {
			writer.Write(binary.BigEndian.AppendUint32(writer.AvailableBuffer(), referenceFlag|uint32(distance)))
			return
		}
		w.addFrame(frame, func(evicted []byte) { delete(w.addedCounts, maphash.Bytes(w.seed, evicted)) })
		w.addedCounts[hash] = w.addedCount
	}
	bufferFrame(writer, frame)
}

// historyReader reads what a historyWriter has written.
type historyReader struct {
	frameHistory
	ctx     context.Context
	limiter *rate.Limiter
}

func newHistoryReader(ctx context.Context) *historyReader {
	return &historyReader{ctx: ctx, limiter: rate.NewLimiter(maxRepeatRate, historyCapacity)}
}

// readFrame is the function of that name, with references.
func (r *historyReader) readFrame(reader *bufio.Reader, limit uint32) ([]byte, error) {
	prefix, err := reader.Peek(4)
	if err == nil && binary.BigEndian.Uint32(prefix) == resetMarker {
		r.frameHistory = frameHistory{}
		reader.Discard(len(prefix)) // They are buffered.
		prefix, err = reader.Peek(4)
	}
	if err != nil {
		return nil, err
	}
	value := binary.BigEndian.Uint32(prefix)
	if value < referenceFlag {
		frame, err := readFrame(reader, limit)
		if err == nil && fitsHistory(frame) {
			r.addFrame(frame, func([]byte) {})
		}
		return frame, err
	}
	reader.Discard(len(prefix)) // They are buffered.
	frame := r.findFrame(uint64(value - referenceFlag))
	if frame == nil {
		return nil, fmt.Errorf("reference to frame %d of a history of %d", value-referenceFlag, len(r.frames))
	}
	return frame, r.limiter.WaitN(r.ctx, len(frame)+frameOverhead)
}
