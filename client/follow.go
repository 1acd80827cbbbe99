package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/failover"
	"petrel.example/petrel/internal/fetch"
	"petrel.example/petrel/internal/platform/retry"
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
func (c *Client) FollowRounds(
	ctx context.Context, first uint64, handleRound func(source *Client, round *wire.Round) error,
) error {
	return c.followRounds(ctx, first, nil, handleRound)
}

// FollowVerifiedRounds is FollowRounds for a caller that needs the outputs. getOutputs is
// GetVerifiedOutputs for round, but returns sooner, because its download has begun while the
// header was compared across operators. It is valid only in the goroutine and the call of handleRound.
func (c *Client) FollowVerifiedRounds(
	ctx context.Context, first uint64, handleRound func(source *Client, round *wire.Round,
		getOutputs func() ([]Output, error)) error,
) error {
	return FollowPreparedRounds(ctx, c, first,
		func(ctx context.Context, source *Client, header protocol.Header) ([]Output, error) {
			return source.GetVerifiedOutputs(ctx, header)
		}, handleRound)
}

// FollowPreparedRounds is c.FollowVerifiedRounds with prepare in place of GetVerifiedOutputs.
// prepare runs only between two calls of handleRound, and in one until getResult has returned.
func FollowPreparedRounds[T any](
	ctx context.Context, c *Client, first uint64, prepare PrepareFunc[T],
	handleRound func(source *Client, round *wire.Round, getResult func() (T, error)) error,
) error {
	prefetch := &roundPrefetch[T]{prepare: prepare}
	defer prefetch.discardResult()
	return c.followRounds(ctx, first, prefetch.startCall, func(source *Client, round *wire.Round) error {
		defer prefetch.discardResult()
		return handleRound(source, round, func() (T, error) { return prefetch.takeResult(ctx, source, round.Header) })
	})
}

// prefetchFunc starts the work on a round whose header has not yet been compared across operators.
type prefetchFunc func(ctx context.Context, source *Client, header protocol.Header)

// followRounds starts prefetch, unless it is nil, for each round.
func (c *Client) followRounds(
	ctx context.Context, first uint64, prefetch prefetchFunc, handleRound func(*Client, *wire.Round) error,
) error {
	// The network may have ended before first, which would then never be published.
	if err := c.RetryDuringOutage(ctx, func() error { return c.RefreshConfiguration(ctx) }); err != nil {
		return err
	}
	var previous *wire.Round
	for number := max(first, 1); !c.view.IsAfterLastRound(number); number++ {
		var round *wire.Round
		err := c.RetryDuringOutage(ctx, func() (err error) {
			if round = nil; !c.view.IsAfterLastRound(number) { // The closing amendment can come during the wait.
				round, err = c.receiveRound(ctx, number, prefetch)
			}
			return err
		})
		if err == nil && round == nil {
			break
		} else if err == nil && previous != nil {
			err = CheckHeaderLink(previous.SignedHeader, round.SignedHeader)
		}
		if err := cmp.Or(err, c.view.Headers.GetFork()); err != nil {
			return err
		}
		if err := handleRound(c, round); err != nil {
			return err
		}
		previous = round
	}
	var successor *Client
	err := c.RetryDuringOutage(ctx, func() (err error) {
		successor, err = c.wrapTracker(c.tracker.OpenSuccessor(ctx))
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
func (c *Client) receiveRound(ctx context.Context, number uint64, prefetch prefetchFunc) (*wire.Round, error) {
	round, err := c.WaitForRound(ctx, number)
	if err != nil {
		return nil, err
	}
	// An amendment that is not adopted yet can change the operators' addresses.
	if prefetch != nil && c.Configuration().Hash(number) == round.Configuration {
		prefetch(ctx, c, round.Header)
	}
	compared, _, err := c.CompareRound(ctx, number)
	if err != nil {
		return nil, err
	} else if err := CheckHeadersEqual(round.SignedHeader, compared.SignedHeader); err != nil {
		return nil, err
	}
	if c.Configuration().Hash(number) != round.Configuration {
		err = c.tracker.FetchConfiguration(ctx, round.Header)
	}
	return round, err
}

// IsOutage reports whether err is a failure of the operators, after which the same request can succeed.
func (c *Client) IsOutage(err error) bool {
	return fetch.IsOperatorFault(err) || errors.Is(err, ErrSuccessorUnavailable) ||
		(GetProblemCode(err) != "" && !c.IsPruned(err))
}

// RetryDuringOutage repeats request, which uses this package, for as long as it
// fails because of the operators, and looks for changed addresses in between. It returns
// at once on a local error, a fork or a transcript that a quorum has pruned. While another operator is down and
// may hold that transcript, it first retries for half of Options.RetryTimeout, once for a series of such rounds.
func (c *Client) RetryDuringOutage(ctx context.Context, request func() error) error {
	var holderDeadline time.Time
	hasFailed := false
	return retry.RunUntilSuccess(ctx, followRetryDelay, followRetryDelay, func() error {
		if hasFailed {
			c.tracker.RefreshAddresses(ctx)
		}
		err := request()
		isOutage := c.IsOutage(err)
		if !isOutage && c.IsPruned(err) && failover.HasAbsentOperator(err) {
			now := time.Now()
			if holderDeadline.IsZero() {
				holderDeadline = now.Add(c.options.RetryTimeout / 2)
			}
			isOutage = now.Before(holderDeadline) && !fetch.IsInFuture(c.skipHolderWaitUntil.Load())
			if !isOutage {
				c.skipHolderWaitUntil.Store(new(now.Add(c.options.RetryTimeout)))
			}
		}
		if !isOutage || ctx.Err() != nil {
			return retry.MarkPermanent(err)
		}
		hasFailed = true
		c.rosters.ReportRetry(err)
		return err
	})
}

// OutputID is the stable identity of an output. Equal payloads have different IDs.
type OutputID struct {
	NetworkID protocol.Hash `json:"network_id"`
	Round     uint64        `json:"round"`
	Index     int           `json:"index"` // From 0.
}

// Next returns the start from which FollowOutputs resumes after id, if Options.AllowMissingHeaderHash is set.
func (id OutputID) Next() OutputID { return OutputID{id.NetworkID, id.Round, id.Index + 1} }

// Output is one published payload.
type Output struct {
	OutputID
	Payload protocol.HexBytes `json:"payload"`
	// HeaderHash is that of the round. FollowOutputsAfter needs it.
	HeaderHash protocol.Hash `json:"header_hash"`
}

// FollowOutputs is FollowRounds with GetVerifiedOutputs: it calls handleOutputs
// with the outputs of each round, from start on, skipping rounds that have none.
// Round numbers restart in a successor network, so start.NetworkID is required.
//
// Do not pay from it: use package payout. To resume, use FollowOutputsAfter: a
// start.Index above 0 fails with ErrMissingHeaderHash, because an ID names no header.
func (c *Client) FollowOutputs(ctx context.Context, start OutputID, handleOutputs func([]Output) error) error {
	start.Index = max(start.Index, 0) - 1
	return c.FollowOutputsAfter(ctx, Output{OutputID: start}, handleOutputs)
}

// ErrUnknownOutput means that a round does not have the output after which a caller resumes.
// Unless the caller's record is wrong, the network has forked since it received that output.
var ErrUnknownOutput = errors.New("the output to resume after is not in the published round, so its ID is wrong or the network has forked")

// ErrMissingHeaderHash means that a caller resumes after an output without naming the header of its round.
var ErrMissingHeaderHash = errors.New("without the header hash of the last output, a fork since then could deliver a payload twice")

// CheckHeader returns ErrUnknownOutput unless o can be from header, the verified header of its round.
// Without o.HeaderHash it can check only the index.
func (o Output) CheckHeader(header protocol.SignedHeader) error {
	if !o.HeaderHash.IsZero() && o.HeaderHash != header.HeaderHash {
		return fmt.Errorf("%w: round %d has the header %s, expected %s", ErrUnknownOutput, header.Round,
			header.HeaderHash, o.HeaderHash)
	} else if o.Index >= header.InputCount {
		return fmt.Errorf("%w: round %d has %d outputs, and none with index %d", ErrUnknownOutput, header.Round,
			header.InputCount, o.Index)
	}
	return nil
}

// FollowOutputsAfter is FollowOutputs from the output after last, whose payload it ignores.
// It returns ErrUnknownOutput if the network no longer serves the header of last.
func (c *Client) FollowOutputsAfter(ctx context.Context, last Output, handleOutputs func([]Output) error) error {
	isChecked := last.Index < 0 || last.Round == 0
	if !isChecked && last.HeaderHash.IsZero() && !c.options.AllowMissingHeaderHash {
		return fmt.Errorf("%w: pass the whole Output to FollowOutputsAfter, or set Options.AllowMissingHeaderHash",
			ErrMissingHeaderHash)
	}
	var first *Client
	err := c.RetryDuringOutage(ctx, func() (err error) {
		first, err = c.FindNetwork(ctx, last.NetworkID)
		return err
	})
	if err != nil {
		return err
	}
	endedErr := fmt.Errorf("%w: network %s ended before round %d", ErrUnknownOutput, last.NetworkID, last.Round)
	err = first.FollowVerifiedRounds(ctx, last.Round, func(source *Client, round *wire.Round, getOutputs func() ([]Output, error)) error {
		firstIndex := 0
		if !isChecked {
			if source != first {
				return endedErr
			} else if err := last.CheckHeader(round.SignedHeader); err != nil {
				return err
			}
			firstIndex, isChecked = last.Index+1, true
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
	if err == nil && !isChecked {
		return endedErr
	}
	return err
}

// NewOutputs gives their IDs to payloads, the result of GetOutputs for header.
func NewOutputs(header protocol.Header, payloads [][]byte) []Output {
	outputs, headerHash := make([]Output, len(payloads)), header.Hash()
	for index, payload := range payloads {
		outputs[index] = Output{OutputID{header.NetworkID, header.Round, index}, payload, headerHash}
	}
	return outputs
}
