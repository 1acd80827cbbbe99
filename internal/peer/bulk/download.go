package bulk

import (
	"bufio"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"petrel.example/petrel/internal/platform/durable"
	"petrel.example/petrel/internal/platform/extent"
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

	layoutID string
}

// errComplete ends the requests of a download whose bytes are held.
var errComplete = errors.New("the download is complete")

// download is what the requests for one list of pieces share.
type download struct {
	Source
	pieceList
	file *File
	// isClaimed says, for each piece, whether its index has arrived.
	isClaimed    []atomic.Bool
	startHedging func()

	mutex  sync.Mutex
	latest arrival
}

// Download completes extents, which both f and source must own, in ascending order. It does not check the content.
// Downloads of one file may run concurrently and overlap: each byte comes from the first that receives it.
func (f *File) Download(ctx context.Context, source Source, extents extent.Set) error {
	for _, e := range extents {
		if err := f.checkOwnership(e); err != nil {
			return err
		}
	}
	for spans := range slices.Chunk(f.listMissingSpans(extents), maxExtentCount) {
		if err := f.downloadSpans(ctx, source, spans); err != nil {
			return err
		}
	}
	return nil
}

func (f *File) downloadSpans(ctx context.Context, source Source, spans extent.Set) error {
	d := &download{Source: source, pieceList: newPieceList(spans), file: f}
	d.isClaimed = make([]atomic.Bool, d.countPieces())
	path := source.Path + "?" + formatQuery(spans)
	if source.layoutID != "" {
		path += "&" + layoutParameter + "=" + source.layoutID
	}
	requests, ctx := errgroup.WithContext(ctx)
	d.startHedging = sync.OnceFunc(func() {
		requests.Go(func() error {
			d.hedgeLatePieces(ctx)
			return nil
		})
	})
	requests.Go(func() error { return cmp.Or(f.WaitForExtents(ctx, spans), errComplete) })
	for i := range min(source.Connections.Count, d.countPieces()) {
		requests.Go(func() error { return d.receivePieces(ctx, source.Connections.First+i, path) })
	}
	if err := requests.Wait(); len(f.listMissingExtents(spans)) > 0 {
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
	} else if response.StatusCode == staleLayoutStatus {
		return nil, blameSource(peer, errStaleLayout)
	}
	return nil, blameSource(peer, fmt.Errorf("%w with status %d", ErrRefused, response.StatusCode))
}

func (d *download) receivePieces(ctx context.Context, connection int, path string) error {
	response, err := OpenPath(ctx, d.Client, d.Peer, connection, path)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if d.Connections.Count > 1 {
		d.startHedging()
	}
	body := io.Reader(response.Body)
	if d.getRunLength() > 1 {
		body = bufio.NewReaderSize(body, maxRunSize) // HTTP/2 answers each read with a packet.
	}
	for err == nil {
		err = d.receivePiece(body, connection)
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
	}
	for piece := d.locatePiece(index); piece.Start < piece.End; {
		// The rest of the piece may not exist yet, so whatever has arrived is stored.
		size, err := io.ReadAtLeast(body, buffer[:piece.GetSize()], 1)
		if err != nil {
			return blameSource(d.Peer, err)
		}
		newSize, err := d.file.storeBytes(buffer[:size], piece.Start)
		if err != nil {
			return err
		}
		piece.Start += int64(size)
		if d.ReportProgress != nil {
			d.ReportProgress(newSize)
		}
	}
	d.recordArrival(index, connection)
	return nil
}
