package submitstate

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"reflect"
	"syscall"
	"testing"
	"testing/iotest"

	"github.com/fxamacker/cbor/v2"

	"petrel.example/petrel/internal/crypto/cryptotest"
	"petrel.example/petrel/internal/testing/testnet"
	"petrel.example/petrel/protocol"
)

func TestStateOfSeveralChunksIsWrittenWholeOrNotAtAll(t *testing.T) {
	submissions := make([]*protocol.Submission, rangeSize+stateChunkSize+1)
	for i := range submissions {
		submissions[i] = &protocol.Submission{protocol.FormatVersion}
		binary.BigEndian.PutUint64(submissions[i][1:], uint64(i+1))
	}
	directory, header := t.TempDir(), Header{SubmissionCount: len(submissions)}
	path := filepath.Join(directory, "state")
	const leftoverName, otherJobName = ".state.tmp-KILLED001", ".other.tmp-RUNNING01"
	for _, name := range []string{leftoverName, otherJobName} {
		os.WriteFile(filepath.Join(directory, name), nil, 0o600)
	}
	size, err := Write(path, header, func(start, end int) ([]*protocol.Submission, error) { return submissions[start:end], nil })
	if err != nil {
		t.Fatal(err)
	}

	signerErr := errors.New("the signer failed")
	_, err = Write(path, header, func(start, end int) ([]*protocol.Submission, error) {
		if start > 0 {
			return nil, signerErr
		}
		return submissions[1 : end+1], nil
	})
	if !errors.Is(err, signerErr) {
		t.Errorf("got error %v, expected that of the second chunk", err)
	}

	content, _ := os.ReadFile(path)
	if state, err := readState(bytes.NewReader(content)); err != nil || state.IntactSize != size || !reflect.DeepEqual(state.Submissions, submissions) {
		t.Errorf("the file does not hold the first call's submissions (error %v)", err)
	}
	if entries, _ := os.ReadDir(directory); len(entries) != 2 || entries[0].Name() != otherJobName {
		t.Errorf("the directory holds %v, expected the state and the other job's file", entries)
	}
}

// failingSyncFile fails the sync with the number failingSync, from 1.
type failingSyncFile struct {
	logFile
	failingSync int
}

func (f *failingSyncFile) Sync() error {
	if f.failingSync--; f.failingSync == 0 {
		return syscall.ENOSPC
	}
	return f.logFile.Sync()
}

func TestRepeatIsConcludedOnlyIfItsSyncsSucceed(t *testing.T) {
	for failingSync := 1; failingSync <= 3; failingSync++ {
		path := filepath.Join(t.TempDir(), "state")
		size := cryptotest.Must(Write(path, Header{IsRepeat: true}, nil))
		log := cryptotest.Must(OpenReceiptLog(path, size))
		log.file = &failingSyncFile{log.file, failingSync}
		err := log.CloseWithMark([]SavedReceipt{})
		state := cryptotest.Must(Load(path, func(Header) bool { return true }))
		if isExpected := failingSync == 3; state.IsConcluded != isExpected || (err == nil) != isExpected {
			t.Errorf("failure of sync %d: IsConcluded is %t after error %v", failingSync, state.IsConcluded, err)
		}
	}
}

func TestReadErrorIsNotATornRecord(t *testing.T) {
	path := filepath.Join(t.TempDir(), "state")
	log := cryptotest.Must(OpenReceiptLog(path, cryptotest.Must(Write(path, Header{IsRepeat: true}, nil))))
	log.appendRecord([]SavedReceipt{{}})
	if err := log.CloseWithMark([]SavedReceipt{}); err != nil {
		t.Fatal(err)
	}
	content, readErr := cryptotest.Must(os.ReadFile(path)), &fs.PathError{Op: "read", Path: path, Err: syscall.EIO}
	for size := range content {
		if _, err := readState(io.MultiReader(bytes.NewReader(content[:size]), iotest.ErrReader(readErr))); !errors.Is(err, readErr) {
			t.Fatalf("error %v for a failed read after %d of %d bytes, expected %v", err, size, len(content), readErr)
		}
	}
}

func FuzzParseState(f *testing.F) {
	network, path := testnet.New(3), filepath.Join(f.TempDir(), "state")
	submissions := network.GenerateSubmissions(1, 1)
	Write(path, Header{NetworkID: network.ID, SubmissionCount: len(submissions)}, func(start, end int) ([]*protocol.Submission, error) {
		return submissions[start:end], nil
	})
	header, _ := os.ReadFile(path)
	receipts, _ := cbor.Marshal(network.NewReceipts(network.NewBatch(1, submissions)))
	for _, tail := range [][]byte{nil, receipts, receipts[:50], {0x81, 0xf6}, {0x9b, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff}} {
		f.Add(append(bytes.Clone(header), tail...))
		f.Add(tail)
	}
	f.Fuzz(func(t *testing.T, content []byte) {
		state, err := readState(bytes.NewReader(content))
		if err != nil {
			if !errors.Is(err, ErrInvalidState) {
				t.Fatalf("unexpected error %v", err)
			}
			return
		}
		if prefix, err := readState(bytes.NewReader(content[:state.IntactSize])); err != nil || prefix.IntactSize != state.IntactSize || len(prefix.Receipts) != len(state.Receipts) {
			t.Fatalf("the intact prefix parses differently: %v", err)
		}
	})
}
