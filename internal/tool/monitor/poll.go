package monitor

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"petrel.example/petrel/client"
	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/protocol"
)

const (
	// operatorTimeout is the time that each operator has for the requests of one poll.
	operatorTimeout = 5 * time.Second
	// requestTimeout limits a request with failover. Without it, one operator could
	// prolong a request that began during an outage of the others.
	requestTimeout = 10 * time.Second
	// recheckedRoundCount is how many of the last saved headers the first poll compares.
	recheckedRoundCount = 16
)

// pollNetworks is the step of the first loop. Only that loop changes NextHeader,
// latestRound and the list of networks, so it reads them without m.mutex.
func (m *Monitor) pollNetworks(ctx context.Context) (hasMore bool, err error) {
	for i := 0; i < len(m.state.Networks) && ctx.Err() == nil; i++ {
		n := m.state.Networks[i]
		if !n.hasAllHeaders() || !n.hasBeenPolled {
			hasMoreHeaders, pollErr := m.pollNetwork(ctx, n)
			m.stopAtFork(pollErr)
			hasMore, err = hasMore || hasMoreHeaders, errors.Join(err, pollErr)
		}
		if n.hasAllHeaders() && !n.isSuccessorMissing {
			m.runLocked(func() { n.isOverdue = false })
		}
		if i == len(m.state.Networks)-1 && ctx.Err() == nil {
			err = errors.Join(err, m.followSuccessor(ctx, n))
		}
	}
	if awaited := m.awaitedNetwork; awaited != nil && !hasMore {
		err = errors.Join(err, fmt.Errorf("network %s is not checked: no known amendment of network %s names it as the successor", awaited.ID, awaited.Predecessor))
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.pollErr = errors.Join(err, m.directory.writeState(m.state))
	return hasMore, m.pollErr
}

func (m *Monitor) pollNetwork(ctx context.Context, n *followedNetwork) (hasMore bool, err error) {
	start, network := time.Now(), n.client.GetRoster()
	headers, failures := n.collectHeaders(ctx, network)
	hasNewAmendments := network.OperatorCount()-len(failures) < network.Quorum() && n.findNewAmendments(ctx)
	if roster := n.client.GetRoster(); hasNewAmendments || roster.GetRosterID() != network.GetRosterID() {
		network = roster
		headers, failures = n.collectHeaders(ctx, network)
	}
	reachableCount := network.OperatorCount() - len(failures)
	if reachableCount < network.Quorum() && !n.hasAllHeaders() {
		headers = append(headers, m.findHandover(ctx, n)...)
	}
	// The amendments of the latest header say whether the network has a next round.
	if len(headers) > 0 {
		n.fetchAmendments(ctx, slices.MaxFunc(headers, compareRounds)) // updateAmendments reports a failure.
	}
	hasLocalFailure := reachableCount < network.Quorum() && slices.ContainsFunc(failures,
		func(failure client.Failure) bool { return client.IsLocalFailure(failure.Err) })
	if ctx.Err() != nil {
		return false, ctx.Err()
	}
	m.runLocked(func() {
		n.reachableCount, n.hasBeenPolled = reachableCount, true
		n.Amendments.Rosters = n.client.Network().ListRosterChanges()
		for _, header := range headers {
			n.latestRound = max(n.latestRound, header.Round)
		}
		if !hasLocalFailure {
			m.checkDeadline(n, start, fmt.Sprintf("%d of %d operators answer", reachableCount, network.OperatorCount()))
		}
	})
	// The first comparison names the rewritten round, where the new headers would show only a broken link.
	if err := m.compareHeaders(n, headers); isFork(err) {
		return false, err
	}
	var queueErr error
	if len(headers) > 0 {
		queueErr = m.queueLatestRound(n, slices.MaxFunc(headers, compareRounds))
	}
	hasMore, err = m.extendChain(ctx, n, headers)
	if err = errors.Join(queueErr, err, m.compareHeaders(n, headers)); isFork(err) {
		return false, err
	}
	if fork := n.client.GetFork(); fork != nil { // Such as two roster changes that conflict.
		return false, fork
	}
	n.keepUnsavedHeaders(headers)
	err = errors.Join(err, m.updateAmendments(ctx, n))
	// A successor's operators need not run before its genesis, or a predecessor's after its end.
	if reachableCount == 0 && !n.hasAllHeaders() && (n == m.state.Networks[0] || start.After(network.GenesisTime)) {
		err = errors.Join(err, classifyError(&client.RequestError{Failures: failures}))
	} else if reachableCount < network.Quorum() && !n.hasAllHeaders() && n.getUnpublishedAge(start) > 0 {
		err = errors.Join(err, fmt.Errorf("%w: round %d may be published, because only %d of %d operators answer",
			client.ErrUnreachable, n.latestRound+1, reachableCount, network.OperatorCount()))
	}
	return hasMore, err
}

// collectHeaders asks each operator of roster for its latest header and for some saved rounds. It waits
// for all operators, because the signers of a false header are a quorum and can be the fastest.
func (n *followedNetwork) collectHeaders(
	ctx context.Context, roster *protocol.Network,
) ([]protocol.SignedHeader, []client.Failure) {
	ctx, cancel := context.WithTimeout(ctx, operatorTimeout)
	defer cancel()
	operatorCount, savedRounds := roster.OperatorCount(), n.selectRoundsToCompare()
	headers, failures := make([][]protocol.SignedHeader, operatorCount), make([]client.Failure, operatorCount)
	var requests sync.WaitGroup
	for i := range operatorCount {
		requests.Go(func() {
			endpoint := n.client.GetRoundOperator(roster.GetFirstLabel(), i+1)
			if latest, err := endpoint.GetLatestRound(ctx); err == nil {
				headers[i] = append(headers[i], latest.SignedHeader)
			} else if client.GetProblemCode(err) != wire.CodeNotFound {
				failures[i] = client.Failure{Operator: i + 1, Err: err}
			}
			for _, number := range savedRounds {
				if round, err := endpoint.GetRound(ctx, number); err == nil {
					headers[i] = append(headers[i], round.SignedHeader)
				} else if errors.Is(err, client.ErrUnreachable) {
					return
				}
			}
		})
	}
	requests.Wait()
	return slices.Concat(headers...), slices.DeleteFunc(failures, func(failure client.Failure) bool {
		return failure.Err == nil
	})
}

// selectRoundsToCompare returns a random saved round, and in the first poll also the last ones.
// The latest header commits to all of them, but an operator can serve another for an earlier round.
func (n *followedNetwork) selectRoundsToCompare() (rounds []uint64) {
	savedCount := n.NextHeader - n.FirstHeader
	if savedCount == 0 {
		return nil
	} else if !n.hasBeenPolled {
		for offset := range min(savedCount, recheckedRoundCount) {
			rounds = append(rounds, n.NextHeader-1-offset)
		}
	}
	return append(rounds, n.FirstHeader+rand.N(savedCount))
}

// findNewAmendments reports whether any source proves an unknown amendment, which can have moved the operators
// or ended n.
func (n *followedNetwork) findNewAmendments(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	known := n.client.Configuration().Hash(protocol.MaxRound)
	n.client.RefreshConfiguration(ctx) // The poll reports an outage.
	return n.client.Configuration().Hash(protocol.MaxRound) != known
}

// findHandover returns the last header of n if it has ended and the mirror has that header.
func (m *Monitor) findHandover(ctx context.Context, n *followedNetwork) []protocol.SignedHeader {
	if m.options.Client.Mirror == "" && len(m.options.Client.Successors) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	if n.getSettings().FinalRound == 0 {
		return nil
	}
	last, err := n.client.GetLatestRound(ctx)
	if err != nil {
		return nil
	}
	return []protocol.SignedHeader{last.SignedHeader}
}

// checkDeadline reports the awaited round once, if a poll that began at pollTime shows
// that it is overdue. It requires m.mutex.
func (m *Monitor) checkDeadline(n *followedNetwork, pollTime time.Time, detail string) {
	age, round := n.getUnpublishedAge(pollTime), n.latestRound+1
	if n.isOverdue = age > m.options.OverdueAfter; !n.isOverdue || n.overdueRound == round {
		return
	}
	event := Event{Kind: EventOverdue, NetworkID: n.ID, Round: round,
		Message: fmt.Sprintf("no operator serves it %v after its cutoff; %s", age.Round(time.Second), detail)}
	if n.getSettings().IsAfterFinalRound(n.latestRound) {
		event.NetworkID, event.Round = n.getSettings().Successor, 1
	}
	if m.reportEvent(event) == nil {
		n.overdueRound = round
	}
}

// getUnpublishedAge returns the time from the cutoff of the first unpublished round until now, or 0.
// While the successor's file is unavailable, the last cutoff of n stands in for the successor's first.
func (n *followedNetwork) getUnpublishedAge(now time.Time) time.Duration {
	round := n.latestRound + 1
	if n.getSettings().IsAfterFinalRound(n.latestRound) {
		if !n.isSuccessorMissing {
			return 0
		}
		round = n.latestRound
	}
	return max(now.Sub(n.client.Network().Cutoff(round)), 0)
}

func (n *followedNetwork) getSettings() protocol.Settings {
	return n.client.Configuration().LatestSettings()
}
