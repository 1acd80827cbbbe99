package monitor

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"
)

// recentRoundCount is the number of latest rounds whose other transcripts are checked, which keeps a catch-up short.
const recentRoundCount = 16

// queueOtherTranscripts takes an attempt that has verified its round. It requires m.mutex.
func (n *followedNetwork) queueOtherTranscripts(a *attempt) {
	n.recentAttempts = slices.DeleteFunc(append(n.recentAttempts, a), func(other *attempt) bool { return other.round+recentRoundCount <= n.latestRound })
}

// verifyOtherTranscripts checks the transcripts that differ from the verified one, for one round.
// It repeats EventVerified after EventInvalid, because that order says that the round is correct.
func (m *Monitor) verifyOtherTranscripts(ctx context.Context, n *followedNetwork) (hasMore bool, err error) {
	var a *attempt
	m.runLocked(func() {
		if len(n.recentAttempts) > 0 && n.reachableCount > 0 {
			a, n.recentAttempts = n.recentAttempts[0], n.recentAttempts[1:]
		}
	})
	if a == nil {
		return false, nil
	}
	ctx, cancel := context.WithTimeout(ctx, getAttemptTimeout(a.report.Header)*time.Duration(n.client.Network().OperatorCount()))
	defer cancel()
	a.rejections, err = n.client.VerifyOtherTranscripts(ctx, a.report)
	if m.stopAtFork(err); errors.Is(err, context.DeadlineExceeded) {
		err = nil // The round itself is verified.
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	reportedCount := len(a.failure.reportedEvents)
	if reportErr := m.reportRejections(n, a); reportErr != nil || len(a.failure.reportedEvents) == reportedCount {
		return true, cmp.Or(reportErr, classifyError(err))
	}
	return true, errors.Join(classifyError(err), m.reportVerified(n, a), m.directory.writeState(m.state))
}
