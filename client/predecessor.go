package client

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"slices"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/protocol"
)

// fetchPredecessor returns the operator's copy of the file of an earlier network.
func (e *Endpoint) fetchPredecessor(ctx context.Context, networkID protocol.Hash) (*protocol.Network, error) {
	document, err := fetchJSON[struct{ Network json.RawMessage }](ctx, e, httpRequest{url: wire.FormatPredecessorURL(e.formatURL(""), networkID), maxSize: maxAmendmentsSize})
	if err != nil {
		return nil, err
	}
	return parseExpectedNetwork(document.Network, networkID)
}

// fetchEarlierFile returns the file of an earlier network. It calls askOperators for the latest known network
// first, because the operators of an ended one may have shut down. Options.Mirror is the last source.
func (c *Client) fetchEarlierFile(ctx context.Context, networkID protocol.Hash, askOperators func(source *Client, fetchFile attemptFunc[*protocol.Network]) (*protocol.Network, error)) (*protocol.Network, error) {
	sources := []*Client{c}
	for last := c; last.hasEnded() && last.hasSuccessor(); {
		if last, _ = last.openSuccessor(ctx); last == nil {
			break
		}
		sources = append(sources, last)
	}
	var firstErr error
	for _, source := range slices.Backward(sources) {
		network, err := askOperators(source, func(ctx context.Context, endpoint *Endpoint) (*protocol.Network, error) {
			return endpoint.fetchPredecessor(ctx, networkID)
		})
		if err == nil {
			return network, nil
		}
		firstErr = cmp.Or(firstErr, err)
	}
	if c.options.Mirror != "" {
		if _, network, err := c.findMirrorPart(ctx, c.options.Mirror, networkID); err == nil {
			return network, nil
		}
	}
	return nil, firstErr
}

// fetchPredecessorIDs returns the IDs of the earlier networks, latest first. After an error it returns those that it has found.
func (c *Client) fetchPredecessorIDs(ctx context.Context) (ids []protocol.Hash, err error) {
	if known := c.predecessorIDs.Load(); known != nil {
		return *known, nil
	}
	for id := c.network.Predecessor; !id.IsZero(); {
		ids = append(ids, id)
		network, err := c.fetchEarlierFile(ctx, id, func(source *Client, fetchFile attemptFunc[*protocol.Network]) (*protocol.Network, error) {
			return askAny(ctx, source, source.planQuery(), fetchFile) // The ID covers all that is needed.
		})
		if err != nil {
			return ids, fmt.Errorf("fetch the file of predecessor network %s: %w", id, err)
		}
		id = network.Predecessor
	}
	c.predecessorIDs.Store(&ids)
	return ids, nil
}

// openPredecessor returns the client of an earlier network, which knows that network's final round.
func (c *Client) openPredecessor(ctx context.Context, networkID protocol.Hash) (*Client, error) {
	stored, isOpen := c.predecessors.Load(networkID)
	if !isOpen {
		network, err := c.fetchEarlierFile(ctx, networkID, func(source *Client, fetchFile attemptFunc[*protocol.Network]) (*protocol.Network, error) {
			network, err := source.fetchAgreedNetwork(ctx, fetchFile)
			if network == nil {
				err = cmp.Or(err, fmt.Errorf("%w: fewer than %d operators serve the same file for it", ErrUnreachable, source.network.Quorum()))
			}
			return network, err
		})
		if err != nil {
			return nil, err
		}
		options := c.options
		options.Successors = append(slices.Clip(options.Successors), c.network) // Its operators prove the handover.
		stored, _ = c.predecessors.LoadOrStore(networkID, New(network, options))
	}
	predecessor := stored.(*Client)
	return predecessor, predecessor.RefreshConfiguration(ctx)
}
