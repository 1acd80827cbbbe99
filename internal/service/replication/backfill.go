package replication

import (
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"petrel.example/petrel/internal/platform/parallel"
	"petrel.example/petrel/internal/service/archive"
	"petrel.example/petrel/protocol"
	"petrel.example/petrel/verify"
)

const (
	busyPollInterval = 20 * time.Millisecond
	// backfillReserveFactor is how many times a transcript must fit into the free
	// space, so that backfill leaves room for new rounds.
	backfillReserveFactor = 4
	// maxOpenFiles bounds the descriptors of the download of one transcript.
	maxOpenFiles = 8
)

var errNoSpace = errors.New("no room for backfill")

// backfillLimits holds what the concurrent downloads of transcripts share.
type backfillLimits struct {
	pendingBytes atomic.Int64 // The size of the transcripts that are being downloaded.
	// verifyMutex serializes verifications, each of which uses several cores, to bound memory.
	verifyMutex sync.Mutex
	idleMutex   sync.Mutex
	busySince   time.Time
}

// WaitUntilIdle implements archive.Repairer. It waits for the rounds in progress. If they leave no gap for a
// whole round duration, it returns at once until there is one.
func (f *fetcher) WaitUntilIdle() {
	limits := &f.backfill
	limits.idleMutex.Lock()
	defer limits.idleMutex.Unlock()
	for f.config.IsBusy() {
		if limits.busySince.IsZero() {
			limits.busySince = time.Now()
		}
		if f.ctx.Err() != nil || time.Since(limits.busySince) > f.config.Network.RoundDuration {
			return
		}
		limits.idleMutex.Unlock()
		time.Sleep(busyPollInterval)
		limits.idleMutex.Lock()
	}
	limits.busySince = time.Time{}
}

// newVerificationContext gives a verification all cores at a low priority, and only one during a round.
func (f *fetcher) newVerificationContext() context.Context {
	return parallel.WithWorkerLimit(parallel.WithNiceness(f.ctx, f.config.Niceness), func() int {
		if f.config.IsBusy() {
			return 1
		}
		return math.MaxInt
	})
}

func (s *Service) repairTranscript(round uint64) error {
	s.WaitUntilIdle()
	err := s.config.Archive.RepairTranscript(s.ctx, round, s.adoptTranscript)
	if err == nil {
		s.removeInterrupted(round)
	}
	if !s.transcriptQueue.hasFailed(round) && !s.config.Archive.HasLists(round) {
		s.listQueue.addRound(round) // They were left to the transcript.
	}
	return err
}

// adoptTranscript downloads the transcript of one peer after another, until the archive accepts one.
func (s *Service) adoptTranscript(header protocol.Header) error {
	startTime := time.Now()
	assigned := s.assignWorker(header)
	defer func() { assigned.release() }()
	err := s.fetchIntoStaging(stagingKey{round: header.Round}, func(peer source, target *staging) error {
		attemptStart := time.Now()
		fetched, err := s.fetchWithWorker(assigned.worker, peer, header.InputCount)
		if errors.Is(err, errWorkerFailed) && assigned.layout != nil && assigned.layout.Context.Err() != nil {
			assigned.release()
			assigned = s.assignWorker(header)
			attemptStart = time.Now()
			fetched, err = s.fetchWithWorker(assigned.worker, peer, header.InputCount)
		}
		if errors.Is(err, errWorkerFailed) {
			attemptStart = time.Now()
			fetched, err = s.fetchWithCoordinator(peer, header.InputCount, target)
		}
		if err == nil {
			size, downloadEnd := protocol.Manifest{Files: fetched.Transcript.Files}.SumFileSizes(), attemptStart.Add(fetched.DownloadTime)
			s.meter.addTranscript(size, startTime, downloadEnd)
			s.config.Logger.Info("verified a peer's transcript", "round", header.Round, "peer", peer.peer, "bytes", size,
				"download_seconds", countSeconds(startTime, downloadEnd), "seconds", countSeconds(startTime, time.Now()))
		}
		return err
	})
	if err != nil {
		return fmt.Errorf("fetch the transcript: %w", err)
	}
	return nil
}

func (s *Service) fetchWithCoordinator(peer source, inputCount int, target *staging) (fetchedTranscript, error) {
	fetched, err := peer.fetchTranscript(inputCount, target, func(entry protocol.ManifestEntry) bool {
		return s.config.Archive.CopyFile(peer.round, entry, target.directory) == nil
	})
	if err != nil {
		return fetched, err
	}
	return fetched, s.config.Archive.InstallTranscript(peer.round, fetched.Transcript, target.directory)
}

// CheckFreeSpace implements archive.Repairer.
func (s *Service) CheckFreeSpace(size int64) error {
	return s.checkSpace(size, s.backfill.pendingBytes.Load()+size)
}

// checkSpace returns nil if a transcript of size bytes may be downloaded. pendingBytes includes it.
func (f *fetcher) checkSpace(size, pendingBytes int64) error {
	requiredBytes := pendingBytes + (backfillReserveFactor-1)*size
	freeBytes, err := f.config.GetFreeBytes()
	if err == nil && freeBytes < uint64(requiredBytes) {
		err = fmt.Errorf("%w: %d bytes are free, expected %d for a transcript of %d",
			errNoSpace, freeBytes, requiredBytes, size)
	}
	return err
}

// fetchedTranscript is a transcript that one machine has downloaded and verified.
type fetchedTranscript struct {
	Transcript   archive.VerifiedTranscript
	DownloadTime time.Duration // Until all files were synced, and matched their hashes.
}

// fetchTranscript downloads into target the files for which copyLocalFile returns false, and verifies all.
func (s source) fetchTranscript(
	inputCount int, target *staging, copyLocalFile func(protocol.ManifestEntry) bool,
) (fetchedTranscript, error) {
	startTime := time.Now()
	if err := s.downloadTranscript(inputCount, target, copyLocalFile); err != nil {
		return fetchedTranscript{}, err
	}
	downloadTime := time.Since(startTime)
	s.WaitUntilIdle()
	s.backfill.verifyMutex.Lock()
	defer s.backfill.verifyMutex.Unlock()
	report, err := verify.Transcript(s.newVerificationContext(), s.config.Network, os.DirFS(target.directory))
	if err != nil {
		return fetchedTranscript{}, err
	} else if report.Header.Round != s.round {
		return fetchedTranscript{}, fmt.Errorf("the transcript is of round %d, expected %d", report.Header.Round, s.round)
	}
	return fetchedTranscript{archive.NewVerifiedTranscript(report), downloadTime}, nil
}

func (s source) downloadTranscript(
	inputCount int, target *staging, copyLocalFile func(protocol.ManifestEntry) bool,
) error {
	text, err := s.readFile(protocol.ManifestFile, protocol.MaxManifestSize)
	if err != nil {
		return err
	}
	manifest, err := protocol.ParseManifest(s.config.Network, text)
	if err != nil {
		return err
	}
	if err := manifest.CheckSize(inputCount, s.config.Network.ForRound(s.round).OperatorCount()); err != nil {
		return err
	}
	if err := target.removeUnlistedFiles(manifest); err != nil {
		return err
	}
	size := manifest.SumFileSizes()
	defer s.backfill.pendingBytes.Add(-size)
	if err := s.checkSpace(size, s.backfill.pendingBytes.Add(size)); err != nil {
		return err
	}
	downloads, ctx := errgroup.WithContext(s.ctx)
	downloads.SetLimit(maxOpenFiles)
	for _, entry := range manifest.Files {
		file := target.openFile(entry)
		downloads.Go(func() error {
			if copyLocalFile(entry) {
				file.parts.DiscardPieces()
				return nil
			}
			return download{s, s.transcriptWindow, s.WaitUntilIdle, nil}.
				completeFile(ctx, file, func(path string) error { return archive.CheckFile(path, entry) })
		})
	}
	if err := downloads.Wait(); err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(target.directory, protocol.ManifestFile), text, 0o666)
}
