package bulk

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"
)

// ErrSourceFailed marks the errors of a download that another source may avoid.
var ErrSourceFailed = errors.New("the source failed")

// GetFunc sends an HTTP GET request for path to a peer, on its connection with the given index.
type GetFunc func(ctx context.Context, peer, connection int, path string) (*http.Response, error)

// Source is one peer's copy of a file.
type Source struct {
	Get             GetFunc
	Peer            int
	Path            string
	ConnectionCount int
	// ReportProgress, if set, is called concurrently with the size of each received piece.
	ReportProgress func(size int64)
}

// Download completes the file from source, after the prefix that is available. It
// does not check the content.
func (f *File) Download(ctx context.Context, source Source) error {
	f.downloadMutex.Lock()
	defer f.downloadMutex.Unlock()
	var mutex sync.Mutex
	start, offsets := f.getAvailableSize(), make([]int64, source.ConnectionCount)
	setOffset := func(cursor stripe) {
		mutex.Lock()
		defer mutex.Unlock()
		offsets[cursor.index] = cursor.offset
		f.extendAvailableSize(min(slices.Min(offsets), f.Size))
	}
	requests, ctx := errgroup.WithContext(ctx)
	for index := range offsets {
		cursor := newStripe(start, int64(index), int64(len(offsets)))
		if setOffset(cursor); cursor.offset < f.Size {
			requests.Go(func() error { return f.downloadStripe(ctx, source, cursor, setOffset) })
		}
	}
	return requests.Wait()
}

func (f *File) downloadStripe(ctx context.Context, source Source, cursor stripe, setOffset func(stripe)) error {
	response, err := source.Get(ctx, source.Peer, int(cursor.index), source.Path+"?"+cursor.formatQuery())
	if err != nil {
		return fmt.Errorf("%w: operator %d: %w", ErrSourceFailed, source.Peer, err)
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("%w: operator %d answered status %d", ErrSourceFailed, source.Peer, response.StatusCode)
	}
	buffer := pieceBuffers.Get().(*[pieceSize]byte)
	defer pieceBuffers.Put(buffer)
	for cursor.offset < f.Size {
		// The rest of a piece may not exist yet, so whatever has arrived is stored.
		size, err := io.ReadAtLeast(response.Body, buffer[:cursor.getRunSize(f.Size)], 1)
		if err != nil {
			return fmt.Errorf("%w: operator %d at offset %d of %d: %w", ErrSourceFailed, source.Peer, cursor.offset, f.Size, err)
		}
		if err := f.writeAt(buffer[:size], cursor.offset); err != nil {
			return err
		}
		cursor.advance(int64(size))
		setOffset(cursor)
		if source.ReportProgress != nil {
			source.ReportProgress(int64(size))
		}
	}
	return nil
}

// DownloadInto writes the size bytes of source to target.
func DownloadInto(ctx context.Context, target *os.File, size int64, source Source) error {
	return newFile(size, func() (*os.File, error) { return target, nil }).Download(ctx, source)
}
