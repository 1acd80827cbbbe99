package client

import (
	"cmp"
	"context"
	"slices"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

// GetRound returns a published round with a verified header. If it is not
// published yet, GetProblemCode of the error is wire.CodeNotFound.
func (c *Client) GetRound(ctx context.Context, number uint64) (*wire.Round, error) {
	return askOperatorsOrMirror(ctx, c, func() (*wire.Round, error) {
		return askAny(ctx, c, c.planQuery(), func(ctx context.Context, endpoint *Endpoint) (*wire.Round, error) {
			return endpoint.GetRound(ctx, number)
		})
	}, func() (*wire.Round, error) { return c.readMirroredRound(ctx, number) })
}

// WaitForRound is like GetRound, but waits until the round is published. It
// fails if ctx is done or all operators have failed.
func (c *Client) WaitForRound(ctx context.Context, number uint64) (*wire.Round, error) {
	if c.canMirrorReplaceOperators() {
		if round, err := c.GetRound(ctx, number); err == nil {
			return round, nil
		}
	}
	plan := c.planQuery()
	plan.longPollUntil = c.network.Cutoff(number).Add(-c.getClockOffset())
	round, err := askAny(ctx, c, plan, func(ctx context.Context, endpoint *Endpoint) (*wire.Round, error) {
		return endpoint.WaitForRound(ctx, number)
	})
	if c.shouldAskMirror(ctx, err) {
		return c.GetRound(ctx, number)
	}
	return round, err
}

// GetLatestRound returns the highest round that any responsive operator has published.
func (c *Client) GetLatestRound(ctx context.Context) (*wire.Round, error) {
	if c.canMirrorReplaceOperators() {
		return c.GetRound(ctx, c.Configuration().LatestSettings().FinalRound+1)
	}
	answers, err := askAll(ctx, c, func(ctx context.Context, endpoint *Endpoint) (*wire.Round, error) {
		return endpoint.GetLatestRound(ctx)
	})
	if err != nil {
		return nil, err
	}
	return slices.MaxFunc(answers, func(a, b answer[*wire.Round]) int { return cmp.Compare(a.value.Round, b.value.Round) }).value, nil
}

// CompareRound is like GetRound, but asks every operator. It returns a
// *ForkError if two serve different quorum-signed headers, and otherwise also
// the sorted roster indexes of the operators that served the header.
func (c *Client) CompareRound(ctx context.Context, number uint64) (round *wire.Round, operators []int, err error) {
	round, err = askOperatorsOrMirror(ctx, c, func() (round *wire.Round, err error) {
		round, operators, err = c.compareOperatorRounds(ctx, number)
		return round, err
	}, func() (*wire.Round, error) { return c.readMirroredRound(ctx, number) })
	return round, operators, err
}

func (c *Client) compareOperatorRounds(ctx context.Context, number uint64) (round *wire.Round, operators []int, err error) {
	answers, err := askAll(ctx, c, func(ctx context.Context, endpoint *Endpoint) (*wire.Round, error) {
		return endpoint.GetRound(ctx, number)
	})
	if err != nil {
		return nil, nil, err
	}
	round = answers[0].value
	for _, answer := range answers {
		if err := CheckHeadersEqual(round.SignedHeader, answer.value.SignedHeader); err != nil {
			return nil, nil, err
		}
		operators = append(operators, answer.endpoint.index)
	}
	slices.Sort(operators)
	return round, operators, nil
}

// GetOutputs returns the sorted payloads of a round, checked against header,
// which must be verified, as the header of a round from this package is. It checks
// no proof: before paying, call GetVerifiedOutputs instead.
func (c *Client) GetOutputs(ctx context.Context, header protocol.Header) ([][]byte, error) {
	plan := c.planDownload(c.rankedEndpoints, int64(header.InputCount)*protocol.PayloadSize)
	return askOperatorsOrMirror(ctx, c, func() ([][]byte, error) {
		return askAny(ctx, c, plan, func(ctx context.Context, endpoint *Endpoint) ([][]byte, error) {
			return endpoint.GetOutputs(ctx, header)
		})
	}, func() ([][]byte, error) {
		records, err := c.readMirroredRecords(ctx, header, protocol.OutputsFile, protocol.PayloadSize, header.OutputRoot)
		return splitPayloads(records), err
	})
}

// GetInputIDs is GetOutputs for the round's sorted input IDs.
func (c *Client) GetInputIDs(ctx context.Context, header protocol.Header) ([]protocol.SubmissionID, error) {
	plan := c.planDownload(c.rankedEndpoints, int64(header.InputCount)*protocol.SubmissionIDSize)
	return askOperatorsOrMirror(ctx, c, func() ([]protocol.SubmissionID, error) {
		return askAny(ctx, c, plan, func(ctx context.Context, endpoint *Endpoint) ([]protocol.SubmissionID, error) {
			return endpoint.GetInputIDs(ctx, header)
		})
	}, func() ([]protocol.SubmissionID, error) {
		records, err := c.readMirroredRecords(ctx, header, protocol.InputsFile, protocol.SubmissionIDSize, header.InputRoot)
		if err != nil {
			return nil, err
		}
		return roundrecord.DecodeInputIDs(records)
	})
}
