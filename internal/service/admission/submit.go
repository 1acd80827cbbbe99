package admission

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/machine/intake"
	"petrel.example/petrel/internal/roundrecord"
)

const (
	// replyTimeout is just above the delay limit. It leaves the rest of the promised 3 s for connecting, scheduling and sending the reply.
	replyTimeout = 2100 * time.Millisecond
	// maxReplyExtension follows replyTimeout while acks are due from peers that have waited for more holders.
	maxReplyExtension = 700 * time.Millisecond
	maxTimeoutLag     = 50 * time.Millisecond
	// deferredAckTimeout is how long after the delivery of a batch those acks are due.
	deferredAckTimeout = intake.MaxReplicationTimeout + 100*time.Millisecond
	// congestedReplyTimeout applies on a congested link, where the handshake and the reply may need several retransmissions.
	congestedReplyTimeout = 2 * rebatchDelay
	// rebatchDelay is how long a copy waits for the acks of another source's batch.
	// That source may have crashed while sending it, or exceeded its quota, so this
	// operator then puts the submission into its own lane.
	rebatchDelay = 400 * time.Millisecond
	// minAckRequestInterval limits the ack requests that copies cause for one batch.
	minAckRequestInterval = time.Second
)

// errReplyTimeout tells replyTimeout from an earlier deadline of the caller, who decides on its extension.
var errReplyTimeout = errors.New("the reply timeout has passed")

// Submit returns a receipt or a refusal for each encoded submission, in order.
// It keeps no reference to submissions. When ctx is done, it refuses the rest with
// a retryable code.
func (s *Service) Submit(ctx context.Context, submissions [][]byte) []wire.SubmitResult {
	ctx, cancel := context.WithTimeoutCause(ctx, replyTimeout, errReplyTimeout)
	defer cancel()

	current := s.getConditions()
	candidates := make([]*candidate, len(submissions))
	var unverified []*candidate
	for i, encoded := range submissions {
		c := s.parseCandidate(encoded)
		if candidates[i] = c; c.problem != nil {
			continue
		}
		// Copies and known invalid bytes use no queue space. The batcher repeats a failed search.
		found, hasSearched := s.index.tryFindEntry(c.id)
		if c.problem = current.checkLabel(c.id.Label); c.problem != nil || s.applyCachedVerdict(c, found) {
			continue
		}
		if hasSearched && s.hasBacklog(current, c.id.Label) {
			c.problem = problemBackedUp
		} else {
			unverified = append(unverified, c)
		}
	}
	s.batchCandidates(ctx, unverified, false)
	if slices.ContainsFunc(candidates, (*candidate).lacksAcks) {
		s.waitForAcks(ctx, slices.Clone(candidates))
	}

	results := make([]wire.SubmitResult, len(candidates))
	for i, c := range candidates {
		if results[i].Problem = c.problem; c.problem == nil {
			batch := c.entry.batch
			results[i].Receipt = new(roundrecord.NewReceipt(c.id, batch.header, batch.getTree(), c.entry.index, batch.acks))
		}
	}
	return results
}

// waitForAcks returns once each of waiting has a problem or an acked batch. It
// overwrites waiting.
func (s *Service) waitForAcks(ctx context.Context, waiting []*candidate) {
	startTime, ticker := time.Now(), time.NewTicker(rebatchDelay)
	defer ticker.Stop()
	for isRequestDue := true; ; {
		waiting = slices.DeleteFunc(waiting, func(c *candidate) bool { return !c.lacksAcks() })
		if len(waiting) == 0 {
			return
		}
		if isRequestDue {
			isRequestDue = false
			s.queueAckRequests(ctx, waiting)
		}
		select {
		case <-waiting[len(waiting)-1].entry.batch.hasAcks:
		case <-ticker.C:
			isRequestDue = true
			if time.Since(startTime) >= congestedReplyTimeout && s.config.GetHealth().MayLoseReplies {
				s.refuseUnacked(waiting, problemCongested)
			} else {
				s.retryOverdue(ctx, waiting, time.Since(startTime))
			}
		case <-ctx.Done():
			if timeoutTime, _ := ctx.Deadline(); context.Cause(ctx) == errReplyTimeout {
				s.waitForDeferredAcks(waiting, timeoutTime, maxReplyExtension)
			} else if extension := s.config.GetReplyExtension(ctx); extension > 0 {
				s.waitForDeferredAcks(waiting, timeoutTime, extension)
			}
			s.refuseUnacked(waiting, problemTimeout)
		case <-s.getStopSignal():
			refuseAll(waiting, problemStopping)
		}
	}
}

// waitForDeferredAcks waits for the batches that a quorum has only just announced. replyTimeout
// covers one round trip, and on slow links the peers' wait for more holders comes on top.
// An entry that notices timeoutTime late lacks CPU time, and needs the rest of the 3 s to reply.
func (s *Service) waitForDeferredAcks(waiting []*candidate, timeoutTime time.Time, maxExtension time.Duration) {
	if time.Since(timeoutTime) > maxTimeoutLag {
		return
	}
	deadline := timeoutTime.Add(s.stalls.limitExtension(maxExtension))
	for _, c := range waiting {
		if deliveryTime := c.entry.batch.deliveryTime.Load(); deliveryTime != nil {
			select {
			case <-c.entry.batch.hasAcks:
			case <-time.After(min(time.Until(deadline), deferredAckTimeout-time.Since(*deliveryTime))):
			case <-s.getStopSignal():
			}
		}
	}
}

// requestAcks has the machine collect the acks of batch, unless it has just begun to.
func (s *Service) requestAcks(batch *indexedBatch) (isRequested bool) {
	if isRequested = batch.claimAckRequest(minAckRequestInterval); isRequested {
		s.config.Deliver(intake.ReceiptRequested{Tip: batch.tip, Nonce: rand.Uint64()})
	}
	return isRequested
}

// retryOverdue refuses the unacked candidates whose label has closed
// meanwhile, and rebatches those that depend on another source or an excess lane. A batch that a quorum
// holds gets twice rebatchDelay, because its acks may be waiting for more holders.
func (s *Service) retryOverdue(ctx context.Context, waiting []*candidate, waitTime time.Duration) {
	current := s.getConditions()
	var copies []*candidate
	for _, c := range waiting {
		if c.entry.batch.isAcked() {
			continue
		}
		if c.problem = current.checkLabel(c.id.Label); c.problem != nil || c.entry.batch.isDelivered() && waitTime < 2*rebatchDelay {
			continue
		}
		count, minCount := current.window.GetCover(c.id.Label)
		if max(count, s.CountSubmissions(current.window.GetTarget(c.id.Label))) >= minCount && c.submission != nil && s.canRebatch(c.entry.batch.header) {
			// The batches of a source beyond its quota are cover only once they are rebatched.
			copies = append(copies, c)
		}
	}
	s.batchCandidates(ctx, copies, true)
}

// refuseUnacked ends the wait of a request that has timed out. A refusal says so if its label still lacks cover.
func (s *Service) refuseUnacked(waiting []*candidate, problem *wire.Problem) {
	current := s.getConditions()
	for _, c := range waiting {
		switch label := c.id.Label; {
		case c.entry.batch.isAcked():
		case s.hasCover(current.window, label):
			c.problem = problem
		default:
			count, minCount := current.window.GetCover(label)
			target := current.window.GetTarget(label)
			if current.window.IsInputSetPending && current.window.GetTarget(target-1) == target {
				count += s.index.countLateIDs(target - 1)
			}
			if c.problem = problem; count < minCount {
				c.problem = wire.NewAwaitingSubmissionsProblem(target, count, minCount)
			}
		}
	}
}

func refuseAll(candidates []*candidate, problem *wire.Problem) {
	for _, c := range candidates {
		c.problem = problem
	}
}
