package mixer

import (
	"context"

	"petrel.example/petrel/internal/crypto/group"
	"petrel.example/petrel/internal/machine/cascade/job"
	"petrel.example/petrel/internal/peer/bulk"
	"petrel.example/petrel/internal/peer/link"
	"petrel.example/petrel/internal/platform/extent"
	"petrel.example/petrel/internal/pool"
	"petrel.example/petrel/protocol"
)

type fetchRequest struct {
	File              fileVersion
	Source            int
	IsFirstColumnOnly bool
	// Hash is job.Fetch.Hash. With it, the ranges download only MissingChunks.
	Hash          protocol.Hash
	MissingChunks []int
}

const fetchTask task[fetchRequest, pool.Empty] = "mixer.fetch"

// fetchFile fails if the download of any range does.
func (r *round) fetchFile(spec job.Fetch) work {
	file := r.openFile(spec.File)
	return func(ctx context.Context) (done job.Done, err error) {
		request := fetchRequest{file.fileVersion, spec.Source, spec.IsFirstColumnOnly, spec.Hash, nil}
		if !spec.Hash.IsZero() {
			if request.MissingChunks, err = listMissingChunks(ctx, file); err != nil {
				return done, err
			}
		}
		id, progress := r.newJobID(), newFetchProgress(spec, file.scope.getPartition().CountRanges())
		r.fetches.Store(id, progress)
		_, err = pool.RunTasks(ctx, len(progress.fractions), func(ctx context.Context, index int) (pool.Empty, error) {
			_, err := fetchTask.runOne(ctx, file.scope, index, id, request)
			if err == nil {
				progress.setFraction(index, 1)
			}
			return pool.Empty{}, err
		})
		if r.fetches.Delete(id); err == nil {
			done.Hashes, err = r.hashFiles(ctx, file)
		}
		return done, err
	}
}

func (t rangeTask) fetchFile(ctx context.Context, request fetchRequest) (pool.Empty, error) {
	name, fetch := request.File.Name, &runningFetch{file: t.openFile(request.File)}
	fetch.reportedSize = fetch.file.GetHeldSize()
	download := bulk.Request{
		Peer:        request.Source,
		Name:        GetFileName(t.number, name),
		Connections: bulk.MultiSourceConnections,
		Locate: func(source pool.Announcement) []extent.Set {
			return LocateFile(name, source.GetWeights(t.number, t.part.RowCount).GetPartition(t.part.RowCount))
		},
		ReportProgress: func(int64) { fetch.hasProgress.Store(true) },
	}
	if name.Kind == job.ListFile {
		download.Connections = bulk.SingleSourceConnections
	}
	if request.IsFirstColumnOnly {
		download.End = int64(name.RowCount) * group.PointSize
	}
	defer t.trackFetch(t.job, fetch)()
	if !request.Hash.IsZero() {
		return pool.Empty{}, t.fetchVerifiedChunks(ctx, fetch.file, request, download)
	}
	if err := t.Downloader.Download(ctx, fetch.file.File, download); err != nil || !request.IsFirstColumnOnly {
		return pool.Empty{}, err
	}
	<-ctx.Done()
	return pool.Empty{}, ctx.Err()
}

// This fails to compile unless every urgency has a class before link.Spare.
const _ = link.Spare - 1 - link.Round - link.Class(job.UrgencyLateCopy)

const offerMethod pool.Method[job.Offer, pool.Empty] = "mixer.offer"

func (w *Worker) offerFile(_ context.Context, spec job.Offer) (pool.Empty, error) {
	name := GetFileName(spec.Round, spec.File)
	for peer := 1; spec.Peers != 0; peer++ {
		if spec.Peers.Contains(peer) {
			spec.Peers.Remove(peer)
			class := link.Round + link.Class(spec.Urgency)
			w.Files.Offer(name, peer, class)
			w.Files.Offer(GetChunkHashesName(name), peer, class)
		}
	}
	return pool.Empty{}, nil
}

const warmUpMethod pool.Method[[]int, pool.Empty] = "mixer.warm-up"

func (w *Worker) warmUpConnections(ctx context.Context, peers []int) (pool.Empty, error) {
	w.Downloader.WarmUp(ctx, peers)
	return pool.Empty{}, nil
}

func (m *Mixer) startProbe(spec job.Probe) {
	m.goroutines.Go(func() {
		ctx, cancel := context.WithTimeout(m.ctx, spec.Timeout)
		defer cancel()
		receivedSize, err := m.padding.Probe(ctx, spec.Peer, spec.Size, spec.UploadSize, spec.LinkShare)
		m.Deliver(job.ProbeEnded{Peer: spec.Peer, IsComplete: err == nil, ReceivedSize: receivedSize, DiagnosedRound: spec.DiagnosedRound})
	})
}
