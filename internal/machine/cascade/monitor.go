package cascade

import (
	"slices"

	"petrel.example/petrel/internal/roundrecord"
)

// stageWait is the wait for the stage after parent.
type stageWait struct {
	parent      *stage
	sinceSigned stopwatch
	// isPublished is set once everybody should fetch parent's list.
	isPublished bool
	sinceHeld   stopwatch
}

// monitorStages finds out why the attempt's next stage is missing. Nobody else sees
// the link between its shuffler, the receiver, and the sender before it. So after a
// complaint or a timeout, everybody fetches the sender's list. The sender is accused
// if the list cannot be had, and otherwise the receiver's time starts then.
func (r *round) monitorStages() {
	sender, wait := r.attempt.last, &r.attempt.wait
	if wait.parent != sender {
		*wait = stageWait{parent: sender}
	}
	receiver := r.attempt.order[len(sender.getLineage())]
	isLate := r.hasWaited(wait.sinceSigned.getStart(r.clock), recordTimeoutCount)
	if sender == nil {
		if isLate {
			r.accuseLateOperator(receiver)
		}
		return
	}
	hasComplained := r.peerStatuses[receiver].Complaint == sender.id
	if wait.isPublished = wait.isPublished || isLate || hasComplained || r.lateOperators.Contains(receiver); !wait.isPublished {
		return
	}
	list := sender.getFile(ListFile)
	relay := r.findRelay(sender.Operator, receiver)
	if !r.planFetch(download{list, sender.OutputList, sender.Operator, relay}) {
		// With no other source to try, the sender gets two timeouts from its signature.
		if relay == 0 && !r.hasOtherHolder(sender) && r.hasWaited(wait.sinceSigned.startedAt, fileTimeoutCount) {
			r.accuseIfOverdue(list, sender.Operator, 1)
		}
		r.accuseIfOverdue(list, sender.Operator, listTimeoutCount)
		return
	}
	if !r.planEvidence(list, sender.Operator, func() roundrecord.Evidence { return roundrecord.NewBadListEvidence(sender.record) }) {
		return
	}
	timeoutCount := recordTimeoutCount
	if hasComplained {
		timeoutCount += r.getMaxFaultCount() // The receiver may try every faulty holder first.
	}
	if r.hasWaited(wait.sinceHeld.getStart(r.clock), timeoutCount) {
		r.accuseLateOperator(receiver)
	}
}

// hasOtherHolder reports whether any operator but its producer says that it holds the list of s.
func (r *round) hasOtherHolder(s *stage) bool {
	return slices.ContainsFunc(r.ring, func(peer int) bool {
		return peer != s.Operator && slices.Contains(r.peerStatuses[peer].Files, s.OutputList)
	})
}

// accuseIfOverdue accuses the origin of a missing file with a signed hash, once it
// has served other bytes, or has failed to serve it and timeoutCount timeouts have passed.
// Other sources alone can use up that time.
func (r *round) accuseIfOverdue(file File, origin, timeoutCount int) {
	state := r.openFile(file)
	isOverdue := (state.hasOriginFailed || r.peers.IsSuspected(origin)) && r.hasWaited(state.dueAt, timeoutCount)
	if state.plannedPass == r.passCount && state.hash.IsZero() && (state.hasOriginLied || isOverdue) {
		r.accuseLateOperator(origin)
	}
}

// monitorProofs accuses the shufflers of the current chain whose proofs are late or invalid.
func (r *round) monitorProofs(c *chain) {
	isLate := r.hasWaited(c.sinceSigned.getStart(r.clock), recordTimeoutCount)
	r.accuseIfOverdue(c.getFile(ListFile), c.Operator, listTimeoutCount)
	hasStragglers := false
	if c.heldProvers.Len() >= r.env.Quorum() {
		r.quorumProofTime = c.sinceQuorumProved.getStart(r.env.Uptime) - c.signedAt
		hasStragglers = r.clock-c.sinceSigned.startedAt > r.getStragglerTimeout(r.quorumProofTime)
	}
	for index, s := range c.lineage {
		if hasStragglers && !c.heldProvers.Contains(s.Operator) {
			r.accuseLateOperator(s.Operator)
		}
		if c.proofs[index] == nil {
			if isLate {
				r.accuseLateOperator(s.Operator)
			}
			continue
		}
		for _, d := range c.listProofFiles(index) {
			r.accuseIfOverdue(d.file, s.Operator, fileTimeoutCount)
		}
		if c.isDisputed(index) {
			r.resolveDispute(c, index)
		}
	}
	r.planProofEvidence(c)
}

// planProofEvidence checks each proof of a rejected chain alone, so that all operators accuse the same provers.
func (r *round) planProofEvidence(c *chain) {
	for index, s := range c.lineage {
		if c.isRejected && c.isLinked(index) {
			r.planEvidence(c.getChainFile(ProofFile, s.Operator), s.Operator, func() roundrecord.Evidence {
				return roundrecord.NewBadShuffleProofEvidence(c.listStages(), *c.proofs[index])
			})
		}
	}
}

// resolveDispute handles two neighbors that give different projections of the list
// between them. The receiver must serve the list that the sender signed, and
// projecting it shows which of them lied.
func (r *round) resolveDispute(c *chain, index int) {
	sender, receiver := c.lineage[index-1], c.lineage[index].Operator
	list := sender.getFile(ListFile)
	if !r.planFetch(download{list, sender.OutputList, receiver, r.findRelay(receiver, sender.Operator)}) {
		r.accuseIfOverdue(list, receiver, listTimeoutCount)
		return
	}
	projection := c.getChainFile(ColumnBFile, sender.Operator)
	r.planEvidence(projection, sender.Operator, func() roundrecord.Evidence {
		return roundrecord.NewBadOutputProjectionEvidence(c.listStages(), *c.proofs[index-1])
	})
	r.planEvidence(projection, receiver, func() roundrecord.Evidence {
		return roundrecord.NewBadInputProjectionEvidence(c.listStages(), *c.proofs[index])
	})
}
