package client

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/fxamacker/cbor/v2"
	"github.com/gofrs/flock"

	"petrel.example/petrel/internal/crypto/contenthash"
	"petrel.example/petrel/internal/platform/durable"
	"petrel.example/petrel/protocol"
)

// ErrInvalidState marks a state file that is damaged or belongs to other
// payloads. It is never replaced implicitly, because its submissions may be published.
var ErrInvalidState = errors.New("invalid state file")

const stateVersion = 1

// stateHeader is the first item of a state file, which is a CBOR sequence. It is
// written atomically before anything is sent. Each later item is an array of
// receipts. Those are verified when read, and a torn one is only sent again.
type stateHeader struct {
	Version     int
	InputDigest protocol.Hash
	NetworkID   protocol.Hash // The network that Submissions are encrypted for.
	Submissions []byte
	Checksum    protocol.Hash
}

func (h *stateHeader) computeChecksum() protocol.Hash {
	submissionsHash := contenthash.Sum(h.Submissions)
	return sha256.Sum256(append(append(submissionsHash[:], h.InputDigest[:]...), h.NetworkID[:]...))
}

// parseState returns the header, the unverified receipts, and the size of the intact prefix of content.
func parseState(content []byte) (header stateHeader, receipts []*protocol.Receipt, intactSize int, err error) {
	rest, err := cbor.UnmarshalFirst(content, &header)
	switch {
	case err != nil:
		return header, nil, 0, fmt.Errorf("%w: it is truncated or has another format", ErrInvalidState)
	case header.Version != stateVersion:
		return header, nil, 0, fmt.Errorf("%w: version %d, expected %d", ErrInvalidState, header.Version, stateVersion)
	case header.Checksum != header.computeChecksum():
		return header, nil, 0, fmt.Errorf("%w: checksum mismatch", ErrInvalidState)
	}
	for {
		var batch []protocol.Receipt
		next, err := cbor.UnmarshalFirst(rest, &batch)
		if err != nil {
			return header, receipts, len(content) - len(rest), nil
		}
		for i := range batch {
			receipts = append(receipts, &batch[i])
		}
		rest = next
	}
}

// lockState waits until no other process or goroutine uses the state file at path.
func lockState(ctx context.Context, path string) (*flock.Flock, error) {
	if err := durable.MakeDirectory(filepath.Dir(path), 0o700); err != nil {
		return nil, err
	}
	// The state file itself is replaced by renaming, so it cannot carry the lock.
	lock := flock.New(path + ".lock")
	_, err := lock.TryLockContext(ctx, 50*time.Millisecond)
	return lock, err
}

// writeState atomically replaces the state file at path and returns its size.
func writeState(path string, header stateHeader) (int, error) {
	header.Version, header.Checksum = stateVersion, header.computeChecksum()
	content, err := cbor.Marshal(header)
	if err != nil {
		return 0, err
	}
	return len(content), durable.WriteFile(path, content, 0o600)
}

// receiptLog appends receipts to a state file. It is safe for concurrent use.
type receiptLog struct {
	mutex sync.Mutex
	file  *os.File
	err   error
}

// openReceiptLog drops what follows the first intactSize bytes of the state file.
func openReceiptLog(path string, intactSize int) (*receiptLog, error) {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return nil, err
	}
	// An earlier process can have died between renaming the file and syncing its directory.
	if err := errors.Join(file.Truncate(int64(intactSize)), durable.SyncDirectory(filepath.Dir(path))); err != nil {
		file.Close()
		return nil, err
	}
	return &receiptLog{file: file}, nil
}

// appendReceipts keeps its first error for Close.
func (l *receiptLog) appendReceipts(results []Result) {
	var receipts []*protocol.Receipt
	for _, result := range results {
		if result.Receipt != nil {
			receipts = append(receipts, result.Receipt)
		}
	}
	if len(receipts) == 0 {
		return
	}
	record, err := cbor.Marshal(receipts)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.err = errors.Join(l.err, err); l.err == nil {
		_, l.err = l.file.Write(record)
	}
}

func (l *receiptLog) Close() error { return errors.Join(l.err, l.file.Sync(), l.file.Close()) }
