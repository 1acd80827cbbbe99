package archive

import (
	"time"

	"petrel.example/petrel/protocol"
)

// growthEstimate holds the sizes of recent rounds, indexed by round modulo its
// length, which is one day at the default round duration.
type growthEstimate [144]struct {
	round                 uint64
	totalBytes, listBytes int64
	externalBytes         int64 // The part of totalBytes that the Storage holds.
}

// uploadedRoundSize is an estimate of the directory and the record of a round that is in the bucket.
const uploadedRoundSize = 16 << 10

// recordGrowth adds a round of which the Storage holds externalBytes.
func (a *Archive) recordGrowth(stored *record, externalBytes int64) {
	const blockSize = 4096 // An estimate of what the file system adds to each file.
	var totalBytes int64
	for _, entry := range stored.Files {
		totalBytes += entry.Size + blockSize
	}
	round, listBytes := stored.Round.Round, int64(stored.Round.InputCount)*(protocol.SubmissionIDSize+protocol.PayloadSize)+4*blockSize
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.config.Retention > 0 {
		a.prunableBytes[round] = totalBytes - listBytes
	}
	if sample := &a.growth[round%uint64(len(a.growth))]; sample.round <= round {
		sample.round, sample.totalBytes, sample.listBytes, sample.externalBytes = round, totalBytes, listBytes, externalBytes
	}
}

// EstimateDaysLeft returns when rounds of the recent mean size use up freeBytes or the Storage,
// given the retention. It returns false before the first transcript is stored.
func (a *Archive) EstimateDaysLeft(freeBytes uint64) (days float64, isKnown bool) {
	bucket, uploads := a.GetUploadStatus()
	a.mutex.Lock()
	defer a.mutex.Unlock()
	var sampleCount, totalBytes, listBytes, externalBytes float64
	for _, sample := range &a.growth {
		if sample.round != 0 {
			sampleCount++
			totalBytes += float64(sample.totalBytes)
			listBytes += float64(sample.listBytes)
			externalBytes += float64(sample.externalBytes)
		}
	}
	if sampleCount == 0 {
		return 0, false
	}
	capacity := float64(freeBytes) // The size of the transcripts that still fit.
	if storageBytes, isKnown := a.config.Storage.GetFreeBytes(); isKnown && externalBytes > 0 {
		storedBytes := externalBytes * float64(a.config.Storage.GetCopyCount())
		capacity = totalBytes * min(capacity/(totalBytes-externalBytes), float64(storageBytes)/storedBytes)
	}
	roundCount := a.countRoundsUntilFull(capacity, totalBytes/sampleCount, listBytes/sampleCount)
	// While traffic grows, the present net growth is the more cautious figure.
	if netBytes := totalBytes/sampleCount - a.getMeanPrunedBytes(); a.latestRound > a.countRetainedRounds() && netBytes > 0 {
		roundCount = min(roundCount, capacity/netBytes)
	}
	// While uploads keep up, only records accumulate.
	if bucket != nil && uploads.Err == nil && uploads.RoundCount <= LocalRoundCount && roundCount > LocalRoundCount {
		roundCount = float64(freeBytes) / uploadedRoundSize
	}
	return roundCount * float64(a.config.Network.RoundDuration) / float64(24*time.Hour), true
}

// getMeanPrunedBytes returns what the pruning of each of the oldest retained rounds frees. The caller holds a.mutex.
func (a *Archive) getMeanPrunedBytes() (meanBytes float64) {
	roundCount := min(uint64(len(a.growth)), a.latestRound+1-a.firstRetainedRound)
	for offset := range roundCount {
		meanBytes += float64(a.prunableBytes[a.firstRetainedRound+offset]) / float64(roundCount)
	}
	return meanBytes
}

// countRoundsUntilFull assumes new rounds of totalBytes, of which pruning leaves listBytes. The caller holds a.mutex.
func (a *Archive) countRoundsUntilFull(freeBytes, totalBytes, listBytes float64) float64 {
	roundCount := max(1, float64(a.firstRetainedRound)+float64(a.countRetainedRounds())-float64(a.latestRound))
	if a.isPruningBlocked || freeBytes < roundCount*totalBytes {
		return freeBytes / totalBytes
	}
	// Each further round replaces a stored transcript, which may be much smaller.
	freeBytes -= roundCount * totalBytes
	for round := a.firstRetainedRound; round <= a.latestRound; round++ {
		if freeBytes += float64(a.prunableBytes[round]); freeBytes < totalBytes {
			return roundCount + freeBytes/totalBytes
		}
		freeBytes -= totalBytes
		roundCount++
	}
	return roundCount + freeBytes/listBytes
}
