package roundrecord

import (
	"context"
	"crypto/sha256"
	"slices"

	"petrel.example/petrel/internal/platform/canonical"
	"petrel.example/petrel/internal/platform/parallel"
	"petrel.example/petrel/protocol"
)

// This file has the part of the input-set rule that applies only to a round with
// Settings.IsMinSizeEnforced and without Settings.IsOnTimeEnforced.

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
