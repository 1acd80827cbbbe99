// Package published reads the headers, inputs and outputs of published rounds from the operators or a
// mirror, and compares the headers across operators.
package published

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/apiclient"
	"petrel.example/petrel/internal/failover"
	"petrel.example/petrel/internal/fetch"
	"petrel.example/petrel/internal/handover"
	"petrel.example/petrel/internal/netview"
	"petrel.example/petrel/internal/platform/retry"
	"petrel.example/petrel/protocol"
)

const minEndCheckInterval = time.Second

// ErrOtherHeader marks a valid header that is not the expected one.
var ErrOtherHeader = fetch.NewInvalidResponseError("the transcript has another header than the published round")

// Reader reads the rounds of one network. Its state is in the tracker.
type Reader struct {
	network *protocol.Network
	tracker *handover.Tracker
	view    *netview.View
	rosters *failover.Rosters
	clock   *handover.Clock
	mirror  *handover.Mirror
}

// NewReader returns a reader of the network of t.
func NewReader(t *handover.Tracker) *Reader {
	return &Reader{t.View.Network(), t, t.View, t.Rosters, t.Clock, t.Mirror}
}

// GetRound returns a published round with a verified header.
func (r *Reader) GetRound(ctx context.Context, number uint64) (*wire.Round, error) {
	return askOperatorsOrMirror(ctx, r, 0, func(ctx context.Context) (*wire.Round, error) {
		return handover.QueryHolders(ctx, r.tracker, number,
			func(ctx context.Context, endpoint *apiclient.Endpoint) (*wire.Round, error) {
				return endpoint.GetRound(ctx, number)
			})
	}, func(ctx context.Context) (*wire.Round, error) { return r.readMirroredRound(ctx, number) })
}

// RecallRound is GetRound, but a header that the client has verified before counts
// although most operators still lack it. Only the signed fields of the result are set then.
func (r *Reader) RecallRound(ctx context.Context, number uint64) (*wire.Round, error) {
	round, err := r.GetRound(ctx, number)
	if header, isLogged := r.view.Headers.GetHeader(number); isLogged &&
		fetch.GetProblemCode(err) == wire.CodeNotFound {
		return &wire.Round{SignedHeader: header}, nil
	}
	return round, err
}

// FetchPublishedRound asks every operator for a round of a network that has ended.
func (r *Reader) FetchPublishedRound(ctx context.Context, number uint64) (*wire.Round, error) {
	round, _, err := r.CompareRound(ctx, number)
	if fetch.GetProblemCode(err) == wire.CodeNotFound {
		return nil, fmt.Errorf("%w: network %s has ended, and no operator or mirror serves its round %d",
			fetch.ErrUnreachable, r.network.ID, number)
	}
	return round, err
}

// WaitForRound is like GetRound, but waits until the round is published.
func (r *Reader) WaitForRound(ctx context.Context, number uint64) (*wire.Round, error) {
	for {
		if r.canMirrorReplaceOperators() {
			if round, err := r.GetRound(ctx, number); err == nil {
				return round, nil
			}
		}
		round, err := handover.AskHolders(ctx, r.tracker, number,
			func(ctx context.Context, roster *failover.Roster) (*wire.Round, error) {
				return r.pollOperators(ctx, roster, number)
			})
		if r.ShouldAskMirror(ctx, err) && err != errRoundOverdue && err != ErrRoundAfterEnd {
			return r.GetRound(ctx, number)
		} else if err != errRoundOverdue {
			return round, err
		}
	}
}

var (
	errRoundOverdue        = fetch.NewUnreachableError(errors.New("the round is overdue"))
	ErrRoundAfterEnd error = wire.NewProblem(wire.CodeNotFound, "the network ends before this round")
)

// waitForEarlierEnd returns ErrRoundAfterEnd once an amendment ends the network before round number, or else the
// error of ctx.
func (r *Reader) waitForEarlierEnd(ctx context.Context, number uint64) error {
	for {
		if err := retry.Sleep(ctx, max(min(r.rosters.RetryTimeout, r.network.RoundDuration),
			minEndCheckInterval)); err != nil {
			return err
		}
		// An amendment after the latest header cannot rule out the next rounds, so a follower sends no request here.
		if latest := r.view.Headers.GetLatestHeader(); number > latest.Round+protocol.AmendmentDelay ||
			(latest.Round > 0 && r.view.Configuration().Hash(latest.Round) != latest.Configuration) {
			r.tracker.RefreshAddresses(ctx)
		}
		if r.view.IsAfterLastRound(number) {
			return ErrRoundAfterEnd
		}
	}
}

// pollOperators returns errRoundOverdue once every operator has had Options.RetryTimeout after the
// cutoff. Otherwise one that denies the round could hold the call for ever after the others have failed once.
func (r *Reader) pollOperators(ctx context.Context, roster *failover.Roster, number uint64) (*wire.Round, error) {
	plan := roster.PlanQuery()
	plan.LongPollUntil = r.clock.EstimateCutoff(ctx, number)
	timeout := roster.RetryTimeout + time.Duration(len(roster.Endpoints))*plan.HedgeDelay
	deadline := slices.MaxFunc([]time.Time{time.Now(), plan.LongPollUntil}, time.Time.Compare).Add(timeout)
	ctx, cancel := context.WithDeadlineCause(ctx, deadline, errRoundOverdue)
	defer cancel()
	var watcher sync.WaitGroup
	defer watcher.Wait()
	ctx, cancelPoll := context.WithCancelCause(ctx)
	defer cancelPoll(nil)
	watcher.Go(func() { cancelPoll(r.waitForEarlierEnd(ctx, number)) })
	round, err := failover.AskAny(ctx, roster, plan,
		func(ctx context.Context, endpoint *apiclient.Endpoint) (*wire.Round, error) {
			return endpoint.WaitForRound(ctx, number)
		})
	if cause := context.Cause(ctx); err != nil && (cause == errRoundOverdue || cause == ErrRoundAfterEnd) {
		return nil, cause
	}
	return round, err
}

// GetLatestRound returns the highest round that any responsive operator has published.
func (r *Reader) GetLatestRound(ctx context.Context) (*wire.Round, error) {
	if r.canMirrorReplaceOperators() {
		return r.GetRound(ctx, r.view.Configuration().LatestSettings().FinalRound+1)
	}
	answers, _, err := askActiveOperators(ctx, r, func(ctx context.Context, endpoint *apiclient.Endpoint) (*wire.Round, error) {
		return endpoint.GetLatestRound(ctx)
	})
	if err != nil {
		return nil, err
	}
	return slices.MaxFunc(answers, func(a, b failover.Answer[*wire.Round]) int {
		return cmp.Compare(a.Value.Round, b.Value.Round)
	}).Value, nil
}
