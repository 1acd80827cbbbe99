package netview

import "petrel.example/petrel/protocol"

// FindRoster returns the operators that sign for round, which can also be a label.
func (v *View) FindRoster(round uint64) *protocol.Network { return v.network }

// IsRosterDetermined reports whether the verified headers rule out an unknown roster change up to label.
func (v *View) IsRosterDetermined(label uint64) bool {
	_, configuredRound := v.GetConfiguredState()
	return label <= configuredRound+protocol.KeyDelay
}
