package admission

import (
	"time"
	"weak"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/crypto/contenthash"
	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/intake"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

const (
	// maxBatchSize lets peers verify one batch of a pass while the next is in transit.
	maxBatchSize = 1024
	// maxQueueDelay is how long a request may wait while more than shortQueueSize submissions do.
	maxQueueDelay  = 500 * time.Millisecond
	shortQueueSize = 256
)

// batcher is the state of the only goroutine that extends this operator's lanes.
// Because it alone checks for an ID and inserts it, concurrent copies cannot race.
type batcher struct {
	*Service
}

func (s *Service) runBatcher() {
	b := batcher{s}
	for {
		requests := s.requests.waitForItems(s.ctx, s.passes.waitForBatcherShare(s.ctx))
		if requests == nil {
			return
		}
		startTime, submissionCount := time.Now(), 0
		b.processRequests(requests)
		for _, processed := range requests {
			submissionCount += len(processed.candidates)
			close(processed.isDone)
		}
		time.Sleep(s.passes.getBatchInterval(submissionCount/len(requests)) - time.Since(startTime))
	}
}

// refuseOverdueRequests ends the requests that have waited for maxQueueDelay. It leaves a short
// queue, because a refusal there would hardly speed up another request.
func (s *Service) refuseOverdueRequests() {
	oldestStartTime := time.Now().Add(-maxQueueDelay)
	for _, overdue := range s.requests.removeExcess(shortQueueSize, func(r *request) bool { return r.startTime.Before(oldestStartTime) }) {
		refuseAll(overdue.candidates, problemQueueFull)
		close(overdue.isDone)
	}
}

func (b *batcher) processRequests(requests []*request) {
	current := b.getConditions()
	b.deleteLanesBelow(current.window.ClosedRound)

	var unverified []*candidate
	fullLabels := map[uint64]*wire.Problem{}
	for _, queued := range requests {
		if queued.ctx.Err() != nil {
			refuseAll(queued.candidates, problemTimeout)
			continue
		}
		for _, c := range queued.candidates {
			if c.problem = current.checkLabel(c.id.Label); c.problem == nil {
				c.problem = b.refuseEarly(current, c.id, fullLabels)
			}
			if c.problem == nil && !queued.isVerified {
				unverified = append(unverified, c)
			}
		}
	}
	b.verifyCandidates(current.window.Configuration, unverified)

	// Deduplication follows verification, so that only valid bytes claim an ID.
	firstByID := make(map[protocol.SubmissionID]*candidate, len(unverified))
	byLabel := map[uint64][]*candidate{}
	var repeated []*candidate
	for _, queued := range requests {
		for _, c := range queued.candidates {
			if c.problem != nil {
				continue
			}
			c.entry = b.index.findEntry(c.id)
			known := c.entry.batch
			if firstByID[c.id] != nil {
				repeated = append(repeated, c)
			} else if known == nil || queued.isRebatch && !known.isAcked() && b.canRebatch(known.header) {
				firstByID[c.id] = c
				byLabel[c.id.Label] = append(byLabel[c.id.Label], c)
			}
		}
	}
	for label, candidates := range byLabel {
		b.replaceExcessLane(label)
		accepted := b.applyCapacity(current, label, candidates)
		for len(accepted) > 0 && b.getTransitCapacity(current, label) > 0 {
			count := min(len(accepted), maxBatchSize, b.getTransitCapacity(current, label))
			b.appendBatch(current, label, accepted[:count])
			accepted = accepted[count:]
		}
		refuseAll(accepted, problemPaced)
	}
	for _, c := range repeated {
		c.entry, c.problem = firstByID[c.id].entry, firstByID[c.id].problem
	}
}

// refuseEarly returns the refusal for a new ID whose round is full, so that overload does not take the
// cores from the rounds for its verification. problems caches the result for each label.
func (b *batcher) refuseEarly(current conditions, id protocol.SubmissionID, problems map[uint64]*wire.Problem) *wire.Problem {
	if _, isKnown := problems[id.Label]; !isKnown {
		problems[id.Label] = nil
		if capacity, problem := b.getMixingCapacity(current, id.Label); capacity == 0 {
			problems[id.Label] = problem
		}
	}
	if problems[id.Label] == nil || b.IsPending(id) {
		return nil
	}
	return problems[id.Label]
}

// applyCapacity returns the candidates to batch, and refuses the other new ones.
// A copy makes no new promise, so only the quota and the backlog of this source limit it.
// Beyond those it keeps the entry that it has.
func (b *batcher) applyCapacity(current conditions, label uint64, candidates []*candidate) (accepted []*candidate) {
	capacity, problem := b.getCapacity(current, label)
	var copies []*candidate
	for _, c := range candidates {
		switch {
		case c.entry.batch != nil:
			copies = append(copies, c)
		case len(accepted) < capacity:
			accepted = append(accepted, c)
		default:
			c.problem = problem
		}
	}
	if b.hasBacklog(current, label) {
		return accepted
	}
	ownCount, _ := b.index.countOwn(label)
	quota := current.window.Configuration.Settings(label).MaxRoundSize - ownCount - len(accepted)
	return append(accepted, copies[:min(len(copies), max(quota, 0))]...)
}

// appendBatch signs the next batch of label and hands it to the machine.
func (b *batcher) appendBatch(current conditions, label uint64, candidates []*candidate) {
	ids := make([]protocol.SubmissionID, len(candidates))
	digests := make([]protocol.Hash, len(candidates))
	body := make([]byte, 0, len(candidates)*protocol.SubmissionSize)
	for i, c := range candidates {
		ids[i], digests[i] = c.id, c.digest
		body = append(body, c.submission[:]...)
	}
	tree := roundrecord.NewIDTree(ids)
	signed := b.openLane(label).Append(b.config.Signer, len(ids), tree.Root(), contenthash.Sum(body))

	batch := newIndexedBatch(signed.Header, roundrecord.EncodeIDs(ids), digests)
	batch.tree = weak.Make(tree)
	batch.ackRequestTime.Store(new(time.Now()))
	b.index.addBatch(batch)
	for i, c := range candidates {
		c.entry = entry{batch, i}
	}
	b.trackAcks(current, batch, tree)
	b.config.Deliver(intake.BatchVerified{
		Sender: b.config.Self, Batch: signed, IDs: batch.encodedIDs,
		BodyRecord: machine.Encode(body), Digests: digests, Frame: machine.Encode(batchFrame{signed, body}),
	})
}
