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
// request at a time to each of sources. A read of a file waits for its bytes.
//
// A manifest has hashes only of whole files, so a false piece is noticed late and cannot
// be attributed. After an error, the caller downloads the remaining files whole.
func (s *Set) StartPieces(
	ctx context.Context, entries []protocol.ManifestEntry, sources []Source, reportFile func(protocol.ManifestEntry),
) (wait func() error, err error) {
	chunkCount := contenthash.CountChunks(protocol.Manifest{Files: entries}.SumFileSizes())
	pieceChunkCount := min(max(chunkCount/targetPieceCount, minPieceChunkCount), maxPieceChunkCount)
	ctx, cancel := context.WithCancelCause(ctx)
	var files []*File
	var download resumable.Download
	for _, entry := range roundrecord.SortFilesByFirstUse(entries) {
		pieces := resumable.NewFile(entry.Size, contenthash.ChunkSize*int64(pieceChunkCount))
		file, err := s.addEmptyFile(ctx, entry, pieces)
		if err != nil {
			cancel(err)
			return nil, err
		}
		files, download.Files = append(files, file), append(download.Files, pieces)
	}
	idleSources := make(chan Source, len(sources))
	for _, source := range sources {
		idleSources <- source
	}
	download.AcquireSlot = func(ctx context.Context, _ resumable.Piece) (resumable.Slot, error) {
		source := <-idleSources // A cancelled request returns its source at once.
		storePiece := func(ctx context.Context, piece resumable.Piece) error {
			defer func() { idleSources <- source }()
			return s.savePiece(ctx, files[piece.FileIndex], piece, source)
		}
		return resumable.Slot{StorePiece: storePiece, TakesLastPiece: source.IsDistant}, context.Cause(ctx)
	}
	download.FinishFile = func(fileIndex int) error {
		file := files[fileIndex]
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

// addEmptyFile adds the file of entry. Its reads wait for pieces until ctx is done.
func (s *Set) addEmptyFile(ctx context.Context, entry protocol.ManifestEntry, pieces *resumable.File) (*File, error) {
	file, err := s.CreateFile(entry)
	if err != nil {
		return nil, err
	}
	file.waitForRange = func(offset int64, size int) error { return pieces.WaitForRange(ctx, offset, int64(size)) }
	s.AddFile(file)
	return file, s.MarkLocalFailure(file.Storage.Truncate(entry.Size))
}

func (s *Set) savePiece(ctx context.Context, file *File, piece resumable.Piece, source Source) error {
	buffer, err := source.ReadPiece(ctx, Piece{file.Entry, piece.Offset, piece.Size})
	if err == nil {
		defer pieceBuffers.Put(buffer)
		_, err = file.Storage.WriteAt(buffer.Bytes(), piece.Offset)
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
