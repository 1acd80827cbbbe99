package roundrecord

import (
	"context"
	"crypto/sha256"
	"slices"

	"petrel.example/petrel/internal/platform/canonical"
	"petrel.example/petrel/internal/platform/parallel"
	"petrel.example/petrel/protocol"
)

// NeedsPreviousDecision reports whether the input set of round depends on the decision of round-1.
func NeedsPreviousDecision(c *protocol.Configuration, round uint64) bool {
	return round > 1 && c.Settings(round).IsMinSizeEnforced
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
// lowest label in the list is firstLabel.
func GetMinInputCount(c *protocol.Configuration, round, firstLabel uint64) int {
	if !c.Settings(firstLabel).IsMinSizeEnforced {
		return 1
	}
	return min(c.Settings(round-1).MinRoundSize, c.Settings(round).MinRoundSize)
}

// SelectInputSet applies the input-set rule to round. candidates are the IDs
// under Value.CandidateTips, in any order and with repeats; previous is the input
// set of round-1. It overwrites candidates, and the sorted result shares their memory.
//
// The input set is the candidates minus previous and minus the reserve, which is
// min_round_size IDs of label round. The reserve hides the late submissions of that
// label in round+1. A set below GetMinInputCount is empty instead, and so is a round after
// the final one.
func SelectInputSet(c *protocol.Configuration, round uint64, candidates, previous []protocol.SubmissionID) []protocol.SubmissionID {
	settings := c.Settings(round)
	if settings.IsAfterFinalRound(round) {
		return nil
	}
	parallel.Sort(candidates, protocol.SubmissionID.Compare)
	inputs := subtractIDs(slices.Compact(candidates), previous)
	previousLabelCount, _ := slices.BinarySearchFunc(inputs, protocol.SubmissionID{Label: round}, protocol.SubmissionID.Compare)
	isFinal := round == settings.FinalRound

	if !settings.IsMinSizeEnforced {
		// The rule of release 0.1.0: a small set is deferred only if all of it can wait.
		if len(inputs) < settings.MinRoundSize && previousLabelCount == 0 && !isFinal {
			return nil
		}
		return inputs
	}
	if settings.MinRoundSize > 1 && !isFinal {
		inputs = subtractIDs(inputs, selectReserve(ComputeIDRoot(inputs), inputs[previousLabelCount:], settings.MinRoundSize))
	}
	switch {
	case len(inputs) >= GetMinInputCount(c, round, round):
		return inputs
	case !c.Settings(round - 1).IsMinSizeEnforced:
		// These may have receipts from before the enforcement, and cannot wait.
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

// selectReserve returns, sorted, the count members of ids with the lowest rank
// Hash("reserve", seed, ID). seed covers all candidates, so that nobody can choose
// IDs or arrival times that fill the reserve with one victim and known submissions.
func selectReserve(seed protocol.Hash, ids []protocol.SubmissionID, count int) (reserve []protocol.SubmissionID) {
	type rankedID struct {
		rank protocol.Hash
		id   protocol.SubmissionID
	}
	keepLowest := func(ranked []rankedID) []rankedID {
		slices.SortFunc(ranked, func(a, b rankedID) int { return a.rank.Compare(b.rank) })
		return ranked[:min(len(ranked), count)]
	}
	blockSize := max(4096, parallel.CountBlocks(len(ids), parallel.CountWorkers(len(ids))))
	lowestByBlock := make([][]rankedID, parallel.CountBlocks(len(ids), blockSize))
	// Neither the context nor the callback can fail.
	_ = parallel.ForBlocks(context.Background(), len(ids), blockSize, func(_, start, end int) error {
		prefix := canonical.NewEncoder("petrel/v1/reserve").Append32(seed)
		var lowest []rankedID
		var maxRank *protocol.Hash // Set once count IDs are known to rank at or below it.
		for _, id := range ids[start:end] {
			if rank := protocol.Hash(sha256.Sum256(id.AppendTo(prefix))); maxRank == nil || rank.Compare(*maxRank) < 0 {
				lowest = append(lowest, rankedID{rank, id})
			}
			if len(lowest) == 2*count {
				lowest = keepLowest(lowest)
				maxRank = new(lowest[count-1].rank)
			}
		}
		lowestByBlock[start/blockSize] = lowest
		return nil
	})
	for _, ranked := range keepLowest(slices.Concat(lowestByBlock...)) {
		reserve = append(reserve, ranked.id)
	}
	slices.SortFunc(reserve, protocol.SubmissionID.Compare)
	return reserve
}
