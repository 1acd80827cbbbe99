package client

import (
	"context"

	"petrel.example/petrel/client/internal/published"
	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/protocol"
)

// LatestRound is the result of FetchLatestRound. Number is the highest round with a verified header, or 0 before
// the first. UnconfirmedErr wraps ErrUnreachable if operators that did not answer may have published a later round.
type LatestRound = published.LatestRound

// FetchLatestRound returns the round at which a job that runs up to the latest round may stop.
// Such a job handles the rounds up to Number, and then returns UnconfirmedErr. The call adopts
// the amendments first, so it finds moved operators and the end of the network.
func (c *Client) FetchLatestRound(ctx context.Context) (LatestRound, error) {
	return c.reader.FetchLatestRound(ctx)
}

// GetRound returns a published round with a verified header. If it is not
// published yet, GetProblemCode of the error is wire.CodeNotFound.
func (c *Client) GetRound(ctx context.Context, number uint64) (*wire.Round, error) {
	return c.reader.GetRound(ctx, number)
}

// WaitForRound is like GetRound, but waits until the round is published. It
// fails if ctx is done or all operators have failed, and with wire.CodeNotFound
// if the network turns out to end before the round.
func (c *Client) WaitForRound(ctx context.Context, number uint64) (*wire.Round, error) {
	return c.reader.WaitForRound(ctx, number)
}

// GetLatestRound returns the highest round that any responsive operator has published.
func (c *Client) GetLatestRound(ctx context.Context) (*wire.Round, error) {
	return c.reader.GetLatestRound(ctx)
}

// CompareRound is like GetRound, but asks every operator. It returns a
// *ForkError if two serve different quorum-signed headers, and otherwise also
// the sorted roster indexes of the operators that served the header.
func (c *Client) CompareRound(ctx context.Context, number uint64) (round *wire.Round, operators []int, err error) {
	return c.reader.CompareRound(ctx, number)
}

// VerifyHeader checks the signatures of a header from another source. Later calls report a fork that involves it.
func (c *Client) VerifyHeader(header protocol.SignedHeader) error { return c.view.VerifyHeader(header) }

// GetOutputs returns the sorted payloads of a round, checked against header,
// which must be verified, as the header of a round from this package is. It checks
// no proof: before paying, call GetVerifiedOutputs instead.
func (c *Client) GetOutputs(ctx context.Context, header protocol.Header) ([][]byte, error) {
	return c.reader.GetOutputs(ctx, header)
}

// GetInputIDs is GetOutputs for the round's sorted input IDs.
func (c *Client) GetInputIDs(ctx context.Context, header protocol.Header) ([]protocol.SubmissionID, error) {
	return c.reader.GetInputIDs(ctx, header)
}

// GetInputIDsFromAnySource is GetInputIDs, but also falls back to Options.Mirror for a network that has not ended.
// It also passes a failure to Options.OnRetry, because an abandonment continues without the list.
func (c *Client) GetInputIDsFromAnySource(
	ctx context.Context, header protocol.Header,
) (inputIDs []protocol.SubmissionID, err error) {
	return c.reader.GetInputIDsFromAnySource(ctx, header)
}
