package transcript

import (
	"context"
	"fmt"
	"io"
	"io/fs"
	"sync"

	"petrel.example/petrel/internal/fetch"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

// Lists holds the encoded input IDs and the payloads of a round, which match the Merkle roots of its header.
// It is safe for concurrent use.
type Lists struct{ Inputs, Outputs io.ReaderAt }

// ReadRange returns count input IDs and count concatenated payloads from the index first on.
// Each list is sorted on its own, so an input has no relation to the payload at its index.
func (l Lists) ReadRange(first, count int) (inputIDs []protocol.SubmissionID, payloads []byte, err error) {
	encodedIDs, payloads := make([]byte, count*protocol.SubmissionIDSize), make([]byte, count*protocol.PayloadSize)
	if _, err = l.Inputs.ReadAt(encodedIDs, int64(first)*protocol.SubmissionIDSize); err == nil {
		_, err = l.Outputs.ReadAt(payloads, int64(first)*protocol.PayloadSize)
	}
	if err != nil {
		return nil, nil, &fetch.LocalError{Err: err}
	}
	inputIDs, err = roundrecord.DecodeIDs(encodedIDs)
	return inputIDs, payloads, err
}

// ScanFunc reads lists, which are valid only during the call.
type ScanFunc func(ctx context.Context, lists Lists) error

// listScan calls a ScanFunc, one call at a time, until it has succeeded once.
type listScan struct {
	header protocol.Header
	scan   ScanFunc
	mutex  sync.Mutex
	isDone bool
}

// scanFiles waits for the two lists of files, which can still be downloading and can be false.
func (s *listScan) scanFiles(ctx context.Context, files fs.FS) error {
	inputs, err := openList(files, protocol.InputsFile, protocol.SubmissionIDSize, s.header.InputCount,
		s.header.InputRoot)
	if err != nil {
		return err
	}
	outputs, err := openList(files, protocol.OutputsFile, protocol.PayloadSize, s.header.InputCount,
		s.header.OutputRoot)
	if err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.isDone {
		err = s.scan(ctx, Lists{inputs, outputs})
		s.isDone = err == nil
	}
	return err
}

// finishScan repeats the scan on a valid transcript if none has succeeded during a download.
func (s *listScan) finishScan(ctx context.Context, transcript *Transcript) error {
	s.mutex.Lock()
	isDone := s.isDone
	s.mutex.Unlock()
	if isDone {
		return nil
	}
	return s.scanFiles(ctx, transcript)
}

// openList returns a file of a download.Set, which stays open as long as the set does.
func openList(files fs.FS, name string, recordSize, recordCount int, expectedRoot protocol.Hash) (io.ReaderAt, error) {
	file, err := files.Open(name)
	if err != nil {
		return nil, err
	}
	records := file.(io.ReaderAt)
	root, err := roundrecord.ReadRoot(records, recordSize, recordCount)
	if err == nil && root != expectedRoot {
		err = fmt.Errorf("%s has the root %s, expected %s", name, root, expectedRoot)
	}
	return records, err
}
