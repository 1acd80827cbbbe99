package transfer

import (
	"slices"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/cascade/job"
	"petrel.example/petrel/internal/machine/cascade/recordlog"
)

// Relays chooses the operators that pass on a list while they are still receiving it.
type Relays struct {
	*Downloader
	minRowCount int
}

// NewRelays returns the relays of a round. Lists below minRowCount rows have none.
func NewRelays(downloads *Downloader, minRowCount int) *Relays {
	return &Relays{downloads, minRowCount}
}

// AreUsed is false in a late round, because a delay on a relay can be blamed on nobody.
func (r *Relays) AreUsed() bool {
	return r.Attempt.Lists[0].RowCount >= r.minRowCount && !r.Timing.IsLate
}

// FindRelay returns the nearest usable predecessor on the ring, or 0 for none. A list that every
// operator takes from its relay crosses each link once. In a dispute, opponent is no relay, and
// neither is a peer that may not have heard its complaint.
func (r *Relays) FindRelay(origin, opponent int) int {
	if !r.AreUsed() {
		return 0
	}
	failed := r.GetFailedPeers()
	for _, peer := range r.Attempt.Predecessors {
		failedAtPeer := r.Statuses.GetStatus(peer).FailedSources
		canRelay := peer != opponent && !r.Attempt.Excluded.Contains(peer) &&
			!failedAtPeer.Contains(origin) && !failedAtPeer.Contains(opponent)
		if !failed.Contains(peer) && (peer == origin || canRelay) {
			return peer
		}
	}
	return 0
}

// FindBypass returns the shuffler that relays the list of sender to receiver, or 0 unless the link between them
// has failed.
func (r *Relays) FindBypass(sender, receiver int) int {
	failedAtReceiver := r.Statuses.GetStatus(receiver).FailedSources
	if !r.AreUsed() || !failedAtReceiver.Contains(sender) {
		return 0
	}
	ends := machine.NewOperatorSet(sender, receiver)
	for _, peer := range slices.Backward(recordlog.ListPredecessors(r.Attempt.Order, receiver)) {
		if !failedAtReceiver.Contains(peer) && r.Statuses.GetStatus(peer).FailedSources&ends == 0 {
			return peer
		}
	}
	return 0
}

// PlanBypasses keeps the pipeline running across failed links, before their stages are signed.
func (r *Relays) PlanBypasses() {
	a := r.Attempt
	for position := max(a.CountStages(), 1); position < len(a.Order); position++ {
		list, receiver := a.Lists[position], a.Order[position]
		bypass := r.FindBypass(list.Operator, receiver)
		if bypass == r.Env.Self {
			r.RequestFromProducer(list)
			r.Work.OfferFile(list, job.UrgencyCascade, receiver)
		} else if bypass != 0 && list.Operator == r.Env.Self {
			r.Work.OfferFile(list, job.UrgencyCascade, bypass)
		}
	}
}

// NewLastListDownload returns the download of the last list of c, which travels around the ring.
func (r *Relays) NewLastListDownload(c *recordlog.Chain) Download {
	return Download{File: c.GetFile(job.ListFile), Hash: c.OutputList, Origin: c.Operator,
		Relay: r.FindRelay(c.Operator, 0)}
}
