package monitor

import (
	"context"
	"errors"
	"fmt"

	"petrel.example/petrel/internal/tool/audit"
	"petrel.example/petrel/protocol"
)

// minCatchUpLength is the number of unverified rounds from which the latest one does not wait for its turn.
const minCatchUpLength = 2 * maxNewRoundCount

// maxDeferredRoundCount keeps the state small while a catch-up passes pruned rounds on to the mirror.
const maxDeferredRoundCount = 1024

// shouldPauseCatchUp reports whether newQueue must let the other queues try their rounds first. It requires m.mutex.
func (n *followedNetwork) shouldPauseCatchUp(options Options) bool {
	if options.StopAtLatest || n.latestRound < n.NextRound+minCatchUpLength {
		return false
	}
	deferredCount := 0
	for _, failure := range n.FailedRounds {
		if failure.err == nil {
			deferredCount++
		}
	}
	return deferredCount >= maxDeferredRoundCount
}

// queueLatestRound saves header, which is compared, if a long catch-up would delay its round. The state does
// not record that round, so the catch-up checks that the chain leads to this header, and verifies it again.
func (m *Monitor) queueLatestRound(n *followedNetwork, header protocol.SignedHeader) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if header.Round < n.NextRound+minCatchUpLength || header.Round <= n.lastQueuedRound {
		return nil
	} else if header.Round >= n.NextHeader {
		if err := m.directory.writeHeaders(n.ID, []protocol.SignedHeader{header}); err != nil {
			return err
		}
	}
	n.lastQueuedRound, n.latestAttempt = header.Round, &attempt{round: header.Round, queue: newQueue}
	return nil
}

// verifyLatestRound tries the round of queueLatestRound once.
func (m *Monitor) verifyLatestRound(ctx context.Context, n *followedNetwork) (hasMore bool, err error) {
	var a *attempt
	m.runLocked(func() { a, n.latestAttempt = n.latestAttempt, nil })
	if a == nil {
		return false, nil
	} else if err := n.client.Configuration().CheckMarkers(a.round); err != nil {
		return false, err
	}
	audit.RunPipeline(ctx, func(_ context.Context, pipeline *audit.Pipeline) error {
		return pipeline.AddJob(m.newJob(n, a, func() { err = m.recordLatestAttempt(n, a) }))
	})
	return false, err
}

func (m *Monitor) recordLatestAttempt(n *followedNetwork, a *attempt) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	err := m.reportRejections(n, a)
	switch {
	case err != nil || errors.Is(a.Err, errDeferred):
		return err
	case a.Err != nil:
		return fmt.Errorf("round %d is not verified: %w", a.round, a.Err)
	}
	n.reportedRounds = append(n.reportedRounds, a.round)
	return m.reportVerified(n, a)
}
