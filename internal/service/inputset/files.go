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
	"petrel.example/petrel/internal/platform/parallel"
	"petrel.example/petrel/protocol"
)

const (
	// Submissions are put into ID order in passCount parts, which bounds the buffer.
	// Each pass reads every batch once.
	passCount       = 6
	writeBufferSize = 1 << 20
)

func (s *inputSet) writeFiles(ctx context.Context, directory string) ([]protocol.ManifestEntry, error) {
	files := []struct {
		name         string
		writeContent func(io.Writer) error
	}{
		{protocol.BatchesFile, s.writeBatches},
		{protocol.InputsFile, func(output io.Writer) error { return writeIDs(output, s.ids) }},
		{protocol.PreviousInputsFile, func(output io.Writer) error { return writeIDs(output, s.previousIDs) }},
		{protocol.SubmissionsFile, func(output io.Writer) error {
			return s.writeSubmissions(ctx, output, parallel.CountBlocks(s.Count, passCount))
		}},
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

func writeFile(directory, name string, writeContent func(io.Writer) error) (entry protocol.ManifestEntry, err error) {
	file, err := os.Create(filepath.Join(directory, name))
	if err != nil {
		return entry, err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	output := bufio.NewWriterSize(file, writeBufferSize)
	if err := errors.Join(writeContent(output), output.Flush(), file.Sync()); err != nil {
		return entry, err
	}
	entry.Name = name
	if entry.Size, err = file.Seek(0, io.SeekCurrent); err != nil {
		return entry, err
	}
	entry.Hash, err = contenthash.SumReader(file, entry.Size)
	return entry, err
}

func writeIDs(output io.Writer, ids []protocol.SubmissionID) error {
	for chunk := range slices.Chunk(ids, writeBufferSize/protocol.SubmissionIDSize) {
		if _, err := output.Write(protocol.EncodeIDs(chunk)); err != nil {
			return err
		}
	}
	return nil
}

func (s *inputSet) writeBatches(output io.Writer) error {
	var record []byte
	for index, header := range s.batches {
		encoded, readErr := s.source.getIDs(s.tips[index])
		ids, decodeErr := protocol.DecodeIDs(encoded)
		if err := errors.Join(readErr, decodeErr); err != nil {
			return err
		}
		record = protocol.AppendBatchRecord(record[:0], header, ids)
		if _, err := output.Write(record); err != nil {
			return err
		}
	}
	return nil
}

func (s *inputSet) writeSubmissions(ctx context.Context, output io.Writer, passRowCount int) error {
	buffer := make([]byte, min(s.Count, passRowCount)*protocol.SubmissionSize)
	getRow := func(submission *protocol.Submission) []byte { return submission[:] }
	for firstRow := 0; firstRow < s.Count; firstRow += passRowCount {
		rows := buffer[:min(s.Count-firstRow, passRowCount)*protocol.SubmissionSize]
		if err := s.gatherRows(ctx, rows, firstRow, protocol.SubmissionSize, getRow); err != nil {
			return err
		}
		if _, err := output.Write(rows); err != nil {
			return err
		}
	}
	return nil
}
