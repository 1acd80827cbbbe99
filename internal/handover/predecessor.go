package handover

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"petrel.example/petrel/internal/apiclient"
	"petrel.example/petrel/internal/failover"
	"petrel.example/petrel/internal/fetch"
	"petrel.example/petrel/protocol"
)

// fetchEarlierFile returns the file of an earlier network. It calls askOperators for the latest known network
// first, because the operators of an ended one may have shut down. Options.Mirror is the last source.
func (t *Tracker) fetchEarlierFile(
	ctx context.Context, networkID protocol.Hash, askOperators func(source *Tracker,
		fetchFile failover.AttemptFunc[*protocol.Network]) (*protocol.Network, error),
) (*protocol.Network, error) {
	sources := []*Tracker{t}
	for last := t; last.View.HasEnded() && last.View.HasSuccessor(); {
		if last, _ = last.OpenSuccessor(ctx); last == nil {
			break
		}
		sources = append(sources, last)
	}
	var firstErr error
	for _, source := range slices.Backward(sources) {
		network, err := askOperators(source, func(ctx context.Context, endpoint *apiclient.Endpoint) (*protocol.Network, error) {
			return endpoint.FetchPredecessor(ctx, networkID)
		})
		if err == nil {
			return network, nil
		}
		firstErr = cmp.Or(firstErr, err)
	}
	if t.options.Mirror != "" {
		if _, network, err := t.Mirror.FindPart(ctx, t.options.Mirror, networkID); err == nil {
			return network, nil
		}
	}
	return nil, firstErr
}

// FetchPredecessorIDs returns the IDs of the earlier networks, latest first. After an error it returns those that it
// has found.
func (t *Tracker) FetchPredecessorIDs(ctx context.Context) (ids []protocol.Hash, err error) {
	if known := t.predecessorIDs.Load(); known != nil {
		return *known, nil
	}
	for id := t.network.Predecessor; !id.IsZero(); {
		ids = append(ids, id)
		network, err := t.fetchEarlierFile(ctx, id, func(source *Tracker, fetchFile failover.AttemptFunc[*protocol.Network]) (*protocol.Network, error) {
			// The ID covers all that is needed.
			return QueryHolders(ctx, source, source.View.GetCurrentLabel(), fetchFile)
		})
		if err != nil {
			return ids, fmt.Errorf("fetch the file of predecessor network %s: %w", id, err)
		}
		id = network.Predecessor
	}
	t.predecessorIDs.Store(&ids)
	return ids, nil
}

// OpenPredecessor returns the tracker of an earlier network, which knows that network's final round.
func (t *Tracker) OpenPredecessor(ctx context.Context, networkID protocol.Hash) (*Tracker, error) {
	stored, isOpen := t.predecessors.Load(networkID)
	if !isOpen {
		network, err := t.fetchEarlierFile(ctx, networkID, func(source *Tracker, fetchFile failover.AttemptFunc[*protocol.Network]) (*protocol.Network, error) {
			network, err := source.fetchAgreedNetwork(ctx, fetchFile)
			if network == nil {
				err = cmp.Or(err, fmt.Errorf("%w: fewer than %d operators serve the same file for it",
					fetch.ErrUnreachable, source.Rosters.GetActive().Quorum))
			}
			return network, err
		})
		if err != nil {
			return nil, err
		}
		options := t.options
		options.Successors = append(slices.Clip(options.Successors), t.network) // Its operators prove the handover.
		stored, _ = t.predecessors.LoadOrStore(networkID, New(network, options))
	}
	predecessor := stored.(*Tracker)
	return predecessor, predecessor.RefreshConfiguration(ctx)
}
