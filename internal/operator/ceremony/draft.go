package ceremony

import (
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"petrel.example/petrel/internal/platform/textfile"
	"petrel.example/petrel/protocol"
)

// ErrNoNetworkID marks a draft that does not name its network.
var ErrNoNetworkID = errors.New(`the draft has no network_id, so it could be meant for any network; draft it again with "petrel network amend"`)

// Draft is the file that operators exchange and approve. An amendment does not
// name its network, so without NetworkID the operators of another could approve it.
type Draft struct {
	Version   int           `json:"version"`
	NetworkID protocol.Hash `json:"network_id"`
	// RosterID is the roster to which the indexes of Amendment.Addresses refer. It is zero for the first roster, or without addresses.
	RosterID  protocol.Hash      `json:"roster_id,omitzero"`
	Amendment protocol.Amendment `json:"amendment"`
}

// NewDraft returns the draft of amendment for network and its roster.
func NewDraft(network *protocol.Network, amendment protocol.Amendment) Draft {
	draft := Draft{Version: protocol.FormatVersion, NetworkID: network.ID, Amendment: amendment}
	if len(amendment.Addresses) > 0 && network.GetRosterID() != network.ID {
		draft.RosterID = network.GetRosterID()
	}
	return draft
}

// Digest returns the hash that operators compare out of band. It covers the
// network ID, the amendment's digest and any roster ID.
func (d Draft) Digest() protocol.Hash {
	amendmentDigest := d.Amendment.Digest()
	text := slices.Concat([]byte("petrel/v1/draft"), d.NetworkID[:], amendmentDigest[:])
	if !d.RosterID.IsZero() {
		text = append(text, d.RosterID[:]...)
	}
	return sha256.Sum256(text)
}

// ParseDraft parses a draft, and applies the checks that need no network file. A
// bare amendment gives a draft without a network ID, which can be shown but not approved.
func ParseDraft(text []byte) (draft Draft, err error) {
	var members map[string]json.RawMessage
	var target any = &draft
	if json.Unmarshal(text, &members) == nil && members["expiry_round"] != nil {
		draft.Version, target = protocol.FormatVersion, &draft.Amendment
	}
	switch err := textfile.DecodeJSON(text, target); {
	case err != nil:
		return draft, err
	case draft.Version != protocol.FormatVersion:
		return draft, fmt.Errorf("%w %d", protocol.ErrUnsupportedVersion, draft.Version)
	}
	mostPermissive := protocol.Settings{Operators: make([]protocol.Operator, protocol.MaxOperatorCount), OpenAdmission: true, IsOnTimeEnforced: true}
	return draft, mostPermissive.CheckNewAmendment(draft.Amendment)
}

// CheckNetwork returns nil if d is a draft for network.
func (d Draft) CheckNetwork(network *protocol.Network) error {
	if d.NetworkID.IsZero() {
		return ErrNoNetworkID
	}
	if d.NetworkID != network.ID {
		return fmt.Errorf("%w: the draft is for network %s, but this operator belongs to network %s", protocol.ErrWrongNetwork, d.NetworkID, network.ID)
	}
	if d.RosterID != NewDraft(network, d.Amendment).RosterID {
		return fmt.Errorf("the draft's operator indexes refer to roster %.16s, but this operator is in roster %.16s; "+
			`draft it again with "petrel network amend --amendments" and a current copy of /v1/amendments`,
			cmp.Or(d.RosterID, d.NetworkID).String(), network.GetRosterID().String())
	}
	return d.Amendment.Validate(network.OperatorCount())
}
