package client

import (
	"context"
	"fmt"
	"time"

	"petrel.example/petrel/client/wire"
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
// Such a job handles the rounds up to Number, and then returns UnconfirmedErr. The call adopts
// the amendments first, so it finds moved operators and the end of the network.
func (c *Client) FetchLatestRound(ctx context.Context) (LatestRound, error) {
	if err := c.RefreshConfiguration(ctx); err != nil {
		return LatestRound{}, err
	} else if c.hasEnded() {
		return LatestRound{Number: c.Configuration().LatestSettings().FinalRound + 1}, nil
	}
	answers, err := askAll(ctx, c, func(ctx context.Context, endpoint *Endpoint) (struct{}, error) {
		_, err := endpoint.GetLatestRound(ctx) // It logs the header.
		if GetProblemCode(err) == wire.CodeNotFound {
			err = nil
		}
		return struct{}{}, err
	})
	if err != nil {
		return LatestRound{}, err
	}
	latest := LatestRound{Number: c.headers.getLatestRound()}
	if openRound := max(c.GetOpenRound(), c.network.OpenRound(time.Now())); len(answers) < c.network.Quorum() && openRound > latest.Number+1 {
		latest.UnconfirmedErr = fmt.Errorf("%w: round %d may be published, because its cutoff has passed: %d operators answered, expected %d",
			ErrUnreachable, latest.Number+1, len(answers), c.network.Quorum())
	}
	return latest, nil
}
