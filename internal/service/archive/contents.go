package archive

import (
	"maps"
	"slices"
)

// Contents says which published rounds are complete in an Archive. It is immutable.
type Contents struct {
	LatestRound uint64
	// FirstRetainedRound is the first round whose transcript has not expired.
	FirstRetainedRound uint64
	// The rounds up to UnscannedRound have not been looked at yet, and count as missing.
	UnscannedRound uint64
	// MissingRounds lists the rounds with a missing or damaged file, in ascending order.
	MissingRounds []uint64
	// IsPermanent means that the archive has no retention.
	IsPermanent bool
}

// GetContents returns the same pointer for as long as the contents do not change.
func (a *Archive) GetContents() *Contents {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.contents == nil {
		a.contents = &Contents{a.latestRound, a.firstRetainedRound, a.unscannedRound, slices.Sorted(maps.Keys(a.missingRounds)), a.config.Retention == 0}
	}
	return a.contents
}

// setMissing records whether the transcript of a published round is missing or damaged.
func (a *Archive) setMissing(round uint64, isMissing bool) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.missingRounds[round] == isMissing {
		return
	}
	if a.contents = nil; isMissing {
		a.missingRounds[round] = true
	} else {
		delete(a.missingRounds, round)
	}
}
