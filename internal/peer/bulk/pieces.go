package bulk

import "sync"

// A download is one request on each of several connections, because one TCP connection
// is too slow over a long round trip. Each response is a sequence of pieces of the
// file, each after its index in four bytes. The server gives the next piece to
// whichever connection is free, since their rates can differ tenfold.
const pieceSize = 64 << 10

// queryFormat has the offset of piece 0, and the secret ID that a download's requests share.
const queryFormat = "offset=%d&download=%s"

var pieceBuffers = sync.Pool{New: func() any { return new([pieceSize]byte) }}

// byteRange is the part of a file that a download covers.
type byteRange struct{ start, end int64 }

func (r byteRange) countPieces() int {
	if r.start >= r.end {
		return 0
	}
	return int((r.end-1)/pieceSize-r.start/pieceSize) + 1
}

// locatePiece splits the file at multiples of pieceSize, also after a resumption, so that no two pieces share a checksum.
func (r byteRange) locatePiece(index int) (start, end int64) {
	start = (r.start/pieceSize + int64(index)) * pieceSize
	return max(start, r.start), min(start+pieceSize, r.end)
}
