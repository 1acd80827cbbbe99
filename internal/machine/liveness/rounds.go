package liveness

// SetRounds sets the last round that this operator has published, and the highest that it knows to be certified.
func (d *Detector) SetRounds(publishedRound, highestRound uint64) {
	d.publishedRound, d.highestRound = publishedRound, highestRound
	d.mayHaveMissedRounds = d.mayHaveMissedRounds && !d.isUpToDate()
}

// HasMissedRounds reports whether this operator hears a quorum again after a pause or a partition,
// and has not yet published the rounds of that time. The heartbeats that restore the quorum
// also name those rounds, so the operator is not available in between.
func (d *Detector) HasMissedRounds() bool {
	return d.mayHaveMissedRounds && d.selectPeers(d.hasCurrentHeartbeat).Len() >= d.env.Quorum()-1 && !d.isUpToDate()
}

// isUpToDate reports whether this operator forms a quorum with peers that know no later round
// than it has published. A peer that overstates its round counts as a silent one.
func (d *Detector) isUpToDate() bool {
	return d.publishedRound >= d.highestRound && d.selectPeers(func(operator int) bool {
		return d.hasCurrentHeartbeat(operator) && d.peers[operator].highestRound <= d.publishedRound
	}).Len() >= d.env.Quorum()-1
}
