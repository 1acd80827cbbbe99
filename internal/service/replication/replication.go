// Package replication keeps the operators' archives complete. It serves the local archive to
// peers, counts the copies of each transcript, and fetches whatever is missing or damaged here.
// It verifies the transcripts that it fetches, and package archive checks everything else.
package replication

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"petrel.example/petrel/internal/peer/bulk"
	"petrel.example/petrel/internal/peer/link"
	"petrel.example/petrel/internal/platform/descriptors"
	"petrel.example/petrel/internal/pool"
	"petrel.example/petrel/internal/service/archive"
	"petrel.example/petrel/protocol"
)

// Config holds the dependencies of a Service. Every function is required, and
// must be safe for concurrent use.
type Config struct {
	Archive *archive.Archive
	Network *protocol.Network
	Client  bulk.Client
	// GetConfiguration returns all amendments up to configuredRound, for the check of evidence. The default has none.
	GetConfiguration func() (_ *protocol.Configuration, configuredRound uint64)
	// ListPeers returns the peers to download from, in order of preference.
	ListPeers func() []int
	// HasWorkers reports whether SetLayout can be expected to supply worker processes. The default is false.
	HasWorkers func() bool
	// ListFormerOperators returns those that have left the roster, and may have round. The default has none.
	ListFormerOperators func(round uint64) []protocol.Operator
	// IsBusy reports whether a round is in progress. Backfill waits while it is.
	IsBusy func() bool
	// Niceness is the nice value of the threads that verify. With 0 they are ordinary goroutines, as virtual time requires.
	Niceness int
	// HasDiskFailed reports whether the files that Archive lists may be lost.
	HasDiskFailed func() bool
	// GetQueueDelay returns how long packets wait on this operator's link. Downloads keep it low.
	GetQueueDelay func() time.Duration
	// GetFreeBytes returns the space on the archive's file system that backfill may use.
	GetFreeBytes func() (uint64, error)
	// GetFreeEvidenceBytes is the same for the fuller of that file system and the one of the evidence.
	GetFreeEvidenceBytes func() (uint64, error)
	Logger               *slog.Logger
}

// fetcher downloads and verifies transcripts on one machine. On a worker, config has no Archive.
type fetcher struct {
	config           Config
	ctx              context.Context
	transcriptWindow *link.Window
	backfill         backfillLimits
	createDirectory  func() (string, error) // For a staging.

	stagingMutex sync.Mutex
	interrupted  map[stagingKey]*staging
}

func newFetcher(ctx context.Context, config Config, windowSize int64, createDirectory func() (string, error)) *fetcher {
	return &fetcher{
		config: config, ctx: ctx, transcriptWindow: link.NewWindow(windowSize, config.GetQueueDelay),
		createDirectory: createDirectory, interrupted: map[stagingKey]*staging{},
	}
}

// Service is the archive.Repairer of one operator. Its methods are safe for concurrent use.
type Service struct {
	*fetcher
	cancel   context.CancelFunc
	workers  sync.WaitGroup
	layout   atomic.Pointer[pool.Layout] // Nil before the first.
	uploader bulk.Uploader

	workerLoads loadCounts[pool.WorkerID]
	peerLoads   loadCounts[int]
	meter       catchUpMeter

	// uploadSlots bounds, by peer, the files that are open for its requests.
	uploadSlots []*semaphore.Weighted

	// Lists have their own queue and window, so that they never wait for a transcript.
	listQueue, transcriptQueue *repairQueue
	listWindow                 *link.Window

	mutex           sync.Mutex
	survey          survey
	replicas        *replicaCounts // Of survey and countedContents. Nil after a new survey.
	countedContents *archive.Contents
}

// Start becomes the repairer of config.Archive, and starts the background work of both.
func Start(config Config) *Service {
	if config.GetConfiguration == nil {
		config.GetConfiguration = func() (*protocol.Configuration, uint64) {
			return protocol.NewConfiguration(config.Network), 0
		}
	}
	if config.ListFormerOperators == nil {
		config.ListFormerOperators = func(uint64) []protocol.Operator { return nil }
	}
	if config.HasWorkers == nil {
		config.HasWorkers = func() bool { return false }
	}
	ctx, cancel := context.WithCancel(context.Background())
	s := &Service{
		fetcher:         newFetcher(ctx, config, link.BackgroundWindowSize, config.Archive.CreateIncomingDirectory),
		cancel:          cancel,
		listQueue:       newRepairQueue(),
		transcriptQueue: newRepairQueue(),
		listWindow:      link.NewWindow(link.UrgentWindowSize, config.GetQueueDelay),
	}
	for range config.Network.OperatorCount() + 1 {
		s.uploadSlots = append(s.uploadSlots, semaphore.NewWeighted(int64(max(descriptors.GetShares().PeerDownloads/config.Network.OperatorCount(), 1))))
	}
	config.Archive.StartScans(s)
	s.workers.Go(func() { s.runRepairs(s.listQueue, func() int { return maxConcurrentRepairs }, s.repairLists) })
	s.workers.Go(func() { s.runRepairs(s.transcriptQueue, s.getTranscriptLimit, s.repairTranscript) })
	s.workers.Go(s.runSurveys)
	s.workers.Go(func() { s.runEvidenceDownloads(true) })
	s.workers.Go(func() { s.runEvidenceDownloads(false) })
	return s
}

// Close cancels all downloads and background work and waits for the latter.
func (s *Service) Close() {
	s.cancel()
	s.workers.Wait()
}

// QueueRound implements archive.Repairer.
func (s *Service) QueueRound(round uint64) { s.listQueue.addRound(round) }

// IsQueued implements archive.Repairer.
func (s *Service) IsQueued(round uint64) bool {
	return s.listQueue.hasRound(round) || s.transcriptQueue.hasRound(round)
}

// IsUnobtainable implements archive.Repairer.
func (s *Service) IsUnobtainable(round uint64) bool {
	return s.transcriptQueue.hasFailed(round) && s.getReplicaCounts().isUnobtainable(round, s.config.Network.OperatorCount())
}

// IsSurveyed implements archive.Repairer.
func (s *Service) IsSurveyed(round uint64) bool { return round <= s.getSurvey().lastRound }

// HasPermanentHolder implements archive.Repairer.
func (s *Service) HasPermanentHolder(round uint64) bool {
	return s.getSurvey().hasInventory(func(report inventory) bool { return report.IsPermanent && report.hasRound(round) })
}

// MayPeersHold implements archive.Repairer.
func (s *Service) MayPeersHold(round uint64) bool {
	peers := s.getSurvey()
	return round > peers.lastRound || peers.hasInventory(func(report inventory) bool { return round <= report.UnscannedRound || report.hasRound(round) })
}

// CountPendingRepairs returns the number of queued checks and downloads of rounds.
func (s *Service) CountPendingRepairs() int {
	return s.listQueue.countRounds() + s.transcriptQueue.countRounds()
}

// repairLists leaves the lists to a worker that can start on the transcript at once. They would otherwise
// pass through the coordinator's link. A reader or a failure queues the round again, and they are then fetched here.
func (s *Service) repairLists(round uint64) error {
	isTranscriptNext := s.config.HasWorkers() && !s.transcriptQueue.hasRound(round) &&
		s.transcriptQueue.countRounds() < s.getTranscriptLimit()
	isRetained, err := s.config.Archive.RepairLists(round, isTranscriptNext)
	if isRetained {
		s.transcriptQueue.addRound(round)
	} else if err == nil {
		s.removeInterrupted(round)
	}
	return err
}
