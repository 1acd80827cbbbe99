package bulk

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
)

// Uploader answers the requests of peers' downloads. The zero value is ready for use.
type Uploader struct {
	mutex   sync.Mutex
	uploads map[string]*upload // By request URI.
}

// upload is what the requests of one download share.
type upload struct {
	requestCount int // Uploader.mutex guards it.
	nextPiece    atomic.Int64
}

// content is a file whose available prefix may be growing.
type content struct {
	io.ReaderAt
	size int64
	// waitForOffset returns the size of the available prefix once that includes offset.
	waitForOffset func(offset int64) (int64, error)
}

// ServeContent answers a request of a download of the size bytes of reader.
func (u *Uploader) ServeContent(response http.ResponseWriter, request *http.Request, reader io.ReaderAt, size int64) {
	u.servePieces(response, request, content{reader, size, func(int64) (int64, error) { return size, nil }})
}

func (u *Uploader) joinUpload(key string) (shared *upload, leave func()) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if u.uploads == nil {
		u.uploads = map[string]*upload{}
	}
	shared = cmp.Or(u.uploads[key], new(upload))
	shared.requestCount++
	u.uploads[key] = shared
	return shared, func() {
		u.mutex.Lock()
		defer u.mutex.Unlock()
		if shared.requestCount--; shared.requestCount == 0 {
			delete(u.uploads, key)
		}
	}
}

// servePieces ends its response only after an error. The peer cancels its requests
// once it has every piece, so that a late request finds the upload finished.
func (u *Uploader) servePieces(response http.ResponseWriter, request *http.Request, file content) {
	var id string
	part := byteRange{end: file.size}
	if _, err := fmt.Sscanf(request.URL.RawQuery, queryFormat, &part.start, &id); err != nil || part.start < 0 || part.start > part.end {
		response.WriteHeader(http.StatusBadRequest)
		return
	}
	shared, leave := u.joinUpload(request.URL.RequestURI())
	defer leave()
	response.Header().Set("Content-Type", "application/octet-stream")
	for {
		index := int(shared.nextPiece.Add(1) - 1)
		if index >= part.countPieces() {
			<-request.Context().Done()
			return
		}
		if file.sendPiece(response, part, index) != nil {
			return
		}
	}
}

// sendPiece sends each byte once it is available, since a column can end inside a piece.
func (c content) sendPiece(response http.ResponseWriter, part byteRange, index int) error {
	header := binary.BigEndian.AppendUint32(nil, uint32(index))
	for offset, end := part.locatePiece(index); offset < end; header = nil {
		availableSize, err := c.waitForOffset(offset)
		if err != nil {
			return err
		}
		buffer := pieceBuffers.Get().(*[pieceSize]byte)
		data := buffer[:min(availableSize, end)-offset]
		if _, err = io.ReadFull(io.NewSectionReader(c, offset, end-offset), data); err == nil {
			_, err = (&net.Buffers{header, data}).WriteTo(response)
		}
		pieceBuffers.Put(buffer)
		if err := cmp.Or(err, http.NewResponseController(response).Flush()); err != nil {
			return err
		}
		offset += int64(len(data))
	}
	return nil
}
