package transport

import (
	"bufio"
	"fmt"
	"io"

	"github.com/fxamacker/cbor/v2"

	"petrel.example/petrel/internal/platform/buildinfo"
)

// ProtocolVersion is the only peer protocol that this release speaks.
//
// A new message kind or field needs no new version, because receivers ignore what they do
// not know. Any other change raises it, and all operators then upgrade together: two
// groups that cannot hear each other and one liar could decrypt a round twice.
const ProtocolVersion = 4

// maxHelloSize is the largest hello frame in bytes. It leaves space for later fields.
const maxHelloSize = 4096

// hello is the first frame in each direction of a stream.
type hello struct {
	ProtocolVersion int    `cbor:"1,keyasint"`
	Release         string `cbor:"2,keyasint"`
	// IsDuplicateRefusal, in a reply, refuses the dialler as a second process with its key.
	IsDuplicateRefusal bool `cbor:"4,keyasint,omitempty"`
}

func (h hello) checkVersion() error {
	if h.ProtocolVersion == ProtocolVersion {
		return nil
	}
	outdated := "this operator"
	if h.ProtocolVersion < ProtocolVersion {
		outdated = "the peer"
	}
	return fmt.Errorf("peer runs release %.64q with protocol version %d, expected %d: %s must upgrade, "+
		"since all operators switch together (see docs/upgrading.md)", h.Release, h.ProtocolVersion, ProtocolVersion, outdated)
}

func writeHello(writer io.Writer, isDuplicateRefusal bool) error {
	frame, err := cbor.Marshal(hello{ProtocolVersion, buildinfo.GetVersion(), isDuplicateRefusal})
	if err != nil {
		return err
	}
	return writeFrame(bufio.NewWriter(writer), frame)
}

// readHello returns the peer's hello, and an error if that has another protocol version.
func readHello(reader io.Reader) (greeting hello, err error) {
	frame, err := readFrame(reader, maxHelloSize)
	if err == nil {
		err = cbor.Unmarshal(frame, &greeting)
	}
	if err != nil {
		return hello{}, fmt.Errorf("read hello: %w", err)
	}
	return greeting, greeting.checkVersion()
}
