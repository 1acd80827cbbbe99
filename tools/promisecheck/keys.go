package main

// This file checks the record against docs/spec-key-epochs.md, and holds what operators serve at /v1/amendments.

import (
	"cmp"
	"slices"
)

// keyNoticeRounds is the least number of rounds from a key's adoption to its first label.
const keyNoticeRounds = 16

// keyMembers are those of a header, without key_lost, which no promise allows.
type keyMembers struct {
	KeyID             hash `json:"key_id"`
	KeyFirstLabel     int  `json:"key_first_label"`
	NextKeyID         hash `json:"next_key_id"`
	NextKeyFirstLabel int  `json:"next_key_first_label"`
	RosterID          hash `json:"roster_id"`
	NextRosterID      hash `json:"next_roster_id"`
}

type jointKey struct{ Commitments [][]hash }

// configuration is a response to GET /v1/amendments.
type configuration struct {
	Amendments []adoptedAmendment
	Header     header // Round is 0 before the first publication.
	Keys       []jointKey
	Rosters    []rosterChange

	text []byte
}

func (n *network) computeKeyID(key jointKey) hash {
	fields := []any{n.ID, len(key.Commitments)}
	for _, polynomial := range key.Commitments {
		fields = append(fields, len(polynomial), polynomial)
	}
	return hashMessage("key", fields...)
}

// addConfiguration verifies c, and keeps it if it is the latest one with all keys that its header names.
func (r *record) addConfiguration(operator int, c configuration) {
	n, h := r.network, c.Header
	if err := n.extendChain(c.Rosters); err != nil {
		r.addViolation("roster", "operator %d: %v", operator, err)
		return
	}
	if h.Round == 0 || !r.checkHeader(operator, h) {
		return
	}
	if latest := n.listRosters()[len(c.Rosters)]; latest.id != cmp.Or(h.NextRosterID, h.RosterID, n.ID) && latest.firstLabel <= h.Round+keyNoticeRounds {
		r.addViolation("roster", "operator %d served the header of round %d without the change to its latest roster", operator, h.Round)
	}
	if n.hashConfiguration(c.Amendments, h.Round) != h.Configuration {
		r.addViolation("configuration", "the amendments of operator %d do not match round %d, or change a setting", operator, h.Round)
		return
	}
	for _, a := range c.Amendments {
		if err := n.verifyApprovals(a.Amendment, a.Round); err != nil {
			r.addViolation("configuration", "the amendment of round %d at operator %d: %v", a.Round, operator, err)
		}
	}
	isServed := map[hash]bool{{}: true, n.ID: true}
	for _, key := range c.Keys {
		id := n.computeKeyID(key)
		if isServed[id] = true; id != h.KeyID && id != h.NextKeyID {
			r.addViolation("key", "operator %d served a key that round %d does not name", operator, h.Round)
		}
	}
	if isServed[h.KeyID] && isServed[h.NextKeyID] && h.Round > r.configuration.Header.Round {
		r.configuration = c
	}
}

// isKeyKnown reports whether a recorded configuration determines the key and the roster of label.
func (r *record) isKeyKnown(label int) bool {
	return r.network.KeyEpochSeconds == 0 || label <= r.configuration.Header.Round+keyNoticeRounds
}

// checkKeys requires a round's key members to follow from the previous header and the round's decision.
func (r *record) checkKeys(number int) {
	round, previous := &r.rounds[number], r.rounds[number-1].header
	h := round.header
	if h == nil {
		return
	}
	if number <= r.configuration.Header.Round && h.Configuration != r.network.hashConfiguration(r.configuration.Amendments, number) {
		r.addViolation("configuration", "round %d has other amendments than round %d lists for it", number, r.configuration.Header.Round)
	}
	if h.KeyFirstLabel == number && round.content != nil && slices.ContainsFunc(round.content.inputs, func(id submissionID) bool { return id.getLabel() < number }) {
		r.addViolation("key", "round %d is the first of its key, and has an input under the previous key", number)
	}
	if previous == nil {
		return
	}
	expected := previous.keyMembers
	if expected.NextKeyFirstLabel == number {
		expected = keyMembers{KeyID: expected.NextKeyID, KeyFirstLabel: number, RosterID: cmp.Or(expected.NextRosterID, expected.RosterID)}
	}
	if expected.NextKeyID == (hash{}) && h.NextKeyID != (hash{}) {
		expected.NextKeyID, expected.NextKeyFirstLabel, expected.NextRosterID = h.NextKeyID, h.NextKeyFirstLabel, h.NextRosterID
		r.checkAdoption(number)
	}
	if h.keyMembers != expected {
		r.addViolation("key", "round %d has the key members %x, expected %x", number, h.keyMembers, expected)
	}
}

// checkAdoption requires the next key of a round to be new, to give clients keyNoticeRounds, and to be approved in its decision.
func (r *record) checkAdoption(number int) {
	round := &r.rounds[number]
	h := round.header
	if slices.ContainsFunc(r.rounds[:number+1], func(earlier roundRecord) bool { return earlier.header != nil && earlier.header.KeyID == h.NextKeyID }) {
		r.addViolation("key", "round %d adopts a key that has applied before", number)
	}
	if h.NextKeyFirstLabel < number+keyNoticeRounds {
		r.addViolation("key", "round %d adopts a key from label %d, expected at least %d rounds later", number, h.NextKeyFirstLabel, keyNoticeRounds)
	}
	// verifyDecision has checked the approvals.
	expected := keyChange{h.NextKeyID, h.KeyID, cmp.Or(h.NextRosterID, h.RosterID, r.network.ID)}
	if round.valueDigest != (hash{}) && !slices.ContainsFunc(round.amendments, func(a amendment) bool {
		return a.Key != nil && *a.Key == expected && a.ExpiryRound+keyNoticeRounds == h.NextKeyFirstLabel
	}) {
		r.addViolation("key", "round %d adopts a key that its decision does not approve", number)
	}
}
