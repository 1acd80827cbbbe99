package cascade

import (
	"slices"

	"petrel.example/petrel/internal/machine"
)

// offerFile starts an Offer, unless the round has started the same one.
func (r *round) offerFile(file File, urgency Urgency, operators ...int) {
	var peers machine.OperatorSet
	for _, operator := range operators {
		peers.Add(operator)
	}
	if offer := (Offer{r.number, file, peers, urgency}); !r.offers[offer] {
		r.offers[offer] = true
		r.env.Start(offer)
	}
}

// offerLists offers the files of the attempt that need no signed chain.
func (r *round) offerLists() {
	order, lists := r.attempt.order, r.attempt.lists
	index := slices.Index(order, r.env.Self)
	if index < 0 {
		return
	}
	successor, columnA := order[(index+1)%len(order)], lists[index+1]
	columnA.Kind = ColumnAFile
	r.offerFile(lists[index+1], UrgencyCascade, successor)
	r.offerFile(lists[len(order)], UrgencyLastList, successor)
	r.offerFile(columnA, UrgencyColumn, r.ring...)
}

// offerChainFiles offers what this operator produces for c.
func (r *round) offerChainFiles(c *chain) {
	r.offerFile(c.getChainFile(ColumnBFile, r.env.Self), UrgencyProof, r.ring...)
	r.offerFile(c.getChainFile(ProofFile, r.env.Self), UrgencyProof, r.ring...)
	for _, s := range c.slices {
		r.offerFile(s.getFile(ShareFile, r.env.Self), UrgencyShare, s.getCombiner())
		if s.getCombiner() == r.env.Self {
			r.offerFile(s.getFile(PlaintextFile, r.env.Self), UrgencyPlaintext, r.ring...)
		}
	}
}
