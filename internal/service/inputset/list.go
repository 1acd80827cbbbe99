package inputset

import (
	"context"
	"fmt"
	"io"
	"slices"
	"sync"
	"weak"

	"petrel.example/petrel/internal/platform/parallel"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

const (
	pointSize   = len(protocol.Point{})
	columnCount = protocol.CiphertextSize / pointSize

	// gatherSize is the number of bytes that are collected, on all cores, for one write.
	gatherSize = 2 << 20
)

var gatherBuffers = sync.Pool{New: func() any { return new([gatherSize]byte) }}

// List is the submissions of an input set in ID order. It refers to the bodies of
// their batches, and so keeps those in memory.
type List struct {
	set       *inputSet
	bodies    [][]byte // By index in set.batches.
	positions []rowPosition
}

// rowPosition locates a submission in List.bodies.
type rowPosition struct{ batch, index int32 }

// sharedList gives the concurrent users of an input set one List, without keeping it in memory.
type sharedList struct {
	mutex   sync.Mutex
	pointer weak.Pointer[List]
}

// loadList reads the bodies that are not cached from the store.
func (s *inputSet) loadList(ctx context.Context) (*List, error) {
	s.list.mutex.Lock()
	defer s.list.mutex.Unlock()
	if list := s.list.pointer.Value(); list != nil {
		return list, nil
	}
	var tips []roundrecord.Tip
	var batchIndexes []int
	for index, tip := range s.tips {
		if slices.ContainsFunc(s.rows[index], func(row int32) bool { return row != noRow }) {
			tips, batchIndexes = append(tips, tip), append(batchIndexes, index)
		}
	}
	list := &List{s, make([][]byte, len(s.tips)), make([]rowPosition, s.Count)}
	err := s.source.visitBodies(ctx, tips, func(index int, body []byte, isCached bool) error {
		return list.addBatch(batchIndexes[index], s.filter.selectSubmissions(tips[index], body), !isCached)
	})
	if err != nil {
		return nil, err
	}
	s.list.pointer = weak.Make(list)
	return list, nil
}

// addBatch locates the rows of one batch. With needsCopy, it keeps a copy of only those.
func (l *List) addBatch(batch int, body []byte, needsCopy bool) error {
	rows := l.set.rows[batch]
	if len(body) != len(rows)*protocol.SubmissionSize {
		return fmt.Errorf("batch %s has %d bytes for %d IDs", l.set.tips[batch].Hash, len(body), len(rows))
	}
	var selected [][]byte
	for index, row := range rows {
		if row == noRow {
			continue
		}
		if needsCopy {
			selected, index = append(selected, getSubmission(body, index)[:]), len(selected)
		}
		l.positions[row] = rowPosition{int32(batch), int32(index)}
	}
	if l.bodies[batch] = body; needsCopy {
		l.bodies[batch] = slices.Concat(selected...)
	}
	return nil
}

func getSubmission(body []byte, index int) *protocol.Submission {
	return (*protocol.Submission)(body[index*protocol.SubmissionSize:])
}

func (l *List) getRow(row int) *protocol.Submission {
	return getSubmission(l.bodies[l.positions[row].batch], int(l.positions[row].index))
}

// WriteColumns writes the first list of the cascade. Column j holds point j of each ciphertext.
func (l *List) WriteColumns(ctx context.Context, output io.Writer) error {
	defer l.set.setColumnsWritten()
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

func (l *List) writeSubmissions(ctx context.Context, output io.Writer) error {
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
				rows[i] = l.getRow(firstRow + start + i)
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
