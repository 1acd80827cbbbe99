package published

import (
	"context"
	"fmt"
	"time"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/apiclient"
	"petrel.example/petrel/internal/failover"
	"petrel.example/petrel/internal/fetch"
	"petrel.example/petrel/internal/handover"
)

// LatestRound is the result of FetchLatestRound.
type LatestRound struct {
	// Number is the highest round with a verified header, or 0 before the first.
	Number uint64
	// UnconfirmedErr wraps ErrUnreachable if operators that did not answer may have published
	// a later round. It is nil if a quorum answered, if the cutoff of the next round has not
	// passed, or if Number is the network's last round.
	UnconfirmedErr error
}

// FetchLatestRound returns the round at which a job that runs up to the latest round may stop.
func (r *Reader) FetchLatestRound(ctx context.Context) (LatestRound, error) {
	if err := r.tracker.RefreshConfiguration(ctx); err != nil {
		return LatestRound{}, err
	} else if r.view.HasEnded() {
		return LatestRound{Number: r.view.Configuration().LatestSettings().FinalRound + 1}, nil
	}
	answers, quorum, err := askActiveOperators(ctx, r,
		func(ctx context.Context, endpoint *apiclient.Endpoint) (struct{}, error) {
			_, err := endpoint.GetLatestRound(ctx) // It logs the header.
			if fetch.GetProblemCode(err) == wire.CodeNotFound {
				err = nil
			}
			return struct{}{}, err
		})
	if err != nil {
		return LatestRound{}, err
	}
	latest := LatestRound{Number: r.view.Headers.GetLatestRound()}
	if openRound := max(r.view.GetOpenRound(), r.network.OpenRound(time.Now())); len(answers) < quorum &&
		openRound > latest.Number+1 {
		latest.UnconfirmedErr = fmt.Errorf("%w: round %d may be published, because its cutoff has passed: %d operators answered, expected %d",
			fetch.ErrUnreachable, latest.Number+1, len(answers), quorum)
	}
	return latest, nil
}

// askActiveOperators is failover.AskAll for the roster that publishes the next round, whose quorum it returns.
// If the answers show that a later roster does, it asks that one.
func askActiveOperators[T any](
	ctx context.Context, r *Reader, attempt failover.AttemptFunc[T],
) (answers []failover.Answer[T], quorum int, err error) {
	for {
		active := r.rosters.GetActive()
		answers, err = handover.AskHolders(ctx, r.tracker, r.view.Headers.GetLatestRound()+1,
			func(ctx context.Context, roster *failover.Roster) ([]failover.Answer[T], error) {
				quorum = roster.Quorum
				return failover.AskAll(ctx, roster, attempt)
			})
		if r.rosters.GetActive() == active {
			return answers, quorum, err
		}
	}
}
