package client

import (
	"context"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/apiclient"
	"petrel.example/petrel/internal/fetch"
	"petrel.example/petrel/protocol"
)

// Endpoint is the API of one operator. Its methods verify as those of Client do, but make one attempt
// without failover, for monitors and load generators. A refusal is returned as a *wire.Problem.
type Endpoint = apiclient.Endpoint

// GetRoster returns the network with the operators and the threshold of the round after the highest verified header.
func (c *Client) GetRoster() *protocol.Network {
	return c.view.FindRoster(c.view.Headers.GetLatestRound() + 1)
}

// GetOperator returns the endpoint of the operator with that index in GetRoster, or nil
// if there is none.
func (c *Client) GetOperator(index int) *Endpoint {
	return c.rosters.GetActive().GetEndpoint(index)
}

// GetRoundOperator is GetOperator for the roster of round, to which the indexes in that round's records refer.
func (c *Client) GetRoundOperator(round uint64, index int) *Endpoint {
	return c.rosters.Find(round).GetEndpoint(index)
}

// GetOpenRound returns the label for a submission that is encrypted now. It sends
// nothing: it reads the local clock, corrected by the last FetchOpenRound.
func (c *Client) GetOpenRound() uint64 {
	return c.view.GetOpenRound()
}

// FetchOpenRound returns the open round by the clocks of a quorum of operators
// that agree, of which at least one is honest. The local clock has no influence.
// Without such a quorum the error is ErrUnreachable or a *RequestError.
func (c *Client) FetchOpenRound(ctx context.Context) (uint64, error) {
	return c.tracker.FetchOpenRound(ctx)
}

// VerifyReceipt checks offline that a quorum signed for receipt.SubmissionID. It goes by the roster changes
// that the client knows, so call RefreshConfiguration before it checks a receipt from another source.
// Receipts of one batch share their signature checks.
func (c *Client) VerifyReceipt(receipt *protocol.Receipt) error {
	return c.view.VerifyReceipt(receipt)
}

// FindOpenNetwork returns the client of the network that takes submissions now: c,
// or after its final cutoff a successor's. It calls RefreshConfiguration and
// FetchOpenRound, so GetOpenRound of the result does not depend on the local clock.
func (c *Client) FindOpenNetwork(ctx context.Context) (*Client, error) {
	return c.wrapTracker(c.tracker.FindOpenNetwork(ctx))
}

// FindNetwork returns the client of the network with the ID networkID, which is
// the network of c or one in its chain of successors. It sends nothing if
// Options.Successors holds that chain.
func (c *Client) FindNetwork(ctx context.Context, networkID protocol.Hash) (*Client, error) {
	return c.wrapTracker(c.tracker.FindNetwork(ctx, networkID))
}

// ResolveMirror returns the part of the mirror at root that holds the client's network. If the
// mirror began with a predecessor, that is a successor directory below root. If no network file in
// the mirror matches, it returns root and an error, which wraps ErrUnreachable during an outage of the mirror.
func (c *Client) ResolveMirror(ctx context.Context, root string) (location string, err error) {
	return c.tracker.Mirror.Resolve(ctx, root)
}

// FetchNetwork reads the network file at location, a path or a URL such as an operator's
// /v1/network, and accepts it only if its ID is expectedID. Anyone can make a
// well-formed network file, so expectedID must come from a trusted source. The
// ID does not cover addresses: a false address can deny service, but forge nothing.
func FetchNetwork(ctx context.Context, location string, expectedID protocol.Hash) (*protocol.Network, error) {
	httpClient := fetch.NewHTTPClient(fetch.NewTransport())
	defer httpClient.CloseIdleConnections()
	return apiclient.FetchNetwork(ctx, httpClient, location, expectedID)
}

// Configuration returns the network file with the amendments that the client has verified so far.
func (c *Client) Configuration() *protocol.Configuration {
	return c.view.Configuration()
}

// RefreshConfiguration adopts the latest amendments and roster changes that any responsive operator
// can prove. Later requests use the amended addresses. For a network that has ended,
// the proof can also come from Options.Mirror or the operators of Options.Successors.
func (c *Client) RefreshConfiguration(ctx context.Context) error {
	return c.tracker.RefreshConfiguration(ctx)
}

// AdoptAmendments is RefreshConfiguration for a machine without a connection:
// document is a saved copy of an operator's /v1/amendments, which it verifies.
func (c *Client) AdoptAmendments(document *wire.Amendments) error {
	return c.tracker.AdoptAmendments(document)
}
