package archive

import (
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"sync/atomic"
	"time"

	"petrel.example/petrel/internal/platform/retry"
	"petrel.example/petrel/protocol"
)

const (
	pruneInterval = time.Second
	// mirrorRetryInterval replaces pruneInterval while the mirror lacks a round.
	mirrorRetryInterval = 10 * time.Second
	// Pruning counts as blocked once it has failed for pruneTimeout. The warning is repeated every pruneWarningInterval.
	pruneTimeout         = 30 * time.Second
	pruneWarningInterval = time.Hour
)

var errLastCopy = errors.New("no peer without retention has the transcript; set mirror or prune_last_copy in config.toml")

var errPastRetention = errors.New("the transcript is past retention, and a peer without retention may have it")

// pruner deletes the transcripts that are past retention.
type pruner struct {
	archive   *Archive
	isBlocked atomic.Bool // For pruneTimeout.
}

// countRetainedRounds converts the retention to rounds. Expiry follows the
// published rounds and not the clock, so that a clock jump deletes nothing.
func (a *Archive) countRetainedRounds() uint64 {
	if a.config.Retention == 0 {
		return math.MaxUint64
	}
	return uint64((a.config.Retention-1)/a.config.Network.RoundDuration) + 1
}

// isExpired reports whether the archive has given up the transcript of a published round.
// Only pruneRound may give up one that is still on disk, so such a round is retained again.
func (a *Archive) isExpired(round uint64) bool {
	if round >= a.inventory.getFirstRetainedRound() {
		return false
	}
	defer a.records.lockRecord(round).Unlock()
	isStored, err := a.hasTranscriptFiles(round)
	if isStored {
		a.inventory.retainRound(round)
	}
	return !isStored && err == nil
}

// hasTranscriptFiles relies on the record of round, which may have been lost, only for files in the bucket.
func (a *Archive) hasTranscriptFiles(round uint64) (bool, error) {
	for _, name := range []string{protocol.ManifestFile, protocol.RecordsFile} {
		if _, err := os.Stat(a.directory.getFilePath(round, name)); !errors.Is(err, fs.ErrNotExist) {
			return err == nil, err
		}
	}
	if a.bucket.Load() == nil {
		return false, nil
	}
	stored, err := a.records.readRecord(round)
	if isDamage(err) {
		return false, nil
	}
	return err == nil && a.findBucket(stored) != nil && stored.hasFile(protocol.ManifestFile), err
}

// runPruning prunes rounds in ascending order until the archive is closed. All rounds must have been scanned.
func (p *pruner) runPruning() {
	defer p.storeWatermark()
	var warnedAt time.Time
	for succeededAt, delay := time.Now(), time.Duration(0); retry.Sleep(p.archive.ctx, delay) == nil; {
		round := p.archive.inventory.getFirstRetainedRound()
		isPruned, err := p.pruneRound(round)
		if delay = pruneInterval; isPruned {
			delay = 0
		} else {
			_ = p.storeWatermark() // The next pass repeats it. One that lags only makes a start check more rounds.
		}
		if err == nil {
			succeededAt = time.Now()
		} else if p.archive.config.CheckMirror != nil {
			delay = mirrorRetryInterval
		}
		isBlocked := time.Since(succeededAt) >= pruneTimeout
		p.isBlocked.Store(isBlocked)
		if isBlocked && time.Since(warnedAt) >= pruneWarningInterval {
			warnedAt = time.Now()
			p.archive.logFailure("pruning has stopped at a transcript that is past retention", round, err)
		}
	}
}

// isLeftToPruning reports whether pruneRound may give up the missing transcript of round. Once
// fetched, it would stop pruning while the mirror lacks it, and every later one would be fetched too.
func (p *pruner) isLeftToPruning(round uint64) bool {
	if p.archive.config.CheckMirror == nil || p.archive.config.Retention == 0 {
		return false
	}
	mayHavePermanentHolder := func(held uint64) bool {
		return !p.archive.repairer.IsSurveyed(round) || p.archive.repairer.HasPermanentHolder(held)
	}
	// During a catch-up, only the peers have expiryRound. The clock bounds what they can claim.
	expiryRound := round + p.archive.countRetainedRounds()
	isPastRetention := expiryRound <= p.archive.GetLatestRound() || expiryRound < p.archive.config.Network.OpenRound(time.Now()) && mayHavePermanentHolder(expiryRound)
	if !isPastRetention || !mayHavePermanentHolder(round) {
		return false
	}
	isStored, err := p.archive.hasTranscriptFiles(p.archive.inventory.getFirstRetainedRound())
	return !isStored && err == nil
}

// pruneRound gives up the first retained round if it is past retention and has a copy elsewhere.
func (p *pruner) pruneRound(round uint64) (isPruned bool, err error) {
	if round >= p.archive.GetLatestRound() || p.archive.config.IsForked() || !p.hasNetworkPublished(round+p.archive.countRetainedRounds()) {
		return false, nil
	}
	isStored, err := p.archive.hasTranscriptFiles(round)
	if err != nil {
		return false, err
	}
	if isStored {
		if stored, err := p.archive.readPublishedRecord(round); err != nil || !p.hasNetworkPublished(p.getExpiryRound(stored)) {
			return false, err
		}
	}
	// A transcript that only pruning peers have is fetched, or their disk replacements would lose it.
	// One that a peer keeps for good is not, even if the mirror lacks it: that could be the whole history.
	if isStored || p.archive.repairer.MayPeersHold(round) && !p.archive.repairer.HasPermanentHolder(round) {
		if err := p.checkPermanentCopy(round); err != nil {
			return false, err
		}
	}
	if !isStored {
		p.advanceRetention(round)
		p.archive.repairer.QueueRound(round)
		return true, nil
	}
	err = p.pruneTranscript(round)
	return err == nil, err
}

// hasNetworkPublished reports whether round is published here. An archive that has stopped
// publishing, as on a full disk, also accepts a certified header from a peer.
func (p *pruner) hasNetworkPublished(round uint64) bool {
	latestRound, now := p.archive.GetLatestRound(), time.Now()
	if round <= latestRound {
		return true
	}
	hasStopped := p.archive.config.IsPruningOnly || now.After(p.archive.config.Network.Cutoff(latestRound+2))
	if !hasStopped || now.Before(p.archive.config.Network.Cutoff(round)) {
		return false
	}
	_, err := p.archive.repairer.FetchHeader(round)
	return err == nil
}

// getExpiryRound returns the first round whose cutoff is a whole retention after the publication of
// stored. It returns 0 if PublishedAt is that of a catch-up, or of a clock that was ahead.
func (p *pruner) getExpiryRound(stored *record) uint64 {
	if !stored.IsEndorsed || stored.Round.PublishedAt.After(time.Now()) {
		return 0
	}
	return p.archive.config.Network.OpenRound(stored.Round.PublishedAt.Add(p.archive.config.Retention))
}

// checkPermanentCopy returns nil if the transcript of round is safe from the pruning of all operators.
func (p *pruner) checkPermanentCopy(round uint64) error {
	switch {
	case p.archive.config.ShouldPruneLastCopy:
		return nil
	case p.archive.config.CheckMirror != nil:
		return p.archive.config.CheckMirror(p.archive.ctx, round)
	case !p.archive.repairer.HasPermanentHolder(round):
		return errLastCopy
	}
	return nil
}

func (p *pruner) advanceRetention(prunedRound uint64) {
	p.archive.growth.removeRound(prunedRound)
	p.archive.inventory.releaseRound(prunedRound)
}

// pruneTranscript deletes all files of round but its lists. The record changes
// last, so the next start repeats a pruning that was interrupted.
func (p *pruner) pruneTranscript(round uint64) error {
	defer p.archive.uploader.queueUpload(round)
	defer p.archive.storageWriter.removeUnusedStorage(round)
	return p.archive.records.updateRecord(round, func(stored *record) error {
		if !stored.hasLists() {
			return fmt.Errorf("the lists of round %d: %w", round, ErrUnavailable)
		}
		p.advanceRetention(round)
		stored.keepOnlyLists()
		stored.HasUnusedObjects = stored.Bucket != ""
		return p.archive.directory.removeUnlistedFiles(stored)
	})
}
