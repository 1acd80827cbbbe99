package search

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/handover"
	"petrel.example/petrel/internal/netview"
	"petrel.example/petrel/protocol"
)

// pendingSearchTimeout limits the delay that an unreachable predecessor adds to the lookup of a new submission.
const pendingSearchTimeout = 3 * time.Second

// ErrNetworkNotSearched means that the client's network lacks a submission, and that a
// predecessor or a successor could not be searched for it. LookupInNetwork needs neither.
var ErrNetworkNotSearched = errors.New("cannot rule out publication")

// LookUpAcrossNetworks searches this network, and its predecessors and successors for the IDs that it lacks.
// With shouldWait, it waits until each ID is published or expired.
func (s *Searcher) LookUpAcrossNetworks(
	ctx context.Context, ids []protocol.SubmissionID, shouldWait bool,
) ([]LookupResult, error) {
	results, isEarly, err := s.lookUpDueLabels(ctx, ids, shouldWait, true)
	if err != nil {
		return s.lookUpFromSuccessor(ctx, ids, shouldWait, err)
	}
	var absent []*LookupResult // Those that another network can hold.
	var earlyIDs []protocol.SubmissionID
	for i := range results {
		if results[i].Status == wire.StatusExpired || isEarly(results[i]) {
			absent = append(absent, &results[i])
		}
	}
	var successorErr error
	if slices.ContainsFunc(absent, isExpired) {
		successorErr = s.searchSuccessors(ctx, absent, shouldWait)
	}
	predecessorErr := s.searchPredecessors(ctx, absent, shouldWait)
	isOwnEarly := func(result *LookupResult) bool { return result.NetworkID == s.network.ID && isEarly(*result) }
	for _, result := range absent {
		if isOwnEarly(result) {
			earlyIDs = append(earlyIDs, result.SubmissionID)
		}
	}
	// A network that was not searched matters only to an ID that is neither published nor awaited here.
	isUndecided := func(result *LookupResult) bool {
		return isUnpublished(result) && !(shouldWait && isOwnEarly(result))
	}
	err = errors.Join(successorErr, predecessorErr)
	if _, isFork := errors.AsType[*netview.ForkError](err); isFork ||
		(err != nil && slices.ContainsFunc(absent, isUndecided)) {
		return nil, err
	} else if len(earlyIDs) == 0 || !shouldWait {
		return results, nil
	} else if _, err := s.LookupInNetwork(ctx, earlyIDs, true); err != nil {
		return nil, err
	}
	return s.LookUpAcrossNetworks(ctx, ids, true)
}

// lookUpFromSuccessor continues after the lookup in c has failed with cause. The operators of a network
// that has ended may be gone, and its successor's search needs them only for the IDs that it does not find.
func (s *Searcher) lookUpFromSuccessor(
	ctx context.Context, ids []protocol.SubmissionID, shouldWait bool, cause error,
) ([]LookupResult, error) {
	if _, isFork := errors.AsType[*netview.ForkError](cause); isFork || !s.view.HasEnded() {
		return nil, cause
	}
	successor, err := s.tracker.OpenSuccessor(ctx)
	if err != nil {
		return nil, cause
	}
	// An ID of c can have a label that the successor reaches only in a year.
	results, err := New(successor).LookUpAcrossNetworks(ctx, ids, false)
	for i, result := range results {
		if result.Status == wire.StatusPending &&
			!s.view.Configuration().LatestSettings().IsAfterFinalRound(result.SubmissionID.Label) {
			return nil, fmt.Errorf("%w by network %s: %w", ErrNetworkNotSearched, s.network.ID, cause)
		}
		results[i].IsPredecessor = result.IsPredecessor && result.NetworkID != s.network.ID
	}
	if shouldWait && slices.ContainsFunc(results, func(result LookupResult) bool {
		return result.Status == wire.StatusPending
	}) {
		return New(successor).LookUpAcrossNetworks(ctx, ids, true)
	}
	return results, err
}

func isExpired(result *LookupResult) bool { return result.Status == wire.StatusExpired }

func isUnpublished(result *LookupResult) bool { return result.Status != wire.StatusPublished }

// lookUpDueLabels is LookupInNetwork, but does not wait for a label that the operators do not
// accept yet, which can be a year away if the ID is another network's. isEarly identifies those results.
// With shouldSearchPredecessors, it searches earlier networks for the other pending IDs before it waits.
func (s *Searcher) lookUpDueLabels(
	ctx context.Context, ids []protocol.SubmissionID, shouldWait, shouldSearchPredecessors bool,
) (results []LookupResult, isEarly func(LookupResult) bool, err error) {
	if results, err = s.LookupInNetwork(ctx, ids, false); err != nil {
		return nil, nil, err
	}
	maxLabel := s.view.GetCurrentLabel() + 1
	isEarly = func(result LookupResult) bool {
		return result.Status == wire.StatusPending && result.SubmissionID.Label > maxLabel
	}
	if slices.ContainsFunc(results, isEarly) {
		maxLabel = s.clock.EstimateHighestOpenRound(ctx) + 1
	}
	var due []*LookupResult
	for i, result := range results {
		if result.Status == wire.StatusPending && !isEarly(result) {
			due = append(due, &results[i])
		}
	}
	if shouldSearchPredecessors {
		searchContext, cancel := context.WithTimeout(ctx, pendingSearchTimeout)
		defer cancel()
		// A failed search leaves the IDs pending. It is repeated, and must succeed, before they count as expired.
		err := s.searchPredecessors(searchContext, due, false)
		if _, isFork := errors.AsType[*netview.ForkError](err); isFork {
			return nil, nil, err
		}
		due = slices.DeleteFunc(due, func(result *LookupResult) bool { return !isUnpublished(result) })
	}
	if !shouldWait || len(due) == 0 {
		return results, isEarly, nil
	}
	awaited, err := s.LookUpWithForkCheck(ctx, listResultIDs(due), 1, true)
	for i, result := range awaited {
		*due[i] = result
	}
	return results, isEarly, err
}

func listResultIDs(results []*LookupResult) []protocol.SubmissionID {
	ids := make([]protocol.SubmissionID, len(results))
	for i, result := range results {
		ids[i] = result.SubmissionID
	}
	return ids
}

// searchSuccessors updates the unpublished results from every successor that may have taken submissions.
func (s *Searcher) searchSuccessors(ctx context.Context, results []*LookupResult, shouldWait bool) (searchErr error) {
	for slices.ContainsFunc(results, isUnpublished) {
		successor, err := s.tracker.FindActiveSuccessor(ctx)
		if errors.Is(err, handover.ErrNoSuccessor) {
			break
		} else if err != nil {
			return errors.Join(searchErr, fmt.Errorf("%w by a successor network: %w", ErrNetworkNotSearched, err))
		}
		s = New(successor)
		if err := s.updateResults(ctx, results, shouldWait, true); err != nil {
			searchErr = errors.Join(searchErr,
				fmt.Errorf("%w by successor network %s: %w", ErrNetworkNotSearched, s.network.ID, err))
			if !s.view.HasEnded() {
				break
			}
		}
	}
	return searchErr
}

// searchPredecessors updates the unpublished results from every earlier network.
func (s *Searcher) searchPredecessors(ctx context.Context, results []*LookupResult, shouldWait bool) error {
	for id := s.network.Predecessor; !id.IsZero() && slices.ContainsFunc(results, isUnpublished); {
		predecessor, err := s.tracker.OpenPredecessor(ctx, id)
		if err == nil {
			settings := predecessor.View.Configuration().LatestSettings()
			isAfterEnd := func(result *LookupResult) bool {
				return settings.IsAfterFinalRound(result.SubmissionID.Label)
			}
			err = New(predecessor).updateResults(ctx, slices.DeleteFunc(slices.Clone(results), isAfterEnd), shouldWait,
				false)
		}
		if err != nil {
			return fmt.Errorf("%w by predecessor network %s: %w", ErrNetworkNotSearched, id, err)
		}
		id = predecessor.View.Network().Predecessor
	}
	return nil
}

// updateResults merges this network's answers into the unpublished results. An ID stays
// expired only if it has expired here too, and then has the proof of the latest network.
func (s *Searcher) updateResults(ctx context.Context, results []*LookupResult, shouldWait, isLaterNetwork bool) error {
	results = slices.DeleteFunc(slices.Clone(results), func(result *LookupResult) bool {
		return !isUnpublished(result)
	})
	if len(results) == 0 {
		return nil
	}
	answers, _, err := s.lookUpDueLabels(ctx, listResultIDs(results), shouldWait, false)
	if err != nil {
		return err
	}
	for i, answer := range answers {
		if answer.Status == wire.StatusPublished || (isExpired(results[i]) && (isLaterNetwork || !isExpired(&answer))) {
			answer.IsPredecessor = !isLaterNetwork
			*results[i] = answer
		}
	}
	return nil
}
