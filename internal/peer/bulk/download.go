package bulk

import (
	"context"
	"crypto/rand"
	"encoding/binary"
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

// ErrRefused marks an answer with another status than 200.
var ErrRefused = errors.New("refused")

// GetFunc sends an HTTP GET request for path to a peer, on its connection with the given index.
type GetFunc func(ctx context.Context, peer, connection int, path string) (*http.Response, error)

// Source is one peer's copy of a file.
type Source struct {
	Get  GetFunc
	Peer int
	Path string
	// The download uses ConnectionCount connections, from index FirstConnection on.
	FirstConnection, ConnectionCount int
	// ReportProgress, if set, is called concurrently with the size of each received piece.
	ReportProgress func(size int64)
}

// errComplete ends the requests of a download that has every piece.
var errComplete = errors.New("the download is complete")

// download tracks the pieces that have arrived. No byte is written twice, so what a
// reader has consumed is what is hashed afterward.
type download struct {
	Source
	byteRange
	file *File

	mutex sync.Mutex
	// receivedSizes holds, for each piece, the bytes stored so far, or -1 before its index.
	receivedSizes []int64
	completeCount int // Of the pieces at the start.
}

// Download completes the file from source, after the prefix that is available. It
// does not check the content.
func (f *File) Download(ctx context.Context, source Source) error {
	f.downloadMutex.Lock()
	defer f.downloadMutex.Unlock()
	d := &download{Source: source, byteRange: byteRange{f.getAvailableSize(), f.Size}, file: f}
	d.receivedSizes = slices.Repeat([]int64{-1}, d.countPieces())
	path := source.Path + "?" + fmt.Sprintf(queryFormat, d.start, rand.Text())
	requests, ctx := errgroup.WithContext(ctx)
	for i := range min(source.ConnectionCount, d.countPieces()) {
		requests.Go(func() error { return d.receivePieces(ctx, source.FirstConnection+i, path) })
	}
	if err := requests.Wait(); f.getAvailableSize() < f.Size {
		return err
	}
	return nil
}

func (d *download) blameSource(err error) error {
	return fmt.Errorf("%w: operator %d: %w", ErrSourceFailed, d.Peer, err)
}

func (d *download) receivePieces(ctx context.Context, connection int, path string) error {
	response, err := d.Get(ctx, d.Peer, connection, path)
	if err != nil {
		return d.blameSource(err)
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return d.blameSource(fmt.Errorf("%w with status %d", ErrRefused, response.StatusCode))
	}
	for err == nil {
		err = d.receivePiece(response.Body)
	}
	return err
}

func (d *download) receivePiece(body io.Reader) error {
	var index uint32
	if err := binary.Read(body, binary.BigEndian, &index); err != nil {
		return d.blameSource(err)
	} else if !d.claimPiece(int(index)) {
		return d.blameSource(fmt.Errorf("piece index %d is repeated, or not below %d", index, d.countPieces()))
	}
	buffer := pieceBuffers.Get().(*[pieceSize]byte)
	defer pieceBuffers.Put(buffer)
	for offset, end := d.locatePiece(int(index)); offset < end; {
		// The rest of the piece may not exist yet, so whatever has arrived is stored.
		size, err := io.ReadAtLeast(body, buffer[:end-offset], 1)
		if err != nil {
			return d.blameSource(err)
		}
		if err := d.file.writeAt(buffer[:size], offset); err != nil {
			return err
		}
		if offset += int64(size); d.ReportProgress != nil {
			d.ReportProgress(int64(size))
		}
		if d.countBytes(int(index), int64(size)) {
			return errComplete
		}
	}
	return nil
}

func (d *download) claimPiece(index int) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if index >= len(d.receivedSizes) || d.receivedSizes[index] >= 0 {
		return false
	}
	d.receivedSizes[index] = 0
	return true
}

// countBytes extends the file's available prefix, and reports whether the file is complete.
func (d *download) countBytes(index int, size int64) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for d.receivedSizes[index] += size; d.completeCount < len(d.receivedSizes); d.completeCount++ {
		start, end := d.locatePiece(d.completeCount)
		availableSize := start + max(d.receivedSizes[d.completeCount], 0)
		if d.file.extendAvailableSize(availableSize); availableSize < end {
			return false
		}
	}
	return true
}

// DownloadInto writes the size bytes of source to target.
func DownloadInto(ctx context.Context, target *os.File, size int64, source Source) error {
	return newFile(size, func() (*os.File, error) { return target, nil }).Download(ctx, source)
}
