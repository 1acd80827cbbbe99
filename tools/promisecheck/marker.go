package main

// This file implements the markers of docs/spec.md, for a network whose only amendment is marker 2.

import "bytes"

const (
	minSizePrefix     = "petrel/2"
	onTimePrefix      = "petrel/2/marker\x02"
	onTimeExpiryRound = 1<<53 - 3
	amendmentDelay    = 3
)

// marker is an amendment without changes.
type marker struct {
	ExpiryRound uint64 `json:"expiry_round"`
}

func (m marker) computeDigest() hash {
	return hashMessage("amendment", 1, m.ExpiryRound, 0, 0, 0, 0, 0, 0, hash{})
}

// hashConfiguration returns the configuration hash after markerRound has adopted marker 2, or for 0 that of the network file.
func (n *network) hashConfiguration(markerRound int) hash {
	if markerRound == 0 {
		return hashMessage("configuration", n.ID, 0)
	}
	return hashMessage("configuration", n.ID, 1, markerRound, marker{onTimeExpiryRound}.computeDigest())
}

// learnMarker sets markerRound from the configuration hash of a valid header. So the rules of a
// round are known as soon as its header is, without trusting any operator's list of amendments.
func (r *record) learnMarker(h header) {
	for round := r.markerRound; round <= h.Round; round++ {
		if h.Configuration == r.network.hashConfiguration(round) {
			r.markerRound = round
			return
		}
	}
	if h.Round >= r.markerRound {
		r.addViolation("configuration", "the amendments of round %d are neither none nor marker 2 alone", h.Round)
	}
}

func (r *record) hasOnTimeRules(label int) bool {
	return bytes.HasPrefix(r.network.CeremonyID[:], []byte(onTimePrefix)) || r.markerRound > 0 && label >= r.markerRound+amendmentDelay
}
