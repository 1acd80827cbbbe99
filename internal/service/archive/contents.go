package archive

import "slices"

// Contents says which published rounds are complete in an Archive. It is immutable.
type Contents struct {
	LatestRound uint64
	// FirstRetainedRound is the first round whose transcript has not expired.
	FirstRetainedRound uint64
	// The rounds up to UnscannedRound have not been looked at yet, and count as missing.
	UnscannedRound uint64
	// MissingRounds has the rounds with a missing, damaged or unreachable file.
	MissingRounds RoundSet
	// IsPermanent means that the archive has no retention.
	IsPermanent bool
}

// GetContents returns the same pointer for as long as the contents do not change.
func (a *Archive) GetContents() *Contents {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.contents == nil {
		missingRounds := addRounds(addRounds(slices.Clone(a.missingRounds), a.unreachableRounds), a.offlineRounds)
		a.contents = &Contents{
			a.latestRound, a.firstRetainedRound, a.unscannedRound,
			missingRounds, a.config.Retention == 0,
		}
	}
	return a.contents
}

// setMissing records whether the transcript of a published round is missing or damaged.
func (a *Archive) setMissing(round uint64, isMissing bool) {
	a.setFlag(&a.missingRounds, round, isMissing)
}

// setFlag adds round to a set from which the contents derive, or removes it.
func (a *Archive) setFlag(rounds *RoundSet, round uint64, isSet bool) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if hasChanged := setMembership(rounds, round, isSet); hasChanged {
		a.contents = nil
	}
}

func (a *Archive) isUnreachable(round uint64) bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return HasRound(a.unreachableRounds, round)
}
