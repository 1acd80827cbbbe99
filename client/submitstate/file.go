package submitstate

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
	"slices"

	"github.com/fxamacker/cbor/v2"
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

// ErrDamagedState marks a file that has the header of a state file, but not its submissions.
var ErrDamagedState = fmt.Errorf("%w: it is damaged", ErrInvalidState)

const (
	stateVersion = 2
	// stateChunkSize is the number of submissions in one item of a state file.
	stateChunkSize = 4096
	// rangeSize is the number of submissions that Write asks for at once.
	rangeSize = 4 * stateChunkSize
)

// Header is the first item of a state file, which is a CBOR sequence. Byte
// strings with the submissions follow it. These items are written atomically before
// anything is sent. Each later item is an array of SavedReceipt. Those are verified
// when read, and a torn one is only sent again. An empty array marks a concluded repeat,
// and a PartialExpiry one that has reported the expiry of some submissions and the success of the others.
type Header struct {
	Version           int
	InputDigest       protocol.Hash
	NetworkID         protocol.Hash // The network that the submissions are encrypted for.
	Predecessor       protocol.Hash // That of the network. Releases before 0.4.0 omit it, so the checksum does too.
	IsRepeat          bool          // Job.EncryptAgain started the run.
	SubmissionCount   int
	InlineSubmissions []byte `cbor:"Submissions,omitempty"` // Version 1 has them here, and no SubmissionCount.
	Checksum          protocol.Hash
}

func (h *Header) computeChecksum(submissions []*protocol.Submission) protocol.Hash {
	if h.Version == 1 {
		submissionsHash := contenthash.Sum(h.InlineSubmissions)
		return sha256.Sum256(slices.Concat(submissionsHash[:], h.InputDigest[:], h.NetworkID[:]))
	}
	checksum := h.startChecksum()
	for _, submission := range submissions {
		checksum.Write(submission[:])
	}
	return protocol.Hash(checksum.Sum(nil))
}

// startChecksum returns the hash to which the caller writes the submissions.
func (h *Header) startChecksum() hash.Hash {
	checksum := sha256.New()
	fmt.Fprintln(checksum, h.InputDigest, h.NetworkID, h.IsRepeat, h.SubmissionCount)
	return checksum
}

// SavedReceipt is a receipt that omits Batch and Signatures if they equal those of its predecessor in the array.
type SavedReceipt struct {
	SubmissionID protocol.SubmissionID `cbor:"submission_id"`
	Batch        *protocol.BatchHeader `cbor:"batch,omitempty"`
	Index        int                   `cbor:"index"`
	Path         []protocol.Hash       `cbor:"path"`
	Signatures   []protocol.Signature  `cbor:"signatures,omitempty"`
}

// State is the content of a state file.
type State struct {
	Header
	Submissions   []*protocol.Submission
	Receipts      []*protocol.Receipt // Unverified.
	IsConcluded   bool
	partialExpiry PartialExpiry
	IntactSize    int64 // The size in bytes of the prefix that parses.
}

// AllowsRepeat reports whether Job.EncryptAgain may encrypt payloads of this run anew. That
// flag is also in the retry of a failed repeat, so it does not apply until the repeat has ended.
func (s *State) AllowsRepeat(job Job) bool {
	return !s.IsRepeat || s.IsConcluded || s.partialExpiry.coversJob(job)
}

// Load reads the state file at path, but only its header unless needsContent holds for that.
func Load(path string, needsContent func(Header) bool) (*State, error) {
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
	if err == nil && needsContent(state.Header) {
		state, err = readState(io.NewSectionReader(file, 0, math.MaxInt64))
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return state, nil
}

func readStateHeader(decoder *cbor.Decoder) (*State, error) {
	state := &State{}
	err := decoder.Decode(&state.Header)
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
func readState(source io.Reader) (*State, error) {
	decoder := cbor.NewDecoder(source)
	state, err := readStateHeader(decoder)
	if err != nil {
		return nil, err
	}
	state.Submissions, err = roundrecord.SplitSubmissions(state.InlineSubmissions)
	for err == nil && len(state.Submissions) < state.SubmissionCount {
		var encoded []byte
		var chunk []*protocol.Submission
		if err = decoder.Decode(&encoded); err == nil {
			chunk, err = roundrecord.SplitSubmissions(encoded)
		}
		state.Submissions = append(state.Submissions, chunk...)
	}
	if _, isReadError := errors.AsType[*fs.PathError](err); isReadError {
		return nil, err
	} else if err != nil {
		return nil, fmt.Errorf("%w: its submissions are truncated or malformed", ErrDamagedState)
	} else if state.Checksum != state.computeChecksum(state.Submissions) {
		return nil, fmt.Errorf("%w: checksum mismatch", ErrDamagedState)
	}
	state.IntactSize = int64(decoder.NumBytesRead())
	for hasMore := true; hasMore; {
		if hasMore, err = state.readRecords(decoder); err != nil {
			return nil, err
		}
	}
	return state, nil
}

// readRecords decodes the next arrays of SavedReceipt on all cores. It returns false after the last intact one, and
// an error only for a failed read.
func (s *State) readRecords(decoder *cbor.Decoder) (hasMore bool, err error) {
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
			s.Receipts, s.IsConcluded = append(s.Receipts, receipts...), s.IsConcluded || len(receipts) == 0
		} else if cbor.Unmarshal(encoded[index], &s.partialExpiry) != nil {
			return false, nil
		}
		s.IntactSize += int64(len(encoded[index]))
	}
	return true, nil
}

// decodeReceipts decodes an array of SavedReceipt. The result is nil only after an error.
func decodeReceipts(encoded []byte) ([]*protocol.Receipt, error) {
	var record []SavedReceipt
	if err := cbor.Unmarshal(encoded, &record); err != nil {
		return nil, err
	}
	receipts, shared := make([]*protocol.Receipt, len(record)), SavedReceipt{Batch: &protocol.BatchHeader{}}
	for i, saved := range record {
		if saved.Batch != nil {
			shared = saved
		}
		receipts[i] = &protocol.Receipt{Version: protocol.FormatVersion, SubmissionID: saved.SubmissionID,
			Round: saved.SubmissionID.Label, Batch: *shared.Batch, Index: saved.Index, Path: saved.Path, Signatures: shared.Signatures}
	}
	return receipts, nil
}

// Write atomically replaces the state file at path and returns its size. It takes the
// header.SubmissionCount submissions from getRange in order, and writes one range during the next call.
func Write(path string, header Header, getRange func(start, end int) ([]*protocol.Submission, error)) (int64, error) {
	header.Version = stateVersion
	durable.RemoveLeftoversOf(path) // Nothing in them was sent, so a failure costs only disk space.
	err := durable.WriteContent(path, 0o600, func(file io.WriteSeeker) error {
		encoder, checksum := cbor.NewEncoder(file), header.startChecksum()
		var writer errgroup.Group
		writer.Go(func() error { return encoder.Encode(header) })
		for start := 0; start < header.SubmissionCount; start += rangeSize {
			submissions, err := getRange(start, min(start+rangeSize, header.SubmissionCount))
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
