package inputset

import (
	"bufio"
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"petrel.example/petrel/internal/crypto/contenthash"
	"petrel.example/petrel/internal/machine/intake"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

const writeBufferSize = 1 << 20

func (s *inputSet) writeFiles(ctx context.Context, directory string) ([]protocol.ManifestEntry, error) {
	files := []struct {
		name         string
		writeContent func(*checkedWriter) error
	}{
		{protocol.BatchesFile, func(file *checkedWriter) error { return s.writeBatches(ctx, file) }},
		{protocol.InputsFile, func(file *checkedWriter) error { return writeIDs(file, s.ids) }},
		{protocol.PreviousInputsFile, func(file *checkedWriter) error { return writeIDs(file, s.previousIDs) }},
		{protocol.SubmissionsFile, func(file *checkedWriter) error { return s.writeSubmissions(ctx, file) }},
	}
	entries := make([]protocol.ManifestEntry, len(files))
	var writers errgroup.Group
	for i, file := range files {
		writers.Go(func() (err error) {
			entries[i], err = writeFile(directory, file.name, file.writeContent)
			return err
		})
	}
	if err := writers.Wait(); err != nil {
		return nil, err
	}
	return entries, nil
}

func writeFile(directory, name string, writeContent func(*checkedWriter) error) (entry protocol.ManifestEntry, err error) {
	file, err := os.Create(filepath.Join(directory, name))
	if err != nil {
		return entry, err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	writer := &checkedWriter{file: file, writes: map[int64]checkedWrite{}}
	if err := errors.Join(writeContent(writer), file.Sync()); err != nil {
		return entry, err
	}
	entry.Name = name
	if entry.Size, err = file.Seek(0, io.SeekEnd); err != nil {
		return entry, err
	}
	entry.Hash, err = contenthash.SumReader(file, entry.Size)
	return entry, errors.Join(err, writer.verifyWrites())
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
func (s *inputSet) writeBatches(ctx context.Context, file *checkedWriter) error {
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
	remaining, err := s.source.scanUncached(ctx, s.tips, s.source.ids, intake.ScanIDs, writeRecord)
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
