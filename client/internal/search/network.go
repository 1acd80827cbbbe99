// Package search decides whether submissions are published or expired, in one network or in a chain of networks.
package search

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"petrel.example/petrel/client/internal/published"
	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/apiclient"
	"petrel.example/petrel/internal/fetch"
	"petrel.example/petrel/internal/handover"
	"petrel.example/petrel/internal/netview"
	"petrel.example/petrel/protocol"
)

// Searcher looks up submissions, starting in one network. Its state is in the tracker.
type Searcher struct {
	network *protocol.Network
	tracker *handover.Tracker
	view    *netview.View
	clock   *handover.Clock
	reader  *published.Reader
}

// New returns a searcher that starts in the network of t.
func New(t *handover.Tracker) *Searcher {
	return &Searcher{t.View.Network(), t, t.View, t.Clock, published.NewReader(t)}
}

const (
	maxConcurrentLookups = 16
	// From this many IDs with one label, LookupAll downloads whole input lists instead of proofs.
	MinListLookupCount = 64
)

var errNoProof = errors.New("the operator has no proof yet")

// LookupResult is the state of a submission ID.
type LookupResult struct {
	wire.Lookup
	// NetworkID is the network that Round and Proof refer to: the client's, a successor or a predecessor.
	NetworkID     protocol.Hash `json:"network_id"`
	IsPredecessor bool          `json:"is_predecessor,omitempty"`
}

// LookupInNetwork is LookupAll, or with shouldWait WaitForPublication, for a caller that knows that the submissions
// were encrypted for the client's network.
func (s *Searcher) LookupInNetwork(
	ctx context.Context, ids []protocol.SubmissionID, shouldWait bool,
) ([]LookupResult, error) {
	return s.LookUpWithForkCheck(ctx, ids, MinListLookupCount, shouldWait)
}

// LookUpWithForkCheck is LookupInNetwork, and reads the input lists for a label that minListCount of ids have.
func (s *Searcher) LookUpWithForkCheck(
	ctx context.Context, ids []protocol.SubmissionID, minListCount int, shouldWait bool,
) ([]LookupResult, error) {
	s.tracker.RefreshIfStale(ctx) // Operators may have moved, or a successor may have taken over their URLs.
	lookups, err := s.lookUpInNetwork(ctx, ids, minListCount, shouldWait)
	// A mirror has no lookup proofs, but it has the input lists.
	if s.reader.ShouldAskMirror(ctx, err) {
		lookups, err = s.lookUpInNetwork(ctx, ids, 1, shouldWait)
	}
	if err == nil {
		err = s.reader.CheckForFork(ctx, s.listExpiryRounds(lookups))
	}
	if err != nil {
		return nil, cmp.Or(s.view.Headers.GetFork(), err)
	}
	results := make([]LookupResult, len(ids))
	for i, lookup := range lookups {
		results[i] = LookupResult{Lookup: lookup, NetworkID: s.network.ID}
	}
	return results, nil
}

// listExpiryRounds returns the rounds whose headers the expired elements of lookups depend on.
func (s *Searcher) listExpiryRounds(lookups []wire.Lookup) []uint64 {
	isListed := map[uint64]bool{}
	for _, lookup := range lookups {
		if lookup.Status != wire.StatusExpired {
			continue
		}
		isListed[lookup.SubmissionID.Label], isListed[lookup.SubmissionID.Label+1] = true, true
		// A label after the final round expires by the header that adopted the closing amendment.
		amendments := s.view.Configuration().Amendments(protocol.MaxRound)
		if lookup.Proof != nil {
			amendments = lookup.Proof.Amendments
		}
		if index := slices.IndexFunc(amendments, func(a protocol.AdoptedAmendment) bool {
			return a.Amendment.FinalRound != 0
		}); index >= 0 {
			isListed[amendments[index].Round] = true
		}
	}
	return slices.Sorted(maps.Keys(isListed))
}

func (s *Searcher) fetchLookupProof(ctx context.Context, id protocol.SubmissionID) (wire.Lookup, error) {
	lookup, err := handover.QueryHolders(ctx, s.tracker, id.Label+1,
		func(ctx context.Context, endpoint *apiclient.Endpoint) (wire.Lookup, error) {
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
func (s *Searcher) lookUpInNetwork(
	ctx context.Context, ids []protocol.SubmissionID, minListCount int, shouldWait bool,
) ([]wire.Lookup, error) {
	lookups := make([]wire.Lookup, len(ids))
	for i, id := range ids {
		lookups[i] = wire.Lookup{SubmissionID: id, Status: wire.StatusPending}
	}
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentLookups)
	for label, pending := range groupPendingLookups(lookups) {
		if len(pending) >= minListCount {
			group.Go(func() error { return s.resolveLabel(groupContext, label, pending, false) })
			continue
		}
		for _, lookup := range pending {
			group.Go(func() (err error) {
				*lookup, err = s.fetchLookupProof(groupContext, lookup.SubmissionID)
				if err == nil && lookup.Status == wire.StatusPending &&
					(s.view.HasEnded() || s.view.Headers.GetLatestRound() > label) {
					// The outcome is decided, so these servers lag or belong to another network.
					return s.resolveLabel(groupContext, label, []*wire.Lookup{lookup}, false)
				}
				return err
			})
		}
	}
	if err := group.Wait(); err != nil || !shouldWait {
		return lookups, err
	}
	for label, pending := range groupPendingLookups(lookups) {
		if err := s.resolveLabel(ctx, label, pending, true); err != nil {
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
func (s *Searcher) resolveLabel(ctx context.Context, label uint64, pending []*wire.Lookup, shouldWait bool) error {
	var previous *wire.Round
	isAfterEnd := s.view.HasEnded() && s.view.Configuration().LatestSettings().IsAfterFinalRound(label)
	for number := label; number <= label+1 && len(pending) > 0 && !isAfterEnd; number++ {
		round, err := s.reader.RecallRound(ctx, number)
		if fetch.GetProblemCode(err) == wire.CodeNotFound {
			if err = s.tracker.RefreshConfiguration(ctx); err != nil {
				return err
			} else if s.view.Configuration().LatestSettings().IsAfterFinalRound(label) {
				break
			} else if s.view.HasEnded() {
				round, err = s.reader.FetchPublishedRound(ctx, number)
			} else if !shouldWait {
				return nil
			} else if round, err = s.reader.WaitForRound(ctx, number); err == published.ErrRoundAfterEnd {
				break
			}
		}
		if err == nil && previous != nil {
			err = netview.CheckHeaderLink(previous.SignedHeader, round.SignedHeader)
		}
		if err != nil {
			return err
		}
		inputIDs, err := s.reader.GetInputIDs(ctx, round.Header)
		if err != nil {
			return err
		}
		var absent []*wire.Lookup
		for _, lookup := range pending {
			if _, isIncluded := slices.BinarySearchFunc(inputIDs, lookup.SubmissionID,
				protocol.SubmissionID.Compare); isIncluded {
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
