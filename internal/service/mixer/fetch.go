package mixer

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"petrel.example/petrel/internal/machine/cascade/job"
	"petrel.example/petrel/internal/peer/bulk"
	"petrel.example/petrel/internal/peer/link"
	"petrel.example/petrel/internal/platform/extent"
	"petrel.example/petrel/internal/pool"
)

func (r *round) fetchFile(spec job.Fetch) work {
	file := r.openFile(spec.File)
	var hasProgress atomic.Bool
	source := bulk.Request{
		Locate:      func(pool.Announcement) []extent.Set { return []extent.Set{file.Extents} },
		Peer:        spec.Source,
		Name:        GetFileName(r.number, spec.File.GetOriginal()),
		Connections: bulk.MultiSourceConnections,
		ReportProgress: func(int64) {
			hasProgress.Store(true)
			r.ReportTraffic(spec.Source)
		},
	}
	if spec.File.Kind == job.ListFile {
		source.Connections = bulk.SingleSourceConnections
	}
	return func(ctx context.Context) (job.Done, error) {
		stopReports := r.startProgressReports(spec.Task, file, &hasProgress)
		err := r.downloadFile(ctx, spec, file, source)
		if stopReports(); err != nil {
			return job.Done{}, err
		}
		return r.finishFiles(ctx, file)
	}
}

func (r *round) downloadFile(ctx context.Context, spec job.Fetch, file *workFile, source bulk.Request) error {
	if !spec.IsFirstColumnOnly {
		return r.Downloader.Download(ctx, file.File, source)
	}
	source.End = getColumnsSize(1)(spec.File.RowCount)
	if err := r.Downloader.Download(ctx, file.File, source); err != nil {
		return err
	}
	<-ctx.Done()
	return ctx.Err()
}

// startProgressReports delivers a cascade.Progress after each interval in which hasProgress was set.
func (r *round) startProgressReports(task job.Task, file *workFile, hasProgress *atomic.Bool) (stop func()) {
	stopped := make(chan struct{})
	var reporter sync.WaitGroup
	reporter.Go(func() {
		for ticks := time.Tick(job.ProgressInterval); ; {
			select {
			case <-stopped:
				return
			case <-ticks:
			}
			if hasProgress.Swap(false) {
				r.Deliver(job.Progress{Task: task, HeldSize: file.GetHeldSize(), Size: file.Size})
			}
		}
	})
	return func() {
		close(stopped)
		reporter.Wait()
	}
}

// This fails to compile unless every urgency has a class before link.Spare.
const _ = link.Spare - 1 - link.Round - link.Class(job.UrgencyLateCopy)

func (m *Mixer) offerFile(spec job.Offer) {
	name := GetFileName(spec.Round, spec.File)
	for peer := 1; spec.Peers != 0; peer++ {
		if spec.Peers.Contains(peer) {
			spec.Peers.Remove(peer)
			m.Files.Offer(name, peer, link.Round+link.Class(spec.Urgency))
		}
	}
}

func (m *Mixer) startWarmUp(peers []int) {
	m.workers.Go(func() { m.Downloader.WarmUp(m.ctx, peers) })
}

func (m *Mixer) startProbe(spec job.Probe) {
	m.workers.Go(func() {
		ctx, cancel := context.WithTimeout(m.ctx, spec.Timeout)
		defer cancel()
		receivedSize, err := m.padding.Probe(ctx, spec.Peer, spec.Size, spec.UploadSize, spec.LinkShare)
		m.Deliver(job.ProbeEnded{Peer: spec.Peer, IsComplete: err == nil, ReceivedSize: receivedSize, DiagnosedRound: spec.DiagnosedRound})
	})
}
