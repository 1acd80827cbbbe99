package client

import (
	"context"

	"petrel.example/petrel/client/internal/search"
	"petrel.example/petrel/protocol"
)

// LookupResult is the state of a submission ID: a wire.Lookup, with the NetworkID that its Round and
// Proof refer to. That is the client's network, a successor, or with IsPredecessor an earlier one.
type LookupResult = search.LookupResult

// Lookup returns the state of id: published or expired, each with a verified
// proof, and otherwise pending. An ID that was never sent also expires.
//
// Before it reports an expiry it asks every operator for the headers of the proof,
// and waits up to three seconds for each. If two signed headers conflict, this and
// every later call returns a *ForkError.
//
// An ID names no network, and labels restart in a successor network. So id counts as expired
// only if no predecessor or successor has published it or still can. If one of them cannot be
// searched, the error is ErrNetworkNotSearched. A caller that knows the network uses LookupInNetwork.
func (c *Client) Lookup(ctx context.Context, id protocol.SubmissionID) (LookupResult, error) {
	results, err := c.LookupAll(ctx, []protocol.SubmissionID{id})
	if err != nil {
		return LookupResult{}, err
	}
	return results[0], nil
}

// LookupAll is Lookup for many IDs, in order. Where many share a label, it checks
// them against the rounds' whole input lists, and those results have no Proof.
func (c *Client) LookupAll(ctx context.Context, ids []protocol.SubmissionID) ([]LookupResult, error) {
	return c.searcher.LookUpAcrossNetworks(ctx, ids, false)
}

// WaitForPublication is like LookupAll, but waits until every ID is published or
// expired. The results that it waited for have no Proof. An ID stays pending if it has expired
// in the client's network, and a successor does not accept its label yet.
func (c *Client) WaitForPublication(ctx context.Context, ids []protocol.SubmissionID) ([]LookupResult, error) {
	return c.searcher.LookUpAcrossNetworks(ctx, ids, true)
}

// LookupInNetwork is LookupAll, or with shouldWait WaitForPublication, for a caller that knows
// that the submissions were encrypted for the client's network. It searches no other network.
func (c *Client) LookupInNetwork(
	ctx context.Context, ids []protocol.SubmissionID, shouldWait bool,
) ([]LookupResult, error) {
	return c.searcher.LookupInNetwork(ctx, ids, shouldWait)
}
