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
}

// GetContents returns the same pointer for as long as the contents do not change.
func (a *Archive) GetContents() *Contents {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.contents == nil {
		firstRetainedRound := a.latestRound - min(a.latestRound, a.countRetainedRounds()) + 1
		a.contents = &Contents{a.latestRound, firstRetainedRound, a.unscannedRound, slices.Sorted(maps.Keys(a.missingRounds))}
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
