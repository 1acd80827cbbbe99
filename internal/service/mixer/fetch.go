package mixer

import (
	"context"

	"petrel.example/petrel/internal/machine/cascade"
)

// Connections for one file from one peer. With Linux's 4 MiB send buffer, each
// carries about 250 Mbit/s over an 80 ms round trip. More are slower: see
// journal/bulk-transfer.md. Shares come from several peers at once.
const (
	stageConnectionCount = 6
	shareConnectionCount = 3
)

func (m *Mixer) startFetch(job cascade.Fetch) {
	if download := m.downloads[job.Task]; download != nil {
		download.SetSources(job.Sources)
		return
	}
	connectionCount := stageConnectionCount
	if job.File.Kind == cascade.ShareFile {
		connectionCount = shareConnectionCount
	}
	download := m.config.Fetcher.NewDownload(connectionCount, job.Sources)
	m.downloads[job.Task] = download
	startTask(m, job.Task, job.File, func(r *round, ctx context.Context, name cascade.File) (cascade.Done, error) {
		file, err := r.Files.Open(getFileName(r.number, name))
		if err == nil {
			err = download.Run(ctx, file)
		}
		if err == nil && name.Kind == cascade.ListFile {
			var l *list
			if l, err = r.openList(name.RowCount, name.Hash); err == nil {
				r.startPreload(l)
			}
		}
		return cascade.Done{HopEstimate: r.estimateHop()}, err
	})
}

func (m *Mixer) startWarmUp(job cascade.WarmUp) {
	for i, peer := range job.Peers {
		connectionCount := shareConnectionCount
		if i == 0 {
			connectionCount = 2 * stageConnectionCount // A list and a proof overlap.
		}
		m.workers.Go(func() { m.config.Fetcher.WarmUp(m.ctx, peer, connectionCount) })
	}
}
