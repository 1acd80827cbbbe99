package liveness

import "petrel.example/petrel/internal/machine"

// Suspicion is a guess that only costs time if it is wrong. Silence is a safety premise: two
// operators that are running and within Δ of each other are never silent to each other.

// ObserveMessage records that anything at all has arrived from the peer sender.
func (d *Detector) ObserveMessage(sender int) { d.peers[sender].receivedAt = d.env.Uptime }

// IsSilent reports whether nothing has come from operator for the silence timeout, throughout
// which this process ran without a pause and heard enough peers for a quorum.
func (d *Detector) IsSilent(operator int) bool {
	return d.isMissing(operator) && d.env.Uptime-d.listeningSince >= d.env.GetSilenceTimeout()
}

// IsSilentTo reports whether, by the latest heartbeat of operator, nothing from this operator
// has reached it for the silence timeout. It then gets no request for a batch either.
func (d *Detector) IsSilentTo(operator int) bool {
	return d.peers[operator].missing.Contains(d.env.Self)
}

func (d *Detector) isMissing(operator int) bool {
	return operator != d.env.Self && d.env.Uptime-d.peers[operator].receivedAt >= d.env.GetSilenceTimeout()
}

func (d *Detector) selectPeers(isSelected func(operator int) bool) (selected machine.OperatorSet) {
	for operator := 1; operator < len(d.peers); operator++ {
		if isSelected(operator) {
			selected.Add(operator)
		}
	}
	return selected
}
