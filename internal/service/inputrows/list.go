package inputrows

import (
	"context"
	"io"
	"sync"

	"petrel.example/petrel/internal/crypto/partition"
	"petrel.example/petrel/internal/platform/parallel"
	"petrel.example/petrel/protocol"
)

const (
	pointSize   = len(protocol.Point{})
	columnCount = protocol.CiphertextSize / pointSize

	// gatherSize is the number of bytes that are collected, on all cores, for one write.
	gatherSize = 2 << 20
)

var gatherBuffers = sync.Pool{New: func() any { return new([gatherSize]byte) }}

// List is one range's submissions of an input set, in ID order. It keeps their chunks in memory.
type List struct {
	roundRowCount int
	round         uint64
	sums          *intakeSums
	numbering     partition.Rows
	chunks        []rows
	chunkIDs      []chunkID // Of the first chunks. One that is not from this worker's cache has none, or zero.
	positions     []rowPosition
}

// rowPosition locates a submission in List.chunks.
type rowPosition struct{ chunk, index int32 }

func (l *List) getSubmission(position int) *protocol.Submission {
	return l.chunks[l.positions[position].chunk].getSubmission(int(l.positions[position].index))
}

// WriteColumns writes the range's bytes of the first list of the cascade. Column j holds point j of each ciphertext.
func (l *List) WriteColumns(ctx context.Context, output io.Writer) error {
	for column := range columnCount {
		err := l.writeRows(ctx, output, pointSize, func(target []byte, rows []*protocol.Submission) {
			for i, row := range rows {
				*(*protocol.Point)(target[i*pointSize:]) = protocol.Point(row.Ciphertext()[column*pointSize:])
			}
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// WriteSubmissions writes the range's bytes of the transcript's submissions file.
func (l *List) WriteSubmissions(ctx context.Context, output io.Writer) error {
	return l.writeRows(ctx, output, protocol.SubmissionSize, func(target []byte, rows []*protocol.Submission) {
		for i, row := range rows {
			copy(target[i*protocol.SubmissionSize:], row[:])
		}
	})
}

// writeRows writes rowSize bytes for each row, which copyRows takes from some consecutive rows at a time.
func (l *List) writeRows(ctx context.Context, output io.Writer, rowSize int, copyRows func(target []byte, rows []*protocol.Submission)) error {
	const rowsPerTask = 512
	rowsPerWrite := min(gatherSize/rowSize, len(l.positions))
	buffer := gatherBuffers.Get().(*[gatherSize]byte)
	defer gatherBuffers.Put(buffer)
	rowsByWorker := make([][rowsPerTask]*protocol.Submission, parallel.CountWorkers(rowsPerWrite))
	for firstRow := 0; firstRow < len(l.positions); firstRow += rowsPerWrite {
		rowCount := min(rowsPerWrite, len(l.positions)-firstRow)
		err := parallel.ForBlocks(ctx, rowCount, rowsPerTask, func(worker, start, end int) error {
			// Two short loops let the cache misses of many rows overlap.
			rows := rowsByWorker[worker][:end-start]
			for i := range rows {
				rows[i] = l.getSubmission(firstRow + start + i)
			}
			copyRows(buffer[start*rowSize:], rows)
			return nil
		})
		if err == nil {
			_, err = output.Write(buffer[:rowCount*rowSize])
		}
		if err != nil {
			return err
		}
	}
	return nil
}
