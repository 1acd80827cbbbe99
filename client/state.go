package client

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"hash"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/fxamacker/cbor/v2"
	"github.com/gofrs/flock"
	"golang.org/x/sync/errgroup"

	"petrel.example/petrel/internal/crypto/contenthash"
	"petrel.example/petrel/internal/platform/durable"
	"petrel.example/petrel/internal/platform/parallel"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

// ErrInvalidState marks a state file that is damaged or belongs to other
// payloads. It is never replaced implicitly, because its submissions may be published.
var ErrInvalidState = errors.New("invalid state file")

const (
	stateVersion = 2
	// stateChunkSize is the number of submissions in one item of a state file.
	stateChunkSize = 4096
)

// stateHeader is the first item of a state file, which is a CBOR sequence. Byte
// strings with the submissions follow it. These items are written atomically before
// anything is sent. Each later item is an array of savedReceipt. Those are verified
// when read, and a torn one is only sent again. An empty array marks a concluded repeat.
type stateHeader struct {
	Version         int
	InputDigest     protocol.Hash
	NetworkID       protocol.Hash // The network that the submissions are encrypted for.
	IsRepeat        bool          // Job.EncryptAgain started the run.
	SubmissionCount int
	Submissions     []byte `cbor:",omitempty"` // Version 1 has them here, and no SubmissionCount.
	Checksum        protocol.Hash
}

func (h *stateHeader) computeChecksum(submissions []*protocol.Submission) protocol.Hash {
	if h.Version == 1 {
		submissionsHash := contenthash.Sum(h.Submissions)
		return sha256.Sum256(slices.Concat(submissionsHash[:], h.InputDigest[:], h.NetworkID[:]))
	}
	checksum := h.startChecksum()
	for _, submission := range submissions {
		checksum.Write(submission[:])
	}
	return protocol.Hash(checksum.Sum(nil))
}

// startChecksum returns the hash to which the caller writes the submissions.
func (h *stateHeader) startChecksum() hash.Hash {
	checksum := sha256.New()
	fmt.Fprintln(checksum, h.InputDigest, h.NetworkID, h.IsRepeat, h.SubmissionCount)
	return checksum
}

// savedReceipt is a receipt that omits Batch and Signatures if they equal those of its predecessor in the array.
type savedReceipt struct {
	SubmissionID protocol.SubmissionID `cbor:"submission_id"`
	Batch        *protocol.BatchHeader `cbor:"batch,omitempty"`
	Index        int                   `cbor:"index"`
	Path         []protocol.Hash       `cbor:"path"`
	Signatures   []protocol.Signature  `cbor:"signatures,omitempty"`
}

// savedState is the content of a state file.
type savedState struct {
	stateHeader
	submissions []*protocol.Submission
	receipts    []*protocol.Receipt // Unverified.
	isConcluded bool
	intactSize  int64 // The size in bytes of the prefix that parses.
}

// readState returns ErrInvalidState unless the header and all submissions are intact.
func readState(source io.Reader) (*savedState, error) {
	state, decoder := &savedState{}, cbor.NewDecoder(source)
	err := decoder.Decode(&state.stateHeader)
	if err == nil && (state.Version < 1 || state.Version > stateVersion) {
		return nil, fmt.Errorf("%w: version %d, expected at most %d", ErrInvalidState, state.Version, stateVersion)
	} else if err == nil {
		state.submissions, err = roundrecord.SplitSubmissions(state.Submissions)
	}
	for err == nil && len(state.submissions) < state.SubmissionCount {
		var encoded []byte
		var chunk []*protocol.Submission
		if err = decoder.Decode(&encoded); err == nil {
			chunk, err = roundrecord.SplitSubmissions(encoded)
		}
		state.submissions = append(state.submissions, chunk...)
	}
	if _, isReadError := errors.AsType[*fs.PathError](err); isReadError {
		return nil, err
	} else if err != nil {
		return nil, fmt.Errorf("%w: it is truncated or has another format", ErrInvalidState)
	} else if state.Checksum != state.computeChecksum(state.submissions) {
		return nil, fmt.Errorf("%w: checksum mismatch", ErrInvalidState)
	}
	state.intactSize = int64(decoder.NumBytesRead())
	for state.readRecords(decoder) {
	}
	return state, nil
}

// readRecords decodes the next arrays of savedReceipt on all cores. It returns false after the last intact one.
func (s *savedState) readRecords(decoder *cbor.Decoder) (hasMore bool) {
	const maxRecordCount = 64
	var encoded [maxRecordCount]cbor.RawMessage
	count := 0
	for count < maxRecordCount && decoder.Decode(&encoded[count]) == nil {
		count++
	}
	var records [maxRecordCount][]*protocol.Receipt
	parallel.For(context.Background(), count, func(_, index int) (err error) {
		records[index], err = decodeReceipts(encoded[index])
		return err
	})
	for index, receipts := range records {
		if receipts == nil {
			return false
		}
		s.receipts, s.isConcluded = append(s.receipts, receipts...), s.isConcluded || len(receipts) == 0
		s.intactSize += int64(len(encoded[index]))
	}
	return true
}

// decodeReceipts decodes an array of savedReceipt. The result is nil only after an error.
func decodeReceipts(encoded []byte) ([]*protocol.Receipt, error) {
	var record []savedReceipt
	if err := cbor.Unmarshal(encoded, &record); err != nil {
		return nil, err
	}
	receipts, shared := make([]*protocol.Receipt, len(record)), savedReceipt{Batch: &protocol.BatchHeader{}}
	for i, saved := range record {
		if saved.Batch != nil {
			shared = saved
		}
		receipts[i] = &protocol.Receipt{Version: protocol.FormatVersion, SubmissionID: saved.SubmissionID,
			Round: saved.SubmissionID.Label, Batch: *shared.Batch, Index: saved.Index, Path: saved.Path, Signatures: shared.Signatures}
	}
	return receipts, nil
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

// writeState atomically replaces the state file at path and returns its size. It takes the
// header.SubmissionCount submissions from getRange in order, and writes one range during the next call.
func writeState(path string, header stateHeader, getRange func(start, end int) ([]*protocol.Submission, error)) (int64, error) {
	header.Version = stateVersion
	durable.RemoveLeftoversOf(path) // Nothing in them was sent, so a failure costs only disk space.
	err := durable.WriteContent(path, 0o600, func(file io.WriteSeeker) error {
		encoder, checksum := cbor.NewEncoder(file), header.startChecksum()
		var writer errgroup.Group
		writer.Go(func() error { return encoder.Encode(header) })
		for start := 0; start < header.SubmissionCount; start += encryptionChunkSize {
			submissions, err := getRange(start, min(start+encryptionChunkSize, header.SubmissionCount))
			if err := cmp.Or(writer.Wait(), err); err != nil {
				return err
			}
			writer.Go(func() (err error) {
				for chunk := range slices.Chunk(submissions, stateChunkSize) {
					encoded := roundrecord.JoinSubmissions(chunk)
					checksum.Write(encoded)
					err = cmp.Or(err, encoder.Encode(encoded))
				}
				return err
			})
		}
		if err := writer.Wait(); err != nil {
			return err
		}
		header.Checksum = protocol.Hash(checksum.Sum(nil)) // This does not change the header's size.
		_, err := file.Seek(0, io.SeekStart)
		return cmp.Or(err, encoder.Encode(header))
	})
	if err != nil {
		return 0, err
	}
	info, err := os.Stat(path)
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}

// receiptLog appends receipts to a state file. It is safe for concurrent use.
type receiptLog struct {
	mutex sync.Mutex
	file  *os.File
	err   error
}

// openReceiptLog drops what follows the first intactSize bytes of the state file.
func openReceiptLog(path string, intactSize int64) (*receiptLog, error) {
	file, err := os.OpenFile(path, os.O_WRONLY, 0) // Windows cannot truncate with O_APPEND.
	if err != nil {
		return nil, err
	}
	_, err = file.Seek(intactSize, io.SeekStart)
	// An earlier process can have died between renaming the file and syncing its directory.
	if err := errors.Join(err, file.Truncate(intactSize), durable.SyncDirectory(filepath.Dir(path))); err != nil {
		file.Close()
		return nil, err
	}
	return &receiptLog{file: file}, nil
}

func (l *receiptLog) appendReceipts(results []Result) {
	var receipts []savedReceipt
	previous := &protocol.Receipt{}
	for _, result := range results {
		if receipt := result.Receipt; receipt != nil {
			saved := savedReceipt{SubmissionID: receipt.SubmissionID, Index: receipt.Index, Path: receipt.Path}
			if receipt.Batch != previous.Batch || !slices.Equal(receipt.Signatures, previous.Signatures) {
				saved.Batch, saved.Signatures = &receipt.Batch, receipt.Signatures
			}
			receipts, previous = append(receipts, saved), receipt
		}
	}
	if len(receipts) > 0 {
		l.appendRecord(receipts)
	}
}

func (l *receiptLog) markConcluded() { l.appendRecord([]savedReceipt{}) }

// appendRecord keeps its first error for Close.
func (l *receiptLog) appendRecord(receipts []savedReceipt) {
	record, err := cbor.Marshal(receipts)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.err = errors.Join(l.err, err); l.err == nil {
		_, l.err = l.file.Write(record)
	}
}

func (l *receiptLog) Close() error { return errors.Join(l.err, l.file.Sync(), l.file.Close()) }
