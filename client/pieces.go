package client

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"petrel.example/petrel/internal/crypto/contenthash"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

const (
	// A piece has whole chunks, because an operator reads and hashes those. Small pieces
	// arrive nearly in order, and large ones need fewer requests.
	minPieceChunkCount, maxPieceChunkCount, targetPieceCount = 2, 8, 400
	// A connection carries one piece for each round trip, and 1 Gbit/s over 80 ms needs 10 MB in flight.
	connectionsPerOperator = 6
	connectionsPerMirror   = 32
	// pieceWaitQuery covers the usual time between the first operator's publication and the last one's.
	// The most urgent pieces would otherwise all move to the first operator.
	pieceWaitQuery = "?wait=200ms"
)

// piece is a range of one transcript file.
type piece struct {
	entry        protocol.ManifestEntry
	offset, size int64
}

// getRequestSize adds one byte to a file's last piece, which reveals a file that is longer than its entry.
func (p piece) getRequestSize() int64 {
	if p.offset+p.size == p.entry.Size {
		return p.size + 1
	}
	return p.size
}

// pieceSource is one connection's part in a download.
type pieceSource struct {
	// readPiece returns bytes that nothing has verified, in a buffer from pieceBuffers.
	readPiece func(context.Context, piece) (*bytes.Buffer, error)
	// isDistant says that other sources answer much sooner. This one then takes the pieces
	// that the verifier needs last, so that the verifier does not wait for it.
	isDistant bool
}

var pieceBuffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// pieceTask is a piece that has not been saved yet.
type pieceTask struct {
	piece
	file         *downloadFile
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

// startPieces adds a file for each of entries, and fills them in the background with one
// request at a time to each of sources. A read of a file waits for its bytes.
//
// A manifest has hashes only of whole files, so a false piece is noticed late and cannot
// be attributed. After an error, the caller downloads the remaining files whole.
func (s *downloadSet) startPieces(ctx context.Context, entries []protocol.ManifestEntry, sources []pieceSource, reportFile func(protocol.ManifestEntry)) (wait func() error, err error) {
	group, ctx := errgroup.WithContext(ctx)
	chunkCount := contenthash.CountChunks(protocol.Manifest{Files: entries}.SumFileSizes())
	pieceSize := contenthash.ChunkSize * int64(min(max(chunkCount/targetPieceCount, minPieceChunkCount), maxPieceChunkCount))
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
			for task := queue.takeTask(source.isDistant); task != nil; task = queue.takeTask(source.isDistant) {
				if err := s.savePiece(ctx, *task, source, reportFile); err != nil {
					return fmt.Errorf("%s: %w", task.entry.Name, err)
				}
			}
			return nil
		})
	}
	return group.Wait, nil
}

// addEmptyFile returns the tasks that fill the file of entry. Its reads wait for them until ctx is done.
func (s *downloadSet) addEmptyFile(ctx context.Context, entry protocol.ManifestEntry, pieceSize int64) (tasks []pieceTask, err error) {
	file, err := s.createFile(entry)
	if err != nil {
		return nil, err
	}
	missingBytes := new(atomic.Int64)
	missingBytes.Store(entry.Size)
	for offset := int64(0); offset == 0 || offset < entry.Size; offset += pieceSize {
		tasks = append(tasks, pieceTask{piece{entry, offset, min(pieceSize, entry.Size-offset)}, file, make(chan struct{}), missingBytes})
	}
	file.waitForRange = func(offset int64, size int) error {
		for index := offset / pieceSize; index*pieceSize < min(offset+int64(size), entry.Size); index++ {
			if err := tasks[index].waitForArrival(ctx); err != nil {
				return err
			}
		}
		return nil
	}
	s.addFile(file)
	return tasks, s.markLocalFailure(file.storage.Truncate(entry.Size))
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

func (s *downloadSet) savePiece(ctx context.Context, task pieceTask, source pieceSource, reportFile func(protocol.ManifestEntry)) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	buffer, err := source.readPiece(ctx, task.piece)
	if err != nil {
		return err
	}
	defer pieceBuffers.Put(buffer)
	if _, err := task.file.storage.WriteAt(buffer.Bytes(), task.offset); err != nil {
		return s.markLocalFailure(err)
	}
	close(task.arrival)
	if task.missingBytes.Add(-task.size) > 0 {
		return nil
	}
	if err = s.finishFile(task.file); err == nil {
		reportFile(task.entry)
	}
	return err
}

// collectBytes returns a buffer with the bytes that writeContent writes, if they have the size of p.
func (p piece) collectBytes(writeContent func(io.Writer) error) (*bytes.Buffer, error) {
	buffer := pieceBuffers.Get().(*bytes.Buffer)
	buffer.Reset()
	buffer.Grow(int(p.size) + bytes.MinRead)
	err := writeContent(buffer)
	if err == nil && int64(buffer.Len()) != p.size {
		err = newInvalidResponseError("%d bytes at offset %d, expected %d", buffer.Len(), p.offset, p.size)
	}
	return buffer, err
}

// fetchPiece requests p from the file at url. It adds to header.
func (c *Client) fetchPiece(ctx context.Context, url string, p piece, header http.Header, response meteredResponse) (*bytes.Buffer, error) {
	if p.size < p.entry.Size {
		header.Set("Range", fmt.Sprintf("bytes=%d-%d", p.offset, p.offset+p.getRequestSize()-1))
	}
	return p.collectBytes(func(destination io.Writer) error {
		return c.sendMeteredRequest(ctx, httpRequest{url: url, header: header, maxSize: p.size}, destination, response)
	})
}

// listOperatorSources returns a source for each connection to one of endpoints. Each
// starts at its own operator, so a faster operator serves more pieces.
func (c *Client) listOperatorSources(offered offer, endpoints []*Endpoint, meter *linkMeter) (sources []pieceSource) {
	var latency latencyAverage
	for connection := range connectionsPerOperator * max(len(endpoints), 2) {
		// The operator that made the offer is the first fallback, because it alone is known to hold every file.
		order := moveToFront(moveToFront(endpoints, offered.endpoint), endpoints[connection%len(endpoints)])
		readPiece := func(ctx context.Context, p piece) (*bytes.Buffer, error) {
			plan := c.planDownload(order, p.size)
			plan.hedgeDelay, plan.isLinkSaturated = latency.getHedgeDelay(plan.hedgeDelay), meter.isSaturated
			return askAny(ctx, c, plan, func(ctx context.Context, endpoint *Endpoint) (*bytes.Buffer, error) {
				start, header := time.Now(), http.Header{}
				if endpoint != offered.endpoint {
					header.Set("If-Match", `"`+p.entry.Hash.String()+`"`)
				}
				buffer, err := c.fetchPiece(ctx, endpoint.formatTranscriptURL(offered.value.Round)+"/"+p.entry.Name+pieceWaitQuery, p, header, meteredResponse{meter: meter, endpoint: endpoint})
				if err == nil {
					latency.addSample(time.Since(start))
				}
				return buffer, err
			})
		}
		sources = append(sources, pieceSource{readPiece, isDistant(order[0], endpoints)})
	}
	return sources
}

// isDistant reports whether a healthy one of endpoints answers much sooner than endpoint.
func isDistant(endpoint *Endpoint, endpoints []*Endpoint) bool {
	const minDifference = 10 * time.Millisecond
	return slices.ContainsFunc(endpoints, func(other *Endpoint) bool {
		return other.health.isHealthy() && 3*other.health.getMinLatency()+minDifference < endpoint.health.getMinLatency()
	})
}
