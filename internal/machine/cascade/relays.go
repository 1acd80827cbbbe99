package cascade

import (
	"slices"

	"petrel.example/petrel/internal/machine/cascade/job"
)

func (r *round) usesRelays() bool {
	return r.input.RowCount >= r.options.MinRelayedRowCount && !r.timing.isLate
}

// findRelay returns the nearest usable predecessor on the ring, or 0 for none. A list that every
// operator takes from its relay crosses each link once. In a dispute, opponent is no relay, and
// neither is a peer that may not have heard its complaint.
func (r *round) findRelay(origin, opponent int) int {
	if !r.usesRelays() {
		return 0
	}
	failed := r.downloads.selector.GetFailedPeers()
	for _, peer := range r.attempt.predecessors {
		failedAtPeer := r.statuses.byPeer[peer].FailedSources
		canRelay := peer != opponent && !r.attempt.excluded.Contains(peer) && !failedAtPeer.Contains(origin) && !failedAtPeer.Contains(opponent)
		if !failed.Contains(peer) && (peer == origin || canRelay) {
			return peer
		}
	}
	return 0
}

// findBypass returns the shuffler that relays the list of sender to receiver, or 0 unless the link between them has failed.
func (r *round) findBypass(sender, receiver int) int {
	failedAtReceiver := r.statuses.byPeer[receiver].FailedSources
	if !r.usesRelays() || !failedAtReceiver.Contains(sender) {
		return 0
	}
	for _, peer := range slices.Backward(listPredecessors(r.attempt.order, receiver)) {
		if !failedAtReceiver.Contains(peer) && r.statuses.byPeer[peer].FailedSources&newOperatorSet(sender, receiver) == 0 {
			return peer
		}
	}
	return 0
}

// planBypasses keeps the pipeline running across failed links, before their stages are signed.
func (r *round) planBypasses() {
	a := &r.attempt
	for position := max(len(a.last.getLineage()), 1); position < len(a.order); position++ {
		list, receiver := a.lists[position], a.order[position]
		bypass := r.findBypass(list.Operator, receiver)
		if bypass == r.env.Self {
			r.downloads.requestFromProducer(list)
			r.work.offerFile(list, job.UrgencyCascade, receiver)
		} else if bypass != 0 && list.Operator == r.env.Self {
			r.work.offerFile(list, job.UrgencyCascade, bypass)
		}
	}
}
