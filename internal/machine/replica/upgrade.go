package replica

import "petrel.example/petrel/protocol"

// approveUpgrade approves the upgrade amendment until a round has adopted it. If the
// format of the seals started the new rules instead, one operator could postpone them for ever.
func (r *Replica) approveUpgrade() {
	if r.env.Configuration.LatestSettings().IsMinSizeEnforced {
		return
	}
	upgrade := protocol.MinSizeMarker.Amendment()
	if index := r.amendments.find(upgrade.Digest()); index < 0 || !isApprovedBy(r.amendments.pending[index], r.env.Self) {
		_ = r.ApproveAmendment(upgrade) // Its errors are temporary, and the next tick repeats it.
	}
}
