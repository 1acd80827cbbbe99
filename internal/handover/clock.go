package handover

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"petrel.example/petrel/internal/apiclient"
	"petrel.example/petrel/internal/failover"
	"petrel.example/petrel/internal/fetch"
	"petrel.example/petrel/internal/netview"
	"petrel.example/petrel/protocol"
)

// clockTimeout bounds the requests of an estimate.
const clockTimeout = 3 * time.Second

// Clock corrects the local clock by those of the operators.
type Clock struct {
	network *protocol.Network
	view    *netview.View
	rosters *failover.Rosters
	// isKeyEpochReported is set if a status of the last estimate has described a key. That is an unsigned hint.
	isKeyEpochReported atomic.Bool
}

// The bounds of the difference within which two operators' clocks agree. Between
// them it is a quarter of a round.
const (
	minClockTolerance = time.Second
	maxClockTolerance = 30 * time.Second
)

// fetchAgreedRound is FetchOpenRound at the addresses that the client knows.
func (c *Clock) fetchAgreedRound(ctx context.Context) (uint64, error) {
	// Operators that join can start late, and those that leave can be gone.
	listRosters := func() []*failover.Roster { return []*failover.Roster{c.rosters.GetOpen(), c.rosters.GetActive()} }
	return failover.AskRosters(ctx, listRosters, c.askForAgreedRound)
}

func (c *Clock) askForAgreedRound(ctx context.Context, roster *failover.Roster) (uint64, error) {
	quorum, tolerance := roster.Quorum, min(max(c.network.RoundDuration/4, minClockTolerance), maxClockTolerance)
	var hasKeyStatus atomic.Bool
	fetchOffset := func(ctx context.Context, endpoint *apiclient.Endpoint) (time.Duration, error) {
		// An answer that trickles has a stale time.
		ctx, cancel := context.WithTimeoutCause(ctx, fetch.StallTimeout, fetch.ErrStalled)
		defer cancel()
		status, err := endpoint.GetStatus(ctx)
		if err != nil {
			return 0, err
		}
		if status.Key != nil {
			hasKeyStatus.Store(true)
		}
		// This lags by the response's delay. Intake tolerates a late label far longer than an early one.
		return time.Until(status.Time), nil
	}
	var offsets []time.Duration
	err := failover.AskUntil(ctx, roster, fetchOffset, func(offset time.Duration) bool {
		offsets = append(offsets, offset)
		slices.Sort(offsets)
		for start := range len(offsets) - quorum + 1 {
			// A negative spread has overflowed.
			if spread := offsets[start+quorum-1] - offsets[start]; spread >= 0 && spread <= tolerance {
				c.view.ClockOffset.Store(int64(offsets[start+quorum/2]))
				return true
			}
		}
		return false
	})
	if err == nil {
		c.isKeyEpochReported.Store(hasKeyStatus.Load())
		return c.view.GetOpenRound(), nil
	} else if len(offsets) == 0 || ctx.Err() != nil {
		return 0, err
	}
	return 0, fmt.Errorf("%w: no quorum for the open round: %d operators answered, expected %d whose clocks agree within %v", fetch.ErrUnreachable, len(offsets), quorum, tolerance)
}

// EstimateHighestOpenRound is for decisions that are unsafe if the open round is
// underestimated, as by a local clock that is behind.
func (c *Clock) EstimateHighestOpenRound(ctx context.Context) uint64 {
	ctx, cancel := context.WithTimeout(ctx, clockTimeout)
	defer cancel()
	agreedRound, _ := c.fetchAgreedRound(ctx) // It is 0 without a quorum.
	return max(agreedRound, c.network.OpenRound(time.Now()), c.view.Headers.GetLatestRound()+1)
}

// estimateOpenRound prefers the operators' clocks to the local one.
func (c *Clock) estimateOpenRound(ctx context.Context) uint64 {
	c.EstimateHighestOpenRound(ctx) // It corrects GetOpenRound if a quorum agrees.
	return c.view.GetCurrentLabel()
}

// EstimateCutoff returns the cutoff of a round by the local clock, but at most one round
// from now. A later one can mean that this clock is behind, so it asks the operators for theirs.
func (c *Clock) EstimateCutoff(ctx context.Context, round uint64) time.Time {
	if round > c.view.GetOpenRound() {
		c.estimateOpenRound(ctx)
	}
	return time.Now().Add(min(time.Until(c.network.Cutoff(round).Add(-c.view.GetClockOffset())),
		c.network.RoundDuration))
}
