package payout

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"petrel.example/petrel/client"
	"petrel.example/petrel/protocol"
)

// One settlement adds earlier rounds to Checkpoint.Recorded until it reaches one of these limits.
const (
	backfillTimeout       = 5 * time.Second
	maxBackfillInputCount = 50_000
)

// A download that outlasts backfillTimeout is cancelled at maxBackfillDuration or at the next round's cutoff.
const maxBackfillDuration = time.Minute

// RecordedRounds is a closed interval of rounds of which every paid input was in Published or
// OtherPublications. Release 0.3.0 recorded no input without a charge, although it could pay one.
type RecordedRounds struct {
	First uint64 `json:"first"`
	Last  uint64 `json:"last"`
	// PreviousHash is the hash of the header before First.
	PreviousHash protocol.Hash `json:"previous_hash"`
}

// IsUnrecorded reports whether a consumed round that is not in Recorded can have published a submission
// with label. Without a charge, its outcome is then not known until a worker has read that round again.
func (c Checkpoint) IsUnrecorded(networkID protocol.Hash, label uint64) bool {
	recorded := c.Recorded[networkID]
	return slices.ContainsFunc([]uint64{label, label + 1}, func(round uint64) bool {
		return (round < recorded.First || round > recorded.Last) && round > c.getUnreadRoundCount(networkID) && round <= c.getLastConsumedRound(networkID)
	})
}

func (c *Checkpoint) setRecorded(networkID protocol.Hash, rounds RecordedRounds) {
	recorded := map[protocol.Hash]RecordedRounds{}
	maps.Copy(recorded, c.Recorded)
	recorded[networkID] = rounds
	c.Recorded = recorded
}

// recordRound starts a new interval if a worker of release 0.3.0 has consumed the round before header.
func (c *Checkpoint) recordRound(header protocol.Header) {
	rounds, exists := c.Recorded[header.NetworkID]
	if !exists || rounds.Last+1 != header.Round {
		rounds = RecordedRounds{First: header.Round, PreviousHash: header.Previous}
	}
	rounds.Last = header.Round
	c.setRecorded(header.NetworkID, rounds)
}

// backfillRounds extends next.Recorded backward, and returns the inputs of the added rounds.
// It only reports an error, because no payment depends on these rounds.
func (w *worker) backfillRounds(ctx context.Context, source *client.Client, next *Checkpoint) (publications []Publication) {
	networkID, start := source.Network().ID, time.Now()
	rounds := next.Recorded[networkID]
	timeToCutoff := source.Network().Cutoff(rounds.Last + 1).Sub(start)
	ctx, cancel := context.WithTimeout(ctx, max(backfillTimeout, min(timeToCutoff, maxBackfillDuration)))
	defer cancel()
	for rounds.First > w.checkpoint.getUnreadRoundCount(networkID)+1 && len(publications) < maxBackfillInputCount && time.Since(start) < backfillTimeout {
		header, inputIDs, err := fetchPreviousInputs(ctx, source, rounds)
		if err != nil {
			if ctx.Err() == nil || rounds == next.Recorded[networkID] {
				w.reportProblem(fmt.Errorf("cannot record the inputs of round %d, which an earlier release has paid: %w", rounds.First-1, err))
			}
			break
		}
		if !slices.Contains(next.Exceptions, Exception{networkID, header.Round, ExceptionSkipped}) {
			for _, id := range inputIDs {
				publications = append(publications, Publication{networkID, id, header.Round})
			}
		}
		rounds.First, rounds.PreviousHash = header.Round, header.Previous
	}
	next.setRecorded(networkID, rounds)
	return publications
}

// fetchPreviousInputs returns the header and the inputs of the round before rounds.First.
func fetchPreviousInputs(ctx context.Context, source *client.Client, rounds RecordedRounds) (header protocol.Header, inputIDs []protocol.SubmissionID, err error) {
	round, err := source.GetRound(ctx, rounds.First-1)
	if err != nil {
		return header, nil, err
	} else if round.HeaderHash != rounds.PreviousHash {
		return header, nil, errors.New("the served header is not in the chain of the checkpoint")
	} else if round.InputCount > 0 {
		inputIDs, err = source.GetInputIDs(ctx, round.Header)
	}
	return round.Header, inputIDs, err
}
