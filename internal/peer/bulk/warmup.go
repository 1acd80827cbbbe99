package bulk

import (
	"context"
	"sync"
	"time"

	"petrel.example/petrel/internal/platform/extent"
	"petrel.example/petrel/internal/pool"
)

const (
	// warmUpSize takes a connection through TCP's slow start.
	warmUpSize = 4 << 20
	// warmUpTimeout ends a warm-up on a slow link, which needs none, before the cutoff.
	warmUpTimeout = 2 * time.Second
	// largeRowCount gives every worker of any layout a range.
	largeRowCount = 1 << 24
)

// listRowShares returns the shares of this worker's rows in the ranges of layout, in a large round.
// There is at least one.
func (d *Downloader) listRowShares(layout pool.Announcement) []share {
	ranges, rows := make([]extent.Set, len(layout.Endpoints)), layout.GetNextWeights().GetPartition(largeRowCount)
	for index := range ranges {
		ranges[index] = rows.LocateColumns(index, 1, 1)
	}
	return listShares(d.layout.PredictWeights(0).GetPartition(largeRowCount).LocateColumns(d.layout.Index, 1, 1), layout, ranges)
}

// WarmUp refreshes the announcements of all peers, opens the MultiSourceConnections to their endpoints, and
// prepares the SingleSourceConnections to each of listSources. It gives each of those the link to itself, because
// BBR paces a connection at the rate that it has last seen, and raises that only slowly.
// After a failure, the next download starts cold.
func (d *Downloader) WarmUp(ctx context.Context, listSources []int) {
	ctx, cancel := context.WithTimeout(ctx, warmUpTimeout)
	defer cancel()
	var refreshes sync.WaitGroup
	defer refreshes.Wait()
	refreshByPeer := map[int]func(){}
	for _, peer := range d.client.ListPeers() {
		refresh := sync.OnceFunc(func() { d.FetchAnnouncement(ctx, peer) })
		refreshByPeer[peer] = refresh
		refreshes.Go(func() {
			refresh()
			d.padConnections(ctx, peer, MultiSourceConnections, 0)
		})
	}
	for _, peer := range listSources {
		if refresh, isPeer := refreshByPeer[peer]; isPeer {
			refresh()
			d.padConnections(ctx, peer, SingleSourceConnections, warmUpSize*int64(SingleSourceConnections.Count))
		}
	}
}

// padConnections downloads size bytes of padding from peer, divided among its endpoints as a round's files are.
func (d *Downloader) padConnections(ctx context.Context, peer int, connections ConnectionRange, size int64) {
	shares, ownSize := d.listRowShares(d.GetAnnouncement(peer)), 0.0
	for _, s := range shares {
		ownSize += float64(s.extents.GetSize())
	}
	var downloads sync.WaitGroup
	for _, s := range shares {
		client, fraction := endpointClient{d.client, s.address}, float64(s.extents.GetSize())/ownSize
		downloads.Go(func() {
			receivePadding(ctx, client, peer, s.scaleConnections(connections), int64(fraction*float64(size)), fraction)
		})
	}
	downloads.Wait()
}
