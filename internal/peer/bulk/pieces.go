package bulk

import (
	"sort"
	"sync"

	"petrel.example/petrel/internal/platform/extent"
)

// A download is one request on each of several connections, because one TCP connection
// is too slow over a long round trip. Each response is a sequence of pieces of the
// file, each after its index in four bytes. The server gives the next piece to
// whichever connection is free, since their rates can differ tenfold.
const pieceSize = 64 << 10

const pieceHeaderSize = 4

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

// pieceList numbers the pieces of extents, which it splits at the multiples of pieceSize.
type pieceList struct {
	extents extent.Set
	// firstIndexes has the index of each extent's first piece, and then the number of pieces.
	firstIndexes []int
}

func newPieceList(extents extent.Set) pieceList {
	l := pieceList{extents, make([]int, len(extents)+1)}
	for k, e := range extents {
		l.firstIndexes[k+1] = l.firstIndexes[k] + int((e.End-1)/pieceSize-e.Start/pieceSize) + 1
	}
	return l
}

func (l pieceList) countPieces() int { return l.firstIndexes[len(l.extents)] }

// getRunLength returns the number of pieces in each run of a download of l.
func (l pieceList) getRunLength() int { return min(max(l.countPieces()/minRunCount, 1), maxRunLength) }

// findPiece returns the index of the piece that contains offset.
func (l pieceList) findPiece(offset int64) int {
	k := l.extents.Find(offset)
	return l.firstIndexes[k] + int(offset/pieceSize-l.extents[k].Start/pieceSize)
}

func (l pieceList) locatePiece(index int) extent.Extent {
	k := sort.SearchInts(l.firstIndexes, index+1) - 1
	e := l.extents[k]
	start := (e.Start/pieceSize + int64(index-l.firstIndexes[k])) * pieceSize
	return extent.Extent{Start: max(start, e.Start), End: min(start+pieceSize, e.End)}
}

// locateRun returns the bytes of the run that starts with the piece at index.
func (l pieceList) locateRun(index int) extent.Set {
	lastIndex := min(index+l.getRunLength(), l.countPieces()) - 1
	return l.extents.Intersect(extent.NewSet(l.locatePiece(index).Start, l.locatePiece(lastIndex).End))
}
