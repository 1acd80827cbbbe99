package transfer

import (
	"slices"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/cascade/job"
	"petrel.example/petrel/internal/machine/cascade/recordlog"
	"petrel.example/petrel/internal/machine/cascade/transfer/sources"
)

const (
	// maxWitnessRank keeps the urgencies within the link's classes. All later witnesses share it.
	maxWitnessRank = int(job.UrgencyLateCopy - job.UrgencyWitness - 1)
	// One faulty operator can be in dispute with both of its neighbors.
	maxSingleFaultDisputantCount = 3
)

// Disputes has every operator fetch a list that its receiver says it cannot get.
//
// The witnesses of such a list are the shufflers other than its sender and its receiver. The sender serves
// them one after another, and the next sender does so in the opposite order. So no witness waits long
// for both the input and the output of one shuffler, and a malicious one must satisfy some witness with both.
type Disputes struct {
	Round
	relays     *Relays
	disputants machine.OperatorSet    // Of all disputes in the round.
	disputed   *recordlog.LinkedStage // The attempt's latest stage whose list everybody has had to fetch.
}

// NewDisputes returns the state of a round without a dispute.
func NewDisputes(relays *Relays) *Disputes { return &Disputes{Round: relays.Round, relays: relays} }

// StartAttempt ends the running dispute.
func (d *Disputes) StartAttempt() { d.disputed = nil }

// Detect starts a dispute of the list of sender if receiver complains or isOverdue. With areExpected,
// it also does so if one of the two has been in a dispute in this round.
func (d *Disputes) Detect(sender *recordlog.LinkedStage, receiver int, isOverdue bool) {
	parties := machine.NewOperatorSet(sender.Operator, receiver)
	if d.Statuses.GetStatus(receiver).Complaint == sender.StageID || isOverdue {
		d.disputants, d.disputed = d.disputants|parties, sender
	} else if d.disputants&parties != 0 && d.areExpected() && d.CountEarlierCopies(sender) > 0 {
		d.disputed = sender
	}
}

// IsDisputed reports whether this operator must fetch the list of sender.
func (d *Disputes) IsDisputed(sender *recordlog.LinkedStage) bool {
	return sender != nil && sender == d.disputed
}

// areExpected reports whether witnesses wait for neither complaints nor relays. After a single
// fault, and with costly lists, their direct downloads would delay the round more than those waits.
func (d *Disputes) areExpected() bool {
	return d.Timing.IsLate || d.disputants.Len() > maxSingleFaultDisputantCount &&
		d.Timing.Step < sources.MinCostlyTransfer
}

// NewDownload returns the download of the list of s, which origin must serve in its dispute with opponent.
func (d *Disputes) NewDownload(s *recordlog.LinkedStage, origin, opponent int) Download {
	download := Download{File: s.GetFile(job.ListFile), Hash: s.OutputList, Origin: origin}
	if origin == s.Operator {
		download.EarlierCopyCount = d.CountEarlierCopies(s)
	}
	if download.EarlierCopyCount == 0 || !d.areExpected() {
		download.Relay = d.relays.FindRelay(origin, opponent)
	}
	return download
}

// listWitnesses returns the witnesses of the list of s in the order in which they are served. The last list has no
// order.
func (d *Disputes) listWitnesses(s *recordlog.LinkedStage) []int {
	order := d.Attempt.Order
	if s.Position == len(order) {
		return nil
	}
	witnesses := slices.Concat(order[:s.Position-1], order[s.Position+1:])
	if s.Position%2 == 0 {
		slices.Reverse(witnesses)
	}
	return witnesses
}

// OfferToWitnesses does not wait for a complaint, which a malicious receiver could hide from this operator.
func (d *Disputes) OfferToWitnesses(own *recordlog.LinkedStage) {
	for rank, witness := range d.listWitnesses(own) {
		d.Work.OfferFile(own.GetFile(job.ListFile), job.UrgencyWitness+job.Urgency(min(rank, maxWitnessRank)), witness)
	}
}

// CountEarlierCopies returns how many copies of the list of s, with the receiver's, can precede
// that of this operator. It returns 0 if they have no order.
func (d *Disputes) CountEarlierCopies(s *recordlog.LinkedStage) int {
	witnesses := d.listWitnesses(s)
	if rank := slices.Index(witnesses, d.Env.Self); rank < maxWitnessRank {
		return rank + 1
	}
	return len(witnesses)
}
