package transport

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"
)

// MaxFrameSize is the largest frame in bytes, on either stream.
const MaxFrameSize = 16 << 20

// bufferFrame writes frame after its length as a big-endian uint32. A bufio.Writer
// keeps its first error, and Flush returns it.
func bufferFrame(writer *bufio.Writer, frame []byte) {
	writer.Write(binary.BigEndian.AppendUint32(writer.AvailableBuffer(), uint32(len(frame))))
	writer.Write(frame)
}

func writeFrame(writer *bufio.Writer, frame []byte) error {
	bufferFrame(writer, frame)
	return writer.Flush()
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
