package archive

import (
	"errors"
	"math/rand/v2"
	"time"

	"golang.org/x/time/rate"

	"petrel.example/petrel/internal/platform/durable"
	"petrel.example/petrel/protocol"
)

const (
	// In each scanInterval, scanRoundCount rounds are checked for deleted files. That
	// covers a year of ten-minute rounds in an hour.
	scanInterval   = time.Second
	scanRoundCount = 16
	// scrubInterval is the time between two rounds' checks for damage that no reader has met.
	scrubInterval = time.Minute
	// objectScrubPeriod is the mean number of scrubs of which one reads a round in the bucket. The others only list
	// it, because a provider charges for each byte read, and checks its own disks.
	objectScrubPeriod = 60
)

// scanRounds queues the work that earlier processes left unfinished, and then goes
// on looking for deleted files, so that they do not count as copies.
func (a *Archive) scanRounds() {
	a.scanEarlierRounds(a.config.PublishedRound)
	defer a.storeSummary()
	if a.config.Retention > 0 {
		a.workers.Go(a.runPruning)
	}
	summaries := rate.Sometimes{Interval: summaryInterval}
	// The random start lets frequent restarts cover all rounds.
	for round := rand.Uint64N(a.config.PublishedRound + 1); a.sleep(scanInterval); {
		a.updateOfflineRounds()
		summaries.Do(a.storeSummary)
		a.rescanUnreachableRounds()
		latestRound := a.GetLatestRound()
		// A change does not count against scanRoundCount, so a wiped disk or a returned worker is found in one pass.
		for budget, remaining := scanRoundCount, latestRound; budget > 0 && remaining > 0 && a.ctx.Err() == nil; remaining-- {
			round = round%latestRound + 1
			wasUnreachable, wasCopied := a.isUnreachable(round), !a.copies.hasRound(round)
			isNewLoss := !a.repairer.IsQueued(round) && isDamage(a.inspectRound(round))
			isNewLoss = isNewLoss || wasCopied && a.copies.hasRound(round)
			if !isNewLoss && a.isUnreachable(round) == wasUnreachable {
				budget--
			}
		}
	}
}

// scanEarlierRounds inspects the rounds up to lastRound, newest first, except for those that the summary vouches for.
func (a *Archive) scanEarlierRounds(lastRound uint64) {
	completeRounds := a.loadCompleteRounds(lastRound)
	for round := lastRound; round > 0 && a.ctx.Err() == nil; round-- {
		if HasRound(completeRounds, round) {
			round = uint64(completeRounds[completeRounds.Find(int64(round))].Start)
		} else {
			if durable.IsLocalFailure(a.inspectRound(round)) {
				a.repairer.QueueRound(round) // The repair logs the cause, and is repeated until the round can be read.
			}
			a.removeLeftoverFiles(a.getRoundDirectory(round))
		}
		a.mutex.Lock()
		a.unscannedRound, a.contents = round-1, nil
		a.mutex.Unlock()
	}
}

// rescanUnreachableRounds inspects the unreachable rounds from the newest on, until one still is. The
// periodic scan alone would leave those that a start has met before its workers connected for hours.
func (a *Archive) rescanUnreachableRounds() {
	for a.ctx.Err() == nil {
		a.mutex.Lock()
		round := getLastRound(a.unreachableRounds)
		a.mutex.Unlock()
		if round == 0 {
			return
		}
		a.inspectRound(round)
		if a.isUnreachable(round) {
			return
		}
	}
}

// scrubRounds has one round after another hashed, until the archive is closed.
func (a *Archive) scrubRounds() {
	// The random start lets frequent restarts cover all rounds.
	round := rand.Uint64N(a.config.PublishedRound + 1)
	for a.sleep(scrubInterval) {
		// A loss takes no turn, so an emptied bucket is found in one pass.
		for latestRound, count := a.GetLatestRound(), uint64(0); count < latestRound; count++ {
			round = round%latestRound + 1
			if isLost := a.scrubRound(round, rand.N(objectScrubPeriod) == 0); !isLost {
				break
			}
		}
	}
}

func (a *Archive) scrubRound(round uint64, mayReadObjects bool) (isLost bool) {
	stored, err := a.readRecord(round)
	if err != nil || a.findBucket(stored) == nil || mayReadObjects {
		a.repairer.QueueRound(round)
		return false
	}
	err = a.checkUploadedRound(a.findBucket(stored), stored)
	a.logFailure("cannot find a round in the bucket", round, err)
	return errors.Is(a.handleReadError(round, err), ErrUnavailable)
}

// inspectRound returns nil if a published round has the files that its age calls for,
// and requests a repair if it does not. It reads no transcript file.
func (a *Archive) inspectRound(round uint64) error {
	stored, err := a.readPublishedRecord(round)
	if err != nil {
		return err
	}
	externalNames, externalBytes, err := a.listExternalFiles(round, stored.Files)
	needsUpload := true
	if a.findBucket(stored) != nil {
		needsUpload = len(externalNames) < len(stored.Files) || stored.HasUnusedObjects
		externalNames, externalBytes = nil, 0
	}
	if stored.hasFile(protocol.ManifestFile) {
		a.recordGrowth(stored, externalBytes)
	}
	if !a.isComplete(stored) {
		return a.requestRepair(round)
	} else if err != nil {
		return a.handleReadError(round, err)
	}
	presence, err := a.config.Storage.CheckPresence(round, externalNames)
	if presence.HasOthers {
		a.removeUnusedStorage(round)
	}
	if presence.NeedsCopies {
		a.copies.addRound(round)
	}
	if needsUpload && err == nil {
		a.queueUpload(round)
	}
	a.setFlag(&a.unreachableRounds, round, errors.Is(err, ErrUnreachable))
	return a.handleReadError(round, err)
}

// isComplete reports whether stored lists the files that its age calls for.
func (a *Archive) isComplete(stored *record) bool {
	return stored.hasFile(protocol.ManifestFile) != a.isExpired(stored.Round.Round) && stored.hasLists()
}

func (a *Archive) removeLeftoverFiles(directory string) {
	if err := durable.RemoveLeftoverFiles(directory); err != nil {
		a.config.Logger.Warn("cannot remove the temporary files of an earlier process", "error", err)
	}
}
