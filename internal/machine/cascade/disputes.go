package cascade

import (
	"slices"

	"petrel.example/petrel/internal/machine/cascade/job"
	"petrel.example/petrel/internal/machine/cascade/sources"
)

// The witnesses of a disputed list are the shufflers other than its sender and its receiver. The sender
// serves them one after another, and the next sender does so in the opposite order. So no witness waits
// long for both the input and the output of one shuffler, and a malicious one must satisfy some witness with both.

// maxWitnessRank keeps the urgencies within the link's classes. All later witnesses share it.
const maxWitnessRank = int(job.UrgencyLateCopy - job.UrgencyWitness - 1)

// One faulty operator can be in dispute with both of its neighbors.
const maxSingleFaultDisputantCount = 3

// detectDispute reports whether this operator must fetch the list of sender. With expectsDisputes,
// that needs no complaint if one of its two operators has been in a dispute in this round.
func (r *round) detectDispute(sender *stage, receiver int) bool {
	parties := newOperatorSet(sender.Operator, receiver)
	if r.statuses.byPeer[receiver].Complaint == sender.id || r.budgets.hasSpent(receiver, r.timing.getImplicitComplaintCharge()) {
		r.disputants |= parties
		return true
	}
	return r.disputants&parties != 0 && r.expectsDisputes() && r.countEarlierCopies(sender) > 0
}

// expectsDisputes reports whether witnesses wait for neither complaints nor relays. After a single
// fault, and with costly lists, their direct downloads would delay the round more than those waits.
func (r *round) expectsDisputes() bool {
	return r.timing.isLate || r.disputants.Len() > maxSingleFaultDisputantCount && r.timing.step < sources.MinCostlyTransfer
}

// listWitnesses returns the witnesses of the list of s in the order in which they are served.
// There is no order for the last list.
func (r *round) listWitnesses(s *stage) []int {
	order := r.attempt.order
	if s.Position == len(order) {
		return nil
	}
	witnesses := slices.Concat(order[:s.Position-1], order[s.Position+1:])
	if s.Position%2 == 0 {
		slices.Reverse(witnesses)
	}
	return witnesses
}

// offerToWitnesses does not wait for a complaint, which a malicious receiver could hide from this operator.
func (r *round) offerToWitnesses(own *stage) {
	for rank, witness := range r.listWitnesses(own) {
		r.work.offerFile(own.getFile(job.ListFile), job.UrgencyWitness+job.Urgency(min(rank, maxWitnessRank)), witness)
	}
}

// countEarlierCopies returns how many copies of the list of s, with the receiver's, can precede
// that of this operator. It returns 0 if they have no order.
func (r *round) countEarlierCopies(s *stage) int {
	witnesses := r.listWitnesses(s)
	if rank := slices.Index(witnesses, r.env.Self); rank < maxWitnessRank {
		return rank + 1
	}
	return len(witnesses)
}
