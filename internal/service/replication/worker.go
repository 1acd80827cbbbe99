package replication

import (
	"context"
	"errors"
	"fmt"
	"time"

	"petrel.example/petrel/internal/peer/bulk"
	"petrel.example/petrel/internal/peer/link"
	"petrel.example/petrel/internal/platform/durable"
	"petrel.example/petrel/internal/pool"
	"petrel.example/petrel/internal/service/archive"
	"petrel.example/petrel/internal/service/archive/parts"
	"petrel.example/petrel/protocol"
)

// This file spreads a catch-up over a pool. Each worker downloads whole transcripts over its own link,
// verifies them on its own cores, and keeps them. The coordinator chooses the rounds and the peers.

const (
	// workerWindowSize gives 100 MB/s over a round trip of 80 ms, which is what eight cores verify.
	workerWindowSize = 4 * link.BackgroundWindowSize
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
}

// fetchResult has a transcript, or the failure of its source. The error of a call is a failure of the worker.
type fetchResult struct {
	Transcript  archive.VerifiedTranscript
	Failure     string
	HasFailures [len(peerFailures)]bool
}

const fetchMethod pool.Method[fetchRequest, fetchResult] = "replication.fetch"

// SetLayout makes the workers of layout fetch the transcripts, until it ends.
func (s *Service) SetLayout(layout *pool.Layout) { s.layout.Store(layout) }

// listWorkers returns the worker processes of the current layout.
func (s *Service) listWorkers() []pool.Member {
	if layout := s.layout.Load(); layout != nil && !layout.IsSingleProcess() && layout.Context.Err() == nil {
		return layout.Workers
	}
	return nil
}

// fetchWithWorker returns errWorkerFailed if the coordinator must fetch the transcript itself.
// A round always goes to the same worker, which can then resume its download.
func (s *Service) fetchWithWorker(peer source, inputCount int) error {
	workers := s.listWorkers()
	if len(workers) == 0 || inputCount == 0 || s.config.Archive.IsInBucket(peer.round) {
		return errWorkerFailed
	}
	request := fetchRequest{peer.round, inputCount, peer.peer, peer.requestTimeout}
	result, err := fetchMethod.Call(s.ctx, workers[peer.round%uint64(len(workers))], request)
	if err != nil {
		s.config.Logger.Debug("a worker cannot fetch a transcript", "round", peer.round, "error", err)
		return errWorkerFailed
	} else if result.Failure != "" {
		return peerFailure{result}
	}
	return s.config.Archive.InstallStoredTranscript(peer.round, result.Transcript)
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
	}, workerWindowSize, config.Parts.CreateIncomingDirectory)
	fetchMethod.Handle(layout.Mux, func(_ context.Context, request fetchRequest) (result fetchResult, err error) {
		result.Transcript, err = f.fetchIntoParts(request, config.Parts)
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

func (f *fetcher) fetchIntoParts(
	request fetchRequest, store parts.Store,
) (verified archive.VerifiedTranscript, err error) {
	peer := source{f, request.Peer, request.Round, request.RequestTimeout, 0}
	err = f.useStaging(stagingKey{round: request.Round}, func(target *staging, _ bool) error {
		report, err := peer.fetchTranscript(request.InputCount, target, func(protocol.ManifestEntry) bool { return false })
		if err != nil {
			return err
		}
		verified = archive.NewVerifiedTranscript(report)
		if err := store.InstallFiles(request.Round, target.directory, verified.ListNewFiles()); err != nil {
			clear(target.files) // Some have been moved.
			return fmt.Errorf("%w: %w", errWorkerFailed, err)
		}
		return nil
	})
	if err != nil {
		time.AfterFunc(workerStagingLifetime, func() { f.removeInterrupted(request.Round) })
	}
	return verified, err
}
