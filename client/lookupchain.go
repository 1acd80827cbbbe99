package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/protocol"
)

// pendingSearchTimeout limits the delay that an unreachable predecessor adds to the lookup of a new submission.
const pendingSearchTimeout = 3 * time.Second

// ErrNetworkNotSearched means that the client's network lacks a submission, and that a
// predecessor or a successor could not be searched for it. LookupInNetwork needs neither.
var ErrNetworkNotSearched = errors.New("cannot rule out publication")

func (c *Client) lookUpAcrossNetworks(ctx context.Context, ids []protocol.SubmissionID, shouldWait bool) ([]LookupResult, error) {
	results, isEarly, err := c.lookUpDueLabels(ctx, ids, shouldWait, true)
	if err != nil {
		return c.lookUpFromSuccessor(ctx, ids, shouldWait, err)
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
		successorErr = c.searchSuccessors(ctx, absent, shouldWait)
	}
	predecessorErr := c.searchPredecessors(ctx, absent, shouldWait)
	isOwnEarly := func(result *LookupResult) bool { return result.NetworkID == c.network.ID && isEarly(*result) }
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
	if _, isFork := errors.AsType[*ForkError](err); isFork || (err != nil && slices.ContainsFunc(absent, isUndecided)) {
		return nil, err
	} else if len(earlyIDs) == 0 || !shouldWait {
		return results, nil
	} else if _, err := c.LookupInNetwork(ctx, earlyIDs, true); err != nil {
		return nil, err
	}
	return c.lookUpAcrossNetworks(ctx, ids, true)
}

// lookUpFromSuccessor continues after the lookup in c has failed with cause. The operators of a network
// that has ended may be gone, and its successor's search needs them only for the IDs that it does not find.
func (c *Client) lookUpFromSuccessor(ctx context.Context, ids []protocol.SubmissionID, shouldWait bool, cause error) ([]LookupResult, error) {
	if _, isFork := errors.AsType[*ForkError](cause); isFork || !c.hasEnded() {
		return nil, cause
	}
	successor, err := c.openSuccessor(ctx)
	if err != nil {
		return nil, cause
	}
	results, err := successor.lookUpAcrossNetworks(ctx, ids, false) // An ID of c can have a label that the successor reaches only in a year.
	for i, result := range results {
		if result.Status == wire.StatusPending && !c.Configuration().LatestSettings().IsAfterFinalRound(result.SubmissionID.Label) {
			return nil, fmt.Errorf("%w by network %s: %w", ErrNetworkNotSearched, c.network.ID, cause)
		}
		results[i].IsPredecessor = result.IsPredecessor && result.NetworkID != c.network.ID
	}
	if shouldWait && slices.ContainsFunc(results, func(result LookupResult) bool { return result.Status == wire.StatusPending }) {
		return successor.lookUpAcrossNetworks(ctx, ids, true)
	}
	return results, err
}

func isExpired(result *LookupResult) bool     { return result.Status == wire.StatusExpired }
func isUnpublished(result *LookupResult) bool { return result.Status != wire.StatusPublished }

// lookUpDueLabels is LookupInNetwork, but does not wait for a label that the operators do not
// accept yet, which can be a year away if the ID is another network's. isEarly identifies those results.
// With shouldSearchPredecessors, it searches earlier networks for the other pending IDs before it waits.
func (c *Client) lookUpDueLabels(ctx context.Context, ids []protocol.SubmissionID, shouldWait, shouldSearchPredecessors bool) (results []LookupResult, isEarly func(LookupResult) bool, err error) {
	if results, err = c.LookupInNetwork(ctx, ids, false); err != nil {
		return nil, nil, err
	}
	maxLabel := max(c.GetOpenRound(), c.headers.getLatestRound()+1) + 1
	isEarly = func(result LookupResult) bool {
		return result.Status == wire.StatusPending && result.SubmissionID.Label > maxLabel
	}
	if slices.ContainsFunc(results, isEarly) {
		maxLabel = c.estimateHighestOpenRound(ctx) + 1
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
		err := c.searchPredecessors(searchContext, due, false)
		if _, isFork := errors.AsType[*ForkError](err); isFork {
			return nil, nil, err
		}
		due = slices.DeleteFunc(due, func(result *LookupResult) bool { return !isUnpublished(result) })
	}
	if !shouldWait || len(due) == 0 {
		return results, isEarly, nil
	}
	awaited, err := c.lookUpWithForkCheck(ctx, listResultIDs(due), 1, true)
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
func (c *Client) searchSuccessors(ctx context.Context, results []*LookupResult, shouldWait bool) (searchErr error) {
	for slices.ContainsFunc(results, isUnpublished) {
		var err error
		if c, err = c.findActiveSuccessor(ctx); errors.Is(err, ErrNoSuccessor) {
			break
		} else if err != nil {
			return errors.Join(searchErr, fmt.Errorf("%w by a successor network: %w", ErrNetworkNotSearched, err))
		} else if err := c.updateResults(ctx, results, shouldWait, true); err != nil {
			searchErr = errors.Join(searchErr, fmt.Errorf("%w by successor network %s: %w", ErrNetworkNotSearched, c.network.ID, err))
			if !c.hasEnded() {
				break
			}
		}
	}
	return searchErr
}

// searchPredecessors updates the unpublished results from every earlier network.
func (c *Client) searchPredecessors(ctx context.Context, results []*LookupResult, shouldWait bool) error {
	for id := c.network.Predecessor; !id.IsZero() && slices.ContainsFunc(results, isUnpublished); {
		predecessor, err := c.openPredecessor(ctx, id)
		if err == nil {
			settings := predecessor.Configuration().LatestSettings()
			isAfterEnd := func(result *LookupResult) bool { return settings.IsAfterFinalRound(result.SubmissionID.Label) }
			err = predecessor.updateResults(ctx, slices.DeleteFunc(slices.Clone(results), isAfterEnd), shouldWait, false)
		}
		if err != nil {
			return fmt.Errorf("%w by predecessor network %s: %w", ErrNetworkNotSearched, id, err)
		}
		id = predecessor.network.Predecessor
	}
	return nil
}

// updateResults merges this network's answers into the unpublished results. An ID stays
// expired only if it has expired here too, and then has the proof of the latest network.
func (c *Client) updateResults(ctx context.Context, results []*LookupResult, shouldWait, isLaterNetwork bool) error {
	results = slices.DeleteFunc(slices.Clone(results), func(result *LookupResult) bool { return !isUnpublished(result) })
	if len(results) == 0 {
		return nil
	}
	answers, _, err := c.lookUpDueLabels(ctx, listResultIDs(results), shouldWait, false)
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
