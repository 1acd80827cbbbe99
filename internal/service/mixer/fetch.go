package mixer

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"petrel.example/petrel/internal/machine/cascade"
	"petrel.example/petrel/internal/peer/bulk"
	"petrel.example/petrel/internal/peer/link"
)

func (r *round) fetchFile(job cascade.Fetch) work {
	file := r.openFile(job.File)
	var hasProgress atomic.Bool
	source := bulk.Source{
		Client:      r.Client,
		Peer:        job.Source,
		Path:        GetFileName(r.number, job.File.GetOriginal()).FormatPath(),
		Connections: bulk.MultiSourceConnections,
		ReportProgress: func(int64) {
			hasProgress.Store(true)
			r.ReportTraffic(job.Source)
		},
	}
	if job.File.Kind == cascade.ListFile {
		source.Connections = bulk.SingleSourceConnections
	}
	return func(ctx context.Context) (cascade.Done, error) {
		stopReports := r.startProgressReports(job.Task, file, &hasProgress)
		err := downloadFile(ctx, job, file, source)
		if stopReports(); err != nil {
			return cascade.Done{}, err
		}
		return r.finishFiles(ctx, file)
	}
}

func downloadFile(ctx context.Context, job cascade.Fetch, file *workFile, source bulk.Source) error {
	if !job.IsFirstColumnOnly {
		return file.Download(ctx, source)
	}
	if err := file.DownloadPrefix(ctx, source, getColumnsSize(1)(job.File.RowCount)); err != nil {
		return err
	}
	<-ctx.Done()
	return ctx.Err()
}

// startProgressReports delivers a cascade.Progress after each interval in which hasProgress was set.
func (r *round) startProgressReports(task cascade.Task, file *workFile, hasProgress *atomic.Bool) (stop func()) {
	stopped := make(chan struct{})
	var reporter sync.WaitGroup
	reporter.Go(func() {
		for ticks := time.Tick(cascade.ProgressInterval); ; {
			select {
			case <-stopped:
				return
			case <-ticks:
			}
			if hasProgress.Swap(false) {
				r.Deliver(cascade.Progress{Task: task, HeldSize: file.CountHeldBytes(bulk.Range{End: file.Size}), Size: file.Size})
			}
		}
	})
	return func() {
		close(stopped)
		reporter.Wait()
	}
}

// This fails to compile unless every urgency has a class before link.Spare.
const _ = link.Spare - 1 - link.Round - link.Class(cascade.UrgencyLateCopy)

func (m *Mixer) offerFile(job cascade.Offer) {
	name := GetFileName(job.Round, job.File)
	for peer := 1; job.Peers != 0; peer++ {
		if job.Peers.Contains(peer) {
			job.Peers.Remove(peer)
			m.Files.Offer(name, peer, link.Round+link.Class(job.Urgency))
		}
	}
}

func (m *Mixer) startWarmUp(peers []int) {
	m.workers.Go(func() { m.padding.WarmUp(m.ctx, peers) })
}

func (m *Mixer) startProbe(job cascade.Probe) {
	m.workers.Go(func() {
		ctx, cancel := context.WithTimeout(m.ctx, job.Timeout)
		defer cancel()
		receivedSize, err := m.padding.Probe(ctx, job.Peer, job.Size, job.UploadSize, job.LinkShare)
		m.Deliver(cascade.ProbeEnded{Peer: job.Peer, IsComplete: err == nil, ReceivedSize: receivedSize, DiagnosedRound: job.DiagnosedRound})
	})
}
