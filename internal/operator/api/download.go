package api

import (
	"encoding/hex"
	"io"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/crypto/contenthash"
	"petrel.example/petrel/internal/peer/link"
	"petrel.example/petrel/protocol"
)

var transcriptFilePattern = regexp.MustCompile(`^[a-z0-9][a-z0-9._-]{0,63}$`)

// download describes one file to serve.
type download struct {
	pool        *downloadPool
	contentType string
	openFile    func() (File, error)
	// isContentAddressed means that the URL contains the file's hash.
	isContentAddressed bool
	// isHexLines converts a file of payloads to one hexadecimal payload a line.
	isHexLines bool
}

func (s *Server) serveOutputs(writer http.ResponseWriter, request *http.Request) error {
	number, err := s.resolveRound(request)
	if err != nil {
		return err
	}
	outputs := download{pool: s.resultDownloads, contentType: binaryContentType, openFile: func() (File, error) { return s.files.OpenOutputs(number) }}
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
	number, err := s.resolveRound(request)
	if err != nil {
		return err
	}
	return s.serveDownload(writer, request, download{pool: s.resultDownloads, contentType: binaryContentType,
		openFile: func() (File, error) { return s.files.OpenInputIDs(number) }})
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
		openFile: func() (File, error) { return s.files.OpenTranscriptFile(number, name) }})
}

func (s *Server) serveEvidenceFile(writer http.ResponseWriter, request *http.Request) error {
	var hash protocol.Hash
	if hash.UnmarshalText([]byte(request.PathValue("hash"))) != nil {
		return wire.NewProblem(wire.CodeInvalidRequest, "expected a content hash of 64 hexadecimal digits")
	}
	return s.serveDownload(writer, request, download{pool: s.auditDownloads, contentType: binaryContentType, isContentAddressed: true,
		openFile: func() (File, error) { return s.backend.OpenEvidenceFile(hash) }})
}

func (s *Server) serveDownload(writer http.ResponseWriter, request *http.Request, download download) error {
	clientKey := GetClientKey(request.Context())
	if !download.pool.slots.tryAcquire(clientKey, 1) {
		return wire.NewProblem(wire.CodeOverloaded, "too many downloads are in progress")
	}
	defer download.pool.slots.release(clientKey, 1)
	file, err := runLocked(request.Context(), s.openFileLocks, download.openFile)
	if err != nil {
		return err
	}
	closeFile := sync.OnceValue(file.Close)
	defer closeFile()
	var content io.ReadSeeker = file
	normalizeSuffixRange(request.Header, file.Size())
	if download.isHexLines {
		content = io.NewSectionReader(&hexLineReader{payloads: file}, 0, file.Size()/protocol.PayloadSize*hexLineSize)
	}
	writer.Header().Set("Content-Type", download.contentType)
	writer.Header().Set("Cache-Control", cacheWithRevalidation)
	if download.isContentAddressed {
		writer.Header().Set("Cache-Control", cacheForever)
	}
	writer.Header().Set("ETag", `"`+file.GetHash().String()+`"`)
	throttled := &throttledWriter{ResponseWriter: writer, ctx: request.Context(), pool: download.pool, isMixing: s.isMixing,
		flow: link.Flow{Scheduler: s.config.Scheduler, Peer: link.Public, Class: link.Spare}}
	http.ServeContent(throttled, request, "", time.Time{}, content)
	closeFile()

	// The backend reads and hashes a whole chunk even for one byte. The slot is held
	// until that is charged too, also if the client has disconnected.
	resetWriteDeadline(writer)
	http.NewResponseController(writer).Flush()
	for size := int(min(file.Size(), contenthash.ChunkSize)); throttled.chargedSize < size; {
		if throttled.chargeBytes(withClientKey(s.shutdownContext, clientKey), min(size-throttled.chargedSize, downloadChunkSize)) != nil {
			break
		}
	}
	return nil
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
