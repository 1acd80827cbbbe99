package api

import (
	"context"
	"encoding/hex"
	"io"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"time"

	"golang.org/x/time/rate"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/crypto/contenthash"
	"petrel.example/petrel/protocol"
)

const (
	maxDownloadsPerPool = 256
	downloadChunkSize   = 32 << 10
	// mixingRateDivisor divides the download rate between a cutoff and its
	// publication, when the cascade needs the link and the disk.
	mixingRateDivisor = 8
)

var transcriptFilePattern = regexp.MustCompile(`^[a-z0-9][a-z0-9._-]{0,63}$`)

// downloadPool bounds the concurrency and the total rate of one class of downloads.
type downloadPool struct {
	slots   *fairBudget
	limiter *rate.Limiter
}

func newDownloadPool(bytesPerSecond float64) *downloadPool {
	const burstSize = 4 * mixingRateDivisor * downloadChunkSize
	return &downloadPool{newFairBudget(maxDownloadsPerPool), rate.NewLimiter(rate.Limit(bytesPerSecond), burstSize)}
}

// download describes one immutable resource.
type download struct {
	pool        *downloadPool
	contentType string
	// entityTag identifies the content. It is empty if the server knows no hash of it.
	entityTag string
	openFile  func() (File, error)
	// isHexLines converts a file of payloads to one hexadecimal payload a line.
	isHexLines bool
}

func (s *Server) serveOutputs(writer http.ResponseWriter, request *http.Request) error {
	header, err := s.resolveHeader(request)
	if err != nil {
		return err
	}
	outputs := download{pool: s.resultDownloads, contentType: binaryContentType, entityTag: header.OutputRoot.String(),
		openFile: func() (File, error) { return s.backend.OpenOutputs(header.Round) }}
	switch request.URL.Query().Get("encoding") {
	case "binary":
	case "hex", "":
		outputs.contentType, outputs.isHexLines = textContentType, true
	default:
		return wire.NewProblem(wire.CodeInvalidRequest, "expected encoding to be hex or binary")
	}
	return s.serveDownload(writer, request, outputs)
}

func (s *Server) serveInputIDs(writer http.ResponseWriter, request *http.Request) error {
	header, err := s.resolveHeader(request)
	if err != nil {
		return err
	}
	return s.serveDownload(writer, request, download{pool: s.resultDownloads, contentType: binaryContentType, entityTag: header.InputRoot.String(),
		openFile: func() (File, error) { return s.backend.OpenInputIDs(header.Round) }})
}

func (s *Server) resolveHeader(request *http.Request) (protocol.Header, error) {
	number, err := s.resolveRound(request)
	if err != nil {
		return protocol.Header{}, err
	}
	round, err := s.backend.GetRound(number)
	if err != nil {
		return protocol.Header{}, err
	}
	return round.Header, nil
}

func (s *Server) serveTranscriptFile(writer http.ResponseWriter, request *http.Request) error {
	name := request.PathValue("file")
	if !transcriptFilePattern.MatchString(name) {
		return errNoSuchPath
	}
	number, err := s.resolveRound(request)
	if err != nil {
		return err
	}
	contentType := binaryContentType
	if strings.HasSuffix(name, ".json") {
		contentType = jsonContentType
	}
	return s.serveDownload(writer, request, download{pool: s.auditDownloads, contentType: contentType,
		openFile: func() (File, error) { return s.backend.OpenTranscriptFile(number, name) }})
}

func (s *Server) serveEvidenceFile(writer http.ResponseWriter, request *http.Request) error {
	var hash protocol.Hash
	if hash.UnmarshalText([]byte(request.PathValue("hash"))) != nil {
		return wire.NewProblem(wire.CodeInvalidRequest, "expected a content hash of 64 hexadecimal digits")
	}
	return s.serveDownload(writer, request, download{pool: s.auditDownloads, contentType: binaryContentType, entityTag: hash.String(),
		openFile: func() (File, error) { return s.backend.OpenEvidenceFile(hash) }})
}

func (s *Server) serveDownload(writer http.ResponseWriter, request *http.Request, download download) error {
	clientKey := identifyClient(request)
	if !download.pool.slots.tryAcquire(clientKey, 1) {
		return wire.NewProblem(wire.CodeOverloaded, "too many downloads are in progress")
	}
	defer download.pool.slots.release(clientKey, 1)
	file, err := download.openFile()
	if err != nil {
		return err
	}
	defer file.Close()
	var content io.ReadSeeker = file
	if download.isHexLines {
		content = io.NewSectionReader(&hexLineReader{payloads: file}, 0, file.Size()/protocol.PayloadSize*hexLineSize)
	}
	writer.Header().Set("Content-Type", download.contentType)
	writer.Header().Set("Cache-Control", "public, max-age=31536000, immutable")
	if download.entityTag != "" {
		writer.Header().Set("ETag", `"`+download.entityTag+`"`)
	}
	if strings.Contains(request.Header.Get("Range"), ",") {
		request.Header.Del("Range") // Many small ranges would cost a seek each, which the rate limit does not count.
	}
	throttled := &throttledWriter{ResponseWriter: writer, ctx: request.Context(), limiter: download.pool.limiter, backend: s.backend}
	http.ServeContent(throttled, request, "", time.Time{}, content)

	// The backend reads and hashes a whole chunk even for one byte. The slot is held
	// until that is charged too, also if the client has disconnected.
	http.NewResponseController(writer).Flush()
	for size := int(min(file.Size(), contenthash.ChunkSize)); throttled.chargedSize < size; {
		if throttled.chargeBytes(s.shutdownContext, min(size-throttled.chargedSize, downloadChunkSize)) != nil {
			break
		}
	}
	return nil
}

// throttledWriter writes at the rate of limiter, and fails if the client stops reading.
type throttledWriter struct {
	http.ResponseWriter
	ctx         context.Context
	limiter     *rate.Limiter
	backend     Backend
	chargedSize int
}

// chargeBytes waits until the rate allows size bytes, at most downloadChunkSize.
func (w *throttledWriter) chargeBytes(ctx context.Context, size int) error {
	tokenCount := size
	if len(w.backend.GetStatus().Rounds) > 0 {
		tokenCount *= mixingRateDivisor
	}
	if err := w.limiter.WaitN(ctx, tokenCount); err != nil {
		return err
	}
	w.chargedSize += size
	return nil
}

func (w *throttledWriter) Write(data []byte) (writtenSize int, err error) {
	for chunk := range slices.Chunk(data, downloadChunkSize) {
		if err := w.chargeBytes(w.ctx, len(chunk)); err != nil {
			return writtenSize, err
		}
		resetWriteDeadline(w.ResponseWriter)
		size, err := w.ResponseWriter.Write(chunk)
		if writtenSize += size; err != nil {
			return writtenSize, err
		}
	}
	return writtenSize, nil
}

const hexLineSize = 2*protocol.PayloadSize + 1

// hexLineReader presents a file of payloads as one hexadecimal payload a line.
// It reuses its buffers, so it serves one reader at a time.
type hexLineReader struct {
	payloads   io.ReaderAt
	rows, text []byte
}

// ReadAt reads a range that lies within the text.
func (r *hexLineReader) ReadAt(destination []byte, offset int64) (int, error) {
	skippedSize := int(offset % hexLineSize)
	rowsSize := (skippedSize + len(destination) + hexLineSize - 1) / hexLineSize * protocol.PayloadSize
	r.rows = slices.Grow(r.rows[:0], rowsSize)[:rowsSize]
	if size, err := r.payloads.ReadAt(r.rows, offset/hexLineSize*protocol.PayloadSize); size < rowsSize {
		return 0, err
	}
	r.text = r.text[:0]
	for payload := range slices.Chunk(r.rows, protocol.PayloadSize) {
		r.text = append(hex.AppendEncode(r.text, payload), '\n')
	}
	return copy(destination, r.text[skippedSize:]), nil
}
