package client

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/protocol"
)

const (
	maxConcurrentLookups = 16
	// From this many IDs with one label, LookupAll downloads whole input lists instead of proofs.
	minListLookupCount = 64
)

var errNoProof = errors.New("the operator has no proof yet")

// LookupResult is the state of a submission ID.
type LookupResult struct {
	wire.Lookup
	// NetworkID is the network that Round and Proof refer to: the client's, a successor or a predecessor.
	NetworkID     protocol.Hash `json:"network_id"`
	IsPredecessor bool          `json:"is_predecessor,omitempty"`
}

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
	return c.lookUpAcrossNetworks(ctx, ids, false)
}

// WaitForPublication is like LookupAll, but waits until every ID is published or
// expired. The results that it waited for have no Proof. An ID stays pending if it has expired
// in the client's network, and a successor does not accept its label yet.
func (c *Client) WaitForPublication(ctx context.Context, ids []protocol.SubmissionID) ([]LookupResult, error) {
	return c.lookUpAcrossNetworks(ctx, ids, true)
}

// LookupInNetwork is LookupAll, or with shouldWait WaitForPublication, for a caller that knows
// that the submissions were encrypted for the client's network. It searches no other network.
func (c *Client) LookupInNetwork(ctx context.Context, ids []protocol.SubmissionID, shouldWait bool) ([]LookupResult, error) {
	return c.lookUpWithForkCheck(ctx, ids, minListLookupCount, shouldWait)
}

func (c *Client) lookUpWithForkCheck(ctx context.Context, ids []protocol.SubmissionID, minListCount int, shouldWait bool) ([]LookupResult, error) {
	c.refreshIfStale(ctx) // Operators may have moved, or a successor may have taken over their URLs.
	lookups, err := c.lookUpInNetwork(ctx, ids, minListCount, shouldWait)
	// A mirror has no lookup proofs, but it has the input lists.
	if c.shouldAskMirror(ctx, err) {
		lookups, err = c.lookUpInNetwork(ctx, ids, 1, shouldWait)
	}
	if err == nil {
		err = c.checkForFork(ctx, c.listExpiryRounds(lookups))
	}
	if err != nil {
		return nil, cmp.Or(c.headers.getFork(), err)
	}
	results := make([]LookupResult, len(ids))
	for i, lookup := range lookups {
		results[i] = LookupResult{Lookup: lookup, NetworkID: c.network.ID}
	}
	return results, nil
}

// listExpiryRounds returns the rounds whose headers the expired elements of lookups depend on.
func (c *Client) listExpiryRounds(lookups []wire.Lookup) []uint64 {
	isListed := map[uint64]bool{}
	for _, lookup := range lookups {
		if lookup.Status != wire.StatusExpired {
			continue
		}
		isListed[lookup.SubmissionID.Label], isListed[lookup.SubmissionID.Label+1] = true, true
		// A label after the final round expires by the header that adopted the closing amendment.
		amendments := c.Configuration().Amendments(protocol.MaxRound)
		if lookup.Proof != nil {
			amendments = lookup.Proof.Amendments
		}
		if index := slices.IndexFunc(amendments, func(a protocol.AdoptedAmendment) bool { return a.Amendment.FinalRound != 0 }); index >= 0 {
			isListed[amendments[index].Round] = true
		}
	}
	return slices.Sorted(maps.Keys(isListed))
}

func (c *Client) fetchLookupProof(ctx context.Context, id protocol.SubmissionID) (wire.Lookup, error) {
	lookup, err := askAny(ctx, c, c.planQuery(), func(ctx context.Context, endpoint *Endpoint) (wire.Lookup, error) {
		lookup, err := endpoint.Lookup(ctx, id)
		if err == nil && lookup.Proof == nil {
			err = errNoProof
		}
		return lookup, err
	})
	if errors.Is(err, errNoProof) && ctx.Err() == nil {
		return wire.Lookup{SubmissionID: id, Status: wire.StatusPending}, nil
	}
	return lookup, err
}

// lookUpInNetwork uses the input lists for a label that at least minListCount of ids have, and otherwise proofs.
func (c *Client) lookUpInNetwork(ctx context.Context, ids []protocol.SubmissionID, minListCount int, shouldWait bool) ([]wire.Lookup, error) {
	lookups := make([]wire.Lookup, len(ids))
	for i, id := range ids {
		lookups[i] = wire.Lookup{SubmissionID: id, Status: wire.StatusPending}
	}
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentLookups)
	for label, pending := range groupPendingLookups(lookups) {
		if len(pending) >= minListCount {
			group.Go(func() error { return c.resolveLabel(groupContext, label, pending, false) })
			continue
		}
		for _, lookup := range pending {
			group.Go(func() (err error) {
				*lookup, err = c.fetchLookupProof(groupContext, lookup.SubmissionID)
				if err == nil && lookup.Status == wire.StatusPending && (c.hasEnded() || c.headers.getLatestRound() > label) {
					// The outcome is decided, so these servers lag or belong to another network.
					return c.resolveLabel(groupContext, label, []*wire.Lookup{lookup}, false)
				}
				return err
			})
		}
	}
	if err := group.Wait(); err != nil || !shouldWait {
		return lookups, err
	}
	for label, pending := range groupPendingLookups(lookups) {
		if err := c.resolveLabel(ctx, label, pending, true); err != nil {
			return nil, err
		}
	}
	return lookups, nil
}

// groupPendingLookups returns the pending elements of lookups by label.
func groupPendingLookups(lookups []wire.Lookup) map[uint64][]*wire.Lookup {
	pendingByLabel := map[uint64][]*wire.Lookup{}
	for i, lookup := range lookups {
		if label := lookup.SubmissionID.Label; lookup.Status == wire.StatusPending {
			pendingByLabel[label] = append(pendingByLabel[label], &lookups[i])
		}
	}
	return pendingByLabel
}

// resolveLabel updates pending lookups with one label from the input lists of
// rounds label and label+1. Unless shouldWait is set, it stops at an unpublished round.
func (c *Client) resolveLabel(ctx context.Context, label uint64, pending []*wire.Lookup, shouldWait bool) error {
	var previous *wire.Round
	isAfterEnd := c.hasEnded() && c.Configuration().LatestSettings().IsAfterFinalRound(label)
	for number := label; number <= label+1 && len(pending) > 0 && !isAfterEnd; number++ {
		round, err := c.recallRound(ctx, number)
		if GetProblemCode(err) == wire.CodeNotFound {
			if err = c.RefreshConfiguration(ctx); err != nil {
				return err
			} else if c.Configuration().LatestSettings().IsAfterFinalRound(label) {
				break
			} else if c.hasEnded() {
				round, err = c.fetchPublishedRound(ctx, number)
			} else if !shouldWait {
				return nil
			} else if round, err = c.WaitForRound(ctx, number); err == errRoundAfterEnd {
				break
			}
		}
		if err == nil && previous != nil {
			err = CheckHeaderLink(previous.SignedHeader, round.SignedHeader)
		}
		if err != nil {
			return err
		}
		inputIDs, err := c.GetInputIDs(ctx, round.Header)
		if err != nil {
			return err
		}
		var absent []*wire.Lookup
		for _, lookup := range pending {
			if _, isIncluded := slices.BinarySearchFunc(inputIDs, lookup.SubmissionID, protocol.SubmissionID.Compare); isIncluded {
				lookup.Status, lookup.Round = wire.StatusPublished, number
			} else {
				absent = append(absent, lookup)
			}
		}
		previous, pending = round, absent
	}
	for _, lookup := range pending {
		lookup.Status = wire.StatusExpired
	}
	return nil
}
