package archive

import (
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"time"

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

// countRetainedRounds converts the retention to rounds. Expiry follows the
// published rounds and not the clock, so that a clock jump deletes nothing.
func (a *Archive) countRetainedRounds() uint64 {
	if a.config.Retention == 0 {
		return math.MaxUint64
	}
	return uint64((a.config.Retention-1)/a.config.Network.RoundDuration) + 1
}

func (a *Archive) getFirstRetainedRound() uint64 {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.firstRetainedRound
}

// isExpired reports whether the archive has given up the transcript of a published round.
// Only pruneRound may give up one that is still on disk, so such a round is retained again.
func (a *Archive) isExpired(round uint64) bool {
	if round >= a.getFirstRetainedRound() {
		return false
	}
	defer a.lockRecord(round).Unlock()
	isStored, err := a.hasTranscriptFiles(round)
	if isStored {
		a.mutex.Lock()
		defer a.mutex.Unlock()
		a.firstRetainedRound, a.contents = min(a.firstRetainedRound, round), nil
	}
	return !isStored && err == nil
}

// hasTranscriptFiles relies on the record of round, which may have been lost, only for files in the bucket.
func (a *Archive) hasTranscriptFiles(round uint64) (bool, error) {
	for _, name := range []string{protocol.ManifestFile, protocol.RecordsFile} {
		if _, err := os.Stat(a.getFilePath(round, name)); !errors.Is(err, fs.ErrNotExist) {
			return err == nil, err
		}
	}
	if a.bucket.Load() == nil {
		return false, nil
	}
	stored, err := a.readRecord(round)
	if isDamage(err) {
		return false, nil
	}
	return err == nil && a.findBucket(stored) != nil && stored.hasFile(protocol.ManifestFile), err
}

// runPruning prunes rounds in ascending order until the archive is closed. All rounds must have been scanned.
func (a *Archive) runPruning() {
	defer a.storeWatermark()
	var warnedAt time.Time
	for succeededAt, delay := time.Now(), time.Duration(0); a.sleep(delay); {
		round := a.getFirstRetainedRound()
		isPruned, err := a.pruneRound(round)
		if delay = pruneInterval; isPruned {
			delay = 0
		} else {
			_ = a.storeWatermark() // The next pass repeats it. One that lags only makes a start check more rounds.
		}
		if err == nil {
			succeededAt = time.Now()
		} else if a.config.CheckMirror != nil {
			delay = mirrorRetryInterval
		}
		isBlocked := time.Since(succeededAt) >= pruneTimeout
		a.mutex.Lock()
		a.isPruningBlocked = isBlocked
		a.mutex.Unlock()
		if isBlocked && time.Since(warnedAt) >= pruneWarningInterval {
			warnedAt = time.Now()
			a.logFailure("pruning has stopped at a transcript that is past retention", round, err)
		}
	}
}

// isLeftToPruning reports whether pruneRound may give up the missing transcript of round. Once
// fetched, it would stop pruning while the mirror lacks it, and every later one would be fetched too.
func (a *Archive) isLeftToPruning(round uint64) bool {
	if a.config.CheckMirror == nil || a.config.Retention == 0 {
		return false
	}
	mayHavePermanentHolder := func(held uint64) bool { return !a.repairer.IsSurveyed(round) || a.repairer.HasPermanentHolder(held) }
	// During a catch-up, only the peers have expiryRound. The clock bounds what they can claim.
	expiryRound := round + a.countRetainedRounds()
	isPastRetention := expiryRound <= a.GetLatestRound() || expiryRound < a.config.Network.OpenRound(time.Now()) && mayHavePermanentHolder(expiryRound)
	if !isPastRetention || !mayHavePermanentHolder(round) {
		return false
	}
	isStored, err := a.hasTranscriptFiles(a.getFirstRetainedRound())
	return !isStored && err == nil
}

// pruneRound gives up the first retained round if it is past retention and has a copy elsewhere.
func (a *Archive) pruneRound(round uint64) (isPruned bool, err error) {
	if round >= a.GetLatestRound() || a.config.IsForked() || !a.hasNetworkPublished(round+a.countRetainedRounds()) {
		return false, nil
	}
	isStored, err := a.hasTranscriptFiles(round)
	if err != nil {
		return false, err
	}
	if isStored {
		if stored, err := a.readPublishedRecord(round); err != nil || !a.hasNetworkPublished(a.getExpiryRound(stored)) {
			return false, err
		}
	}
	// A transcript that only pruning peers have is fetched, or their disk replacements would lose it.
	// One that a peer keeps for good is not, even if the mirror lacks it: that could be the whole history.
	if isStored || a.repairer.MayPeersHold(round) && !a.repairer.HasPermanentHolder(round) {
		if err := a.checkPermanentCopy(round); err != nil {
			return false, err
		}
	}
	if !isStored {
		a.advanceRetention(round)
		a.repairer.QueueRound(round)
		return true, nil
	}
	err = a.pruneTranscript(round)
	return err == nil, err
}

// hasNetworkPublished reports whether round is published here. An archive that has stopped
// publishing, as on a full disk, also accepts a certified header from a peer.
func (a *Archive) hasNetworkPublished(round uint64) bool {
	latestRound, now := a.GetLatestRound(), time.Now()
	if round <= latestRound {
		return true
	}
	hasStopped := a.config.IsPruningOnly || now.After(a.config.Network.Cutoff(latestRound+2))
	if !hasStopped || now.Before(a.config.Network.Cutoff(round)) {
		return false
	}
	_, err := a.repairer.FetchHeader(round)
	return err == nil
}

// getExpiryRound returns the first round whose cutoff is a whole retention after the publication of
// stored. It returns 0 if PublishedAt is that of a catch-up, or of a clock that was ahead.
func (a *Archive) getExpiryRound(stored *record) uint64 {
	if !stored.IsEndorsed || stored.Round.PublishedAt.After(time.Now()) {
		return 0
	}
	return a.config.Network.OpenRound(stored.Round.PublishedAt.Add(a.config.Retention))
}

// checkPermanentCopy returns nil if the transcript of round is safe from the pruning of all operators.
func (a *Archive) checkPermanentCopy(round uint64) error {
	switch {
	case a.config.ShouldPruneLastCopy:
		return nil
	case a.config.CheckMirror != nil:
		return a.config.CheckMirror(a.ctx, round)
	case !a.repairer.HasPermanentHolder(round):
		return errLastCopy
	}
	return nil
}

func (a *Archive) advanceRetention(prunedRound uint64) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	delete(a.prunableBytes, prunedRound)
	if a.firstRetainedRound == prunedRound {
		a.firstRetainedRound, a.contents = prunedRound+1, nil
	}
}

// pruneTranscript deletes all files of round but its lists. The record changes
// last, so the next start repeats a pruning that was interrupted.
func (a *Archive) pruneTranscript(round uint64) error {
	defer a.queueUpload(round)
	defer a.removeUnusedStorage(round)
	return a.updateRecord(round, func(stored *record) error {
		if !stored.hasLists() {
			return fmt.Errorf("the lists of round %d: %w", round, ErrUnavailable)
		}
		a.advanceRetention(round)
		stored.keepOnlyLists()
		stored.HasUnusedObjects = stored.Bucket != ""
		return a.removeUnlistedFiles(stored)
	})
}
