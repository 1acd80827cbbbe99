package archive

import (
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"petrel.example/petrel/internal/platform/durable"
	"petrel.example/petrel/internal/platform/parallel"
	"petrel.example/petrel/protocol"
	"petrel.example/petrel/verify"
)

const (
	busyPollInterval = 20 * time.Millisecond
	// backfillReserveFactor is how many times a transcript must fit into the free
	// space, so that backfill leaves room for new rounds.
	backfillReserveFactor = 4
	// maxBackfillBytes bounds the files in transfer, which still use the link when a
	// round starts. One larger file is transferred alone.
	maxBackfillBytes = 64 << 20
	maxBackfillFiles = 16
	// backfillNiceness puts verification behind all work of a round.
	backfillNiceness = 19
)

// backfillLimits holds what the concurrent downloads of transcripts share.
type backfillLimits struct {
	transfers    *semaphore.Weighted
	pendingBytes atomic.Int64 // The size of the transcripts that are being downloaded.
	// verifyMutex serializes verifications, each of which uses all cores, to bound memory.
	verifyMutex sync.Mutex
	idleMutex   sync.Mutex
	busySince   time.Time
}

// waitUntilIdle waits for the rounds in progress. If they leave no gap for a
// whole round duration, it returns at once until there is one.
func (a *Archive) waitUntilIdle() {
	limits := &a.backfill
	limits.idleMutex.Lock()
	defer limits.idleMutex.Unlock()
	for a.config.IsBusy() {
		if limits.busySince.IsZero() {
			limits.busySince = time.Now()
		}
		if a.ctx.Err() != nil || time.Since(limits.busySince) > a.config.Network.RoundDuration {
			return
		}
		limits.idleMutex.Unlock()
		a.sleep(busyPollInterval)
		limits.idleMutex.Lock()
	}
	limits.busySince = time.Time{}
}

// adoptTranscript downloads the transcript of one peer, verifies every proof in
// it, and installs it under this operator's manifest.
func (a *Archive) adoptTranscript(s source, stored *record) error {
	directory, err := a.makeIncomingDirectory()
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	if err := a.downloadTranscript(s, stored.Round.InputCount, directory); err != nil {
		return err
	}
	a.waitUntilIdle()
	a.backfill.verifyMutex.Lock()
	report, err := verify.Transcript(parallel.WithNiceness(a.ctx, backfillNiceness), a.config.Network, os.DirFS(directory))
	a.backfill.verifyMutex.Unlock()
	if err != nil {
		return err
	}
	if err := checkSameHeader(stored, report.Header.Header); err != nil {
		return err
	}
	return a.updateRecord(s.round, func(r *record) error {
		r.Files, r.TranscriptVersion, r.Round.Shufflers = report.Manifest.Files, report.Manifest.Version, report.Shufflers
		for _, entry := range r.Files {
			if err := os.Rename(filepath.Join(directory, entry.Name), a.getFilePath(s.round, entry.Name)); err != nil {
				return err
			}
		}
		if err := a.removeUnlistedFiles(r); err != nil {
			return err
		}
		a.config.Logger.Info("verified a peer's transcript", "round", s.round, "peer", s.peer)
		return a.addManifest(r)
	})
}

func (a *Archive) downloadTranscript(s source, inputCount int, directory string) error {
	text, err := s.readFile(protocol.ManifestFile, protocol.MaxManifestSize)
	if err != nil {
		return err
	}
	manifest, err := protocol.ParseManifest(a.config.Network, text)
	if err != nil {
		return err
	}
	if err := manifest.CheckSize(inputCount, a.config.Network.OperatorCount()); err != nil {
		return err
	}
	size := manifest.SumFileSizes()
	requiredBytes := a.backfill.pendingBytes.Add(size) + (backfillReserveFactor-1)*size
	defer a.backfill.pendingBytes.Add(-size)
	if freeBytes, err := a.config.GetFreeBytes(); err != nil {
		return err
	} else if freeBytes < uint64(requiredBytes) {
		return fmt.Errorf("%d bytes are free for backfill, expected %d for a transcript of %d", freeBytes, requiredBytes, size)
	}
	downloads, ctx := errgroup.WithContext(a.ctx)
	for _, entry := range manifest.Files {
		weight := min(max(entry.Size, maxBackfillBytes/maxBackfillFiles), maxBackfillBytes)
		if a.backfill.transfers.Acquire(ctx, weight) != nil {
			break // Wait returns the cause, or else the verification does.
		}
		downloads.Go(func() error {
			defer a.backfill.transfers.Release(weight)
			a.waitUntilIdle()
			localPath, path := a.getFilePath(s.round, entry.Name), filepath.Join(directory, entry.Name)
			if _, err := checkFile(localPath, entry); err == nil {
				return durable.LinkOrCopy(localPath, path)
			}
			return s.downloadFile(entry, path)
		})
	}
	if err := downloads.Wait(); err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(directory, protocol.ManifestFile), text, fileMode)
}
