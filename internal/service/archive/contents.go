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
	// MissingRounds lists the rounds with a missing, damaged or unreachable file, in ascending order.
	MissingRounds []uint64
	// IsPermanent means that the archive has no retention.
	IsPermanent bool
}

// GetContents returns the same pointer for as long as the contents do not change.
func (a *Archive) GetContents() *Contents {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.contents == nil {
		missingRounds := maps.Clone(a.missingRounds)
		maps.Copy(missingRounds, a.unreachableRounds)
		a.contents = &Contents{
			a.latestRound, a.firstRetainedRound, a.unscannedRound,
			slices.Sorted(maps.Keys(missingRounds)), a.config.Retention == 0,
		}
	}
	return a.contents
}

// setMissing records whether the transcript of a published round is missing or damaged.
func (a *Archive) setMissing(round uint64, isMissing bool) {
	a.setFlag(a.missingRounds, round, isMissing)
}

// setFlag adds round to a set from which the contents derive, or removes it.
func (a *Archive) setFlag(rounds map[uint64]bool, round uint64, isSet bool) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if rounds[round] == isSet {
		return
	}
	if a.contents = nil; isSet {
		rounds[round] = true
	} else {
		delete(rounds, round)
	}
}

func (a *Archive) isUnreachable(round uint64) bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.unreachableRounds[round]
}
