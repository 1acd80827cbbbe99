package archive

import (
	"errors"
	"math/rand/v2"
	"time"

	"golang.org/x/time/rate"

	"petrel.example/petrel/internal/platform/durable"
	"petrel.example/petrel/internal/platform/retry"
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

// scanner looks for missing and damaged files, and keeps the summary that shortens the next start.
type scanner struct{ archive *Archive }

// scanRounds queues the work that earlier processes left unfinished, and then goes
// on looking for deleted files, so that they do not count as copies.
func (s *scanner) scanRounds() {
	s.scanEarlierRounds(s.archive.config.PublishedRound)
	defer s.storeSummary()
	if s.archive.config.Retention > 0 {
		s.archive.workers.Go(s.archive.pruner.runPruning)
	}
	summaries := rate.Sometimes{Interval: summaryInterval}
	// The random start lets frequent restarts cover all rounds.
	for round := rand.Uint64N(s.archive.config.PublishedRound + 1); retry.Sleep(s.archive.ctx, scanInterval) == nil; {
		s.archive.uploader.updateOfflineRounds()
		summaries.Do(s.storeSummary)
		s.rescanUnreachableRounds()
		latestRound := s.archive.GetLatestRound()
		// A change does not count against scanRoundCount, so a wiped disk or a returned worker is found in one pass.
		for budget, remaining := scanRoundCount, latestRound; budget > 0 && remaining > 0 && s.archive.ctx.Err() == nil; remaining-- {
			round = round%latestRound + 1
			wasUnreachable, wasCopied := s.archive.inventory.isUnreachable(round), !s.archive.storageWriter.copies.hasRound(round)
			isNewLoss := !s.archive.repairer.IsQueued(round) && isDamage(s.inspectRound(round))
			isNewLoss = isNewLoss || wasCopied && s.archive.storageWriter.copies.hasRound(round)
			if !isNewLoss && s.archive.inventory.isUnreachable(round) == wasUnreachable {
				budget--
			}
		}
	}
}

// scanEarlierRounds inspects the rounds up to lastRound, newest first, except for those that the summary vouches for.
func (s *scanner) scanEarlierRounds(lastRound uint64) {
	completeRounds := s.loadCompleteRounds(lastRound)
	for round := lastRound; round > 0 && s.archive.ctx.Err() == nil; round-- {
		if HasRound(completeRounds, round) {
			round = uint64(completeRounds[completeRounds.Find(int64(round))].Start)
		} else {
			if durable.IsLocalFailure(s.inspectRound(round)) {
				s.archive.repairer.QueueRound(round) // The repair logs the cause, and is repeated until the round can be read.
			}
			s.archive.removeLeftoverFiles(s.archive.directory.getRoundDirectory(round))
		}
		s.archive.inventory.setUnscannedRound(round - 1)
	}
}

// rescanUnreachableRounds inspects the unreachable rounds from the newest on, until one still is. The
// periodic scan alone would leave those that a start has met before its workers connected for hours.
func (s *scanner) rescanUnreachableRounds() {
	for s.archive.ctx.Err() == nil {
		round := s.archive.inventory.getLastUnreachableRound()
		if round == 0 {
			return
		}
		s.inspectRound(round)
		if s.archive.inventory.isUnreachable(round) {
			return
		}
	}
}

// scrubRounds has one round after another hashed, until the archive is closed.
func (s *scanner) scrubRounds() {
	// The random start lets frequent restarts cover all rounds.
	round := rand.Uint64N(s.archive.config.PublishedRound + 1)
	for retry.Sleep(s.archive.ctx, scrubInterval) == nil {
		// A loss takes no turn, so an emptied bucket is found in one pass.
		for latestRound, count := s.archive.GetLatestRound(), uint64(0); count < latestRound; count++ {
			round = round%latestRound + 1
			if isLost := s.scrubRound(round, rand.N(objectScrubPeriod) == 0); !isLost {
				break
			}
		}
	}
}

func (s *scanner) scrubRound(round uint64, mayReadObjects bool) (isLost bool) {
	stored, err := s.archive.records.readRecord(round)
	if err != nil || s.archive.findBucket(stored) == nil || mayReadObjects {
		s.archive.repairer.QueueRound(round)
		return false
	}
	err = s.archive.checkUploadedRound(s.archive.findBucket(stored), stored)
	s.archive.logFailure("cannot find a round in the bucket", round, err)
	return errors.Is(s.archive.handleReadError(round, err), ErrUnavailable)
}

// inspectRound returns nil if a published round has the files that its age calls for,
// and requests a repair if it does not. It reads no transcript file.
func (s *scanner) inspectRound(round uint64) error {
	stored, err := s.archive.readPublishedRecord(round)
	if err != nil {
		return err
	}
	externalNames, externalBytes, err := s.archive.directory.listExternalFiles(round, stored.Files)
	needsUpload := true
	if s.archive.findBucket(stored) != nil {
		needsUpload = len(externalNames) < len(stored.Files) || stored.HasUnusedObjects
		externalNames, externalBytes = nil, 0
	}
	if stored.hasFile(protocol.ManifestFile) {
		s.archive.growth.addRound(stored, externalBytes)
	}
	if !s.archive.isComplete(stored) {
		return s.archive.requestRepair(round)
	} else if err != nil {
		return s.archive.handleReadError(round, err)
	}
	presence, err := s.archive.config.Storage.CheckPresence(round, externalNames)
	if presence.HasOthers {
		s.archive.storageWriter.removeUnusedStorage(round)
	}
	if presence.NeedsCopies {
		s.archive.storageWriter.copies.addRound(round)
	}
	if needsUpload && err == nil {
		s.archive.uploader.queueUpload(round)
	}
	s.archive.inventory.setUnreachable(round, errors.Is(err, ErrUnreachable))
	return s.archive.handleReadError(round, err)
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
