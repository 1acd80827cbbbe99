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
	"math"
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

// errDamagedState marks a file that has the header of a state file, but not its submissions.
var errDamagedState = fmt.Errorf("%w: it is damaged", ErrInvalidState)

const (
	stateVersion = 2
	// stateChunkSize is the number of submissions in one item of a state file.
	stateChunkSize = 4096
)

// stateHeader is the first item of a state file, which is a CBOR sequence. Byte
// strings with the submissions follow it. These items are written atomically before
// anything is sent. Each later item is an array of savedReceipt. Those are verified
// when read, and a torn one is only sent again. An empty array marks a concluded repeat,
// and a partialExpiry one that has reported the expiry of some submissions and the success of the others.
type stateHeader struct {
	Version         int
	InputDigest     protocol.Hash
	NetworkID       protocol.Hash // The network that the submissions are encrypted for.
	Predecessor     protocol.Hash // That of the network. Releases before 0.4.0 omit it, so the checksum does too.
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
	submissions   []*protocol.Submission
	receipts      []*protocol.Receipt // Unverified.
	isConcluded   bool
	partialExpiry partialExpiry
	intactSize    int64 // The size in bytes of the prefix that parses.
}

// allowsRepeat reports whether Job.EncryptAgain may encrypt payloads of this run anew. That
// flag is also in the retry of a failed repeat, so it does not apply until the repeat has ended.
func (s *savedState) allowsRepeat(job Job) bool {
	return !s.IsRepeat || s.isConcluded || s.partialExpiry.coversJob(job)
}

// loadState reads the state file at path, but only its header unless needsContent holds for that.
func loadState(path string, needsContent func(stateHeader) bool) (*savedState, error) {
	// An empty file, as mktemp makes, was never written here: writing is atomic.
	if info, err := os.Stat(path); err == nil && info.Size() == 0 {
		return nil, fs.ErrNotExist
	}
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	state, err := readStateHeader(cbor.NewDecoder(file))
	if err == nil && needsContent(state.stateHeader) {
		state, err = readState(io.NewSectionReader(file, 0, math.MaxInt64))
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return state, nil
}

func readStateHeader(decoder *cbor.Decoder) (*savedState, error) {
	state := &savedState{}
	err := decoder.Decode(&state.stateHeader)
	if _, isReadError := errors.AsType[*fs.PathError](err); isReadError {
		return nil, err
	} else if err != nil || state.Checksum.IsZero() {
		return nil, fmt.Errorf("%w: it does not start with the header of a state file", ErrInvalidState)
	} else if state.Version < 1 || state.Version > stateVersion {
		return nil, fmt.Errorf("%w: version %d, expected at most %d", ErrInvalidState, state.Version, stateVersion)
	}
	return state, nil
}

// readState returns ErrInvalidState unless the header and all submissions are intact.
func readState(source io.Reader) (*savedState, error) {
	decoder := cbor.NewDecoder(source)
	state, err := readStateHeader(decoder)
	if err != nil {
		return nil, err
	}
	state.submissions, err = roundrecord.SplitSubmissions(state.Submissions)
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
		return nil, fmt.Errorf("%w: its submissions are truncated or malformed", errDamagedState)
	} else if state.Checksum != state.computeChecksum(state.submissions) {
		return nil, fmt.Errorf("%w: checksum mismatch", errDamagedState)
	}
	state.intactSize = int64(decoder.NumBytesRead())
	for hasMore := true; hasMore; {
		if hasMore, err = state.readRecords(decoder); err != nil {
			return nil, err
		}
	}
	return state, nil
}

// readRecords decodes the next arrays of savedReceipt on all cores. It returns false after the last intact one, and an error only for a failed read.
func (s *savedState) readRecords(decoder *cbor.Decoder) (hasMore bool, err error) {
	const maxRecordCount = 64
	var encoded [maxRecordCount]cbor.RawMessage
	count := 0
	for count < maxRecordCount && err == nil {
		if err = decoder.Decode(&encoded[count]); err == nil {
			count++
		}
	}
	if _, isReadError := errors.AsType[*fs.PathError](err); isReadError {
		return false, err
	}
	var records [maxRecordCount][]*protocol.Receipt
	parallel.For(context.Background(), count, func(_, index int) (err error) {
		records[index], err = decodeReceipts(encoded[index])
		return err
	})
	for index, receipts := range records {
		if receipts != nil {
			s.receipts, s.isConcluded = append(s.receipts, receipts...), s.isConcluded || len(receipts) == 0
		} else if cbor.Unmarshal(encoded[index], &s.partialExpiry) != nil {
			return false, nil
		}
		s.intactSize += int64(len(encoded[index]))
	}
	return true, nil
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

// resolveStatePath follows symbolic links, also to a file that does not exist yet, which
// filepath.EvalSymlinks cannot do. Otherwise the rename in writeState would replace the link.
func resolveStatePath(path string) (string, error) {
	if info, err := os.Stat(path); err == nil && !info.Mode().IsRegular() {
		return "", fmt.Errorf("%s: %w: it is not a regular file", path, ErrInvalidState)
	} else if err != nil && !errors.Is(err, fs.ErrNotExist) { // This includes a cycle of links.
		return "", err
	}
	if info, err := os.Lstat(path); err != nil || info.Mode()&fs.ModeSymlink == 0 {
		return path, nil
	}
	target, err := os.Readlink(path)
	if err != nil {
		return "", err
	}
	if linkDirectory, _ := filepath.Split(path); !filepath.IsAbs(target) {
		target = linkDirectory + target // filepath.Join would remove ".." without regard to links.
	}
	// A missing directory can be a volume that is not mounted, so it is not created.
	directory, name := filepath.Split(target)
	if directory, err = filepath.EvalSymlinks(directory + "."); err != nil {
		return "", fmt.Errorf("resolve the symbolic link %s: %w", path, err)
	}
	return resolveStatePath(filepath.Join(directory, name))
}

// newStateLock uses a second file, because the state file is replaced by renaming.
func newStateLock(path string) *flock.Flock { return flock.New(path + ".lock") }

// isStateLocked reports whether a run holds the lock of lockState.
func isStateLocked(path string) (bool, error) {
	lock := newStateLock(path)
	defer lock.Close()
	isFree, err := lock.TryRLock()
	return !isFree, err
}

// lockState waits until no other process or goroutine uses the state file at path.
func lockState(ctx context.Context, path string) (*flock.Flock, error) {
	if err := durable.MakeDirectory(filepath.Dir(path), 0o700); err != nil {
		return nil, err
	}
	lock := newStateLock(path)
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
	file  logFile
	err   error
}

// logFile is the part of *os.File that a receiptLog uses.
type logFile interface {
	io.WriteSeeker
	io.Closer
	Sync() error
	Truncate(size int64) error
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

// closeWithMark syncs the receipts, and then appends and syncs mark. After an error the
// file lacks the mark, so that the retry of the failed run resumes it.
func (l *receiptLog) closeWithMark(mark any) error {
	defer l.file.Close() // After a sync, its error would say nothing about the data.
	size, err := l.file.Seek(0, io.SeekCurrent)
	if err := errors.Join(err, l.err, l.file.Sync()); err != nil {
		return err
	}
	l.appendRecord(mark)
	if err := errors.Join(l.err, l.file.Sync()); err != nil {
		if l.file.Truncate(size) != nil && l.err == nil {
			return nil // The mark stays readable, so the run must not ask for a retry.
		}
		return errors.Join(err, l.file.Sync())
	}
	return nil
}

// appendRecord keeps its first error for Close.
func (l *receiptLog) appendRecord(item any) {
	record, err := cbor.Marshal(item)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.err = errors.Join(l.err, err); l.err == nil {
		_, l.err = l.file.Write(record)
	}
}

func (l *receiptLog) Close() error { return errors.Join(l.err, l.file.Sync(), l.file.Close()) }
