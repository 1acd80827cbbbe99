package transport

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"
	"iter"
	"slices"
)

// MaxFrameSize is the largest frame in bytes, on either stream.
const MaxFrameSize = 16 << 20

// writeFrames writes each frame after its length as a big-endian uint32, and flushes.
func writeFrames(writer *bufio.Writer, frames iter.Seq[[]byte]) error {
	for frame := range frames {
		// A bufio.Writer keeps its first error, and Flush returns it.
		writer.Write(binary.BigEndian.AppendUint32(writer.AvailableBuffer(), uint32(len(frame))))
		writer.Write(frame)
	}
	return writer.Flush()
}

func writeFrame(writer *bufio.Writer, frame []byte) error {
	return writeFrames(writer, slices.Values([][]byte{frame}))
}

// readFrame reads one frame. It checks the length against limit before it allocates.
func readFrame(reader io.Reader, limit uint32) ([]byte, error) {
	var prefix [4]byte
	if _, err := io.ReadFull(reader, prefix[:]); err != nil {
		return nil, err
	}
	size := binary.BigEndian.Uint32(prefix[:])
	if size > limit {
		return nil, fmt.Errorf("frame of %d bytes exceeds the limit of %d", size, limit)
	}
	frame := make([]byte, size)
	if _, err := io.ReadFull(reader, frame); err != nil {
		return nil, err
	}
	return frame, nil
}
