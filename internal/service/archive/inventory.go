package archive

import (
	"slices"
	"sync"
)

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

// inventory tracks which rounds are published and complete. It is safe for concurrent use.
type inventory struct {
	isPermanent bool

	mutex       sync.Mutex
	latestRound uint64
	advanced    chan struct{} // Closed and replaced when latestRound changes.
	// missingRounds holds the published rounds whose transcript is missing or damaged.
	// The rounds up to unscannedRound have not been looked at yet, and count as missing.
	missingRounds  RoundSet
	unscannedRound uint64
	// The rounds on absent workers and in a failed bucket count as missing too, but need no repair.
	unreachableRounds, offlineRounds RoundSet
	// firstRetainedRound starts at loadFirstRetainedRound. The first scan lowers it to the oldest stored transcript.
	firstRetainedRound uint64
	contents           *Contents // Nil after a change of what it derives from.
}

func newInventory(latestRound, firstRetainedRound uint64, isPermanent bool) *inventory {
	return &inventory{isPermanent: isPermanent, latestRound: latestRound, advanced: make(chan struct{}),
		unscannedRound: latestRound, firstRetainedRound: firstRetainedRound}
}

// getContents returns the same pointer for as long as the contents do not change.
func (v *inventory) getContents() *Contents {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if v.contents == nil {
		missingRounds := addRounds(addRounds(slices.Clone(v.missingRounds), v.unreachableRounds), v.offlineRounds)
		v.contents = &Contents{v.latestRound, v.firstRetainedRound, v.unscannedRound, missingRounds, v.isPermanent}
	}
	return v.contents
}

// watchLatestRound returns a channel that is closed once a later round is published.
func (v *inventory) watchLatestRound() (round uint64, advanced <-chan struct{}) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return v.latestRound, v.advanced
}

// setLatestRound reports whether round leaves a gap, which then counts as unscanned.
func (v *inventory) setLatestRound(round uint64, hasTranscript bool) (hasSkippedRounds bool) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if hasSkippedRounds = round > v.latestRound+1; hasSkippedRounds {
		v.unscannedRound = round - 1
	}
	if v.latestRound, v.contents = round, nil; !hasTranscript {
		setMembership(&v.missingRounds, round, true)
	}
	close(v.advanced)
	v.advanced = make(chan struct{})
	return hasSkippedRounds
}

func (v *inventory) setUnscannedRound(round uint64) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.unscannedRound, v.contents = round, nil
}

// setMissing records whether the transcript of a published round is missing or damaged.
func (v *inventory) setMissing(round uint64, isMissing bool) {
	v.setFlag(&v.missingRounds, round, isMissing)
}

func (v *inventory) setUnreachable(round uint64, isUnreachable bool) {
	v.setFlag(&v.unreachableRounds, round, isUnreachable)
}

// setFlag adds round to a set from which the contents derive, or removes it.
func (v *inventory) setFlag(rounds *RoundSet, round uint64, isSet bool) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if hasChanged := setMembership(rounds, round, isSet); hasChanged {
		v.contents = nil
	}
}

func (v *inventory) isUnreachable(round uint64) bool {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return HasRound(v.unreachableRounds, round)
}

// getLastUnreachableRound returns 0 if there is none.
func (v *inventory) getLastUnreachableRound() uint64 {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return getLastRound(v.unreachableRounds)
}

func (v *inventory) setOfflineRounds(rounds RoundSet) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if !slices.Equal(rounds, v.offlineRounds) {
		v.offlineRounds, v.contents = rounds, nil
	}
}

func (v *inventory) getFirstRetainedRound() uint64 {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return v.firstRetainedRound
}

// retainRound lowers the first retained round to round.
func (v *inventory) retainRound(round uint64) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.firstRetainedRound, v.contents = min(v.firstRetainedRound, round), nil
}

// releaseRound gives up round if it is the first retained one.
func (v *inventory) releaseRound(round uint64) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if v.firstRetainedRound == round {
		v.firstRetainedRound, v.contents = round+1, nil
	}
}
