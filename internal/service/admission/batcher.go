package admission

import (
	"weak"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/crypto/contenthash"
	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/intake"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

// maxBatchSize lets peers verify one batch of a pass while the next is in transit.
const maxBatchSize = 1024

// processRequests gives each candidate an entry or a problem.
func (s *Service) processRequests(requests []*request) {
	current := s.getConditions()
	var unverified []*candidate
	fullLabels := map[uint64]*wire.Problem{}
	for _, queued := range requests {
		if queued.ctx.Err() != nil {
			refuseAll(queued.candidates, problemTimeout)
			continue
		}
		for _, c := range queued.candidates {
			if c.problem = current.checkLabel(c.id.Label); c.problem == nil {
				c.problem = s.refuseEarly(current, c.id, fullLabels)
			}
			if c.problem == nil && !queued.isVerified {
				unverified = append(unverified, c)
			}
		}
	}
	s.verifyCandidates(current.window.Configuration, unverified)

	s.laneMutex.Lock()
	defer s.laneMutex.Unlock()
	s.deleteLanesBelow(current.window.ClosedRound)
	// Deduplication follows verification, so that only valid bytes claim an ID.
	firstByID := make(map[protocol.SubmissionID]*candidate, len(unverified))
	byLabel := map[uint64][]*candidate{}
	var repeated []*candidate
	for _, queued := range requests {
		for _, c := range queued.candidates {
			if c.problem != nil {
				continue
			}
			c.entry = s.index.findEntry(c.id)
			known := c.entry.batch
			if firstByID[c.id] != nil {
				repeated = append(repeated, c)
			} else if known == nil || queued.isRebatch && !known.isAcked() && s.canRebatch(known.header) {
				firstByID[c.id] = c
				byLabel[c.id.Label] = append(byLabel[c.id.Label], c)
			}
		}
	}
	for label, candidates := range byLabel {
		s.replaceExcessLane(label)
		accepted := s.applyCapacity(current, label, candidates)
		for len(accepted) > 0 && s.getTransitCapacity(current, label) > 0 {
			count := min(len(accepted), maxBatchSize, s.getTransitCapacity(current, label))
			s.appendBatch(current, label, accepted[:count])
			accepted = accepted[count:]
		}
		refuseAll(accepted, problemPaced)
	}
	for _, c := range repeated {
		c.entry, c.problem = firstByID[c.id].entry, firstByID[c.id].problem
	}
}

// refuseEarly returns the refusal for a new ID beyond the operator's capacity, so that overload does not take the
// cores from the rounds for its verification. problems caches the result for each label.
func (s *Service) refuseEarly(current conditions, id protocol.SubmissionID, problems map[uint64]*wire.Problem) *wire.Problem {
	if _, isKnown := problems[id.Label]; !isKnown {
		problems[id.Label] = nil
		if screened := s.screenLabel(current, id.Label); screened.Capacity == 0 && screened.Problem.Reason != "" {
			problems[id.Label] = screened.Problem
		}
	}
	if problems[id.Label] == nil || s.IsPending(id) {
		return nil
	}
	return problems[id.Label]
}

// applyCapacity returns the candidates to batch, and refuses the other new ones.
// A copy makes no new promise, so only the quota and the backlog of this source limit it.
// Beyond those it keeps the entry that it has.
func (s *Service) applyCapacity(current conditions, label uint64, candidates []*candidate) (accepted []*candidate) {
	capacity, problem := s.getCapacity(current, label)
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
	if s.hasBacklog(current, label) {
		return accepted
	}
	ownCount, _ := s.index.countOwn(label)
	quota := current.window.Configuration.Settings(label).MaxRoundSize - ownCount - len(accepted)
	return append(accepted, copies[:min(len(copies), max(quota, 0))]...)
}

// joinCandidates returns the body and the IDs of a batch of candidates.
func joinCandidates(candidates []*candidate) (body []byte, ids []protocol.SubmissionID) {
	body, ids = make([]byte, 0, len(candidates)*protocol.SubmissionSize), make([]protocol.SubmissionID, len(candidates))
	for i, c := range candidates {
		body, ids[i] = append(body, c.submission[:]...), c.id
	}
	return body, ids
}

// appendBatch signs the next batch of label and hands it to the machine.
func (s *Service) appendBatch(current conditions, label uint64, candidates []*candidate) {
	body, ids := joinCandidates(candidates)
	digests := make([]protocol.Hash, len(candidates))
	for i, c := range candidates {
		digests[i] = c.digest
	}
	tree := roundrecord.NewIDTree(ids)
	signed := s.openLane(label).Append(s.config.Signer, len(ids), tree.Root(), contenthash.Sum(body))

	batch := newIndexedBatch(signed.Header, roundrecord.EncodeIDs(ids), digests)
	batch.tree = weak.Make(tree)
	s.trackAcks(current, batch, tree)
	for i, c := range candidates {
		c.entry = entry{batch, i}
	}
	s.config.Deliver(intake.BatchVerified{
		Sender: s.config.Self, Batch: signed, IDs: batch.encodedIDs,
		BodyRecord: machine.Encode(body), Digests: digests, Frame: machine.Encode(batchFrame{signed, body}),
	})
}
