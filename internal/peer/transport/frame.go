package transport

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"

	"github.com/fxamacker/cbor/v2"

	"petrel.example/petrel/internal/platform/buildinfo"
)

// MaxFrameSize is the largest frame in bytes, on either stream.
const MaxFrameSize = 16 << 20

// maxHelloSize is the largest hello frame in bytes.
const maxHelloSize = 256

// writeFrames writes each frame after its length as a big-endian uint32, and flushes.
func writeFrames(writer *bufio.Writer, frames ...[]byte) error {
	for _, frame := range frames {
		// A bufio.Writer keeps its first error, and Flush returns it.
		writer.Write(binary.BigEndian.AppendUint32(writer.AvailableBuffer(), uint32(len(frame))))
		writer.Write(frame)
	}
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

// hello is the first frame in each direction of a stream.
type hello struct {
	ProtocolVersion int    `cbor:"1,keyasint"`
	Release         string `cbor:"2,keyasint"`
	// IsTwinRefusal, in a reply, refuses the dialler as a second process with its key.
	IsTwinRefusal bool `cbor:"4,keyasint,omitempty"`
}

func writeHello(writer io.Writer, isTwinRefusal bool) error {
	frame, err := cbor.Marshal(hello{ProtocolVersion, buildinfo.GetVersion(), isTwinRefusal})
	if err != nil {
		return err
	}
	return writeFrames(bufio.NewWriter(writer), frame)
}

func readHello(reader io.Reader) (hello, error) {
	var greeting hello
	frame, err := readFrame(reader, maxHelloSize)
	if err == nil {
		err = cbor.Unmarshal(frame, &greeting)
	}
	if err != nil {
		return hello{}, fmt.Errorf("read hello: %w", err)
	}
	if greeting.ProtocolVersion != ProtocolVersion {
		return hello{}, fmt.Errorf("peer runs release %q with protocol version %d, expected version %d",
			greeting.Release, greeting.ProtocolVersion, ProtocolVersion)
	}
	return greeting, nil
}
