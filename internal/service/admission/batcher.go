package admission

import (
	"context"
	"slices"
	"time"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/crypto/contenthash"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/internal/service/batchstore"
	"petrel.example/petrel/protocol"
)

// This file turns submissions into stored batches, and stores those of peers. It runs in every process of an operator.

// maxBatchSize lets peers verify one batch of a pass while the next is in transit.
const maxBatchSize = 1024

// batchHost is the process of a verifier: a Worker, or the Service itself.
type batchHost interface {
	// screenCandidates returns the room of each label, and may set problems. It lists the indexes of known IDs.
	screenCandidates(candidates []*candidate) screening
	findEntry(protocol.SubmissionID) entry
	// canRebatch is called only with the batch of an entry.
	canRebatch(protocol.BatchHeader) bool
	// syncBodies returns no holders if the bodies are to share the coordinator's sync of their headers.
	syncBodies([]batchstore.Body) (batchstore.Holders, error)
	// submitParcel obtains the header of p, and gives each of its candidates a batch unless it returns a problem.
	submitParcel(p *parcel, deadline time.Time) *wire.Problem
	reportBatches([]storedBatch)
	reportInvalidBatch(receivedBatch)
}

// parcel is a batch of this process's clients, from before its header until its acks.
type parcel struct {
	storedParcel
	candidates []*candidate

	// The rest is set only on a worker. isDone is closed once result is set.
	header protocol.BatchHeader
	isDone chan struct{}
	result acksResult
}

func newParcel(candidates []*candidate) *parcel {
	p := &parcel{candidates: candidates}
	body, ids := make([]byte, 0, len(candidates)*protocol.SubmissionSize), make([]protocol.SubmissionID, len(candidates))
	for index, c := range candidates {
		body, ids[index] = append(body, c.submission[:]...), c.id
		if c.entry.batch != nil {
			p.copyCount++
		}
	}
	p.tree, p.Body = roundrecord.NewIDTree(ids), newStoredBody(body, roundrecord.EncodeIDs(ids), candidates)
	p.Key, p.IDRoot = batchstore.Key{Label: ids[0].Label, BodyHash: contenthash.Sum(body)}, p.tree.Root()
	return p
}

func newStoredBody(data, encodedIDs []byte, candidates []*candidate) storedBody {
	digests := make([]protocol.Hash, len(candidates))
	for index, c := range candidates {
		digests[index] = c.digest
	}
	return storedBody{IDs: encodedIDs, IssuerNumbers: listIssuerNumbers(candidates), data: data, digests: digests}
}

// batchCandidates returns once each of candidates has a batch or a problem. It overwrites candidates.
func (v *verifier) batchCandidates(ctx context.Context, candidates []*candidate, isRebatch bool) {
	startTime := time.Now()
	for isVerified := isRebatch || isVerifiedByWorker(ctx); len(candidates) > 0; isVerified = true {
		queued := &request{ctx: ctx, startTime: startTime, isRebatch: isRebatch, isVerified: isVerified}
		v.runRequest(queued, candidates)
		// The batcher's interval separates the attempts.
		candidates = slices.DeleteFunc(candidates, func(c *candidate) bool { return c.problem != problemPaced })
	}
}

// verifyRequests returns the function that stores the valid candidates. Each candidate then has a batch or a problem.
func (v *verifier) verifyRequests(requests []*request) (store func()) {
	var candidates []*candidate
	var deadline time.Time // The latest, so that one slow client ends no other's wait.
	startTime := queueStep.recordDuration(slices.MinFunc(requests, compareStartTimes).startTime)
	for _, queued := range requests {
		if queued.ctx.Err() != nil {
			refuseAll(queued.candidates, problemTimeout)
			continue
		}
		requestDeadline, _ := queued.ctx.Deadline()
		candidates, deadline = append(candidates, queued.candidates...), getLaterTime(deadline, requestDeadline)
	}
	if len(candidates) == 0 {
		return func() {}
	}
	screened := v.host.screenCandidates(candidates)
	startTime = screenStep.recordDuration(startTime)
	v.passes.deliveryDelay = 0
	for _, room := range screened.Labels {
		v.passes.deliveryDelay = max(v.passes.deliveryDelay, room.DeliveryDelay)
	}
	v.numberIssuers(candidates)
	candidates = screened.refuseCandidates(candidates)
	unverified := slices.DeleteFunc(slices.Clone(candidates), func(c *candidate) bool { return c.isVerified })
	if len(unverified) > 0 {
		v.verifyCandidates(v.window.Load().Configuration, unverified)
	}

	// Deduplication follows verification, so that only valid bytes claim an ID.
	firstByID := make(map[protocol.SubmissionID]*candidate, len(candidates))
	byLabel := map[uint64][]*candidate{}
	var repeated []*candidate
	for _, c := range candidates {
		if c.problem == nil && c.isCopy {
			c.problem = problemValidCopy
		}
		if c.problem != nil {
			continue
		}
		c.entry = v.host.findEntry(c.id)
		if known := c.entry.batch; firstByID[c.id] != nil {
			repeated = append(repeated, c)
		} else if known == nil || c.isRebatch && !known.isAcked() && v.host.canRebatch(known.header) {
			firstByID[c.id], byLabel[c.id.Label] = c, append(byLabel[c.id.Label], c)
		}
	}
	var parcels []*parcel
	for label, unbatched := range byLabel {
		for accepted := range slices.Chunk(screened.Labels[label].selectCandidates(unbatched), maxBatchSize) {
			parcels = append(parcels, newParcel(accepted))
		}
	}
	startTime = verifyStep.recordDuration(startTime)
	return func() {
		v.submitParcels(parcels, startTime, deadline)
		for _, c := range repeated {
			first := firstByID[c.id]
			c.entry, c.parcel, c.problem = first.entry, first.parcel, first.problem
		}
	}
}

func compareStartTimes(a, b *request) int { return a.startTime.Compare(b.startTime) }

// refuseCandidates returns the candidates without a problem. It refuses a new ID beyond the capacity
// before its verification, so that overload does not take the cores from the rounds.
func (s screening) refuseCandidates(candidates []*candidate) []*candidate {
	isKnown := make([]bool, len(candidates))
	for _, index := range s.KnownIndexes {
		isKnown[index] = true
	}
	for index, c := range candidates {
		switch label := s.Labels[c.id.Label]; {
		case c.problem != nil || isKnown[index] || c.isCopy:
		case label.Capacity == 0:
			c.problem = label.Problem
		case label.checkShare(c.issuerNumber, 0) == problemShareFull:
			c.problem = problemShareFull
		}
	}
	return slices.DeleteFunc(candidates, func(c *candidate) bool { return c.problem != nil })
}

// selectCandidates returns the candidates to batch now. A copy makes no new promise, so only the quota
// limits it. Beyond that it keeps the entry that it has.
func (l labelRoom) selectCandidates(candidates []*candidate) (accepted []*candidate) {
	var copies []*candidate
	countsByIssuer := make([]int, protocol.MaxIssuerCount+1)
	for _, c := range candidates {
		switch {
		case c.entry.batch != nil:
			copies = append(copies, c)
		case len(accepted) < l.Capacity:
			if c.problem = l.checkShare(c.issuerNumber, countsByIssuer[c.issuerNumber]); c.problem == nil {
				accepted = append(accepted, c)
				countsByIssuer[c.issuerNumber]++
			}
		default:
			c.problem = l.Problem
		}
	}
	accepted = append(accepted, copies[:min(len(copies), max(l.Quota-l.ReservedCount-len(accepted), 0))]...)
	count := min(len(accepted), l.TransitCapacity)
	refuseAll(accepted[count:], problemPaced)
	return accepted[:count]
}

// submitParcels stores parcels, and has them signed. A worker keeps a refused one until its label is deleted.
func (v *verifier) submitParcels(parcels []*parcel, startTime, deadline time.Time) {
	if len(parcels) == 0 {
		return
	}
	bodies := make([]batchstore.Body, len(parcels))
	for index, p := range parcels {
		bodies[index] = batchstore.Body{Key: p.Key, Data: p.Body.data}
	}
	holders, err := v.host.syncBodies(bodies)
	defer appendStep.recordDuration(storeStep.recordDuration(startTime))
	for _, p := range parcels {
		problem := ProblemNoLayout
		if err == nil {
			p.Body.Holders = holders
			problem = v.host.submitParcel(p, deadline)
		}
		if problem != nil {
			refuseAll(p.candidates, problem)
		}
		p.candidates = nil
	}
}

// storeBatches takes the valid batches of peers. It fails only with the layout or a disk, and the machine then fetches them.
func (v *verifier) storeBatches(batches []receivedBatch, startTime time.Time) {
	bodies := make([]batchstore.Body, len(batches))
	for index, received := range batches {
		bodies[index] = batchstore.Body{Key: batchstore.NewKey(received.Batch.Header), Data: received.Body.data}
	}
	holders, err := v.host.syncBodies(bodies)
	if err != nil {
		return
	}
	defer peerReportStep.recordDuration(peerStoreStep.recordDuration(startTime))
	stored := make([]storedBatch, len(batches))
	for index, received := range batches {
		stored[index] = received.storedBatch
		stored[index].Body.Holders = holders
	}
	v.host.reportBatches(stored)
}
