package replica

import (
	"errors"
	"fmt"

	"petrel.example/petrel/protocol"
)

// ErrMarkerUnsupported is an error of ApproveAmendment that ends once enough operators have upgraded.
var ErrMarkerUnsupported = errors.New("too few operators run a release that knows the marker")

// checkMarkerSupport refuses marker while the operators that would ignore it could form a quorum.
// Every release that can connect implements protocol.MinSizeMarker.
func (r *Replica) checkMarkerSupport(marker protocol.Marker) error {
	if count := r.detector.CountAnnouncers(marker); marker > protocol.MinSizeMarker && count < r.env.Quorum() {
		return fmt.Errorf("%w: %d have announced marker %d, expected %d", ErrMarkerUnsupported, count, marker, r.env.Quorum())
	}
	return nil
}

// approveMarkers approves each marker of this release until a round has adopted it. If the
// format of the seals started the new rules instead, one operator could postpone them for ever.
func (r *Replica) approveMarkers() {
	settings := r.env.Configuration.LatestSettings()
	if !settings.IsMinSizeEnforced {
		r.approveOnce(protocol.MinSizeMarker.Amendment())
	}
	// Release 0.2.0 would ignore this marker and compute other input sets. If an operator is
	// gone for good, a quorum approves the marker by command.
	if !settings.IsOnTimeEnforced && r.detector.IsAnnouncedByAll(protocol.OnTimeMarker) {
		r.approveOnce(protocol.OnTimeMarker.Amendment())
	}
}

// approveOnce approves an amendment that needs no administrator, unless that is done.
func (r *Replica) approveOnce(amendment protocol.Amendment) {
	if index := r.amendments.find(amendment.Digest()); index < 0 || !isApprovedBy(r.amendments.pending[index], r.env.Self) {
		_ = r.ApproveAmendment(amendment) // Its errors are temporary, and the next tick repeats it.
	}
}

// CheckMarkers returns protocol.ErrUnknownMarker once the network has adopted rules that this
// release does not know. The replica then has no more effects, and the shell must stop.
func (r *Replica) CheckMarkers() error { return r.markerErr }
