package agreement

import (
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

// areWithinLimits reports whether every list and string in the untrusted seals has a valid length.
// It must precede any digest of them: one frame can hold 500,000 amendments, and each costs a hash.
func (m *Machine) areWithinLimits(seals []roundrecord.Seal) bool {
	if len(seals) > m.env.OperatorCount() {
		return false
	}
	for _, seal := range seals {
		if len(seal.Tips) > roundrecord.MaxSealTips || len(seal.Amendments) > roundrecord.MaxSealAmendments {
			return false
		}
		for _, amendment := range seal.Amendments {
			// Validating a roster decodes its keys, which must wait for the seal's signature.
			if roster := amendment.Roster; roster != nil && len(roster.Operators) > protocol.MaxOperatorCount {
				return false
			}
			if amendment.Roster = nil; amendment.Validate(m.env.OperatorCount()) != nil {
				return false
			}
		}
	}
	return true
}
