package cascade

import (
	"slices"
	"time"

	"petrel.example/petrel/internal/machine/cascade/exclusion"
	"petrel.example/petrel/internal/machine/cascade/job"
	"petrel.example/petrel/internal/machine/cascade/recordlog"
	"petrel.example/petrel/internal/machine/cascade/timing"
	"petrel.example/petrel/internal/machine/cascade/transfer"
	"petrel.example/petrel/internal/machine/cascade/transfer/sources"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

// waiter says whom the current attempt is waiting for, and with which allowance.
type waiter struct {
	*components
	verifier                 *verifier
	accuser                  *accuser
	sinceCompetingDecryption timing.Stopwatch
}

// awaitStage waits for the attempt's next stage. Nobody else sees the link between its
// shuffler, the receiver, and the sender before it. So after a complaint, everybody
// fetches the sender's list, and waits for the receiver only once that list is held.
func (w *waiter) awaitStage() {
	a := &w.attempt
	sender, position := a.Last, a.CountStages()+1
	receiver := a.Order[position-1]
	if sender != nil {
		w.disputes.Detect(sender, receiver, w.delays.GetCharge(receiver) > w.timing.GetImplicitComplaintCharge())
	}
	scope, allowance := a.Lists[position].Scope, w.timing.Step
	switch {
	case !w.disputes.IsDisputed(sender):
	case !w.awaitList(sender, sender.Operator, receiver):
		return
	case w.skipsDecoding(sender, receiver):
		allowance += w.timing.Step / 2 // An honest receiver's budget counts on the time of that decoding.
	case !w.planDecoding(sender):
		return
	}
	w.awaitComputation(receiver, scope, allowance)
}

// awaitComputation waits for a stage or a proof.
func (w *waiter) awaitComputation(peer int, scope protocol.Hash, allowance time.Duration) {
	if !w.isExcused(peer) {
		w.delays.AwaitWork(peer, scope, allowance)
	}
}

// isExcused reports whether decrypting an earlier chain may occupy the cores or the link of an honest peer.
// A round that is not late does not charge reachable peers for one budget of that time.
func (w *waiter) isExcused(peer int) bool {
	return w.verifier.isDecryptingEarlierChain() && w.sinceCompetingDecryption.GetElapsed(w.timing.Now) <= w.timing.GetBudget() &&
		!w.timing.IsLate && !w.silences.GetUnreachable().Contains(peer)
}

// skipsDecoding is true for a costly list of sender that receiver has not found invalid. Decoding it would
// occupy one machine of a pool for several steps.
func (w *waiter) skipsDecoding(sender *recordlog.LinkedStage, receiver int) bool {
	status := w.statuses.GetStatus(receiver)
	return w.timing.Step >= sources.MinCostlyTransfer && (status.Complaint != sender.StageID || !status.IsListInvalid)
}

// planDecoding reports whether the list of sender, which is held, decodes.
func (w *waiter) planDecoding(sender *recordlog.LinkedStage) bool {
	list := sender.GetFile(job.ListFile)
	return w.work.PlanEvidence(list, sender.Operator, []job.File{list}, func() roundrecord.Evidence {
		return roundrecord.NewBadListEvidence(sender.Record)
	})
}

// awaitList reports whether the list of s is held. Its origin is in dispute with opponent.
func (w *waiter) awaitList(s *recordlog.LinkedStage, origin, opponent int) bool {
	// The other operators share what all offers leave. Malicious operators could accumulate offers to them, and starve
	// honest transfers later.
	w.work.OfferFile(s.GetFile(job.ListFile), job.UrgencyProof, opponent)
	return w.awaitFile(w.disputes.NewDownload(s, origin, opponent))
}

// awaitFile reports whether the file of d is held, and otherwise holds its origin responsible.
func (w *waiter) awaitFile(d transfer.Download) bool {
	if w.timing.IsLate { // The shufflers' copies go before those of excluded operators.
		w.work.OfferFile(d.File, job.UrgencyLateCopy, w.attempt.Order...)
	}
	state := w.downloads.Request(d)
	switch {
	case state == sources.Overdue && w.input.RowCount >= minLongListRowCount && w.isExcused(d.Origin):
		// The origin sends shares and plaintexts before the copies of a list.
	case state == sources.Overdue && w.input.RowCount >= minLongListRowCount && !w.timing.IsLate && !w.downloads.IsStalled(d.File):
		// Malicious operators can delay the start of a copy by claiming the origin's other files first.
	case state == sources.Overdue && w.downloads.IsStalled(d.File) && !w.hasEarlierProofs():
		w.delays.AwaitWithheldFile(d.Origin)
	case state == sources.Overdue:
		w.delays.AwaitOverdueWork(d.Origin)
	case state == sources.Wrong:
		w.accuser.accuse(d.Origin, exclusion.ProvenDelay)
	}
	return state == sources.Held
}

// hasEarlierProofs reports whether an honest origin may still owe the files of an earlier attempt. Malicious
// operators can claim those at any time, and so stall a list that has a lower urgency.
func (w *waiter) hasEarlierProofs() bool {
	return slices.ContainsFunc(w.log.ListChains(), func(c *recordlog.Chain) bool {
		return c != w.attempt.GetChain() && len(c.ListProofs()) > w.timing.MaxFaultCount
	})
}

func (w *waiter) awaitProofRecords(c *recordlog.Chain) {
	for index, s := range c.Lineage {
		// Peers may need more of a shuffler than this operator does, so that knowledge lasts for one budget.
		if w.silences.GetUnreachable().Contains(s.Operator) {
			w.delays.AwaitOverdueWork(s.Operator)
		}
		if c.Proofs[index] == nil {
			w.awaitComputation(s.Operator, c.StageID, timing.ProofStepCount*w.timing.Step)
		}
	}
}

// awaitProofFiles waits for the last list of the current chain, and for the files of its proofs.
func (w *waiter) awaitProofFiles(c *recordlog.Chain) {
	w.awaitFile(w.relays.NewLastListDownload(c))
	for index := range c.Lineage {
		for _, d := range c.ListProofFiles(index) {
			w.awaitFile(transfer.NewSignedDownload(d))
		}
		if c.IsDisputed(index) {
			w.resolveDispute(c, index)
		}
	}
}

// planCurrentChain fetches and verifies the chain of the current attempt. A dispute ends that attempt,
// so a late round then leaves its links to the first disputed list.
func (w *waiter) planCurrentChain(c *recordlog.Chain) {
	w.awaitProofRecords(c)
	for index := range c.Lineage {
		if w.timing.IsLate && c.IsDisputed(index) {
			w.resolveDispute(c, index)
			return
		}
	}
	w.verifier.planChain(c)
	w.awaitProofFiles(c)
}

// resolveDispute handles two neighbors that give different projections of the list
// between them. The receiver must serve the list that the sender signed, and
// projecting it shows which of them lied.
func (w *waiter) resolveDispute(c *recordlog.Chain, index int) {
	sender, receiver := c.Lineage[index-1], c.Lineage[index].Operator
	if !w.awaitList(sender, receiver, sender.Operator) {
		return
	}
	projection, inputs := c.GetChainFile(job.ColumnBFile, sender.Operator), []job.File{sender.GetFile(job.ListFile)}
	w.work.PlanEvidence(projection, sender.Operator, inputs, func() roundrecord.Evidence {
		return roundrecord.NewBadOutputProjectionEvidence(c.ListStages(), *c.Proofs[index-1])
	})
	w.work.PlanEvidence(projection, receiver, inputs, func() roundrecord.Evidence {
		return roundrecord.NewBadInputProjectionEvidence(c.ListStages(), *c.Proofs[index])
	})
}
