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

// ErrEarlierInput means that a pending charge was published in a round up to Options.After,
// or that a worker lacks that option although the store has recorded it and has consumed no round since.
// An abandonment returns it for a pending charge that such a round can have published.
var ErrEarlierInput = errors.New("earlier input")

// allRoundsUnread is the Checkpoint.StartedAfter of an abandoned network that can precede the one of Options.After.
const allRoundsUnread = 1<<53 - 1

// IsBeforeStart reports whether a round up to Options.After, which the store has not consumed,
// can have published a submission with label. Without a charge, its outcome is then not known.
func (c Checkpoint) IsBeforeStart(networkID protocol.Hash, label uint64) bool {
	return max(label, 1) <= c.getUnreadRoundCount(networkID)
}

// mayPrecedeStart reports whether the store has started with Options.After, and has followed neither a network nor its predecessor.
// It is false for a network whose genesis is known to be after the cutoff of Options.After.
func (c Checkpoint) mayPrecedeStart(networkID, predecessorID protocol.Hash, genesis time.Time) bool {
	if cutoff := c.getStartCutoffBound(); cutoff != 0 && genesis.UnixMilli() > cutoff {
		return false
	}
	isFollowed := func(id protocol.Hash) bool {
		round, isStarted := c.StartedAfter[id]
		return isStarted && round != allRoundsUnread || !id.IsZero() && id == c.NetworkID || c.getLastConsumedRound(id) > 0
	}
	hasAfter := slices.ContainsFunc(slices.Collect(maps.Values(c.StartedAfter)), func(round uint64) bool { return round > 0 })
	return hasAfter && !isFollowed(networkID) && !isFollowed(predecessorID)
}

// getStartCutoffBound returns a time in milliseconds that is not before the cutoff of Options.After, or 0.
// NoHandover starts at the last consumed cutoff, so the result is exact if only one network has consumed rounds.
func (c Checkpoint) getStartCutoffBound() int64 {
	period := c.NoHandover
	networkIDs := slices.DeleteFunc(append(slices.Collect(maps.Keys(c.Closed)), c.NetworkID), func(id protocol.Hash) bool { return c.getLastConsumedRound(id) == 0 })
	if len(networkIDs) != 1 || len(c.StartedAfter) != 1 || c.StartedAfter[networkIDs[0]] == 0 {
		return period.Start
	}
	roundCount := int64(c.getLastConsumedRound(networkIDs[0]) - c.StartedAfter[networkIDs[0]])
	return period.Start - roundCount*((period.End-period.Start)/protocol.AmendmentDelay)
}

// checkNotBeforeStart returns ErrEarlierInput if the network of source, which the store has not followed, leads to that of a recorded Options.After.
func checkNotBeforeStart(ctx context.Context, source *client.Client, stored Checkpoint) error {
	for startID, round := range stored.StartedAfter {
		if round == 0 || round == allRoundsUnread {
			continue
		} else if err := source.RefreshConfiguration(ctx); err != nil {
			return err
		}
		successorID := source.Configuration().LatestSettings().Successor
		isEarlier := successorID == startID
		if !isEarlier && !successorID.IsZero() {
			_, err := source.FindNetwork(ctx, startID) // The outage of a later network must not stop the payments of this one.
			isEarlier = err == nil
		}
		if isEarlier {
			return fmt.Errorf("%w: network %s precedes network %s, in which the store started with Options.After", ErrEarlierInput, source.Network().ID, startID)
		}
	}
	return nil
}

// getUnreadRoundCount returns the round after which the store started in a network. Release 0.3.0 did not
// store StartedAfter. Each of its commits consumed a round or abandoned a network, so the other rounds are unread.
func (c Checkpoint) getUnreadRoundCount(networkID protocol.Hash) uint64 {
	if round, isStored := c.StartedAfter[networkID]; isStored {
		return round
	}
	stepCount, knownCount := c.getLastRound(c.NetworkID), c.Sequence
	for _, closure := range c.Closed {
		if closure.Successor == networkID {
			return 0
		} else if stepCount += closure.LastRound; closure.IsAbandoned {
			stepCount++
		}
	}
	for startedID, round := range c.StartedAfter {
		knownCount += min(round, c.getLastConsumedRound(startedID))
	}
	return min(stepCount-min(stepCount, knownCount), c.getLastConsumedRound(networkID))
}

// uncheckedChargesError lists the charges that cannot expire before searchUnreadRounds has looked for them.
type uncheckedChargesError []protocol.SubmissionID

func (e uncheckedChargesError) Error() string {
	return fmt.Sprintf("%d charges can be inputs of unread rounds", len(e))
}

// excludeEarlierInputs keeps a charge in settlement.Expired only if no unread or unrecorded round has published it.
func (w *worker) excludeEarlierInputs(settlement *Settlement) error {
	var unchecked uncheckedChargesError
	var earlier []Publication
	found := map[Publication]bool{}
	canBeEarlier := func(networkID protocol.Hash, label uint64) bool {
		return networkID == w.checkpoint.NetworkID && (w.checkpoint.IsBeforeStart(networkID, label) || w.checkpoint.IsUnrecorded(networkID, label))
	}
	settlement.Expired = slices.DeleteFunc(settlement.Expired, func(charge Charge) bool {
		round, isChecked := w.earlierRounds[charge.SubmissionID]
		if publication := (Publication{charge.NetworkID, charge.SubmissionID, round}); round != 0 {
			found[publication] = true
			if w.checkpoint.IsBeforeStart(charge.NetworkID, round) { // This store has paid every later round.
				earlier = append(earlier, publication)
			}
		} else if !isChecked && canBeEarlier(charge.NetworkID, charge.SubmissionID.Label) {
			unchecked = append(unchecked, charge.SubmissionID)
		}
		return round != 0
	})
	if len(unchecked) > 0 {
		return unchecked
	} else if len(earlier) > 0 && !w.options.AllowEarlierInputs {
		return fmt.Errorf("%w: %d pending charges were published before the store's first round, such as %s in round %d; "+
			"if the earlier program has paid those rounds, set Options.AllowEarlierInputs, and otherwise lower Options.After",
			ErrEarlierInput, len(earlier), earlier[0].SubmissionID, earlier[0].Round)
	}
	for _, publication := range settlement.OtherPublications {
		delete(found, publication)
	}
	settlement.OtherPublications = slices.AppendSeq(settlement.OtherPublications, maps.Keys(found))
	return nil
}

// searchUnreadRounds adds ids to w.earlierRounds. It follows the chain of headers backward from the checkpoint.
func (w *worker) searchUnreadRounds(ctx context.Context, source *client.Client, ids []protocol.SubmissionID) error {
	header, isCandidate := *w.checkpoint.Header, map[uint64]bool{}
	lowestRound := header.Round
	for _, id := range ids {
		w.earlierRounds[id], isCandidate[id.Label], isCandidate[id.Label+1] = 0, true, true
		lowestRound = max(min(lowestRound, id.Label), 1)
	}
	for round := header.Round; round >= lowestRound; round-- {
		var inputIDs []protocol.SubmissionID
		err := source.RetryDuringOutage(ctx, func() (err error) {
			if header.Round > round {
				previous, err := source.GetRound(ctx, round)
				if err != nil {
					return err
				} else if err := client.CheckHeaderLink(previous.SignedHeader, header); err != nil {
					return err
				}
				header = previous.SignedHeader
			}
			if isCandidate[round] && header.InputCount > 0 {
				inputIDs, err = source.GetInputIDs(ctx, header.Header)
			}
			return err
		})
		if err != nil {
			return err
		}
		for _, id := range inputIDs {
			if _, isSearched := w.earlierRounds[id]; isSearched {
				w.earlierRounds[id] = round
			}
		}
	}
	return nil
}
