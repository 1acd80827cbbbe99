package download

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"sync"

	"petrel.example/petrel/internal/crypto/contenthash"
	"petrel.example/petrel/internal/fetch"
	"petrel.example/petrel/internal/platform/extent"
	"petrel.example/petrel/internal/platform/resumable"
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

// StartPieces adds a file for each of entries, and fills them in the background with one
// request at a time to each of sources. A read of a file waits for its bytes. If extents is not nil, only
// its bytes of each file are filled, and the caller checks the hash of a file that stays incomplete.
//
// A manifest has hashes only of whole files, so a false piece is noticed late and cannot
// be attributed. After an error, the caller downloads the remaining files whole.
func (s *Set) StartPieces(
	ctx context.Context, entries []protocol.ManifestEntry, extents map[string][]extent.Extent, sources []Source,
	reportFile func(protocol.ManifestEntry),
) (wait func() error, err error) {
	chunkCount := contenthash.CountChunks(protocol.Manifest{Files: entries}.SumFileSizes())
	pieceSize := contenthash.ChunkSize * int64(min(max(chunkCount/targetPieceCount, minPieceChunkCount), maxPieceChunkCount))
	ctx, cancel := context.WithCancelCause(ctx)
	var spans []span // Parallel to download.Files.
	var download resumable.Download
	for _, entry := range roundrecord.SortFilesByFirstUse(entries) {
		selected := extent.Set(extents[entry.Name])
		if extents == nil || entry.Size == 0 {
			selected = extent.Set{{End: entry.Size}}
		}
		fileSpans, err := s.addEmptyFile(ctx, entry, selected, pieceSize)
		if err != nil {
			cancel(err)
			return nil, err
		}
		for _, added := range fileSpans {
			spans, download.Files = append(spans, added), append(download.Files, added.pieces)
		}
	}
	idleSources := make(chan Source, len(sources))
	for _, source := range sources {
		idleSources <- source
	}
	download.AcquireSlot = func(ctx context.Context, _ resumable.Piece) (resumable.Slot, error) {
		source := <-idleSources // A cancelled request returns its source at once.
		storePiece := func(ctx context.Context, piece resumable.Piece) error {
			defer func() { idleSources <- source }()
			return s.savePiece(ctx, spans[piece.FileIndex], piece, source)
		}
		return resumable.Slot{StorePiece: storePiece, TakesLastPiece: source.IsDistant}, context.Cause(ctx)
	}
	download.FinishFile = func(fileIndex int) error {
		file := spans[fileIndex].file
		if spans[fileIndex].GetSize() < file.Entry.Size {
			return nil
		}
		if err := s.finishFile(file); err != nil {
			return fmt.Errorf("%s: %w", file.Entry.Name, err)
		}
		reportFile(file.Entry)
		return nil
	}
	result := make(chan error, 1)
	go func() {
		err := download.Run(ctx)
		cancel(err)
		result <- err
	}()
	return func() error { return <-result }, nil
}

// span is consecutive bytes of a file that a download fills.
type span struct {
	extent.Extent
	file   *File
	pieces *resumable.File
}

// addEmptyFile adds the file of entry, and returns a span for each of selected. A read waits for its pieces
// until ctx is done.
func (s *Set) addEmptyFile(
	ctx context.Context, entry protocol.ManifestEntry, selected extent.Set, pieceSize int64,
) (spans []span, err error) {
	file, err := s.CreateFile(entry)
	if err != nil {
		return nil, err
	}
	for _, e := range selected {
		spans = append(spans, span{e, file, resumable.NewFile(e.GetSize(), pieceSize)})
	}
	file.waitForRange = func(offset int64, size int) (err error) {
		end := offset + int64(size)
		for index := selected.Find(offset); index < len(spans) && spans[index].Start < end && err == nil; index++ {
			start := max(offset, spans[index].Start)
			err = spans[index].pieces.WaitForRange(ctx, start-spans[index].Start, end-start)
		}
		return err
	}
	s.AddFile(file)
	return spans, s.MarkLocalFailure(file.Storage.Truncate(entry.Size))
}

func (s *Set) savePiece(ctx context.Context, target span, piece resumable.Piece, source Source) error {
	file, offset := target.file, target.Start+piece.Offset
	buffer, err := source.ReadPiece(ctx, Piece{file.Entry, offset, piece.Size})
	if err == nil {
		defer pieceBuffers.Put(buffer)
		_, err = file.Storage.WriteAt(buffer.Bytes(), offset)
		err = s.MarkLocalFailure(err)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", file.Entry.Name, err)
	}
	return nil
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
