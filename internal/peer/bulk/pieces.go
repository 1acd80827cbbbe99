package bulk

import "sync"

// A download is one request on each of several connections, because one TCP connection
// is too slow over a long round trip. Each response is a sequence of pieces of the
// file, each after its index in four bytes. The server gives the next piece to
// whichever connection is free, since their rates can differ tenfold.
const pieceSize = 64 << 10

const pieceHeaderSize = 4

const (
	// queryFormat has the offset of piece 0, and the secret ID that a download's requests share.
	queryFormat = "offset=%d&download=%s"
	// endParameter may follow it, with the offset at which the download ends. Release 0.2.0
	// reads it as part of the ID, and sends the rest of the file.
	endParameter = "end"
	// endHeader, in a response, repeats that offset. It shows that the server honours it.
	endHeader = "Petrel-End"
)

// pieceBuffer holds a piece and its header.
type pieceBuffer [pieceHeaderSize + pieceSize]byte

var pieceBuffers = sync.Pool{New: func() any { return new(pieceBuffer) }}

// A run is the consecutive pieces that one connection takes at a time. Each write wakes about ten
// goroutines on the two machines, so long runs save CPU time. They also balance the connections
// less well, which matters only at the end of a download.
const (
	maxRunLength = 4
	maxRunSize   = maxRunLength * (pieceHeaderSize + pieceSize)
	// A download has at least minRunCount runs, unless each is one piece.
	minRunCount = 150
)

var runBuffers = sync.Pool{New: func() any { return new([maxRunSize]byte) }}

// Range is the bytes of a file from offset Start up to End.
type Range struct{ Start, End int64 }

// LocatePart returns one of partCount ranges of whole pieces that tile size bytes. It may be empty.
func LocatePart(size int64, index, partCount int) Range {
	pieceCount := Range{End: size}.countPieces()
	getStart := func(index int) int64 { return min(int64(pieceCount*index/partCount)*pieceSize, size) }
	return Range{getStart(index), getStart(index + 1)}
}

func (r Range) countPieces() int {
	if r.Start >= r.End {
		return 0
	}
	return int((r.End-1)/pieceSize-r.Start/pieceSize) + 1
}

// getRunLength returns the number of pieces in each run of a download of r.
func (r Range) getRunLength() int { return min(max(r.countPieces()/minRunCount, 1), maxRunLength) }

// findPiece returns the index of the piece that contains offset.
func (r Range) findPiece(offset int64) int { return int(offset/pieceSize - r.Start/pieceSize) }

// locatePiece splits the file at multiples of pieceSize, also after a resumption, so that no two pieces share a checksum.
func (r Range) locatePiece(index int) (start, end int64) {
	start = (r.Start/pieceSize + int64(index)) * pieceSize
	return max(start, r.Start), min(start+pieceSize, r.End)
}
