package transcript

import (
	"cmp"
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
// A list that its Scan omits is nil. It is safe for concurrent use.
type Lists struct{ Inputs, Outputs io.ReaderAt }

// ReadRange returns count input IDs and count concatenated payloads from the index first on, or none of a nil list.
// Each list is sorted on its own, so an input has no relation to the payload at its index.
func (l Lists) ReadRange(first, count int) (inputIDs []protocol.SubmissionID, payloads []byte, err error) {
	encodedIDs, inputsErr := readRecords(l.Inputs, protocol.SubmissionIDSize, first, count)
	payloads, outputsErr := readRecords(l.Outputs, protocol.PayloadSize, first, count)
	if err := cmp.Or(inputsErr, outputsErr); err != nil {
		return nil, nil, &fetch.LocalError{Err: err}
	}
	inputIDs, err = roundrecord.DecodeIDs(encodedIDs)
	return inputIDs, payloads, err
}

func readRecords(list io.ReaderAt, recordSize, first, count int) ([]byte, error) {
	if list == nil {
		return nil, nil
	}
	records := make([]byte, count*recordSize)
	_, err := list.ReadAt(records, int64(first)*int64(recordSize))
	return records, err
}

// Scan is one pass over the lists of a round. It starts once those that it does not omit have been
// downloaded. The inputs arrive first, and have a sixth of the size of the outputs.
type Scan struct {
	OmitsInputs, OmitsOutputs bool
	// Read may use lists only during the call.
	Read func(ctx context.Context, lists Lists) error
}

// listScan calls Read, one call at a time, until it has succeeded once.
type listScan struct {
	Scan
	header protocol.Header
	mutex  sync.Mutex
	isDone bool
}

// scanFiles waits for the lists in files, which can still be downloading and can be false.
func (s *listScan) scanFiles(ctx context.Context, files fs.FS) (err error) {
	var lists Lists
	if !s.OmitsInputs {
		lists.Inputs, err = openList(files, protocol.InputsFile, protocol.SubmissionIDSize, s.header.InputCount, s.header.InputRoot)
	}
	if !s.OmitsOutputs && err == nil {
		lists.Outputs, err = openList(files, protocol.OutputsFile, protocol.PayloadSize, s.header.InputCount, s.header.OutputRoot)
	}
	if err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.isDone {
		err = s.Read(ctx, lists)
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
