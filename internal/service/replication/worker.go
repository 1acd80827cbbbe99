package replication

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"petrel.example/petrel/internal/peer/bulk"
	"petrel.example/petrel/internal/peer/link"
	"petrel.example/petrel/internal/platform/durable"
	"petrel.example/petrel/internal/platform/parallel"
	"petrel.example/petrel/internal/pool"
	"petrel.example/petrel/internal/service/archive/parts"
	"petrel.example/petrel/protocol"
)

// This file spreads a catch-up over a pool. Each worker downloads whole transcripts over its own link,
// verifies them on its own cores, and keeps them. The coordinator chooses the rounds and the peers.

const (
	// maxWorkerTranscripts lets a worker's downloads run ahead of its verification, which is slower than the link.
	maxWorkerTranscripts = 4
	// layoutTimeout is how long a transcript waits for a layout, before the coordinator fetches it at a tenth of the rate.
	layoutTimeout = 10 * time.Second
	// workerStagingLifetime is how long a worker keeps an interrupted download for the next attempt.
	workerStagingLifetime = 10 * time.Minute
)

var errWorkerFailed = errors.New("the worker cannot fetch the transcript")

// peerFailures are the errors by which tryPeers orders its attempts. A call keeps only the text of an error.
var peerFailures = [...]error{errSlowPeer, bulk.ErrSourceFailed, bulk.ErrRefused}

type fetchRequest struct {
	Round          uint64
	InputCount     int
	Peer           int
	RequestTimeout time.Duration
	NeedsLists     bool
}

// fetchResult has a transcript, or the failure of its source. The error of a call is a failure of the worker.
type fetchResult struct {
	Fetched     fetchedTranscript
	Failure     string
	HasFailures [len(peerFailures)]bool
}

const fetchMethod pool.Method[fetchRequest, fetchResult] = "replication.fetch"

// SetLayout makes the workers of layout fetch the transcripts, until it ends.
func (s *Service) SetLayout(layout *pool.Layout) { s.layout.Store(layout) }

// getWorkerLayout returns the current layout, or nil if that has no worker processes.
func (s *Service) getWorkerLayout() *pool.Layout {
	if layout := s.layout.Load(); layout != nil && !layout.IsSingleProcess() && layout.Context.Err() == nil {
		return layout
	}
	return nil
}

// getTranscriptLimit returns how many transcripts may be fetched at once.
func (s *Service) getTranscriptLimit() int {
	if layout := s.getWorkerLayout(); layout != nil {
		return max(maxConcurrentRepairs, maxWorkerTranscripts*len(layout.Workers))
	}
	return maxConcurrentRepairs
}

// workerAssignment is the worker that fetches one transcript. Without a layout, the coordinator does.
type workerAssignment struct {
	layout  *pool.Layout
	worker  pool.Member
	release func()
}

// assignWorker returns the worker with the fewest rows to fetch for its weight. Among equals
// the round of header decides, so that a later attempt finds its interrupted download.
func (s *Service) assignWorker(header protocol.Header) workerAssignment {
	if header.InputCount == 0 || s.config.Archive.IsInBucket(header.Round) {
		return workerAssignment{release: func() {}}
	}
	layout := s.getWorkerLayout()
	for deadline := time.Now().Add(layoutTimeout); layout == nil; layout = s.getWorkerLayout() {
		if !s.config.HasWorkers() || time.Now().After(deadline) || s.ctx.Err() != nil {
			return workerAssignment{release: func() {}}
		}
		time.Sleep(busyPollInterval)
	}
	count := len(layout.Workers)
	first := int(header.Round % uint64(count))
	index, release := s.workerLoads.acquire(slices.Concat(layout.WorkerIDs[first:], layout.WorkerIDs[:first]),
		header.InputCount, func(index int) int { return layout.Endpoints[(first+index)%count].Weight })
	return workerAssignment{layout, layout.Workers[(first+index)%count], release}
}

// fetchWithWorker returns errWorkerFailed if the coordinator must fetch the transcript itself.
func (s *Service) fetchWithWorker(worker pool.Member, peer source, inputCount int) (fetchedTranscript, error) {
	if worker == nil || peer.former != nil {
		return fetchedTranscript{}, errWorkerFailed
	}
	request := fetchRequest{peer.round, inputCount, peer.peer, peer.requestTimeout, !s.config.Archive.HasLists(peer.round)}
	result, err := fetchMethod.Call(s.ctx, worker, request)
	if err != nil {
		s.config.Logger.Debug("a worker cannot fetch a transcript", "round", peer.round, "error", err)
		return fetchedTranscript{}, errWorkerFailed
	} else if result.Failure != "" {
		return fetchedTranscript{}, peerFailure{result}
	}
	return result.Fetched, s.config.Archive.InstallStoredTranscript(peer.round, result.Fetched.Transcript)
}

// peerFailure is the error that a fetchResult describes.
type peerFailure struct{ result fetchResult }

func (f peerFailure) Error() string { return f.result.Failure }

func (f peerFailure) Unwrap() (causes []error) {
	for i, cause := range peerFailures {
		if f.result.HasFailures[i] {
			causes = append(causes, cause)
		}
	}
	return causes
}

// WorkerConfig holds the dependencies of StartWorker, as in Config.
type WorkerConfig struct {
	Network       *protocol.Network
	Client        bulk.Client
	Parts         parts.Store
	GetQueueDelay func() time.Duration
}

// StartWorker makes the worker that has the view layout fetch transcripts for its coordinator, until layout ends.
func StartWorker(layout *pool.Layout, config WorkerConfig) {
	_ = config.Parts.RemoveIncomingDirectories() // They only take space, and the next layout tries again.
	f := newFetcher(layout.Context, Config{
		Network: config.Network, Client: config.Client, GetQueueDelay: config.GetQueueDelay,
		IsBusy: parts.NewReader(layout).IsMixing, GetFreeBytes: config.Parts.GetBackfillBytes,
		Niceness: parallel.BackgroundNiceness,
	}, link.WorkerWindowSize, config.Parts.CreateIncomingDirectory)
	fetchMethod.Handle(layout.Mux, func(_ context.Context, request fetchRequest) (result fetchResult, err error) {
		result.Fetched, err = f.fetchIntoParts(request, config.Parts)
		isLocal := durable.IsLocalFailure(err) && !errors.Is(err, bulk.ErrSourceFailed) || errors.Is(err, errNoSpace)
		if err == nil || isLocal || errors.Is(err, errWorkerFailed) || f.ctx.Err() != nil {
			return result, err
		}
		result.Failure = err.Error()
		for i, cause := range peerFailures {
			result.HasFailures[i] = errors.Is(err, cause)
		}
		return result, nil
	})
}

func (f *fetcher) fetchIntoParts(request fetchRequest, store parts.Store) (fetched fetchedTranscript, err error) {
	peer := source{f, request.Peer, request.Round, request.RequestTimeout, 0, nil}
	err = f.useStaging(stagingKey{round: request.Round}, func(target *staging, _ bool) (err error) {
		fetched, err = peer.fetchTranscript(request.InputCount, target, func(protocol.ManifestEntry) bool { return false })
		if err != nil {
			return err
		}
		fetched.Transcript.HasNewLists = request.NeedsLists
		if err := store.InstallFiles(request.Round, target.directory, fetched.Transcript.ListNewFiles()); err != nil {
			clear(target.files) // Some have been moved.
			return fmt.Errorf("%w: %w", errWorkerFailed, err)
		}
		return nil
	})
	if err != nil {
		time.AfterFunc(workerStagingLifetime, func() { f.removeInterrupted(request.Round) })
	}
	return fetched, err
}
