package client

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

	"petrel.example/petrel/internal/crypto/cryptotest"
	"petrel.example/petrel/protocol"
)

func TestStateOfSeveralChunksIsWrittenWholeOrNotAtAll(t *testing.T) {
	submissions := make([]*protocol.Submission, encryptionChunkSize+stateChunkSize+1)
	for i := range submissions {
		submissions[i] = &protocol.Submission{protocol.FormatVersion}
		binary.BigEndian.PutUint64(submissions[i][1:], uint64(i+1))
	}
	directory, header := t.TempDir(), stateHeader{SubmissionCount: len(submissions)}
	path := filepath.Join(directory, "state")
	const leftoverName, otherJobName = ".state.tmp-KILLED001", ".other.tmp-RUNNING01"
	for _, name := range []string{leftoverName, otherJobName} {
		os.WriteFile(filepath.Join(directory, name), nil, 0o600)
	}
	size, err := writeState(path, header, func(start, end int) ([]*protocol.Submission, error) { return submissions[start:end], nil })
	if err != nil {
		t.Fatal(err)
	}

	signerErr := errors.New("the signer failed")
	_, err = writeState(path, header, func(start, end int) ([]*protocol.Submission, error) {
		if start > 0 {
			return nil, signerErr
		}
		return submissions[1 : end+1], nil
	})
	if !errors.Is(err, signerErr) {
		t.Errorf("got error %v, expected that of the second chunk", err)
	}

	content, _ := os.ReadFile(path)
	if state, err := readState(bytes.NewReader(content)); err != nil || state.intactSize != size || !reflect.DeepEqual(state.submissions, submissions) {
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
		size := cryptotest.Must(writeState(path, stateHeader{IsRepeat: true}, nil))
		log := cryptotest.Must(openReceiptLog(path, size))
		log.file = &failingSyncFile{log.file, failingSync}
		err := log.closeWithMark([]savedReceipt{})
		state := cryptotest.Must(loadState(path, func(stateHeader) bool { return true }))
		if isExpected := failingSync == 3; state.isConcluded != isExpected || (err == nil) != isExpected {
			t.Errorf("failure of sync %d: isConcluded is %t after error %v", failingSync, state.isConcluded, err)
		}
	}
}

func TestReadErrorIsNotATornRecord(t *testing.T) {
	path := filepath.Join(t.TempDir(), "state")
	log := cryptotest.Must(openReceiptLog(path, cryptotest.Must(writeState(path, stateHeader{IsRepeat: true}, nil))))
	log.appendRecord([]savedReceipt{{}})
	if err := log.closeWithMark([]savedReceipt{}); err != nil {
		t.Fatal(err)
	}
	content, readErr := cryptotest.Must(os.ReadFile(path)), &fs.PathError{Op: "read", Path: path, Err: syscall.EIO}
	for size := range content {
		if _, err := readState(io.MultiReader(bytes.NewReader(content[:size]), iotest.ErrReader(readErr))); !errors.Is(err, readErr) {
			t.Fatalf("error %v for a failed read after %d of %d bytes, expected %v", err, size, len(content), readErr)
		}
	}
}
