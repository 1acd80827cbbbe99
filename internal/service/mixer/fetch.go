package mixer

import (
	"context"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"

	"petrel.example/petrel/internal/machine/cascade"
	"petrel.example/petrel/internal/peer/bulk"
)

// Connections for one file from one peer. With Linux's 4 MiB send buffer, each
// carries about 250 Mbit/s over an 80 ms round trip. A list comes from one peer,
// and the other files from several at once. See journal/bulk-transfer.md.
var listConnections, otherConnections = connectionRange{0, 6}, connectionRange{6, 3}

// connectionRange is a range of the connections to a peer. Lists have their own,
// because BBR paces a connection at its share of the last transfer that it took part in.
type connectionRange struct{ first, count int }

// warmUpSize takes a connection through TCP's slow start.
const warmUpSize = 2 << 20

// After a timeout, this many warm-ups are left out: on a slow link they only delay receipts.
const warmUpBackoffCount = 10

// warmUpTimeout ends a warm-up on a slow link, which needs none, before the cutoff.
const warmUpTimeout = 2 * time.Second

func (r *round) fetchFile(job cascade.Fetch) work {
	file := r.openFile(job.File)
	connections := otherConnections
	if job.File.Kind == cascade.ListFile {
		connections = listConnections
	}
	source := bulk.Source{
		Get:             r.Get,
		Peer:            job.Source,
		Path:            GetFileName(r.number, job.File).FormatPath(),
		FirstConnection: connections.first,
		ConnectionCount: connections.count,
		ReportProgress:  func(int64) { r.ReportTraffic(job.Source) },
	}
	return func(ctx context.Context) (cascade.Done, error) {
		if err := file.Download(ctx, source); err != nil {
			return cascade.Done{}, err
		}
		return r.finishFiles(ctx, file)
	}
}

// startWarmUp gives the predecessor's connections the link to themselves first. BBR
// paces a connection at the rate that it has last seen, and raises that only slowly.
func (m *Mixer) startWarmUp(peers []int) {
	if m.skippedWarmUpCount.Add(-1) >= 0 {
		return
	}
	m.workers.Go(func() {
		ctx, cancel := context.WithTimeout(m.ctx, warmUpTimeout)
		defer cancel()
		predecessor, others := peers[:min(len(peers), 1)], peers[min(len(peers), 1):]
		// After a failure, the round's downloads start cold.
		if errors.Is(m.receivePadding(ctx, predecessor, listConnections, 2*warmUpSize), context.DeadlineExceeded) {
			m.skippedWarmUpCount.Store(warmUpBackoffCount)
		}
		m.receivePadding(ctx, others, otherConnections, warmUpSize)
	})
}

// receivePadding downloads size bytes on each of connections to each of peers.
func (m *Mixer) receivePadding(ctx context.Context, peers []int, connections connectionRange, size int64) error {
	var requests errgroup.Group
	for _, peer := range peers {
		for i := range connections.count {
			requests.Go(func() error { return bulk.ReceivePadding(ctx, m.Get, peer, connections.first+i, size) })
		}
	}
	return requests.Wait()
}

func (m *Mixer) startProbe(job cascade.Probe) {
	m.workers.Go(func() {
		ctx, cancel := context.WithTimeout(m.ctx, job.Timeout)
		defer cancel()
		err := m.receivePadding(ctx, []int{job.Peer}, otherConnections, job.Size/int64(otherConnections.count))
		m.Deliver(cascade.ProbeEnded{Peer: job.Peer, IsComplete: err == nil})
	})
}
