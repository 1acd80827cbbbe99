package admission

import (
	"context"
	"slices"
	"time"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/crypto/contenthash"
	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/intake"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/internal/service/batchstore"
	"petrel.example/petrel/protocol"
)

// A worker batches new submissions itself, so that their bytes and receipts never cross the coordinator's
// link. It forwards copies and other rare cases whole, and Service.Submit answers them.

var (
	// ProblemNoLayout is the refusal of a worker that is in no layout.
	ProblemNoLayout = wire.NewProblem(wire.CodeRecovering, "this worker is not connected to its operator's pool")
	// problemForwarded never leaves Worker.Submit.
	problemForwarded = wire.NewProblem(wire.CodeOverloaded, "the coordinator decides")
)

// parcel is a batch of this worker's clients, from before its header until its acks.
type parcel struct {
	candidates []*candidate
	body       batchstore.Body
	encodedIDs []byte
	tree       *roundrecord.Tree
	header     protocol.BatchHeader
	// isDone is closed once result is set.
	isDone chan struct{}
	result acksResult
}

func newParcel(candidates []*candidate) *parcel {
	body, ids := joinCandidates(candidates)
	return &parcel{
		candidates: candidates, encodedIDs: roundrecord.EncodeIDs(ids), tree: roundrecord.NewIDTree(ids), isDone: make(chan struct{}),
		body: batchstore.Body{Key: batchstore.Key{Label: ids[0].Label, BodyHash: contenthash.Sum(body)}, Data: body},
	}
}

// Submit is that of the Service.
func (w *Worker) Submit(ctx context.Context, submissions [][]byte) []wire.SubmitResult {
	ctx, cancel := context.WithTimeout(ctx, replyTimeout)
	defer cancel()
	deadline, _ := ctx.Deadline()
	candidates := make([]*candidate, len(submissions))
	var unverified []*candidate
	for i, encoded := range submissions {
		if candidates[i] = w.parseCandidate(encoded); candidates[i].problem == nil && !w.applyCachedVerdict(candidates[i], entry{}) {
			unverified = append(unverified, candidates[i])
		}
	}
	if len(unverified) > 0 {
		w.runRequest(&request{ctx: ctx, startTime: time.Now(), isDone: make(chan struct{})}, unverified)
	}

	// The coordinator answers by the deadline, unless acks are due or it has stopped.
	replyCtx, cancelReply := context.WithDeadline(context.WithoutCancel(ctx), deadline.Add(maxReplyExtension))
	defer cancelReply()
	results := make([]wire.SubmitResult, len(candidates))
	w.forwardCandidates(replyCtx, deadline, candidates, results)
	for i, c := range candidates {
		if c.problem == nil {
			results[i] = c.parcel.waitForResult(replyCtx, c)
		} else if c.problem != problemForwarded {
			results[i].Problem = c.problem
		}
	}
	return results
}

func (p *parcel) waitForResult(ctx context.Context, c *candidate) wire.SubmitResult {
	select {
	case <-p.isDone:
	case <-ctx.Done():
	}
	select {
	case <-p.isDone:
	default:
		return wire.SubmitResult{Problem: problemTimeout}
	}
	if p.result.Problem != nil {
		return wire.SubmitResult{Problem: p.result.Problem}
	}
	return wire.SubmitResult{Receipt: new(roundrecord.NewReceipt(c.id, p.header, p.tree, c.entry.index, p.result.Acks))}
}

// forwardCandidates sets the results of the candidates with problemForwarded.
func (w *Worker) forwardCandidates(ctx context.Context, deadline time.Time, candidates []*candidate, results []wire.SubmitResult) {
	var indexes []int
	var submissions [][]byte
	for i, c := range candidates {
		if c.problem == problemForwarded {
			// A cancelled call may still be sending, and Submit keeps no reference to its argument.
			indexes, submissions = append(indexes, i), append(submissions, slices.Clone(c.submission[:]))
		}
	}
	if len(indexes) == 0 {
		return
	}
	forwarded, err := forwardMethod.Call(ctx, w.layout.Coordinator, forwardedRequest{w.identifyClient(ctx), submissions, time.Until(deadline)})
	for position, i := range indexes {
		if results[i].Problem = ProblemNoLayout; err == nil {
			results[i] = forwarded[position]
		}
	}
}

// processRequests gives each candidate a parcel or a problem.
func (w *Worker) processRequests(requests []*request) {
	var candidates []*candidate
	var deadline time.Time // The latest, so that one slow client ends no other's wait.
	for _, queued := range requests {
		if queued.ctx.Err() != nil {
			refuseAll(queued.candidates, problemTimeout)
			continue
		}
		requestDeadline, _ := queued.ctx.Deadline()
		candidates, deadline = append(candidates, queued.candidates...), getLaterTime(deadline, requestDeadline)
	}
	if len(candidates) == 0 {
		return
	}
	window := w.window.Load()
	labels := w.screenCandidates(window, candidates)
	candidates = slices.DeleteFunc(candidates, func(c *candidate) bool { return c.problem != nil })
	if len(candidates) == 0 {
		return
	}
	w.verifyCandidates(window.Configuration, candidates)

	// Deduplication follows verification, so that only valid bytes claim an ID.
	firstByID := make(map[protocol.SubmissionID]*candidate, len(candidates))
	byLabel := map[uint64][]*candidate{}
	for _, c := range candidates {
		if label := c.id.Label; c.problem == nil && firstByID[c.id] == nil {
			if firstByID[c.id] = c; len(byLabel[label]) < labels[label].Capacity {
				byLabel[label] = append(byLabel[label], c)
			} else {
				c.problem = labels[label].Problem
			}
		}
	}
	var parcels []*parcel
	for label, accepted := range byLabel {
		for batch := range slices.Chunk(accepted, min(maxBatchSize, getMaxTransitCount(window, label))) {
			parcels = append(parcels, newParcel(batch))
		}
	}
	w.appendParcels(parcels, deadline)
	for _, c := range candidates {
		if first := firstByID[c.id]; c.problem == nil {
			c.entry, c.parcel, c.problem = first.entry, first.parcel, first.problem
		}
	}
}

// screenCandidates sets the problem of each candidate that this worker need not verify. window may be nil.
func (w *Worker) screenCandidates(window *intake.Window, candidates []*candidate) map[uint64]labelScreening {
	encodedIDs := make([]byte, 0, len(candidates)*protocol.SubmissionIDSize)
	for _, c := range candidates {
		encodedIDs = c.id.AppendTo(encodedIDs)
	}
	ctx, cancel := context.WithTimeout(w.ctx, replyTimeout)
	defer cancel()
	screened, err := screenMethod.Call(ctx, w.layout.Coordinator, encodedIDs)
	if err != nil {
		refuseAll(candidates, ProblemNoLayout)
		return nil
	}
	isCongested := w.config.IsLinkCongested()
	for _, c := range candidates {
		switch label := screened.Labels[c.id.Label]; {
		case label.Capacity == 0:
			c.problem = label.Problem
		case isCongested:
			c.problem = problemBackedUp
		case window == nil || !window.CanStore(c.id.Label): // The label's settings may not be final here yet.
			c.problem = problemForwarded
		}
	}
	for _, index := range screened.ForwardedIndexes {
		candidates[index].problem = problemForwarded
	}
	return screened.Labels
}

// appendParcels stores parcels, and has the coordinator sign them. One that it refuses stays on disk until its label is deleted.
func (w *Worker) appendParcels(parcels []*parcel, deadline time.Time) {
	if len(parcels) == 0 {
		return
	}
	bodies := make([]batchstore.Body, len(parcels))
	for index, p := range parcels {
		bodies[index] = p.body
	}
	holders, err := w.holder.StoreBodies(w.ctx, bodies)
	for _, p := range parcels {
		result := appendResult{Problem: problemTimeout}
		if err == nil && time.Now().Before(deadline) {
			result, err = appendMethod.Call(w.ctx, w.layout.Coordinator, storedParcel{p.body.Key, holders, p.encodedIDs, p.tree.Root()})
		}
		switch {
		case err != nil:
			refuseAll(p.candidates, ProblemNoLayout)
		case result.IsForwarded:
			refuseAll(p.candidates, problemForwarded)
		case result.Problem != nil:
			refuseAll(p.candidates, result.Problem)
		default:
			for index, c := range p.candidates {
				c.parcel, c.entry.index = p, index
			}
			p.header, p.candidates = result.Header, nil
			w.distributeRows(p.body, p.encodedIDs)
			w.workers.Go(func() {
				defer close(p.isDone)
				p.result = w.sendParcel(p, deadline)
			})
		}
	}
}

// sendParcel broadcasts the batch of p, and returns its acks. After a failure, peers fetch it from the coordinator.
func (w *Worker) sendParcel(p *parcel, deadline time.Time) acksResult {
	ctx, cancel := context.WithTimeout(w.ctx, intake.AckTimeout)
	defer cancel()
	tip := roundrecord.NewTip(p.header)
	signature, err := signatureMethod.Call(ctx, w.layout.Coordinator, tip)
	if err != nil {
		return acksResult{Problem: problemTimeout}
	}
	w.config.Broadcast(machine.Encode(batchFrame{roundrecord.SignedBatchHeader{Header: p.header, Signature: signature}, p.body.Data}))
	result, err := acksMethod.Call(ctx, w.layout.Coordinator, acksRequest{tip, time.Until(deadline)})
	if err != nil {
		return acksResult{Problem: problemTimeout}
	}
	return result
}
