package bulk

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"io"
	"net/http"
	"strconv"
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

// content is a file whose bytes may still be arriving.
type content struct {
	io.ReaderAt
	size int64
	// waitForBytes returns how many bytes at the start of a range can be sent, once there are any.
	waitForBytes func(Range) (int64, error)
}

// ServeContent answers a request of a download of the size bytes of reader.
func (u *Uploader) ServeContent(response http.ResponseWriter, request *http.Request, reader io.ReaderAt, size int64) {
	u.servePieces(response, request, content{reader, size, func(r Range) (int64, error) { return r.End - r.Start, nil }})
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

// parseRange returns the range that request asks for, and whether it lies inside size bytes.
func parseRange(request *http.Request, size int64) (part Range, isValid bool) {
	var id string
	_, err := fmt.Sscanf(request.URL.RawQuery, queryFormat, &part.Start, &id)
	if part.End = size; err == nil && request.URL.Query().Has(endParameter) {
		part.End, err = strconv.ParseInt(request.URL.Query().Get(endParameter), 10, 64)
	}
	return part, err == nil && 0 <= part.Start && part.Start <= part.End && part.End <= size
}

// servePieces ends its response only after an error. The peer cancels its requests
// once it has every piece, so that a late request finds the upload finished.
func (u *Uploader) servePieces(response http.ResponseWriter, request *http.Request, file content) {
	part, isValid := parseRange(request, file.size)
	if !isValid {
		response.WriteHeader(http.StatusBadRequest)
		return
	}
	shared, leave := u.joinUpload(request.URL.RequestURI())
	defer leave()
	response.Header().Set("Content-Type", "application/octet-stream")
	response.Header().Set(endHeader, strconv.FormatInt(part.End, 10))
	for runLength := part.getRunLength(); ; {
		index := int(shared.nextPiece.Add(int64(runLength))) - runLength
		if index >= part.countPieces() {
			<-request.Context().Done()
			return
		}
		start, _ := part.locatePiece(index)
		_, end := part.locatePiece(index + runLength - 1)
		if file.sendRun(response, part, Range{start, end}) != nil {
			return
		}
	}
}

// sendRun sends each byte of run once it is available, since a column can end inside a piece.
func (c content) sendRun(response http.ResponseWriter, part, run Range) error {
	for run.Start < run.End {
		size, err := c.waitForBytes(run)
		if err == nil {
			err = c.sendBytes(response, part, Range{run.Start, run.Start + size})
		}
		if err != nil {
			return err
		}
		run.Start += size
	}
	return nil
}

// sendBytes sends held, with the header of each piece of part that starts in it.
func (c content) sendBytes(response http.ResponseWriter, part, held Range) (err error) {
	buffer := runBuffers.Get().(*[maxRunSize]byte)
	defer runBuffers.Put(buffer)
	data := buffer[:0]
	for index := 0; index < held.countPieces() && err == nil; index++ {
		start, end := held.locatePiece(index)
		if start == part.Start || start%pieceSize == 0 {
			data = binary.BigEndian.AppendUint32(data, uint32(part.findPiece(start)))
		}
		payload := buffer[len(data):][:end-start]
		_, err = io.ReadFull(io.NewSectionReader(c, start, end-start), payload)
		data = buffer[:len(data)+len(payload)]
	}
	if err == nil {
		// One write passes the response's buffer without a copy.
		_, err = response.Write(data)
	}
	return cmp.Or(err, http.NewResponseController(response).Flush())
}
