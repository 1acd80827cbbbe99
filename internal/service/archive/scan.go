package archive

import (
	"errors"
	"math/rand/v2"
	"time"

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
)

// scanRounds queues the work that earlier processes left unfinished, and then goes
// on looking for deleted files, so that they do not count as copies.
func (a *Archive) scanRounds() {
	for round := a.config.PublishedRound; round > 0 && a.ctx.Err() == nil; round-- {
		if durable.IsLocalFailure(a.inspectRound(round)) {
			a.repairer.QueueRound(round) // The repair logs the cause, and is repeated until the round can be read.
		}
		a.removeLeftoverFiles(a.getRoundDirectory(round))
		a.mutex.Lock()
		a.unscannedRound, a.contents = round-1, nil
		a.mutex.Unlock()
	}
	if a.config.Retention > 0 {
		a.workers.Go(a.runPruning)
	}
	for round := uint64(0); a.sleep(scanInterval); {
		latestRound := a.GetLatestRound()
		// A change does not count against scanRoundCount, so a wiped disk or a returned worker is found in one pass.
		for budget, remaining := scanRoundCount, latestRound; budget > 0 && remaining > 0 && a.ctx.Err() == nil; remaining-- {
			round = round%latestRound + 1
			wasUnreachable := a.isUnreachable(round)
			isNewLoss := !a.repairer.IsQueued(round) && isDamage(a.inspectRound(round))
			if !isNewLoss && a.isUnreachable(round) == wasUnreachable {
				budget--
			}
		}
	}
}

// scrubRounds has one round after another hashed, until the archive is closed.
func (a *Archive) scrubRounds() {
	// The random start lets frequent restarts cover all rounds.
	for round := rand.Uint64N(a.config.PublishedRound + 1); a.sleep(scrubInterval); {
		if latestRound := a.GetLatestRound(); latestRound > 0 {
			round = round%latestRound + 1
			a.repairer.QueueRound(round)
		}
	}
}

// inspectRound returns nil if a published round has the files that its age calls for,
// and requests a repair if it does not. It reads no transcript file.
func (a *Archive) inspectRound(round uint64) error {
	stored, err := a.readPublishedRecord(round)
	if err != nil {
		return err
	}
	externalNames, externalBytes, err := a.listExternalFiles(round, stored.Files)
	if stored.hasFile(protocol.ManifestFile) {
		a.recordGrowth(stored, externalBytes)
	}
	if !a.isComplete(stored) {
		return a.requestRepair(round)
	} else if err != nil {
		return a.handleReadError(round, err)
	}
	hasUnused, err := a.config.Storage.CheckPresence(round, externalNames)
	if hasUnused {
		a.removeUnusedStorage(round)
	}
	a.setFlag(a.unreachableRounds, round, errors.Is(err, ErrUnreachable))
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
