package replica

import "petrel.example/petrel/protocol"

// approveMarkers approves each marker of this release until a round has adopted it. If the
// format of the seals started the new rules instead, one operator could postpone them for ever.
func (r *Replica) approveMarkers() {
	settings := r.env.Configuration.LatestSettings()
	if !settings.IsMinSizeEnforced {
		r.approveOnce(protocol.MinSizeMarker.Amendment())
	}
	if !settings.IsOnTimeEnforced {
		r.approveOnce(protocol.OnTimeMarker.Amendment())
	}
}

// approveOnce approves an amendment that needs no administrator, unless that is done.
func (r *Replica) approveOnce(amendment protocol.Amendment) {
	if index := r.amendments.find(amendment.Digest()); index < 0 || !isApprovedBy(r.amendments.pending[index], r.env.Self) {
		_ = r.approveAmendment(amendment) // Its errors are temporary, and the next tick repeats it.
	}
}

// CheckMarkers returns protocol.ErrUnknownMarker once the network has adopted rules that this
// release does not know. The replica then has no more effects, and the shell must stop.
func (r *Replica) CheckMarkers() error { return r.markerErr }
