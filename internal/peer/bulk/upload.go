package bulk

import (
	"cmp"
	"encoding/binary"
	"io"
	"net/http"
	"sync"
	"sync/atomic"

	"petrel.example/petrel/internal/platform/extent"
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
	owned extent.Set
	// waitForBytes returns how many bytes at the start of an extent can be sent, once there are any.
	waitForBytes func(extent.Extent) (int64, error)
}

// ServeContent answers a request of a download of the size bytes of reader.
func (u *Uploader) ServeContent(response http.ResponseWriter, request *http.Request, reader io.ReaderAt, size int64) {
	getSize := func(e extent.Extent) (int64, error) { return e.GetSize(), nil }
	u.servePieces(response, request, content{reader, extent.NewSet(0, size), getSize})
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
	pieces := newPieceList(parseExtents(request, file.owned))
	if pieces.countPieces() == 0 {
		response.WriteHeader(http.StatusBadRequest)
		return
	}
	shared, leave := u.joinUpload(request.URL.RequestURI())
	defer leave()
	response.Header().Set("Content-Type", "application/octet-stream")
	for runLength := pieces.getRunLength(); ; {
		index := int(shared.nextPiece.Add(int64(runLength))) - runLength
		if index >= pieces.countPieces() {
			<-request.Context().Done()
			return
		}
		for _, e := range pieces.locateRun(index) {
			if file.sendExtent(response, pieces, e) != nil {
				return
			}
		}
	}
}

// sendExtent sends each byte of e once it is available, since a column can end inside a piece.
func (c content) sendExtent(response http.ResponseWriter, pieces pieceList, e extent.Extent) error {
	for e.Start < e.End {
		size, err := c.waitForBytes(e)
		if err == nil {
			err = c.sendBytes(response, pieces, extent.Extent{Start: e.Start, End: e.Start + size})
		}
		if err != nil {
			return err
		}
		e.Start += size
	}
	return nil
}

// sendBytes sends held, with the header of each piece that starts in it.
func (c content) sendBytes(response http.ResponseWriter, pieces pieceList, held extent.Extent) (err error) {
	buffer := runBuffers.Get().(*[maxRunSize]byte)
	defer runBuffers.Put(buffer)
	data := buffer[:0]
	for index := pieces.findPiece(held.Start); held.Start < held.End && err == nil; index++ {
		piece := pieces.locatePiece(index)
		if held.Start == piece.Start {
			data = binary.BigEndian.AppendUint32(data, uint32(index))
		}
		size := min(piece.End, held.End) - held.Start
		_, err = io.ReadFull(io.NewSectionReader(c, held.Start, size), buffer[len(data):][:size])
		data, held.Start = buffer[:len(data)+int(size)], held.Start+size
	}
	if err == nil {
		// One write passes the response's buffer without a copy.
		_, err = response.Write(data)
	}
	return cmp.Or(err, http.NewResponseController(response).Flush())
}
