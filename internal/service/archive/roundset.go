package archive

import "petrel.example/petrel/internal/platform/extent"

// RoundSet is a set of round numbers, stored as ranges. Its size does not grow with the age of an archive.
type RoundSet = extent.Set

func getRoundExtent(round uint64) extent.Extent {
	return extent.Extent{Start: int64(round), End: int64(round) + 1}
}

// NewRoundSet returns the set of rounds.
func NewRoundSet(rounds ...uint64) (set RoundSet) {
	for _, round := range rounds {
		set = set.Add(getRoundExtent(round))
	}
	return set
}

// addRounds returns the union of both sets. Like append, it may modify rounds.
func addRounds(rounds, added RoundSet) RoundSet {
	for _, e := range added {
		rounds = rounds.Add(e)
	}
	return rounds
}

// HasRound reports whether rounds contains round.
func HasRound(rounds RoundSet, round uint64) bool { return rounds.Contains(getRoundExtent(round)) }

// getLastRound returns 0 if rounds is empty.
func getLastRound(rounds RoundSet) uint64 {
	if len(rounds) == 0 {
		return 0
	}
	return uint64(rounds[len(rounds)-1].End - 1)
}

// setMembership adds round to rounds or removes it, and reports whether that is a change.
func setMembership(rounds *RoundSet, round uint64, isMember bool) (hasChanged bool) {
	switch {
	case HasRound(*rounds, round) == isMember:
		return false
	case isMember:
		*rounds = rounds.Add(getRoundExtent(round))
	default:
		*rounds = rounds.Subtract(NewRoundSet(round))
	}
	return true
}
