package intake

import (
	"time"

	"petrel.example/petrel/protocol"
)

// maxEarlyAdmission is how long before its round opens a label is acked, for
// clients whose clocks run ahead.
const maxEarlyAdmission = 5 * time.Second

// maxUnpublishedLabels bounds the stored batches, and stops new receipts, when rounds are
// decided faster than they are published.
const maxUnpublishedLabels = 16

// Window is an immutable snapshot of which labels an operator stores and acks.
type Window struct {
	Configuration *protocol.Configuration
	// ConfiguredLabel is the highest label whose settings are final.
	ConfiguredLabel uint64
	// ClosedRound is the highest round that this operator has closed or published.
	ClosedRound    uint64
	PublishedRound uint64
	// CoverCounts holds the cover, up to its minimum, of each target from ClosedRound on.
	CoverCounts [protocol.AmendmentDelay + 1]int
	// IsInputSetPending says that ClosedRound is undecided, so its late submissions are no cover yet.
	IsInputSetPending bool
}

// CanStore reports whether batches of label are accepted for storage.
func (w Window) CanStore(label uint64) bool {
	return label >= getFirstRetainedLabel(w.PublishedRound) && label <= min(w.ConfiguredLabel, w.PublishedRound+maxUnpublishedLabels) &&
		!w.Configuration.Settings(label).IsAfterFinalRound(label) && w.hasKey(label) && w.Configuration.IsRosterLabel(label)
}

// hasKey is false for the label before a published first round of a key, after a restart.
func (w Window) hasKey(label uint64) bool { return w.Configuration.Keys().Find(label).FirstLabel != 0 }

// GetFirstRetainedLabel returns the first label whose batches are kept.
func (w Window) GetFirstRetainedLabel() uint64 { return getFirstRetainedLabel(w.PublishedRound) }

// GetOpenTime returns the time from which label is acked.
func (w Window) GetOpenTime(label uint64) time.Time {
	network := w.Configuration.Network()
	return network.Cutoff(label - 1).Add(-min(maxEarlyAdmission, network.RoundDuration/2))
}

// IsExpired reports whether the time for acking label has ended.
func (w Window) IsExpired(label uint64, now time.Time) bool {
	settings := w.Configuration.Settings(label)
	// lastRound is the last round that can publish label. A receipt is honoured only if every
	// ack precedes its signer's close of that round.
	lastRound := label + 1
	if label == settings.FinalRound || w.Configuration.Keys().IsLastLabel(label) {
		lastRound = label
	}
	return label == 0 || w.ClosedRound >= lastRound || settings.IsAfterFinalRound(label) ||
		!now.Before(w.getExpiryTime(label))
}

// CanAck reports whether a held batch of label may be acked at now.
func (w Window) CanAck(label uint64, now time.Time) bool {
	return w.CanStore(label) && !w.IsExpired(label, now) && !now.Before(w.GetOpenTime(label))
}

// GetTarget returns the round whose cover an ack of label needs now.
func (w Window) GetTarget(label uint64) uint64 {
	if w.ClosedRound >= label && w.Configuration.Settings(label).IsOnTimeEnforced {
		return label + 1
	}
	return label
}

// GetMinCover returns the number of distinct IDs that an ack for target needs.
func (w Window) GetMinCover(target uint64) int {
	switch settings := w.Configuration.Settings(target); {
	case settings.IsOnTimeEnforced:
		return w.Configuration.MinInputCount(target)
	case settings.IsMinSizeEnforced:
		return settings.MinRoundSize
	}
	return 1
}

// GetCover returns the cover that the acks of label have, and the cover that they need.
func (w Window) GetCover(label uint64) (count, minCount int) {
	target := w.GetTarget(label)
	if offset := target - w.ClosedRound; offset < uint64(len(w.CoverCounts)) {
		count = w.CoverCounts[offset]
	}
	return count, w.GetMinCover(target)
}

// GetMaxBatchCount returns the number of batches that one source may create for label.
// A batch costs every operator about as much memory as ten submissions, and the
// number of batches sets the duration of a flood (journal/flood-quotas.md).
func (w Window) GetMaxBatchCount(label uint64) int {
	return max(1<<14, w.Configuration.Settings(label).MaxRoundSize/16)
}

// GetPacedBatchCount returns the part of GetMaxBatchCount that an honest source uses until
// now: half at once, and the rest evenly until label expires, so that it never runs out.
func (w Window) GetPacedBatchCount(label uint64, now time.Time) int {
	openTime := w.GetOpenTime(label)
	elapsedFraction := min(1, now.Sub(openTime).Seconds()/w.getExpiryTime(label).Sub(openTime).Seconds())
	return int(float64(w.GetMaxBatchCount(label)) * (1 + elapsedFraction) / 2)
}

// GetPacingDelay returns how long after now GetPacedBatchCount first exceeds batchCount.
func (w Window) GetPacingDelay(label uint64, batchCount int, now time.Time) time.Duration {
	openTime := w.GetOpenTime(label)
	elapsedFraction := 2*float64(batchCount+1)/float64(w.GetMaxBatchCount(label)) - 1
	return openTime.Add(time.Duration(elapsedFraction * float64(w.getExpiryTime(label).Sub(openTime)))).Sub(now)
}

func (w Window) getExpiryTime(label uint64) time.Time {
	network := w.Configuration.Network()
	return network.Cutoff(label).Add(network.RoundDuration / 2)
}

// getFirstRetainedLabel keeps both labels of publishedRound, which slower peers may still fetch.
func getFirstRetainedLabel(publishedRound uint64) uint64 {
	return max(publishedRound, 2) - 1
}
