package audit

import (
	"context"
	"errors"

	"petrel.example/petrel/client"
	"petrel.example/petrel/protocol"
	"petrel.example/petrel/verify"
)

// ErrMirrorLocked means that another process is writing the mirror.
var ErrMirrorLocked = errors.New("another process is writing this mirror")

// mirrorStorage is the directory or the bucket of a mirror. A key is a path with slashes below its top.
// The error for an absent file is fs.ErrNotExist.
type mirrorStorage interface {
	// openPart prepares and locks the directory key, which holds one network.
	openPart(key string) error
	// close releases all locks.
	close()
	formatLocation(key string) string
	// addAsMirror lets a client with options read the stored files.
	addAsMirror(options *client.Options)

	readFile(ctx context.Context, key string, maxSize int64) ([]byte, error)
	// writeFile replaces a file atomically and durably.
	writeFile(ctx context.Context, key string, content []byte) error
	// checkFile returns nil if the file has the size of entry and, with shouldHash, its content.
	checkFile(ctx context.Context, key string, entry protocol.ManifestEntry, shouldHash bool) error
	// listRounds returns the rounds in the directory key. A round maps to true if it is known to be complete.
	listRounds(ctx context.Context, key string) (isComplete map[uint64]bool, err error)
	// saveRound downloads and verifies a transcript, and only then replaces what the directory of its round holds.
	saveRound(ctx context.Context, round roundCopy) (*verify.Report, error)
}

// roundCopy is a round to add to a mirror.
type roundCopy struct {
	source  *client.Client
	header  protocol.Header
	options client.ExportOptions
	partKey string
	// isRepair is for a round before the latest one. One such copy can run beside one of a new round.
	isRepair bool
}
