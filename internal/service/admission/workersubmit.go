package admission

import (
	"context"
	"slices"
	"time"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/intake"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/internal/service/batchstore"
	"petrel.example/petrel/protocol"
)

// A worker batches new submissions itself, so that their bytes and receipts never cross the coordinator's
// link. It forwards copies and other rare cases whole, and Service.Submit answers them. It verifies a copy
// first: clients send copies when receipts are slow, and those of a whole pool would slow its coordinator further.

var (
	// ProblemNoLayout is the refusal of a worker that is in no layout.
	ProblemNoLayout = wire.NewProblem(wire.CodeRecovering, "this worker is not connected to its operator's pool")
	// problemForwarded and problemValidCopy never leave Worker.Submit.
	problemForwarded = wire.NewProblem(wire.CodeOverloaded, "the coordinator decides")
	problemValidCopy = wire.NewProblem(wire.CodeOverloaded, "the coordinator has the receipt")
)

func (c *candidate) isForwarded() bool {
	return c.problem == problemForwarded || c.problem == problemValidCopy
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
	w.batchCandidates(ctx, unverified, false)

	// The coordinator answers by the deadline, unless acks are due or it has stopped.
	replyCtx, cancelReply := context.WithDeadline(context.WithoutCancel(ctx), deadline.Add(w.stalls.limitExtension(maxReplyExtension)))
	defer cancelReply()
	results := make([]wire.SubmitResult, len(candidates))
	w.forwardCandidates(replyCtx, deadline, candidates, results)
	for i, c := range candidates {
		if c.problem == nil {
			results[i] = c.parcel.waitForResult(replyCtx, c)
		} else if !c.isForwarded() {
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

// forwardCandidates sets the results of the forwarded candidates.
func (w *Worker) forwardCandidates(ctx context.Context, deadline time.Time, candidates []*candidate, results []wire.SubmitResult) {
	var indexes []int
	var submissions [][]byte
	isVerified := true
	for i, c := range candidates {
		if c.isForwarded() {
			isVerified = isVerified && c.problem == problemValidCopy
			// A cancelled call may still be sending, and Submit keeps no reference to its argument.
			indexes, submissions = append(indexes, i), append(submissions, slices.Clone(c.submission[:]))
		}
	}
	if len(indexes) == 0 {
		return
	}
	// The call outlasts ctx if the coordinator is slow or paused.
	request := forwardedRequest{forwarding{w.identifyClient(ctx), isVerified}, submissions, time.Until(deadline)}
	responses := make(chan []wire.SubmitResult, 1)
	go func() {
		forwarded, err := forwardMethod.Call(ctx, w.layout.Coordinator, request)
		if err != nil {
			forwarded = repeatProblem(ProblemNoLayout, len(indexes))
		}
		responses <- forwarded
	}()
	var forwarded []wire.SubmitResult
	select {
	case forwarded = <-responses:
	case <-ctx.Done():
		forwarded = repeatProblem(problemTimeout, len(indexes))
	}
	for position, i := range indexes {
		results[i] = forwarded[position]
	}
}

func repeatProblem(problem *wire.Problem, count int) []wire.SubmitResult {
	return slices.Repeat([]wire.SubmitResult{{Problem: problem}}, count)
}

// screenCandidates leaves to the coordinator each candidate that is not the usual case.
func (w *Worker) screenCandidates(candidates []*candidate) screening {
	request, unscreened := screenRequest{Labels: listLabels(candidates)}, make([]*candidate, 0, len(candidates))
	for _, c := range candidates {
		if !c.isVerified {
			request.IDs, unscreened = c.id.AppendTo(request.IDs), append(unscreened, c)
		}
	}
	ctx, cancel := context.WithTimeout(w.ctx, replyTimeout)
	defer cancel()
	screened, err := screenMethod.Call(ctx, w.layout.Coordinator, request)
	if err != nil {
		refuseAll(candidates, ProblemNoLayout)
		return screening{}
	}
	window, isCongested := w.window.Load(), w.config.IsLinkCongested()
	for _, index := range screened.KnownIndexes {
		unscreened[index].isCopy = true
	}
	for _, c := range candidates {
		switch {
		case screened.IsFiltered:
			c.problem = problemForwarded
		case !c.isCopy && screened.Labels[c.id.Label].Capacity == 0:
		case !c.isCopy && isCongested:
			c.problem = problemBackedUp
		case window == nil || !window.CanStore(c.id.Label): // The label's settings may not be final here yet.
			c.problem = problemForwarded
		}
	}
	return screening{Labels: screened.Labels}
}

// A worker has no index, and forwards the IDs that the coordinator knows.
func (w *Worker) findEntry(protocol.SubmissionID) entry { return entry{} }
func (w *Worker) canRebatch(protocol.BatchHeader) bool  { return false }

func (w *Worker) submitParcel(p *parcel, deadline time.Time) *wire.Problem {
	if time.Now().After(deadline) {
		return problemTimeout
	}
	result, err := appendMethod.Call(w.ctx, w.layout.Coordinator, p.storedParcel)
	switch {
	case err != nil:
		return ProblemNoLayout
	case result.IsPaced:
		return problemPaced
	case result.Problem != nil:
		return result.Problem
	}
	for index, c := range p.candidates {
		c.parcel, c.entry.index = p, index
	}
	p.header, p.isDone = result.Header, make(chan struct{})
	w.distributeRows(batchstore.Body{Key: p.Key, Data: p.Body.data}, p.Body.IDs)
	w.workers.Go(func() {
		defer close(p.isDone)
		p.result = w.sendParcel(p, deadline)
	})
	return nil
}

// sendParcel broadcasts the batch of p, and returns its acks. After a failure, peers fetch it from the coordinator.
func (w *Worker) sendParcel(p *parcel, deadline time.Time) acksResult {
	ctx, cancel := context.WithTimeout(w.ctx, intake.AckTimeout)
	defer cancel()
	tip, startTime := roundrecord.NewTip(p.header), time.Now()
	signature, err := signatureMethod.Call(ctx, w.layout.Coordinator, tip)
	if err != nil {
		return acksResult{Problem: problemTimeout}
	}
	defer acksStep.recordDuration(signatureStep.recordDuration(startTime))
	w.config.Broadcast(machine.Encode(batchFrame{roundrecord.SignedBatchHeader{Header: p.header, Signature: signature}, p.Body.data}))
	result, err := acksMethod.Call(ctx, w.layout.Coordinator, acksRequest{tip, time.Until(deadline)})
	if err != nil {
		return acksResult{Problem: problemTimeout}
	}
	return result
}
