package monitor

import (
	"context"
	"encoding/json"
	"errors"
	"maps"
	"slices"
	"time"
)

// recentRoundCount is the number of latest rounds whose other transcripts are checked, which keeps a catch-up short.
const recentRoundCount = 16

// queueOtherTranscripts takes an attempt that has verified its round. It requires m.mutex.
func (n *followedNetwork) queueOtherTranscripts(a *attempt) {
	n.recentAttempts = slices.DeleteFunc(append(n.recentAttempts, a), func(other *attempt) bool {
		return other.round+recentRoundCount <= n.latestRound
	})
}

// MarshalJSON saves the rounds of recentAttempts among FailedRounds, so that the next run verifies
// them again and then checks their other transcripts. It omits them if no operator can be asked.
func (n *followedNetwork) MarshalJSON() ([]byte, error) {
	failedRounds := maps.Clone(n.FailedRounds)
	if n.reachableCount > 0 {
		for _, a := range n.recentAttempts {
			failedRounds[a.round] = roundFailure{IsVerified: true}
		}
	}
	type savedFields followedNetwork // Without this method.
	return json.Marshal(struct {
		*savedFields
		FailedRounds map[uint64]roundFailure `json:"failed_rounds"`
	}{(*savedFields)(n), failedRounds})
}

// verifyOtherTranscripts checks the transcripts that differ from the verified one, for one round.
// It repeats EventVerified after EventInvalid, because that order says that the round is correct.
func (m *Monitor) verifyOtherTranscripts(ctx context.Context, n *followedNetwork) (hasMore bool, err error) {
	var a *attempt
	m.runLocked(func() {
		if len(n.recentAttempts) > 0 && n.reachableCount > 0 {
			a = n.recentAttempts[0]
		}
	})
	if a == nil {
		return false, nil
	}
	attemptContext, cancel := context.WithTimeout(ctx,
		getAttemptTimeout(a.Report.Header)*time.Duration(n.client.GetRoster().OperatorCount()))
	defer cancel()
	a.rejections, err = n.client.Transcripts().VerifyOtherTranscripts(attemptContext, a.Report)
	if m.stopAtFork(err); errors.Is(err, context.DeadlineExceeded) {
		err = nil // The round itself is verified.
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	reportedCount := len(a.failure.reportedEvents)
	reportErr := m.reportRejections(n, a)
	if reportErr == nil && len(a.failure.reportedEvents) > reportedCount {
		reportErr = m.reportVerified(n, a)
	}
	if reportErr == nil && ctx.Err() == nil { // Otherwise Run is ending, and the next run repeats the check.
		n.recentAttempts = slices.DeleteFunc(n.recentAttempts, func(other *attempt) bool { return other == a })
	}
	return true, errors.Join(classifyError(err), reportErr, m.directory.writeState(m.state))
}
