package archive

import (
	"sync"
	"time"

	"petrel.example/petrel/protocol"
)

// growthMeter estimates how many rounds a disk can still take. It is safe for concurrent use.
type growthMeter struct {
	mutex sync.Mutex
	// samples holds the sizes of recent rounds, indexed by round modulo its
	// length, which is one day at the default round duration.
	samples [144]struct {
		round                 uint64
		totalBytes, listBytes int64
		externalBytes         int64 // The part of totalBytes that the Storage holds.
	}
	prunableBytes map[uint64]int64 // By round. Nil without a retention.
}

// retentionState is what pruning will free.
type retentionState struct {
	firstRound, latestRound uint64 // The retained rounds.
	roundCount              uint64 // The result of countRetainedRounds.
	isBlocked               bool
}

// uploadedRoundSize is an estimate of the directory and the record of a round that is in the bucket.
const uploadedRoundSize = 16 << 10

// addRound adds a round of which the Storage holds externalBytes.
func (g *growthMeter) addRound(stored *record, externalBytes int64) {
	const blockSize = 4096 // An estimate of what the file system adds to each file.
	var totalBytes int64
	for _, entry := range stored.Files {
		totalBytes += entry.Size + blockSize
	}
	round, listBytes := stored.Round.Round, int64(stored.Round.InputCount)*(protocol.SubmissionIDSize+protocol.PayloadSize)+4*blockSize
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.prunableBytes != nil {
		g.prunableBytes[round] = totalBytes - listBytes
	}
	if sample := &g.samples[round%uint64(len(g.samples))]; sample.round <= round {
		sample.round, sample.totalBytes, sample.listBytes, sample.externalBytes = round, totalBytes, listBytes, externalBytes
	}
}

func (g *growthMeter) removeRound(prunedRound uint64) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	delete(g.prunableBytes, prunedRound)
}

// EstimateDaysLeft returns when rounds of the recent mean size use up freeBytes or the Storage,
// given the retention. It returns false before the first transcript is stored.
func (a *Archive) EstimateDaysLeft(freeBytes uint64) (days float64, isKnown bool) {
	bucket, uploads := a.GetUploadStatus()
	contents := a.GetContents()
	retention := retentionState{contents.FirstRetainedRound, contents.LatestRound, a.countRetainedRounds(), a.pruner.isBlocked.Load()}
	roundCount, isKnown := a.growth.estimateRoundCount(freeBytes, a.config.Storage, retention)
	// While uploads keep up, only records accumulate.
	if bucket != nil && uploads.Err == nil && uploads.RoundCount <= LocalRoundCount && roundCount > LocalRoundCount {
		roundCount = float64(freeBytes) / uploadedRoundSize
	}
	return roundCount * float64(a.config.Network.RoundDuration) / float64(24*time.Hour), isKnown
}

// estimateRoundCount returns false without a sample.
func (g *growthMeter) estimateRoundCount(freeBytes uint64, storage Storage, retention retentionState) (float64, bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	var sampleCount, totalBytes, listBytes, externalBytes float64
	for _, sample := range &g.samples {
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
	if storageBytes, isKnown := storage.GetFreeBytes(); isKnown && externalBytes > 0 {
		storedBytes := externalBytes * float64(storage.GetCopyCount())
		capacity = totalBytes * min(capacity/(totalBytes-externalBytes), float64(storageBytes)/storedBytes)
	}
	roundCount := g.countRoundsUntilFull(retention, capacity, totalBytes/sampleCount, listBytes/sampleCount)
	// While traffic grows, the present net growth is the more cautious figure.
	if netBytes := totalBytes/sampleCount - g.getMeanPrunedBytes(retention); retention.latestRound > retention.roundCount && netBytes > 0 {
		roundCount = min(roundCount, capacity/netBytes)
	}
	return roundCount, true
}

// getMeanPrunedBytes returns what the pruning of each of the oldest retained rounds frees. The caller holds g.mutex.
func (g *growthMeter) getMeanPrunedBytes(retention retentionState) (meanBytes float64) {
	roundCount := min(uint64(len(g.samples)), retention.latestRound+1-retention.firstRound)
	for offset := range roundCount {
		meanBytes += float64(g.prunableBytes[retention.firstRound+offset]) / float64(roundCount)
	}
	return meanBytes
}

// countRoundsUntilFull assumes new rounds of totalBytes, of which pruning leaves listBytes. The caller holds g.mutex.
func (g *growthMeter) countRoundsUntilFull(retention retentionState, freeBytes, totalBytes, listBytes float64) float64 {
	roundCount := max(1, float64(retention.firstRound)+float64(retention.roundCount)-float64(retention.latestRound))
	if retention.isBlocked || freeBytes < roundCount*totalBytes {
		return freeBytes / totalBytes
	}
	// Each further round replaces a stored transcript, which may be much smaller.
	freeBytes -= roundCount * totalBytes
	for round := retention.firstRound; round <= retention.latestRound; round++ {
		if freeBytes += float64(g.prunableBytes[round]); freeBytes < totalBytes {
			return roundCount + freeBytes/totalBytes
		}
		freeBytes -= totalBytes
		roundCount++
	}
	return roundCount + freeBytes/listBytes
}
