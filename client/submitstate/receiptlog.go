package submitstate

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/fxamacker/cbor/v2"

	"petrel.example/petrel/internal/platform/durable"
	"petrel.example/petrel/protocol"
)

// ReceiptLog appends receipts to a state file. It is safe for concurrent use.
type ReceiptLog struct {
	mutex sync.Mutex
	file  logFile
	err   error
}

// logFile is the part of *os.File that a ReceiptLog uses.
type logFile interface {
	io.WriteSeeker
	io.Closer
	Sync() error
	Truncate(size int64) error
}

// OpenReceiptLog drops what follows the first IntactSize bytes of the state file.
func OpenReceiptLog(path string, intactSize int64) (*ReceiptLog, error) {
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
	return &ReceiptLog{file: file}, nil
}

// AppendReceipts skips the nil elements of batch.
func (l *ReceiptLog) AppendReceipts(batch []*protocol.Receipt) {
	var receipts []SavedReceipt
	previous := &protocol.Receipt{}
	for _, receipt := range batch {
		if receipt != nil {
			saved := SavedReceipt{SubmissionID: receipt.SubmissionID, Index: receipt.Index, Path: receipt.Path}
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

// CloseWithMark syncs the receipts, and then appends and syncs mark. After an error the
// file lacks the mark, so that the retry of the failed run resumes it.
func (l *ReceiptLog) CloseWithMark(mark any) error {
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
func (l *ReceiptLog) appendRecord(item any) {
	record, err := cbor.Marshal(item)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.err = errors.Join(l.err, err); l.err == nil {
		_, l.err = l.file.Write(record)
	}
}

func (l *ReceiptLog) Close() error { return errors.Join(l.err, l.file.Sync(), l.file.Close()) }
