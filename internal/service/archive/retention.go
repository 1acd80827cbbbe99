package archive

import (
	"math"
	"time"

	"petrel.example/petrel/protocol"
)

// countRetainedRounds converts the retention to rounds. Expiry follows the
// published rounds and not the clock, so that a clock jump deletes nothing.
func (a *Archive) countRetainedRounds() uint64 {
	if a.config.Retention == 0 {
		return math.MaxUint64
	}
	return uint64((a.config.Retention-1)/a.config.Network.RoundDuration) + 1
}

// isExpired reports whether the transcript of a published round is past retention.
func (a *Archive) isExpired(round uint64) bool {
	return a.GetLatestRound()-round >= a.countRetainedRounds()
}

// pruneTranscript deletes all files of round but its lists. The record changes
// last, so the next start repeats a pruning that was interrupted.
func (a *Archive) pruneTranscript(round uint64) error {
	return a.updateRecord(round, func(stored *record) error {
		stored.keepOnlyLists()
		return a.removeUnlistedFiles(stored)
	})
}

// growthEstimate holds the sizes of recent rounds, indexed by round modulo its
// length, which is one day at the default round duration.
type growthEstimate [144]struct {
	round                 uint64
	totalBytes, listBytes int64
}

func (a *Archive) recordGrowth(stored *record) {
	const blockSize = 4096 // An estimate of what the file system adds to each file.
	a.mutex.Lock()
	defer a.mutex.Unlock()
	sample := &a.growth[stored.Round.Round%uint64(len(a.growth))]
	if sample.round > stored.Round.Round {
		return
	}
	sample.round, sample.totalBytes = stored.Round.Round, 0
	sample.listBytes = int64(stored.Round.InputCount)*(protocol.SubmissionIDSize+protocol.PayloadSize) + 4*blockSize
	for _, entry := range stored.Files {
		sample.totalBytes += entry.Size + blockSize
	}
}

// EstimateDaysLeft returns when rounds of the recent mean size use up freeBytes,
// given the retention. It returns false before the first transcript is stored.
func (a *Archive) EstimateDaysLeft(freeBytes uint64) (days float64, isKnown bool) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	var sampleCount, totalBytes, listBytes float64
	for _, sample := range &a.growth {
		if sample.round != 0 {
			sampleCount++
			totalBytes += float64(sample.totalBytes)
			listBytes += float64(sample.listBytes)
		}
	}
	if sampleCount == 0 {
		return 0, false
	}
	meanTotalBytes, meanListBytes := totalBytes/sampleCount, listBytes/sampleCount
	// Once pruning has begun, each round adds only its lists.
	roundCount := float64(freeBytes) / meanTotalBytes
	if roundsUntilPruning := max(0, float64(a.countRetainedRounds())-float64(a.latestRound)); roundCount > roundsUntilPruning+1 {
		roundCount = roundsUntilPruning + 1 + (roundCount-roundsUntilPruning-1)*meanTotalBytes/meanListBytes
	}
	return roundCount * float64(a.config.Network.RoundDuration) / float64(24*time.Hour), true
}
