package cascade

import (
	"slices"
	"time"

	"petrel.example/petrel/internal/machine/cascade/job"
	"petrel.example/petrel/internal/machine/cascade/sources"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

// This file says whom the current attempt is waiting for.

// awaitStage waits for the attempt's next stage. Nobody else sees the link between its
// shuffler, the receiver, and the sender before it. So after a complaint, everybody
// fetches the sender's list, and waits for the receiver only once that list is held.
func (r *round) awaitStage() {
	a := &r.attempt
	sender, position := a.last, len(a.last.getLineage())+1
	receiver := a.order[position-1]
	if sender != nil && r.detectDispute(sender, receiver) {
		a.disputedStage = sender
	}
	if sender == nil || sender != a.disputedStage || r.planPublication(sender, receiver) {
		r.awaitComputation(receiver, a.lists[position].Scope, r.timing.step)
	}
}

// awaitComputation waits for a stage or a proof. Decrypting an earlier chain can occupy an honest
// peer's cores, so a round that is not late does not charge reachable peers for one budget of that time.
func (r *round) awaitComputation(peer int, scope protocol.Hash, allowance time.Duration) {
	isDecrypting := slices.ContainsFunc(r.log.chains, func(c *chain) bool {
		return c != r.attempt.getChain() && r.openRun(c).verified != nil && r.decisions.IsReleased(r.number)
	})
	if !isDecrypting || r.sinceCompetingDecryption.getElapsed(r.budgets.now) > r.timing.getBudget() || r.timing.isLate || r.unreachable.Contains(peer) {
		r.budgets.awaitWork(peer, scope, allowance)
	}
}

// planPublication reports whether the list of sender is held, and decodes.
func (r *round) planPublication(sender *stage, receiver int) bool {
	list := sender.getFile(job.ListFile)
	return r.awaitList(sender, sender.Operator, receiver) &&
		r.work.planEvidence(list, sender.Operator, []job.File{list}, func() roundrecord.Evidence { return roundrecord.NewBadListEvidence(sender.record) })
}

// awaitList reports whether the list of s is held. Its origin is in dispute with opponent.
func (r *round) awaitList(s *stage, origin, opponent int) bool {
	// The other operators share what all offers leave. Malicious operators could accumulate offers to them, and starve honest transfers later.
	r.work.offerFile(s.getFile(job.ListFile), job.UrgencyProof, opponent)
	d := download{file: s.getFile(job.ListFile), hash: s.OutputList, origin: origin, relay: r.findRelay(origin, opponent)}
	if origin == s.Operator {
		d.earlierCopyCount = r.countEarlierCopies(s)
	}
	if d.earlierCopyCount > 0 && r.expectsDisputes() {
		d.relay = 0
	}
	return r.awaitFile(d)
}

// awaitFile reports whether the file of d is held, and otherwise holds its origin responsible.
func (r *round) awaitFile(d download) bool {
	r.offerLateFile(d.file)
	state := r.downloads.request(d)
	if state == sources.Overdue {
		r.budgets.awaitOverdueWork(d.origin)
	} else if state == sources.Wrong {
		r.accuseOperator(d.origin)
	}
	return state == sources.Held
}

func (r *round) awaitProofRecords(c *chain) {
	for index, s := range c.lineage {
		// Peers may need more of a shuffler than this operator does, so that knowledge lasts for one budget.
		if r.unreachable.Contains(s.Operator) {
			r.budgets.awaitOverdueWork(s.Operator)
		}
		if c.proofs[index] == nil {
			r.awaitComputation(s.Operator, c.id, proofStepCount*r.timing.step)
		}
	}
}

// awaitProofFiles waits for the last list of the current chain, and for the files of its proofs.
func (r *round) awaitProofFiles(c *chain) {
	r.awaitFile(r.getLastListDownload(c))
	for index := range c.lineage {
		for _, d := range c.listProofFiles(index) {
			r.awaitFile(d)
		}
		if c.isDisputed(index) {
			r.resolveDispute(c, index)
		}
	}
}

// planCurrentChain fetches and verifies the chain of the current attempt. A dispute ends that attempt,
// so a late round then leaves its links to the first disputed list.
func (r *round) planCurrentChain(c *chain) {
	r.awaitProofRecords(c)
	for index := range c.lineage {
		if r.timing.isLate && c.isDisputed(index) {
			r.resolveDispute(c, index)
			return
		}
	}
	r.planChain(c)
	r.awaitProofFiles(c)
}

// resolveDispute handles two neighbors that give different projections of the list
// between them. The receiver must serve the list that the sender signed, and
// projecting it shows which of them lied.
func (r *round) resolveDispute(c *chain, index int) {
	sender, receiver := c.lineage[index-1], c.lineage[index].Operator
	if !r.awaitList(sender, receiver, sender.Operator) {
		return
	}
	projection, inputs := c.getChainFile(job.ColumnBFile, sender.Operator), []job.File{sender.getFile(job.ListFile)}
	r.work.planEvidence(projection, sender.Operator, inputs, func() roundrecord.Evidence {
		return roundrecord.NewBadOutputProjectionEvidence(c.listStages(), *c.proofs[index-1])
	})
	r.work.planEvidence(projection, receiver, inputs, func() roundrecord.Evidence {
		return roundrecord.NewBadInputProjectionEvidence(c.listStages(), *c.proofs[index])
	})
}
