package download

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"petrel.example/petrel/internal/crypto/contenthash"
	"petrel.example/petrel/internal/fetch"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

const (
	// A piece has whole chunks, because an operator reads and hashes those. Small pieces
	// arrive nearly in order, and large ones need fewer requests.
	minPieceChunkCount, maxPieceChunkCount, targetPieceCount = 2, 8, 400
	// A connection carries one piece for each round trip, and 1 Gbit/s over 80 ms needs 10 MB in flight.
	ConnectionsPerOperator = 6
	ConnectionsPerMirror   = 32
	// PieceWaitQuery covers the usual time between the first operator's publication and the last one's.
	// The most urgent pieces would otherwise all move to the first operator.
	PieceWaitQuery = "?wait=200ms"
)

// Piece is a range of one transcript file.
type Piece struct {
	Entry        protocol.ManifestEntry
	Offset, Size int64
}

// GetRequestSize adds one byte to a file's last piece, which reveals a file that is longer than its entry.
func (p Piece) GetRequestSize() int64 {
	if p.Offset+p.Size == p.Entry.Size {
		return p.Size + 1
	}
	return p.Size
}

// Source is one connection's part in a download.
type Source struct {
	// ReadPiece returns bytes that nothing has verified, in a buffer from pieceBuffers.
	ReadPiece func(context.Context, Piece) (*bytes.Buffer, error)
	// IsDistant says that other sources answer much sooner. This one then takes the pieces
	// that the verifier needs last, so that the verifier does not wait for it.
	IsDistant bool
}

var pieceBuffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// pieceTask is a piece that has not been saved yet.
type pieceTask struct {
	Piece
	file         *File
	arrival      chan struct{} // Closed once the piece is readable.
	missingBytes *atomic.Int64 // Of the file.
}

// taskQueue holds the tasks that have not started, in the order of their first use.
type taskQueue struct {
	mutex sync.Mutex
	tasks []pieceTask
}

// takeTask removes the first or the last task. It returns nil if none is left.
func (q *taskQueue) takeTask(isLast bool) (task *pieceTask) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if count := len(q.tasks); count > 0 && isLast {
		task, q.tasks = &q.tasks[count-1], q.tasks[:count-1]
	} else if count > 0 {
		task, q.tasks = &q.tasks[0], q.tasks[1:]
	}
	return task
}

// StartPieces adds a file for each of entries, and fills them in the background with one
// request at a time to each of sources. A read of a file waits for its bytes.
//
// A manifest has hashes only of whole files, so a false piece is noticed late and cannot
// be attributed. After an error, the caller downloads the remaining files whole.
func (s *Set) StartPieces(
	ctx context.Context, entries []protocol.ManifestEntry, sources []Source, reportFile func(protocol.ManifestEntry),
) (wait func() error, err error) {
	group, ctx := errgroup.WithContext(ctx)
	chunkCount := contenthash.CountChunks(protocol.Manifest{Files: entries}.SumFileSizes())
	pieceSize := contenthash.ChunkSize * int64(min(max(chunkCount/targetPieceCount, minPieceChunkCount),
		maxPieceChunkCount))
	var tasks []pieceTask
	for _, entry := range roundrecord.SortFilesByFirstUse(entries) {
		fileTasks, err := s.addEmptyFile(ctx, entry, pieceSize)
		if err != nil {
			group.Wait()
			return nil, err
		}
		tasks = append(tasks, fileTasks...)
	}
	queue := &taskQueue{tasks: tasks}
	for _, source := range sources {
		group.Go(func() error {
			for task := queue.takeTask(source.IsDistant); task != nil; task = queue.takeTask(source.IsDistant) {
				if err := s.savePiece(ctx, *task, source, reportFile); err != nil {
					return fmt.Errorf("%s: %w", task.Entry.Name, err)
				}
			}
			return nil
		})
	}
	return group.Wait, nil
}

// addEmptyFile returns the tasks that fill the file of entry. Its reads wait for them until ctx is done.
func (s *Set) addEmptyFile(
	ctx context.Context, entry protocol.ManifestEntry, pieceSize int64,
) (tasks []pieceTask, err error) {
	file, err := s.CreateFile(entry)
	if err != nil {
		return nil, err
	}
	missingBytes := new(atomic.Int64)
	missingBytes.Store(entry.Size)
	for offset := int64(0); offset == 0 || offset < entry.Size; offset += pieceSize {
		tasks = append(tasks, pieceTask{Piece{entry, offset, min(pieceSize, entry.Size-offset)}, file,
			make(chan struct{}), missingBytes})
	}
	file.waitForRange = func(offset int64, size int) error {
		for index := offset / pieceSize; index*pieceSize < min(offset+int64(size), entry.Size); index++ {
			if err := tasks[index].waitForArrival(ctx); err != nil {
				return err
			}
		}
		return nil
	}
	s.AddFile(file)
	return tasks, s.MarkLocalFailure(file.Storage.Truncate(entry.Size))
}

// waitForArrival returns nil for a piece that has arrived, also if ctx is done.
func (t pieceTask) waitForArrival(ctx context.Context) error {
	select {
	case <-t.arrival:
	case <-ctx.Done():
	}
	select {
	case <-t.arrival:
		return nil
	default:
		return context.Cause(ctx)
	}
}

func (s *Set) savePiece(
	ctx context.Context, task pieceTask, source Source, reportFile func(protocol.ManifestEntry),
) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	buffer, err := source.ReadPiece(ctx, task.Piece)
	if err != nil {
		return err
	}
	defer pieceBuffers.Put(buffer)
	if _, err := task.file.Storage.WriteAt(buffer.Bytes(), task.Offset); err != nil {
		return s.MarkLocalFailure(err)
	}
	close(task.arrival)
	if task.missingBytes.Add(-task.Size) > 0 {
		return nil
	}
	if err = s.finishFile(task.file); err == nil {
		reportFile(task.Entry)
	}
	return err
}

// CollectBytes returns a buffer with the bytes that writeContent writes, if they have the size of p.
func (p Piece) CollectBytes(writeContent func(io.Writer) error) (*bytes.Buffer, error) {
	buffer := pieceBuffers.Get().(*bytes.Buffer)
	buffer.Reset()
	buffer.Grow(int(p.Size) + bytes.MinRead)
	err := writeContent(buffer)
	if err == nil && int64(buffer.Len()) != p.Size {
		err = fetch.NewInvalidResponseError("%d bytes at offset %d, expected %d", buffer.Len(), p.Offset, p.Size)
	}
	return buffer, err
}

// FetchPiece requests p from the file at url. It adds to header.
func FetchPiece(
	ctx context.Context, httpClient *http.Client, url string, p Piece, header http.Header, response MeteredResponse,
) (*bytes.Buffer, error) {
	if p.Size < p.Entry.Size {
		header.Set("Range", fmt.Sprintf("bytes=%d-%d", p.Offset, p.Offset+p.GetRequestSize()-1))
	}
	return p.CollectBytes(func(destination io.Writer) error {
		return sendMeteredRequest(ctx, httpClient, fetch.Request{URL: url, Header: header, MaxSize: p.Size},
			destination, response)
	})
}
