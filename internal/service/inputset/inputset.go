// Package inputset computes the input set of a proposed or decided value from the
// stored batches. It gives the set's submissions to the workers, and its files
// to the transcript.
package inputset

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/intake"
	"petrel.example/petrel/internal/platform/retry"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/internal/service/batchstore"
	"petrel.example/petrel/internal/service/inputrows"
	"petrel.example/petrel/protocol"
)

// A failed build is retried with a delay that doubles between these bounds.
const (
	minRetryDelay = 20 * time.Millisecond
	maxRetryDelay = 2 * time.Second
)

// columnTimeoutPerRow limits how long WriteFiles waits for an OpenList that may never come.
const columnTimeoutPerRow = 3 * time.Microsecond

var (
	// ErrNotBuilt means that the requested input set has no finished build, or was forgotten.
	ErrNotBuilt = errors.New("input set is not built")

	errPreviousRoot = errors.New("the previous round's input IDs do not match its input root")
)

// Config connects a Service to its operator. Every field but CreateFile is required.
type Config struct {
	Records intake.Records
	Bodies  *batchstore.Locator
	// ReadInputIDs returns the input set of a published round.
	ReadInputIDs func(round uint64) ([]protocol.SubmissionID, error)
	// Deliver receives the result of each job, from any goroutine.
	Deliver func(machine.Result)
	// ExportSubmissions puts the synced submissions file of an open list of rowCount rows into directory.
	ExportSubmissions func(ctx context.Context, list inputrows.ListID, rowCount int, directory string) (protocol.ManifestEntry, error)
	// CreateFile creates or replaces a transcript file, which will have size bytes.
	CreateFile func(path string, size int64) (*os.File, error)
}

// Service runs intake.BuildInputSet jobs and keeps their results until Forget.
type Service struct {
	config  Config
	source  *batchSource
	buffers *preallocation
	// distributor is that of the latest layout, or nil.
	distributor  atomic.Pointer[inputrows.Distributor]
	maxRoundSize atomic.Int64 // That of the latest batch.
	ctx          context.Context
	cancel       context.CancelFunc
	workers      sync.WaitGroup
	// buildMutex serializes builds, each of which uses all cores, to bound memory.
	buildMutex sync.Mutex

	mutex          sync.Mutex
	sets           []*inputSet
	publishedRound uint64
}

// New returns a service without input sets.
func New(config Config) *Service {
	if config.CreateFile == nil {
		config.CreateFile = func(path string, _ int64) (*os.File, error) { return os.Create(path) }
	}
	ctx, cancel := context.WithCancel(context.Background())
	s := &Service{config: config, source: newBatchSource(config.Records, config.Bodies), buffers: newPreallocation(), ctx: ctx, cancel: cancel}
	s.workers.Go(func() { s.buffers.growBuffers(ctx) })
	return s
}

// Close cancels the running builds and waits for them.
func (s *Service) Close() {
	s.cancel()
	s.workers.Wait()
}

// Start runs job without blocking. A build is retried until it succeeds or its
// round is forgotten. It ignores the jobs of other services.
func (s *Service) Start(job machine.Job) {
	switch job := job.(type) {
	case intake.IndexBatch:
		s.source.addIDs(roundrecord.NewTip(job.Header), job.IDs)
		s.maxRoundSize.Store(int64(job.MaxRoundSize))
		if distributor := s.distributor.Load(); distributor != nil && len(job.Body) > 0 { // A worker distributes its own.
			distributor.AddBatch(inputrows.Batch{
				Label: job.Header.Label, BodyHash: job.Header.Body, IDs: job.IDs, Body: job.Body, MaxRoundSize: job.MaxRoundSize,
			})
		}
		s.buffers.addRows(job.Header.Count, job.MaxRoundSize)
	case intake.BuildInputSet:
		s.dropFloodedProposals(job)
		s.startJob(job.Round, func() (machine.Result, error) {
			set, err := s.getOrBuildSet(job)
			if err != nil {
				return nil, err
			}
			return set.InputSetBuilt, nil
		})
	case intake.SubtractInputSet:
		s.startJob(job.Round+1, func() (machine.Result, error) {
			set, err := s.getDecidedSet(job.Round, job.Root)
			if err != nil {
				return nil, err
			}
			return job.NewResult(set.ids), nil
		})
	}
}

// dropFloodedProposals keeps malicious leaders from adding one large set for each view. The
// machine follows only its latest job, and repeats an earlier one if that value is decided.
func (s *Service) dropFloodedProposals(job intake.BuildInputSet) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.sets = slices.DeleteFunc(s.sets, func(set *inputSet) bool {
		return set.filter != nil && set.Round == job.Round && set.Digest != job.Digest
	})
}

// startJob repeats run until it succeeds or round is published, and delivers its result.
func (s *Service) startJob(round uint64, run func() (machine.Result, error)) {
	s.workers.Go(func() {
		retry.RunUntilSuccess(s.ctx, minRetryDelay, maxRetryDelay, func() error {
			if s.isPublished(round) {
				return nil
			}
			result, err := run()
			if err == nil {
				s.config.Deliver(result)
			} else if s.ctx.Err() == nil {
				slog.Warn("input set job failed", "round", round, "error", err)
			}
			return err
		})
	})
}

func (s *Service) getOrBuildSet(job intake.BuildInputSet) (*inputSet, error) {
	s.buildMutex.Lock()
	defer s.buildMutex.Unlock()
	if set, err := s.findByDigest(job.Round, job.Digest); err == nil {
		return set, nil
	}
	set, err := s.copyOrBuildSet(job)
	if err != nil {
		return nil, err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.sets = append(s.sets, set)
	return set, nil
}

// copyOrBuildSet reuses the set of another value with the same batches, such as the expected one.
func (s *Service) copyOrBuildSet(job intake.BuildInputSet) (*inputSet, error) {
	// A round whose key is lost has no batches, and can have other previous inputs than an earlier build.
	isEqual := func(set *inputSet) bool { return len(job.Batches) > 0 && slices.Equal(set.batches, job.Batches) }
	if equal, err := s.findSet(job.Round, isEqual); err == nil {
		set := *equal
		set.Digest = job.Digest
		return &set, nil
	}
	previous, err := s.getDecidedSet(job.Round-1, job.PreviousRoot)
	if err != nil {
		return nil, err
	}
	return s.buildInputSet(job, previous)
}

// getDecidedSet returns the input set of round with root. One from the archive has only its ids.
func (s *Service) getDecidedSet(round uint64, root protocol.Hash) (*inputSet, error) {
	if round == 0 || root == roundrecord.EmptyRoot() {
		return &inputSet{}, nil
	}
	if set, err := s.findByRoot(round, root); err == nil {
		return set, nil
	}
	ids, err := s.config.ReadInputIDs(round)
	if err == nil && roundrecord.ComputeIDRoot(ids) != root {
		return nil, errPreviousRoot
	}
	return &inputSet{ids: ids}, err
}

// WriteFiles writes and syncs the batches, inputs, previous inputs and submissions
// files of the built input set of round for the value with digest. It replaces
// existing files. The caller syncs directory.
func (s *Service) WriteFiles(round uint64, digest protocol.Hash, directory string) ([]protocol.ManifestEntry, error) {
	set, err := s.findByDigest(round, digest)
	if err != nil {
		return nil, err
	}
	var list inputrows.ListID
	if set.Count > 0 {
		var release func()
		if list, release, err = s.leaseList(s.ctx, set); err != nil {
			return nil, err
		}
		defer release()
	}
	// The cascade waits for the columns, and nothing for these files until it ends.
	select {
	case <-set.columnsWritten.Done():
	case <-time.After(time.Duration(set.Count) * columnTimeoutPerRow):
	case <-s.ctx.Done():
	}
	create := func(name string, size int64) (*os.File, error) {
		return s.config.CreateFile(filepath.Join(directory, name), size)
	}
	entries, err := set.writeFiles(s.ctx, create, func() (protocol.ManifestEntry, error) {
		if set.Count == 0 {
			return writeFile(s.ctx, create, protocol.SubmissionsFile, 0, func(io.Writer) error { return nil })
		}
		return s.config.ExportSubmissions(s.ctx, list, set.Count, directory)
	})
	if err == nil && set.columnsWritten.Err() != nil {
		s.evictRows(0, set) // The round's later steps reuse this memory.
	}
	return entries, err
}

// Forget records that round is published locally, and drops the input sets of
// earlier rounds. That of round remains for the build of round+1, unless it has a flood.
func (s *Service) Forget(round uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.publishedRound = max(s.publishedRound, round)
	s.sets = slices.DeleteFunc(s.sets, func(set *inputSet) bool { return set.Round < round || set.Round == round && set.filter != nil })
	var published *inputSet
	for _, set := range s.sets {
		if set.Round == round {
			published = set
		}
	}
	s.source.evictLabelsBelow(round)
	s.evictRows(round, published)
}

func (s *Service) isPublished(round uint64) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return round <= s.publishedRound
}

func (s *Service) findByRoot(round uint64, root protocol.Hash) (*inputSet, error) {
	return s.findSet(round, func(set *inputSet) bool { return set.Root == root })
}

func (s *Service) findByDigest(round uint64, digest protocol.Hash) (*inputSet, error) {
	return s.findSet(round, func(set *inputSet) bool { return set.Digest == digest })
}

func (s *Service) findSet(round uint64, isMatch func(*inputSet) bool) (*inputSet, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, set := range s.sets {
		if set.Round == round && isMatch(set) {
			return set, nil
		}
	}
	return nil, fmt.Errorf("round %d: %w", round, ErrNotBuilt)
}
