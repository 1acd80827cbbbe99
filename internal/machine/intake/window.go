package intake

import (
	"time"

	"petrel.example/petrel/protocol"
)

// maxEarlyAdmission is how long before its round opens a label is acked, for
// clients whose clocks run ahead.
const maxEarlyAdmission = 5 * time.Second

// Window is an immutable snapshot of which labels an operator stores and acks.
type Window struct {
	Configuration *protocol.Configuration
	// ConfiguredLabel is the highest label whose settings are final.
	ConfiguredLabel uint64
	// SealedRound is the highest round that this operator has sealed or published.
	SealedRound    uint64
	PublishedRound uint64
}

// CanStore reports whether batches of label are accepted for storage.
func (w Window) CanStore(label uint64) bool {
	return label >= getFirstRetainedLabel(w.PublishedRound) && label <= w.ConfiguredLabel &&
		!w.Configuration.Settings(label).IsAfterFinalRound(label)
}

// GetOpenTime returns the time from which label is acked.
func (w Window) GetOpenTime(label uint64) time.Time {
	network := w.Configuration.Network()
	return network.Cutoff(label - 1).Add(-min(maxEarlyAdmission, network.RoundDuration/2))
}

// IsExpired reports whether the time for acking label has ended.
func (w Window) IsExpired(label uint64, now time.Time) bool {
	network := w.Configuration.Network()
	settings := w.Configuration.Settings(label)
	// lastRound is the last round that can publish label. P1 requires that every
	// ack precedes its signer's seal of that round.
	lastRound := label + 1
	if label == settings.FinalRound {
		lastRound = label
	}
	return label == 0 || w.SealedRound >= lastRound || settings.IsAfterFinalRound(label) ||
		!now.Before(network.Cutoff(label).Add(network.RoundDuration/2))
}

// CanAck reports whether a held batch of label may be acked at now.
func (w Window) CanAck(label uint64, now time.Time) bool {
	return w.CanStore(label) && !w.IsExpired(label, now) && !now.Before(w.GetOpenTime(label))
}

// GetMinAckCount returns the number of distinct IDs that label needs before it is acked.
func (w Window) GetMinAckCount(label uint64) int {
	if settings := w.Configuration.Settings(label); settings.IsMinSizeEnforced {
		return settings.MinRoundSize
	}
	return 1
}

// getFirstRetainedLabel keeps both labels of publishedRound, which slower peers may still fetch.
func getFirstRetainedLabel(publishedRound uint64) uint64 {
	return max(publishedRound, 2) - 1
}
