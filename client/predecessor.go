package client

import (
	"context"
	"encoding/json"
	"fmt"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/protocol"
)

// fetchPredecessor returns the operator's copy of the file of an earlier network.
func (e *Endpoint) fetchPredecessor(ctx context.Context, networkID protocol.Hash) (*protocol.Network, error) {
	document, err := fetchJSON[struct{ Network json.RawMessage }](ctx, e, httpRequest{url: wire.FormatPredecessorURL(e.formatURL(""), networkID)})
	if err != nil {
		return nil, err
	}
	return parseExpectedNetwork(document.Network, networkID)
}

// fetchPredecessorIDs returns the IDs of the earlier networks, latest first. After an error it returns those that it has found.
func (c *Client) fetchPredecessorIDs(ctx context.Context) (ids []protocol.Hash, err error) {
	if known := c.predecessorIDs.Load(); known != nil {
		return *known, nil
	}
	for id := c.network.Predecessor; !id.IsZero(); {
		ids = append(ids, id)
		network, err := askAny(ctx, c, c.planQuery(), func(ctx context.Context, endpoint *Endpoint) (*protocol.Network, error) {
			return endpoint.fetchPredecessor(ctx, id)
		})
		if err != nil {
			return ids, fmt.Errorf("fetch the file of predecessor network %s: %w", id, err)
		}
		id = network.Predecessor
	}
	c.predecessorIDs.Store(&ids)
	return ids, nil
}
