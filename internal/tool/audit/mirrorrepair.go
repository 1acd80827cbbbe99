package audit

import (
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"time"

	"petrel.example/petrel/client"
	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/platform/retry"
	"petrel.example/petrel/protocol"
)

// The pause between two attempts to fill a gap doubles within these limits.
const minRepairDelay, maxRepairDelay = time.Second, time.Hour

var errGapsRemain = errors.New("gaps remain")

// roundGap is a range of missing or incomplete rounds. It includes both ends.
type roundGap struct{ first, last uint64 }

// repairRounds downloads the missing and incomplete rounds from first to last, and retries until
// r.following ends. If first is 0, it starts at the lowest mirrored round, compares only
// the sizes of files, and does not fail because of pruned rounds, which a user may have skipped.
func (r *mirrorRun) repairRounds(
	ctx context.Context, source *client.Client, part *mirrorPart, first, last uint64,
) error {
	gaps, err := part.findGaps(ctx, first, last)
	if err != nil {
		r.abort(err)
		return err
	}
	for _, gap := range gaps {
		r.Metrics.addIncompleteRounds(int(gap.last - gap.first + 1))
	}
	// An attempt that has begun runs to its end, but none follows the end of following.
	var result error
	retry.RunUntilSuccess(r.following, minRepairDelay, maxRepairDelay, func() error {
		result = nil
		for i := range gaps {
			err := r.fillGap(ctx, source, part, &gaps[i])
			if _, isFork := errors.AsType[*client.ForkError](err); isFork || ctx.Err() != nil {
				r.abort(err)
				result = err
				return nil
			} else if err == nil {
				continue
			} else if first != 0 || client.GetProblemCode(err) != wire.CodePruned {
				result = err
			}
			r.reportWarning(err)
		}
		gaps = slices.DeleteFunc(gaps, func(gap roundGap) bool { return gap.last < gap.first })
		if len(gaps) > 0 {
			return errGapsRemain
		}
		return nil
	})
	return result
}

// findGaps takes first and last as repairRounds does.
func (p *mirrorPart) findGaps(ctx context.Context, first, last uint64) (gaps []roundGap, err error) {
	isComplete, err := p.storage.listRounds(ctx, path.Join(p.key, wire.MirrorRoundsDirectory))
	if err != nil {
		return nil, err
	}
	shouldHash := first != 0
	if first == 0 {
		first = p.initialLatestRound
		for round := range isComplete {
			if protocol.IsValidRound(round) {
				first = min(first, round)
			}
		}
	}
	for round := max(first, 1); round <= last && ctx.Err() == nil; round++ {
		shouldHashRound := shouldHash || round == last
		isKnownComplete, isListed := isComplete[round]
		if (isKnownComplete && !shouldHashRound) || (isListed && p.checkRound(ctx, round, shouldHashRound) == nil) {
			continue
		} else if count := len(gaps); count > 0 && gaps[count-1].last == round-1 {
			gaps[count-1].last = round
		} else {
			gaps = append(gaps, roundGap{round, round})
		}
	}
	return gaps, ctx.Err()
}

// fillGap shrinks gap from its end until a round fails. Operators prune the oldest rounds
// first, so a long range of pruned rounds costs one attempt.
func (r *mirrorRun) fillGap(ctx context.Context, source *client.Client, part *mirrorPart, gap *roundGap) error {
	source.RefreshConfiguration(ctx) // Operators can have moved. The next request reports an outage.
	for ; gap.last >= gap.first; gap.last-- {
		round, _, err := source.CompareRound(ctx, gap.last)
		if err == nil {
			err = part.checkHeader(ctx, source, round.SignedHeader)
		}
		if err == nil {
			err = r.copyRound(ctx, part, roundCopy{source: source, header: round.Header, isRepair: true})
		}
		if err != nil {
			return part.newGapError(*gap, err)
		}
		r.Metrics.addIncompleteRounds(-1)
	}
	return nil
}

func (p *mirrorPart) newGapError(gap roundGap, cause error) error {
	return fmt.Errorf("rounds %d to %d are missing or incomplete in %s: %w", gap.first, gap.last, p.formatLocation(),
		cause)
}
