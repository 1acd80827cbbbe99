package archive

import (
	"io/fs"
	"math/rand/v2"
	"os"
	"slices"
	"time"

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
		a.inspectRound(round)
		a.mutex.Lock()
		a.unscannedRound, a.census = round-1, nil
		a.mutex.Unlock()
	}
	for round := uint64(0); a.sleep(scanInterval); {
		latestRound := a.GetLatestRound()
		// A new loss does not count against scanRoundCount, so a wiped disk is found in one pass.
		for budget, remaining := scanRoundCount, latestRound; budget > 0 && remaining > 0 && a.ctx.Err() == nil; remaining-- {
			round = round%latestRound + 1
			if a.listQueue.hasRound(round) || a.transcriptQueue.hasRound(round) || a.inspectRound(round) {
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
			a.listQueue.addRound(round)
		}
	}
}

// inspectRound reports whether a published round has the files that its age calls
// for, and queues it otherwise. It reads no transcript file.
func (a *Archive) inspectRound(round uint64) (isComplete bool) {
	stored, err := a.readPublishedRecord(round)
	if err != nil {
		return false
	}
	hasTranscript := stored.hasFile(protocol.ManifestFile)
	if hasTranscript {
		a.recordGrowth(stored)
	}
	if hasTranscript == a.isExpired(round) || !stored.hasFile(protocol.InputsFile) || !stored.hasFile(protocol.OutputsFile) || !a.areFilesPresent(round, stored.Files) {
		a.requestRepair(round)
		return false
	}
	return true
}

// areFilesPresent reports whether the directory of round has an entry for each of files.
func (a *Archive) areFilesPresent(round uint64, files []protocol.ManifestEntry) bool {
	entries, err := os.ReadDir(a.getRoundDirectory(round))
	return err == nil && !slices.ContainsFunc(files, func(file protocol.ManifestEntry) bool {
		return !slices.ContainsFunc(entries, func(entry fs.DirEntry) bool { return entry.Name() == file.Name })
	})
}
