package client

import (
	"cmp"
	"context"
	"errors"
	"time"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/protocol"
)

const followRetryDelay = time.Second

// FollowRounds calls handleRound for each round from first on, in order, as it
// is published. It waits out operator failures, checks the header chain, compares
// each header across operators, and adopts amendments. After a network's last
// round it continues with round 1 of the successor; source is the client of the
// round's network.
//
// It returns the error of handleRound or ctx, a *ForkError, or nil after the last
// round of a network without a successor.
func (c *Client) FollowRounds(ctx context.Context, first uint64, handleRound func(source *Client, round *wire.Round) error) error {
	return c.followRounds(ctx, first, nil, handleRound)
}

// FollowVerifiedRounds is FollowRounds for a caller that needs the outputs. getOutputs is
// GetVerifiedOutputs for round, but returns sooner, because its download has begun while the
// header was compared across operators. It is valid only in the goroutine and the call of handleRound.
func (c *Client) FollowVerifiedRounds(ctx context.Context, first uint64, handleRound func(source *Client, round *wire.Round, getOutputs func() ([]Output, error)) error) error {
	prefetch := new(outputPrefetch)
	defer prefetch.discardOutputs()
	return c.followRounds(ctx, first, prefetch, func(source *Client, round *wire.Round) error {
		defer prefetch.discardOutputs()
		return handleRound(source, round, func() ([]Output, error) { return prefetch.takeOutputs(ctx, source, round.Header) })
	})
}

// followRounds starts prefetch, unless it is nil, for each round.
func (c *Client) followRounds(ctx context.Context, first uint64, prefetch *outputPrefetch, handleRound func(*Client, *wire.Round) error) error {
	// The network may have ended before first, which would then never be published.
	if err := c.RetryDuringOutage(ctx, func() error { return c.RefreshConfiguration(ctx) }); err != nil {
		return err
	}
	var previous *wire.Round
	// The round after the final one is published empty, so that expiry proofs exist.
	for number := max(first, 1); !c.Configuration().LatestSettings().IsAfterFinalRound(number - 1); number++ {
		var round *wire.Round
		err := c.RetryDuringOutage(ctx, func() (err error) {
			round, err = c.receiveRound(ctx, number, prefetch)
			return err
		})
		if err == nil && previous != nil {
			err = CheckHeaderLink(previous.SignedHeader, round.SignedHeader)
		}
		if err := cmp.Or(err, c.headers.getFork()); err != nil {
			return err
		}
		if err := handleRound(c, round); err != nil {
			return err
		}
		previous = round
	}
	var successor *Client
	err := c.RetryDuringOutage(ctx, func() (err error) {
		successor, err = c.openSuccessor(ctx)
		return err
	})
	if errors.Is(err, ErrNoSuccessor) {
		return nil
	} else if err != nil {
		return err
	}
	return successor.followRounds(ctx, 1, prefetch, handleRound)
}

// receiveRound waits for a round, compares it across operators and adopts its amendments.
func (c *Client) receiveRound(ctx context.Context, number uint64, prefetch *outputPrefetch) (*wire.Round, error) {
	round, err := c.WaitForRound(ctx, number)
	if err != nil {
		return nil, err
	}
	// An amendment that is not adopted yet can change the operators' addresses.
	if prefetch != nil && c.Configuration().Hash(number) == round.Configuration {
		prefetch.startDownload(ctx, c, round.Header)
	}
	compared, _, err := c.CompareRound(ctx, number)
	if err != nil {
		return nil, err
	} else if err := CheckHeadersEqual(round.SignedHeader, compared.SignedHeader); err != nil {
		return nil, err
	}
	if c.Configuration().Hash(number) != round.Configuration {
		_, err = askAny(ctx, c, c.planQuery(), func(ctx context.Context, endpoint *Endpoint) (uint64, error) {
			return endpoint.fetchConfiguration(ctx, &round.Header)
		})
	}
	return round, err
}

// RetryDuringOutage repeats request, which uses this package, for as long as it
// fails because of the operators. It returns at once on a local error, a fork or
// a pruned transcript.
func (c *Client) RetryDuringOutage(ctx context.Context, request func() error) error {
	for {
		err := request()
		code := GetProblemCode(err)
		isOutage := isOperatorFault(err) || errors.Is(err, ErrSuccessorUnavailable) || (code != "" && !c.isPruned(err))
		if !isOutage || ctx.Err() != nil {
			return err
		}
		c.reportRetry(err)
		if err := sleepContext(ctx, followRetryDelay); err != nil {
			return err
		}
	}
}

// isPruned reports whether err is a refusal with wire.CodePruned that a retry cannot change. One
// from fewer operators than a quorum can be false, and the others that failed may hold the data.
func (c *Client) isPruned(err error) bool {
	if failed, isRequestError := errors.AsType[*RequestError](err); isRequestError && GetProblemCode(err) == wire.CodePruned {
		return len(failed.groupOperators()[string(wire.CodePruned)]) >= min(c.network.Quorum(), len(failed.Failures))
	}
	return GetProblemCode(err) == wire.CodePruned
}

// OutputID is the stable identity of an output. Equal payloads have different IDs.
type OutputID struct {
	NetworkID protocol.Hash `json:"network_id"`
	Round     uint64        `json:"round"`
	Index     int           `json:"index"` // From 0.
}

// Next returns the start from which FollowOutputs resumes after id.
func (id OutputID) Next() OutputID { return OutputID{id.NetworkID, id.Round, id.Index + 1} }

// Output is one published payload.
type Output struct {
	OutputID
	Payload protocol.HexBytes `json:"payload"`
}

// FollowOutputs is FollowRounds with GetVerifiedOutputs: it calls handleOutputs
// with the outputs of each round, from start on, skipping rounds that have none.
// Round numbers restart in a successor network, so start.NetworkID is required.
//
// Do not pay from it: use package payout. An ID names no header, so a fork between two
// calls goes unnoticed and can repeat a payload.
func (c *Client) FollowOutputs(ctx context.Context, start OutputID, handleOutputs func([]Output) error) error {
	first, err := c.FindNetwork(ctx, start.NetworkID)
	if err != nil {
		return err
	}
	return first.FollowVerifiedRounds(ctx, start.Round, func(source *Client, round *wire.Round, getOutputs func() ([]Output, error)) error {
		firstIndex := 0
		if source == first && round.Round == start.Round {
			firstIndex = max(start.Index, 0)
		}
		if firstIndex >= round.InputCount {
			return nil
		}
		var outputs []Output
		err := source.RetryDuringOutage(ctx, func() (err error) {
			outputs, err = getOutputs()
			return err
		})
		if err != nil {
			return err
		}
		return handleOutputs(outputs[firstIndex:])
	})
}

// NewOutputs gives their IDs to payloads, the result of GetOutputs for header.
func NewOutputs(header protocol.Header, payloads [][]byte) []Output {
	outputs := make([]Output, len(payloads))
	for index, payload := range payloads {
		outputs[index] = Output{OutputID{header.NetworkID, header.Round, index}, payload}
	}
	return outputs
}
