package client

import (
	"context"
	"fmt"
	"slices"
	"time"
)

// The bounds of the difference within which two operators' clocks agree. Between
// them it is a quarter of a round.
const (
	minClockTolerance = time.Second
	maxClockTolerance = 30 * time.Second
)

// GetOpenRound returns the label for a submission that is encrypted now. It sends
// nothing: it reads the local clock, corrected by the last FetchOpenRound.
func (c *Client) GetOpenRound() uint64 {
	return max(c.network.OpenRound(time.Now().Add(c.getClockOffset())), 1)
}

// getClockOffset returns the operators' time minus the local time.
func (c *Client) getClockOffset() time.Duration { return time.Duration(c.clockOffset.Load()) }

// FetchOpenRound returns the open round by the clocks of a quorum of operators
// that agree, of which at least one is honest. The local clock has no influence.
// Without such a quorum the error is ErrUnreachable or a *RequestError.
func (c *Client) FetchOpenRound(ctx context.Context) (uint64, error) {
	urls := c.listBaseURLs()
	round, err := c.fetchAgreedRound(ctx)
	if err != nil {
		if c.refreshIfStale(ctx); !slices.Equal(urls, c.listBaseURLs()) {
			return c.fetchAgreedRound(ctx)
		}
	}
	return round, err
}

// fetchAgreedRound is FetchOpenRound at the addresses that the client knows.
func (c *Client) fetchAgreedRound(ctx context.Context) (uint64, error) {
	quorum, tolerance := c.network.Quorum(), min(max(c.network.RoundDuration/4, minClockTolerance), maxClockTolerance)
	g := startAllAttempts(ctx, c, func(ctx context.Context, endpoint *Endpoint) (time.Duration, error) {
		ctx, cancel := context.WithTimeoutCause(ctx, stallTimeout, errStalled) // An answer that trickles has a stale time.
		defer cancel()
		status, err := endpoint.GetStatus(ctx)
		if err != nil {
			return 0, err
		}
		// This lags by the response's delay. Intake tolerates a late label far longer than an early one.
		return time.Until(status.Time), nil
	})
	defer g.stopAttempts()
	var offsets []time.Duration
	for range g.states {
		select {
		case <-ctx.Done():
			return 0, g.newError(ctx.Err())
		case result := <-g.results:
			if g.recordResult(result); result.err == nil {
				offsets = append(offsets, result.value)
			}
		}
		slices.Sort(offsets)
		for start := range len(offsets) - quorum + 1 {
			// A negative spread has overflowed.
			if spread := offsets[start+quorum-1] - offsets[start]; spread >= 0 && spread <= tolerance {
				c.clockOffset.Store(int64(offsets[start+quorum/2]))
				return c.GetOpenRound(), nil
			}
		}
	}
	if len(offsets) == 0 {
		return 0, g.newError(nil)
	}
	return 0, fmt.Errorf("%w: no quorum for the open round: %d operators answered, expected %d whose clocks agree within %v", ErrUnreachable, len(offsets), quorum, tolerance)
}

// estimateHighestOpenRound is for decisions that are unsafe if the open round is
// underestimated, as by a local clock that is behind.
func (c *Client) estimateHighestOpenRound(ctx context.Context) uint64 {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	agreedRound, _ := c.fetchAgreedRound(ctx) // It is 0 without a quorum.
	return max(agreedRound, c.network.OpenRound(time.Now()), c.headers.getLatestRound()+1)
}

// estimateOpenRound prefers the operators' clocks to the local one.
func (c *Client) estimateOpenRound(ctx context.Context) uint64 {
	c.estimateHighestOpenRound(ctx) // It corrects GetOpenRound if a quorum agrees.
	return max(c.GetOpenRound(), c.headers.getLatestRound()+1)
}

// estimateCutoff returns the cutoff of a round by the local clock, but at most one round
// from now. A later one can mean that this clock is behind, so it asks the operators for theirs.
func (c *Client) estimateCutoff(ctx context.Context, round uint64) time.Time {
	if round > c.GetOpenRound() {
		c.estimateOpenRound(ctx)
	}
	return time.Now().Add(min(time.Until(c.network.Cutoff(round).Add(-c.getClockOffset())), c.network.RoundDuration))
}
