package audit

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"petrel.example/petrel/client"
	"petrel.example/petrel/client/wire"
)

// The pause between two attempts to fill a gap doubles within these limits.
const minRepairDelay, maxRepairDelay = time.Second, time.Hour

// roundGap is a range of missing or incomplete rounds. It includes both ends.
type roundGap struct{ first, last uint64 }

// repairRounds downloads the missing and incomplete rounds from first to last, and retries until
// r.followingEnd. If first is 0, it starts at the lowest mirrored round, compares only
// the sizes of files, and does not fail because of pruned rounds, which a user may have skipped.
func (r *mirrorRun) repairRounds(ctx context.Context, source *client.Client, directory *mirrorDirectory, first, last uint64) error {
	gaps, err := directory.findGaps(ctx, first, last)
	if err != nil {
		r.abort(err)
		return err
	}
	for _, gap := range gaps {
		r.Metrics.addIncompleteRounds(int(gap.last - gap.first + 1))
	}
	for delay := minRepairDelay; len(gaps) > 0; delay = min(2*delay, maxRepairDelay) {
		var result error
		for i := range gaps {
			err := r.fillGap(ctx, source, directory, &gaps[i])
			if _, isFork := errors.AsType[*client.ForkError](err); isFork || ctx.Err() != nil {
				r.abort(err)
				return err
			} else if err == nil {
				continue
			} else if first != 0 || client.GetProblemCode(err) != wire.CodePruned {
				result = err
			}
			r.reportGap(err)
		}
		gaps = slices.DeleteFunc(gaps, func(gap roundGap) bool { return gap.last < gap.first })
		select {
		case <-r.followingEnd:
			return result
		case <-time.After(delay):
		}
	}
	return nil
}

// findGaps takes first and last as repairRounds does.
func (d *mirrorDirectory) findGaps(ctx context.Context, first, last uint64) (gaps []roundGap, err error) {
	shouldHash := first != 0
	if first == 0 {
		if first, err = d.findFirstRound(); err != nil {
			return nil, err
		}
	}
	for round := max(first, 1); round <= last && ctx.Err() == nil; round++ {
		if d.checkRound(round, shouldHash || round == last) == nil {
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
func (r *mirrorRun) fillGap(ctx context.Context, source *client.Client, directory *mirrorDirectory, gap *roundGap) error {
	source.RefreshConfiguration(ctx) // Operators can have moved. The next request reports an outage.
	for ; gap.last >= gap.first; gap.last-- {
		round, _, err := source.CompareRound(ctx, gap.last)
		if err == nil {
			err = directory.checkHeader(round.SignedHeader)
		}
		if err == nil {
			err = r.copyRound(ctx, source, round.Header, directory, repairStagingDirectory)
		}
		if err != nil {
			return directory.newGapError(*gap, err)
		}
		r.Metrics.addIncompleteRounds(-1)
	}
	return nil
}

func (d *mirrorDirectory) newGapError(gap roundGap, cause error) error {
	return fmt.Errorf("rounds %d to %d are missing or incomplete in %s: %w", gap.first, gap.last, d.path, cause)
}

func (r *mirrorRun) reportGap(err error) {
	r.handlerMutex.Lock()
	defer r.handlerMutex.Unlock()
	r.HandleGap(err)
}
