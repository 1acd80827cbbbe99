package bulk

import (
	"context"
	"sync"
	"time"

	"petrel.example/petrel/internal/platform/extent"
)

// After packet loss, TCP can pace one connection at a hundredth of the others. Its pieces
// then hold back the whole prefix, so a download requests them again on a connection that moves.
const (
	hedgeInterval = 50 * time.Millisecond
	// A piece is late once overtakingCount later runs have arrived for each connection, or the
	// download has completed no piece for stallDuration although that piece should exist.
	overtakingCount = 3
	stallDuration   = 150 * time.Millisecond
	// A download repeats at most minHedgeCount runs, and one more piece for every hedgeDivisor.
	minHedgeCount = 3
	hedgeDivisor  = 12
)

// hedgeLatePieces runs until ctx is done.
func (d *download) hedgeLatePieces(ctx context.Context) {
	var requests sync.WaitGroup
	defer requests.Wait()
	isHedged, previousEnd, runLength := map[int]bool{}, 0, d.getRunLength()
	for ticks := time.Tick(hedgeInterval); ; {
		select {
		case <-ticks:
		case <-ctx.Done():
			return
		}
		latest := d.getLatestArrival()
		lateEnd := previousEnd - overtakingCount*d.Connections.Count*runLength
		if previousEnd = latest.endIndex; latest.endIndex > 0 && time.Since(latest.time) > stallDuration {
			// The last pieces have no later one to show that they exist.
			if lateEnd = latest.endIndex; d.countPieces()-lateEnd <= minHedgeCount*runLength {
				lateEnd = d.countPieces()
			}
		}
		missing := d.file.listMissingExtents(d.extents)
		if len(missing) == 0 {
			return
		}
		for index := d.findPiece(missing[0].Start); index < lateEnd; index++ {
			piece := d.locatePiece(index)
			if d.file.isHeld(piece) || isHedged[index] || len(isHedged) >= minHedgeCount*runLength+latest.endIndex/hedgeDivisor {
				continue
			}
			source := d.Source
			source.Connections, isHedged[index] = ConnectionRange{latest.connection, 1}, true
			// After a failure, the first request goes on.
			requests.Go(func() { d.file.Download(ctx, source, extent.Set{piece}) })
		}
	}
}

// arrival describes the piece with the highest index that a download has completed.
type arrival struct {
	endIndex   int // That index plus one.
	connection int
	time       time.Time
}

func (d *download) recordArrival(index, connection int) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if index >= d.latest.endIndex {
		d.latest = arrival{index + 1, connection, time.Now()}
	}
}

func (d *download) getLatestArrival() arrival {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.latest
}
