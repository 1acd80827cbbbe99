package ceremony

import (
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
	Version   int                `json:"version"`
	NetworkID protocol.Hash      `json:"network_id"`
	Amendment protocol.Amendment `json:"amendment"`
}

// NewDraft returns the draft of amendment for the network with networkID.
func NewDraft(networkID protocol.Hash, amendment protocol.Amendment) Draft {
	return Draft{protocol.FormatVersion, networkID, amendment}
}

// Digest returns the hash that operators compare out of band. It covers the
// network ID and the amendment's digest.
func (d Draft) Digest() protocol.Hash {
	amendmentDigest := d.Amendment.Digest()
	return sha256.Sum256(slices.Concat([]byte("petrel/v1/draft"), d.NetworkID[:], amendmentDigest[:]))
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
	return d.Amendment.Validate(network.OperatorCount())
}
