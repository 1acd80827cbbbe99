package bulk

import (
	"bufio"
	"cmp"
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"petrel.example/petrel/internal/platform/durable"
)

// ErrSourceFailed marks the errors of a download that another source may avoid.
var ErrSourceFailed = errors.New("the source failed")

// ErrRefused marks the answer of a peer that does not have the file.
var ErrRefused = errors.New("refused")

// Client sends HTTP requests for path to a peer, on its connection with the given index.
type Client interface {
	Get(ctx context.Context, peer, connection int, path string) (*http.Response, error)
}

// Source is one peer's copy of a file.
type Source struct {
	Client      Client
	Peer        int
	Path        string
	Connections ConnectionRange
	// ReportProgress, if set, is called concurrently after each read from the peer, with the size of the new bytes.
	ReportProgress func(size int64)
}

// errComplete ends the requests of a download whose range is held.
var errComplete = errors.New("the download is complete")

// errPastEnd reports a piece after the range, from a source that ignores endParameter.
var errPastEnd = errors.New("the piece follows the range")

// download is what the requests for one range share.
type download struct {
	Source
	Range
	file *File
	// isClaimed says, for each piece up to the end of the file, whether its index has arrived.
	isClaimed    []atomic.Bool
	startHedging func()

	mutex  sync.Mutex
	latest arrival
}

// Download completes the file from source. It does not check the content.
func (f *File) Download(ctx context.Context, source Source) error {
	return f.DownloadPart(ctx, source, 0, 1)
}

// DownloadPart completes the range that LocatePart gives for index and partCount. Downloads
// of one file may run concurrently and overlap: each byte comes from the first that receives it.
func (f *File) DownloadPart(ctx context.Context, source Source, index, partCount int) error {
	return f.downloadRange(ctx, source, f.getMissingRange(LocatePart(f.Size, index, partCount)))
}

// DownloadPrefix completes the pieces that hold the first size bytes. Release 0.2.0 sends only whole ones.
func (f *File) DownloadPrefix(ctx context.Context, source Source, size int64) error {
	end := min(int64(Range{End: size}.countPieces())*pieceSize, f.Size)
	return f.downloadRange(ctx, source, f.getMissingRange(Range{End: end}))
}

func (f *File) downloadRange(ctx context.Context, source Source, missing Range) error {
	d := &download{Source: source, Range: missing, file: f, isClaimed: make([]atomic.Bool, Range{missing.Start, f.Size}.countPieces())}
	path := fmt.Sprintf("%s?"+queryFormat+"&%s=%d", source.Path, d.Start, rand.Text(), endParameter, d.End)
	requests, ctx := errgroup.WithContext(ctx)
	d.startHedging = sync.OnceFunc(func() {
		requests.Go(func() error {
			d.hedgeLatePieces(ctx)
			return nil
		})
	})
	requests.Go(func() error { return cmp.Or(f.waitForRange(ctx, missing), errComplete) })
	for i := range min(source.Connections.Count, d.countPieces()) {
		requests.Go(func() error { return d.receivePieces(ctx, source.Connections.First+i, path) })
	}
	if err := requests.Wait(); f.getMissingRange(missing).countPieces() > 0 {
		return err
	}
	return nil
}

// blameSource marks err as a failure of peer, unless this machine has run out of a resource.
func blameSource(peer int, err error) error {
	if durable.IsResourceExhausted(err) {
		return err
	}
	return fmt.Errorf("%w: operator %d: %w", ErrSourceFailed, peer, err)
}

// OpenPath returns peer's successful answer to a request for path.
func OpenPath(ctx context.Context, client Client, peer, connection int, path string) (*http.Response, error) {
	response, err := client.Get(ctx, peer, connection, path)
	if err != nil {
		return nil, blameSource(peer, err)
	} else if response.StatusCode == http.StatusOK {
		return response, nil
	}
	response.Body.Close()
	if response.StatusCode == http.StatusInternalServerError {
		return nil, blameSource(peer, errors.New("it has a local failure"))
	}
	return nil, blameSource(peer, fmt.Errorf("%w with status %d", ErrRefused, response.StatusCode))
}

func (d *download) receivePieces(ctx context.Context, connection int, path string) error {
	response, err := OpenPath(ctx, d.Client, d.Peer, connection, path)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if d.Connections.Count > 1 && response.Header.Get(endHeader) != "" {
		d.startHedging()
	}
	body := io.Reader(response.Body)
	if d.getRunLength() > 1 {
		body = bufio.NewReaderSize(body, maxRunSize) // HTTP/2 answers each read with a packet.
	}
	for err == nil {
		err = d.receivePiece(body, connection)
	}
	if err == errPastEnd {
		// The request stays open, so that the source does not start again for a later one.
		<-ctx.Done()
		return ctx.Err()
	}
	return err
}

func (d *download) receivePiece(body io.Reader, connection int) error {
	buffer := pieceBuffers.Get().(*pieceBuffer)
	defer pieceBuffers.Put(buffer)
	if _, err := io.ReadFull(body, buffer[:pieceHeaderSize]); err != nil {
		return blameSource(d.Peer, err)
	}
	index := int(binary.BigEndian.Uint32(buffer[:]))
	if index >= len(d.isClaimed) || d.isClaimed[index].Swap(true) {
		return blameSource(d.Peer, fmt.Errorf("piece index %d is repeated, or not below %d", index, len(d.isClaimed)))
	} else if index >= d.countPieces() {
		return errPastEnd
	}
	for offset, end := d.locatePiece(index); offset < end; {
		// The rest of the piece may not exist yet, so whatever has arrived is stored.
		size, err := io.ReadAtLeast(body, buffer[:end-offset], 1)
		if err != nil {
			return blameSource(d.Peer, err)
		}
		newSize, err := d.file.storeBytes(buffer[:size], offset)
		if err != nil {
			return err
		}
		if offset += int64(size); d.ReportProgress != nil {
			d.ReportProgress(int64(newSize))
		}
	}
	d.recordArrival(index, connection)
	return nil
}
