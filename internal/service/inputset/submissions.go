package inputset

import (
	"context"
	"slices"
	"sync"

	"petrel.example/petrel/internal/platform/parallel"
	"petrel.example/petrel/protocol"
)

const (
	// regionRowCount gives regions of about 4 MB.
	regionRowCount = 8192
	// regionBufferSize is the size of the writes that fill a region.
	regionBufferSize = 128 * protocol.SubmissionSize
)

// region is a range of rows of the submissions file, while they are in arrival order.
type region struct {
	mutex sync.Mutex
	// rows holds the final index in the region of each submission that has arrived.
	rows []int32
	// buffer holds the latest of them, and the file the first writtenSize bytes.
	buffer      []byte
	writtenSize int
}

// writeSubmissions writes the submissions in ID order. It is a distribution sort inside
// file, so it reads each batch once and holds about 2% of the file in memory.
func (s *inputSet) writeSubmissions(ctx context.Context, file *checkedWriter) error {
	regions := make([]region, parallel.CountBlocks(s.Count, regionRowCount))
	getOffset := func(index int) int64 { return int64(index) * regionRowCount * protocol.SubmissionSize }
	var fileMutex sync.Mutex // Concurrent writes would spin on the kernel's lock of the file.
	err := s.visitRows(ctx, func(row int, submission *protocol.Submission) (err error) {
		r := &regions[row/regionRowCount]
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.rows = append(r.rows, int32(row%regionRowCount))
		r.buffer = append(slices.Grow(r.buffer, regionBufferSize-len(r.buffer)), submission[:]...)
		if len(r.buffer) == regionBufferSize {
			fileMutex.Lock()
			defer fileMutex.Unlock()
			_, err = file.WriteAt(r.buffer, getOffset(row/regionRowCount)+int64(r.writtenSize))
			r.buffer, r.writtenSize = r.buffer[:0], r.writtenSize+regionBufferSize
		}
		return err
	})
	if err != nil {
		return err
	}
	unsorted := make([]byte, min(s.Count, regionRowCount)*protocol.SubmissionSize)
	sorted := slices.Clone(unsorted)
	for index := 0; index < len(regions) && ctx.Err() == nil; index++ {
		r := &regions[index]
		if err := file.takeWrites(unsorted[:r.writtenSize], getOffset(index)); err != nil {
			return err
		}
		copy(unsorted[r.writtenSize:], r.buffer)
		for i, row := range r.rows {
			copy(sorted[int(row)*protocol.SubmissionSize:][:protocol.SubmissionSize], unsorted[i*protocol.SubmissionSize:])
		}
		if _, err := file.WriteAt(sorted[:len(r.rows)*protocol.SubmissionSize], getOffset(index)); err != nil {
			return err
		}
	}
	return ctx.Err()
}
