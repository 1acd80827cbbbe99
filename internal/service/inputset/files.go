package inputset

import (
	"bufio"
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sync/errgroup"

	"petrel.example/petrel/internal/crypto/contenthash"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

const writeBufferSize = 1 << 20

func (s *inputSet) writeFiles(ctx context.Context, directory string) ([]protocol.ManifestEntry, error) {
	files := []struct {
		name         string
		writeContent func(*os.File) error
	}{
		{protocol.BatchesFile, s.writeBatches},
		{protocol.InputsFile, func(file *os.File) error { return writeIDs(file, s.ids) }},
		{protocol.PreviousInputsFile, func(file *os.File) error { return writeIDs(file, s.previousIDs) }},
		{protocol.SubmissionsFile, func(file *os.File) error { return s.writeSubmissions(ctx, file) }},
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

func writeFile(directory, name string, writeContent func(*os.File) error) (entry protocol.ManifestEntry, err error) {
	file, err := os.Create(filepath.Join(directory, name))
	if err != nil {
		return entry, err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	if err := errors.Join(writeContent(file), file.Sync()); err != nil {
		return entry, err
	}
	entry.Name = name
	if entry.Size, err = file.Seek(0, io.SeekEnd); err != nil {
		return entry, err
	}
	entry.Hash, err = contenthash.SumReader(file, entry.Size)
	return entry, err
}

func writeIDs(output io.Writer, ids []protocol.SubmissionID) error {
	for chunk := range slices.Chunk(ids, writeBufferSize/protocol.SubmissionIDSize) {
		if _, err := output.Write(roundrecord.EncodeIDs(chunk)); err != nil {
			return err
		}
	}
	return nil
}

func (s *inputSet) writeBatches(file *os.File) error {
	output := bufio.NewWriterSize(file, writeBufferSize)
	var record []byte
	for index, header := range s.batches {
		encoded, readErr := s.source.getIDs(s.tips[index])
		ids, decodeErr := roundrecord.DecodeIDs(encoded)
		if err := errors.Join(readErr, decodeErr); err != nil {
			return err
		}
		record = roundrecord.AppendBatchRecord(record[:0], header, ids)
		if _, err := output.Write(record); err != nil {
			return err
		}
	}
	return output.Flush()
}
