package inputset

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"petrel.example/petrel/internal/machine/intake"
	"petrel.example/petrel/internal/peer/bulk"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

const writeBufferSize = 1 << 20

// fileCreator creates the named file of a transcript, for size bytes.
type fileCreator func(name string, size int64) (*os.File, error)

func (s *inputSet) writeFiles(ctx context.Context, create fileCreator, writeSubmissions func() (protocol.ManifestEntry, error)) ([]protocol.ManifestEntry, error) {
	batchesSize := 0
	for _, header := range s.batches {
		batchesSize += roundrecord.GetBatchRecordSize(header)
	}
	files := []struct {
		name         string
		size         int
		writeContent func(io.Writer) error
	}{
		{protocol.BatchesFile, batchesSize, func(file io.Writer) error { return s.writeBatches(ctx, file) }},
		{protocol.InputsFile, len(s.ids) * protocol.SubmissionIDSize, func(file io.Writer) error { return writeIDs(file, s.ids) }},
		{protocol.PreviousInputsFile, len(s.previousIDs) * protocol.SubmissionIDSize, func(file io.Writer) error { return writeIDs(file, s.previousIDs) }},
	}
	entries := make([]protocol.ManifestEntry, len(files)+1)
	var writers errgroup.Group
	writers.Go(func() (err error) {
		entries[len(files)], err = writeSubmissions()
		return err
	})
	for i, file := range files {
		writers.Go(func() (err error) {
			entries[i], err = writeFile(ctx, create, file.name, file.size, file.writeContent)
			return err
		})
	}
	if err := writers.Wait(); err != nil {
		return nil, err
	}
	return entries, nil
}

// writeFile hashes the file through its checksums, so the manifest never vouches for bytes that the disk has changed.
func writeFile(ctx context.Context, create fileCreator, name string, size int, writeContent func(io.Writer) error) (entry protocol.ManifestEntry, err error) {
	handle, err := create(name, int64(size))
	if err != nil {
		return entry, err
	}
	defer func() { err = errors.Join(err, handle.Close()) }()
	file := bulk.WrapFile(handle, int64(size))
	file.EnableEviction(bulk.HashReader)
	if err := errors.Join(writeContent(file), file.Sync()); err != nil {
		return entry, err
	}
	if writtenSize := file.GetHeldSize(); writtenSize != file.Size {
		return entry, fmt.Errorf("%s has %d bytes, expected %d", name, writtenSize, size)
	}
	hash, err := file.ComputeHash(ctx)
	return protocol.ManifestEntry{Name: name, Size: file.Size, Hash: hash}, err
}

func writeIDs(output io.Writer, ids []protocol.SubmissionID) error {
	for chunk := range slices.Chunk(ids, writeBufferSize/protocol.SubmissionIDSize) {
		if _, err := output.Write(roundrecord.EncodeIDs(chunk)); err != nil {
			return err
		}
	}
	return nil
}

// writeBatches writes the batches in the order of the job, after those that a scan has to find.
func (s *inputSet) writeBatches(ctx context.Context, file io.Writer) error {
	output := bufio.NewWriterSize(file, writeBufferSize)
	var mutex sync.Mutex
	writeRecord := func(index int, encodedIDs []byte) error {
		ids, err := roundrecord.DecodeIDs(encodedIDs)
		if err != nil {
			return err
		}
		mutex.Lock()
		defer mutex.Unlock()
		_, err = output.Write(roundrecord.AppendBatchRecord(output.AvailableBuffer(), s.batches[index], ids))
		return err
	}
	remaining, err := s.source.scanUncached(ctx, s.tips, s.source.hasIDs, intake.ScanIDs, writeRecord)
	if err != nil {
		return err
	}
	for _, index := range remaining {
		encodedIDs, err := s.source.getIDs(s.tips[index])
		if err == nil {
			err = writeRecord(index, encodedIDs)
		}
		if err != nil {
			return err
		}
	}
	return output.Flush()
}
