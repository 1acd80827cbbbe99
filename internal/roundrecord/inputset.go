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
	settings := c.Settings(round)
	if settings.IsAfterFinalRound(round) {
		return nil
	}
	parallel.Sort(candidates, protocol.SubmissionID.Compare)
	inputs := subtractIDs(slices.Compact(candidates), previous)
	previousLabelCount, _ := slices.BinarySearchFunc(inputs, protocol.SubmissionID{Label: round}, protocol.SubmissionID.Compare)
	if c.Keys().IsLastLabel(round - 1) {
		inputs, previousLabelCount = inputs[previousLabelCount:], 0
	}
	isFinal := round == settings.FinalRound

	if !settings.IsMinSizeEnforced {
		// The rule of release 0.1.0: a small set is deferred only if all of it can wait.
		if len(inputs) < settings.MinRoundSize && previousLabelCount == 0 && !isFinal {
			return nil
		}
		return inputs
	}
	if !settings.IsOnTimeEnforced && settings.MinRoundSize > 1 && !isFinal {
		// The rule of release 0.2.0: a reserve of min_round_size IDs waits for round+1.
		inputs = subtractIDs(inputs, selectReserve(ComputeIDRoot(inputs), inputs[previousLabelCount:], settings.MinRoundSize))
	}
	switch {
	case len(inputs) >= GetMinInputCount(c, round, round):
		return inputs
	case previousLabelCount >= GetMinInputCount(c, round, round-1):
		// The two minimums differ only in the first round after a change of the rules.
		// Label round-1 has receipts by the earlier rules, and cannot wait.
		return inputs[:previousLabelCount]
	}
	return nil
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
