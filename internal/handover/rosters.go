package handover

import (
	"context"
	"errors"
	"time"

	"petrel.example/petrel/internal/apiclient"
	"petrel.example/petrel/internal/failover"
	"petrel.example/petrel/internal/fetch"
	"petrel.example/petrel/protocol"
)

// rosterCheckDelay is how long a request for a round with an undetermined roster runs before the amendments are
// fetched too. Operators that have left can hold it with retry hints or long polls.
const rosterCheckDelay = time.Second

// errRosterReplaced ends a request to a roster that has turned out not to sign for its round.
var errRosterReplaced = fetch.NewUnreachableError(errors.New("another roster signs for the round"))

// AskSigners calls request for the roster that signs for label, and again if that turns out to be another.
func AskSigners[T any](ctx context.Context, t *Tracker, label uint64, request failover.RosterFunc[T]) (T, error) {
	listSigners := func() []*failover.Roster { return []*failover.Roster{t.Rosters.Find(label)} }
	return failover.AskRosters(ctx, listSigners, watchRoster(t, label, request))
}

// AskHolders calls request for each roster that can serve the data of round, until one succeeds.
func AskHolders[T any](ctx context.Context, t *Tracker, round uint64, request failover.RosterFunc[T]) (T, error) {
	listHolders := func() []*failover.Roster { return t.Rosters.ListHolders(round) }
	value, err := failover.AskRosters(ctx, listHolders, watchRoster(t, round, request))
	return value, t.View.Headers.ExplainFailure(err)
}

// QueryHolders is AskHolders for a small response from any one operator.
func QueryHolders[T any](ctx context.Context, t *Tracker, round uint64, attempt failover.AttemptFunc[T]) (T, error) {
	return AskHolders(ctx, t, round, func(ctx context.Context, roster *failover.Roster) (T, error) {
		return failover.AskAny(ctx, roster, roster.PlanQuery(), attempt)
	})
}

// DownloadFromHolders is QueryHolders for a response of about size bytes, of a round that is published.
func DownloadFromHolders[T any](
	ctx context.Context, t *Tracker, round uint64, size int64, attempt failover.AttemptFunc[T],
) (T, error) {
	return AskHolders(ctx, t, round, func(ctx context.Context, roster *failover.Roster) (T, error) {
		return failover.AskAny(ctx, roster, roster.PlanDownload(roster.RankedEndpoints, size), attempt)
	})
}

// watchRoster returns request with a search for roster changes. That starts if no verified header determines the
// roster of round, and request fails or is slow.
func watchRoster[T any](t *Tracker, round uint64, request failover.RosterFunc[T]) failover.RosterFunc[T] {
	return func(ctx context.Context, roster *failover.Roster) (T, error) {
		// No header can determine the roster of a label far in the future.
		label := min(round, t.View.GetCurrentLabel()+1)
		if t.View.IsRosterDetermined(label) {
			return request(ctx, roster)
		}
		signers, isChecked := t.Rosters.Find(round), make(chan struct{})
		requestContext, cancel := context.WithCancelCause(ctx)
		checkRoster := func() {
			defer close(isChecked)
			if t.refreshIfOlder(requestContext, minKeyRefreshInterval); t.Rosters.Find(round) != signers {
				cancel(errRosterReplaced)
			}
		}
		timer := time.AfterFunc(rosterCheckDelay, checkRoster)
		value, err := request(requestContext, roster)
		hasStarted := !timer.Stop()
		if failover.IsRosterFailure(err) && !hasStarted {
			checkRoster()
		} else if failover.IsRosterFailure(err) {
			<-isChecked
		}
		if cancel(nil); hasStarted {
			<-isChecked
		}
		if err != nil && context.Cause(requestContext) == errRosterReplaced {
			err = errRosterReplaced
		}
		return value, err
	}
}

// FetchConfiguration adopts the amendments of the verified header from any operator.
func (t *Tracker) FetchConfiguration(ctx context.Context, header protocol.Header) error {
	_, err := QueryHolders(ctx, t, header.Round, func(ctx context.Context, endpoint *apiclient.Endpoint) (uint64, error) {
		return endpoint.FetchConfiguration(ctx, &header)
	})
	return err
}
