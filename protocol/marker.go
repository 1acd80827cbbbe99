package protocol

import (
	"bytes"
	"errors"
	"fmt"
)

// Marker numbers a change of the protocol's rules, from 1 to 256. A running network makes
// the change by adopting the marker's amendment, and a new network names its markers in its
// ceremony ID. Both reserve values of existing members, because released clients refuse
// unknown members.
type Marker int

// The markers that this release knows.
const (
	// MinSizeMarker sets Settings.IsMinSizeEnforced. Release 0.2.0 introduced it.
	MinSizeMarker Marker = 1
	// OnTimeMarker, together with MinSizeMarker, sets Settings.IsOnTimeEnforced.
	// Release 0.3.0 introduced it.
	OnTimeMarker Marker = 2
	// KeyEpochMarker, together with the two above, sets Settings.HasKeyEpochs.
	KeyEpochMarker Marker = 3

	// LastKnownMarker is the highest of them.
	LastKnownMarker = KeyEpochMarker

	markerCount = 256
)

// ErrUnknownMarker marks a network that uses the rules of a later release.
var ErrUnknownMarker = errors.New("this release does not know the network's rules; upgrade Petrel")

// Amendment returns the marker's amendment, without approvals.
func (m Marker) Amendment() Amendment {
	return Amendment{Version: FormatVersion, ExpiryRound: MaxRound + 1 - uint64(m)}
}

// Marker returns the marker whose amendment a is, with any approvals, or else 0.
func (a Amendment) Marker() Marker {
	if a.ExpiryRound > MaxRound || a.ExpiryRound <= MaxRound-markerCount {
		return 0
	}
	if marker := Marker(MaxRound + 1 - a.ExpiryRound); a.Digest() == marker.Amendment().Digest() {
		return marker
	}
	return 0
}

// A ceremony ID that starts with minSizePrefix has MinSizeMarker. If it starts with
// markerPrefix, the next byte is its last marker. The network ID covers the ceremony ID.
const (
	minSizePrefix = "petrel/2"
	markerPrefix  = minSizePrefix + "/marker"
)

// NewCeremonyID returns the ceremony ID of a network that has the markers 1 to lastMarker
// from label 1. It keeps at least the last 128 bits of seed.
func NewCeremonyID(seed Hash, lastMarker Marker) Hash {
	switch {
	case lastMarker > MinSizeMarker:
		copy(seed[:], append([]byte(markerPrefix), byte(lastMarker)))
	case lastMarker == MinSizeMarker:
		copy(seed[:], minSizePrefix)
	}
	return seed
}

// GetLastMarker returns the last marker that key generation gives a network with p.
func (p *Parameters) GetLastMarker() Marker {
	if p.KeyEpochDuration != 0 {
		return KeyEpochMarker
	}
	return OnTimeMarker
}

// getGenesisMarker is the inverse of NewCeremonyID.
func (n *Network) getGenesisMarker() Marker {
	switch {
	case bytes.HasPrefix(n.CeremonyID[:], []byte(markerPrefix)):
		return max(MinSizeMarker, Marker(n.CeremonyID[len(markerPrefix)]))
	case bytes.HasPrefix(n.CeremonyID[:], []byte(minSizePrefix)):
		return MinSizeMarker
	}
	return 0
}

// applyMarker returns s as changed by marker. The order of the markers does not matter.
func (s Settings) applyMarker(marker Marker) Settings {
	s.IsMinSizeEnforced = s.IsMinSizeEnforced || marker == MinSizeMarker
	s.hasOnTimeMarker = s.hasOnTimeMarker || marker == OnTimeMarker
	s.IsOnTimeEnforced = s.IsMinSizeEnforced && s.hasOnTimeMarker
	s.hasKeyEpochMarker = s.hasKeyEpochMarker || marker == KeyEpochMarker
	s.HasKeyEpochs = s.IsOnTimeEnforced && s.hasKeyEpochMarker
	return s
}

// CheckMarkers returns ErrUnknownMarker if the network file names a marker that this release
// does not know, or a round up to and including round has adopted one. Operators and verifiers
// must then stop. Clients need not: an operator refuses a submission that breaks such rules.
func (c *Configuration) CheckMarkers(round uint64) error {
	if marker := c.network.getGenesisMarker(); marker > LastKnownMarker {
		return fmt.Errorf("ceremony_id names marker %d: %w", marker, ErrUnknownMarker)
	}
	for _, adopted := range c.Amendments(round) {
		if marker := adopted.Amendment.Marker(); marker > LastKnownMarker {
			return fmt.Errorf("round %d adopted marker %d: %w", adopted.Round, marker, ErrUnknownMarker)
		}
	}
	return nil
}
