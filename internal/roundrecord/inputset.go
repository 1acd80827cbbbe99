package roundrecord

import (
	"slices"

	"petrel.example/petrel/internal/platform/parallel"
	"petrel.example/petrel/protocol"
)

// NeedsPreviousDecision reports whether the input set of round depends on the decision of
// round-1. The first round with IsOnTimeEnforced is the last that does: it takes the last reserve.
func NeedsPreviousDecision(c *protocol.Configuration, round uint64) bool {
	return round > 1 && c.Settings(round).IsMinSizeEnforced && !c.Settings(round-1).IsOnTimeEnforced
}

// CandidateTips returns the sorted tips of the batches from which the round that decides
// v selects its inputs. previous is the decision of the round before, or nil unless
// NeedsPreviousDecision. Its tips of its own label carry over the IDs that it held back,
// which the seals of v could omit.
func (v Value) CandidateTips(previous *Decision) []Tip {
	if previous == nil {
		return v.Tips()
	}
	carried := slices.DeleteFunc(previous.Value.Tips(), func(tip Tip) bool { return tip.Label != previous.Round })
	return Value{append(slices.Clip(v.Seals), Seal{Tips: carried})}.Tips()
}

// GetMinInputCount returns the size of the smallest list that round may decrypt, if the
// highest label in the list is lastLabel.
func GetMinInputCount(c *protocol.Configuration, round, lastLabel uint64) int {
	switch settings := c.Settings(lastLabel); {
	case settings.IsOnTimeEnforced:
		return c.MinInputCount(round)
	case !settings.IsMinSizeEnforced:
		return 1 // Release 0.1.0 gave receipts for a label of any size.
	case c.Settings(round).IsOnTimeEnforced:
		return settings.MinRoundSize // The list has only the last label with a reserve.
	}
	return min(c.Settings(round-1).MinRoundSize, c.Settings(round).MinRoundSize)
}

// SelectInputSet applies the input-set rule to round. candidates are the IDs under
// Value.CandidateTips, in any order and with repeats; previous is the input set of round-1,
// which must be sorted. It overwrites candidates, and the sorted result shares their memory.
//
// The input set is the candidates minus previous, and minus a label of the previous key. A set
// below GetMinInputCount is empty instead, and so is a round after the final one.
// The other cases reproduce the rules of labels without IsOnTimeEnforced.
func SelectInputSet(c *protocol.Configuration, round uint64, candidates, previous []protocol.SubmissionID) []protocol.SubmissionID {
	eligible := SelectEligibleIDs(c, round, candidates, previous)
	count := CountInputs(c, round, len(eligible), CountEarlierLabels(eligible, round))
	if count == 0 {
		return nil
	}
	return eligible[:count]
}

// SelectEligibleIDs is the first step of SelectInputSet, whose result is a prefix of this one. Unless
// HoldsBackReserve, it treats each candidate on its own, and so can be applied to one interval of IDs at a time.
func SelectEligibleIDs(
	c *protocol.Configuration, round uint64, candidates, previous []protocol.SubmissionID,
) []protocol.SubmissionID {
	parallel.Sort(candidates, protocol.SubmissionID.Compare)
	ids := subtractIDs(slices.Compact(candidates), previous)
	if c.Keys().IsLastLabel(round - 1) {
		ids = ids[CountEarlierLabels(ids, round):]
	}
	if HoldsBackReserve(c, round) {
		reserve := selectReserve(ComputeIDRoot(ids), ids[CountEarlierLabels(ids, round):], c.Settings(round).MinRoundSize)
		ids = subtractIDs(ids, reserve)
	}
	return ids
}

// HoldsBackReserve reports whether round has the rule of release 0.2.0: min_round_size IDs wait for round+1.
func HoldsBackReserve(c *protocol.Configuration, round uint64) bool {
	settings := c.Settings(round)
	return settings.IsMinSizeEnforced && !settings.IsOnTimeEnforced && settings.MinRoundSize > 1 &&
		round != settings.FinalRound
}

// CountEarlierLabels returns how many of the sorted ids have a label below round.
func CountEarlierLabels(ids []protocol.SubmissionID, round uint64) int {
	count, _ := slices.BinarySearchFunc(ids, protocol.SubmissionID{Label: round}, protocol.SubmissionID.Compare)
	return count
}

// CountInputs is the second step of SelectInputSet. It returns the size of the input set, given the number of
// eligible IDs and how many of them have the previous label.
func CountInputs(c *protocol.Configuration, round uint64, eligibleCount, previousLabelCount int) int {
	switch settings := c.Settings(round); {
	case settings.IsAfterFinalRound(round):
		return 0
	case !settings.IsMinSizeEnforced:
		// The rule of release 0.1.0: a small set is deferred only if all of it can wait.
		if eligibleCount < settings.MinRoundSize && previousLabelCount == 0 && round != settings.FinalRound {
			return 0
		}
		return eligibleCount
	case eligibleCount >= GetMinInputCount(c, round, round):
		return eligibleCount
	case previousLabelCount >= GetMinInputCount(c, round, round-1):
		// The two minimums differ only in the first round after a change of the rules.
		// Label round-1 has receipts by the earlier rules, and cannot wait.
		return previousLabelCount
	}
	return 0
}

// subtractIDs removes excluded from ids, in place. Both are sorted.
func subtractIDs(ids, excluded []protocol.SubmissionID) []protocol.SubmissionID {
	return slices.DeleteFunc(ids, func(id protocol.SubmissionID) bool {
		for len(excluded) > 0 && excluded[0].Compare(id) < 0 {
			excluded = excluded[1:]
		}
		return len(excluded) > 0 && excluded[0] == id
	})
}
