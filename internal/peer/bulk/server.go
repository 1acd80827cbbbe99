package bulk

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
)

// Pattern is the http.ServeMux pattern of a Store on the peer listener.
const Pattern = "GET /work/{round}/{key}"

// FormatPath returns the path at which a peer's store serves the named file.
func (n Name) FormatPath() string { return fmt.Sprintf("/work/%d/%s", n.Round, n.Key) }

// ServeHTTP sends a stripe of a file to a peer, each byte as soon as this store has
// it. The request may come before the file is opened.
func (s *Store) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	round, _ := strconv.ParseUint(request.PathValue("round"), 10, 64) // No file has round 0.
	name, ctx := Name{round, request.PathValue("key")}, request.Context()
	if name == paddingName {
		servePadding(response, request)
		return
	}
	for {
		file, err := s.waitForFile(ctx, name)
		if err != nil {
			response.WriteHeader(http.StatusGone)
			return
		}
		// A file that is replaced before its first byte has cost the peer nothing.
		if !errors.Is(file.WaitForSize(ctx, 1), ErrRemoved) {
			serveStripe(response, request, file.NewReader(ctx), file.Size, file.getAvailableSize)
			return
		}
	}
}

// ServeContent answers a request of Download for the size bytes of content.
func ServeContent(response http.ResponseWriter, request *http.Request, content io.ReaderAt, size int64) {
	serveStripe(response, request, content, size, func() int64 { return size })
}

func serveStripe(response http.ResponseWriter, request *http.Request, content io.ReaderAt, size int64, getAvailableSize func() int64) {
	cursor, ok := parseStripe(request.URL.RawQuery, size)
	if !ok {
		response.WriteHeader(http.StatusBadRequest)
		return
	}
	response.Header().Set("Content-Type", "application/octet-stream")
	for cursor.offset < size {
		// The empty read waits for one byte, so that a waiting request holds no buffer.
		if _, err := content.ReadAt(nil, cursor.offset+1); err != nil && err != io.EOF {
			return
		}
		runSize := cursor.getRunSize(getAvailableSize())
		if sendRun(response, content, cursor.offset, runSize) != nil {
			return // The peer sees a short body.
		}
		cursor.advance(runSize)
	}
}

func sendRun(response http.ResponseWriter, content io.ReaderAt, offset, size int64) error {
	buffer := pieceBuffers.Get().(*[pieceSize]byte)
	defer pieceBuffers.Put(buffer)
	if count, err := content.ReadAt(buffer[:size], offset); int64(count) < size {
		return err
	}
	if _, err := response.Write(buffer[:size]); err != nil {
		return err
	}
	return http.NewResponseController(response).Flush()
}
