package transport

import (
	"bufio"
	"cmp"
	"fmt"
	"io"

	"github.com/fxamacker/cbor/v2"

	"petrel.example/petrel/internal/platform/buildinfo"
)

// This release speaks the peer protocol versions from MinProtocolVersion to
// ProtocolVersion, and uses with each peer the highest that both speak.
//
// A new message kind or field needs no new version, because receivers ignore what
// they do not know. For any other change, a release raises ProtocolVersion, keeps
// MinProtocolVersion, and sends each peer what PeerStatus.ProtocolVersion allows.
// Operators can then upgrade one at a time.
//
// Version 3 says that the sender implements protocol.OnTimeMarker.
const (
	MinProtocolVersion = 2
	ProtocolVersion    = 3
)

// RequireVersion refuses the streams of peers whose highest protocol version is below
// minVersion. A stream that is already open delivers no more frames.
func (t *Transport) RequireVersion(minVersion int) { t.requiredVersion.Store(int64(minVersion)) }

func (t *Transport) getMinVersion() int {
	return max(MinProtocolVersion, int(t.requiredVersion.Load()))
}

// maxHelloSize is the largest hello frame in bytes. It leaves space for later fields.
const maxHelloSize = 4096

// hello is the first frame in each direction of a stream.
type hello struct {
	// ProtocolVersion is the sender's highest version. Version 1 refuses any other value.
	ProtocolVersion int    `cbor:"1,keyasint"`
	Release         string `cbor:"2,keyasint"`
	// IsDuplicateRefusal, in a reply, refuses the dialler as a second process with its key.
	IsDuplicateRefusal bool `cbor:"4,keyasint,omitempty"`
	// MinProtocolVersion is absent in version 1.
	MinProtocolVersion int `cbor:"5,keyasint,omitempty"`
}

// negotiateVersion returns the highest version from minVersion on that this release and the sender of h both speak.
func (h hello) negotiateVersion(minVersion int) (int, error) {
	version, peerMinVersion := min(h.ProtocolVersion, ProtocolVersion), cmp.Or(h.MinProtocolVersion, h.ProtocolVersion)
	if version >= max(peerMinVersion, minVersion) {
		return version, nil
	}
	outdated := "this operator"
	if h.ProtocolVersion < minVersion {
		outdated = "the peer"
	}
	return 0, fmt.Errorf("peer runs release %.64q with protocol versions %d to %d, expected one from %d to %d: %s must upgrade",
		h.Release, peerMinVersion, h.ProtocolVersion, minVersion, ProtocolVersion, outdated)
}

func writeHello(writer io.Writer, isDuplicateRefusal bool, minVersion int) error {
	frame, err := cbor.Marshal(hello{ProtocolVersion, buildinfo.GetVersion(), isDuplicateRefusal, minVersion})
	if err != nil {
		return err
	}
	return writeFrame(bufio.NewWriter(writer), frame)
}

// readHello returns the peer's hello and the negotiated protocol version.
func readHello(reader io.Reader, minVersion int) (greeting hello, version int, err error) {
	frame, err := readFrame(reader, maxHelloSize)
	if err == nil {
		err = cbor.Unmarshal(frame, &greeting)
	}
	if err != nil {
		return hello{}, 0, fmt.Errorf("read hello: %w", err)
	}
	version, err = greeting.negotiateVersion(minVersion)
	return greeting, version, err
}
