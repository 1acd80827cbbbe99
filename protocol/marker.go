package protocol

import "bytes"

// Release 0.1.0 published a round of any size once a submission had waited for one
// round. Settings.IsMinSizeEnforced replaces that rule. Programs of that release refuse
// unknown members, so both ways to set it reserve a value of an existing member.

// ceremonyIDPrefix starts the ceremony ID of a network that enforces min_round_size
// from label 1. The network ID covers it.
const ceremonyIDPrefix = "petrel/2"

// NewCeremonyID returns the ceremony ID of a network that enforces min_round_size
// from label 1. It keeps 192 bits of seed.
func NewCeremonyID(seed Hash) Hash {
	copy(seed[:], ceremonyIDPrefix)
	return seed
}

func (n *Network) isMinSizeEnforcedAtGenesis() bool {
	return bytes.HasPrefix(n.CeremonyID[:], []byte(ceremonyIDPrefix))
}

// NewUpgradeAmendment returns the amendment that enforces min_round_size in a network
// that release 0.1.0 created. Operators approve it by themselves.
func NewUpgradeAmendment() Amendment {
	return Amendment{Version: FormatVersion, ExpiryRound: MaxRound}
}

// IsUpgrade reports whether a is NewUpgradeAmendment, with any approvals.
func (a Amendment) IsUpgrade() bool { return a.Digest() == NewUpgradeAmendment().Digest() }
