// Package rosterchange is the part of an operator that spans rosters. It learns of roster changes, from the operator's
// own rounds or over the public API, and generates the key of a proposed roster with that roster's other operators.
// docs/design/rotation.md has the design.
package rosterchange

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/platform/durable"
	"petrel.example/petrel/internal/platform/textfile"
	"petrel.example/petrel/protocol"
)

// maxHistorySize is the size in bytes of the largest encoded History.
const maxHistorySize = 8 << 20

// History is a verified header with the amendments and roster changes up to it. It is immutable.
type History struct {
	// Configuration is that of Header. Its network has the first roster, and knows all changes.
	Configuration *protocol.Configuration
	Header        protocol.SignedHeader // Zero at genesis.
}

// LoadHistory reads the result of Save, or a saved copy of /v1/amendments. Without a file, it returns the genesis.
func LoadHistory(path string, network *protocol.Network) (History, error) {
	history := History{Configuration: protocol.NewConfiguration(network)}
	text, err := textfile.ReadFile(path, maxHistorySize)
	if errors.Is(err, fs.ErrNotExist) {
		return history, nil
	} else if err != nil {
		return history, err
	}
	var document wire.Amendments
	if err = json.Unmarshal(text, &document); err == nil {
		history, err = history.Extend(document)
	}
	if err != nil {
		return history, fmt.Errorf("%s: %w; replace it with the file of another operator", path, err)
	}
	return history, nil
}

// Save replaces the file at path.
func (h History) Save(path string) error {
	text, err := json.Marshal(h.Encode())
	if err != nil {
		return err
	}
	return durable.WriteFile(path, append(text, '\n'), 0o644)
}

// Encode returns h as a client verifies it.
func (h History) Encode() wire.Amendments {
	document := wire.Amendments{
		Amendments: append([]protocol.AdoptedAmendment{}, h.Configuration.Amendments(h.Header.Round)...),
		Rosters:    h.Configuration.Network().ListRosterChanges(),
	}
	if h.Header.Round > 0 {
		document.Header = &h.Header
	}
	return document
}

// Extend returns h with whatever the untrusted document adds.
func (h History) Extend(document wire.Amendments) (History, error) {
	network, err := h.Configuration.Network().ExtendRosters(document.Rosters)
	if err != nil {
		return h, err
	}
	extended := History{h.Configuration.WithNetwork(network), h.Header}
	if header := document.Header; header != nil && header.Round > h.Header.Round {
		if err := header.Verify(network); err != nil {
			return h, fmt.Errorf("header: %w", err)
		}
		extended.Header = *header
		if extended.Configuration, err = protocol.VerifyConfiguration(network, document.Amendments, header.Header); err != nil {
			return h, err
		} else if err := extended.Configuration.VerifyApprovals(network); err != nil { // Transcripts need them.
			return h, err
		}
		// The sender's proof can be older than header, and no later document with this header would replace it.
		if network, err = AddNextRoster(network, extended.Configuration.Amendments(header.Round), *header); err != nil {
			return h, err
		}
		extended.Configuration = extended.Configuration.WithNetwork(network)
	}
	if changes := network.ListRosterChanges(); len(changes) > 0 && changes[len(changes)-1].Header.Round > extended.Header.Round {
		return h, errors.New("the header precedes a roster change")
	}
	return extended, nil
}

// AddNextRoster returns network with header as the proof of the roster change that it names, if any. amendments are
// those of header, and network must know its roster. After an error it returns network.
func AddNextRoster(
	network *protocol.Network, amendments []protocol.AdoptedAmendment, header protocol.SignedHeader,
) (*protocol.Network, error) {
	if header.NextRosterID.IsZero() {
		return network, nil
	}
	for _, adopted := range amendments {
		if amendment := adopted.Amendment; amendment.IsRosterKey() && amendment.Key.Roster == header.NextRosterID {
			change := protocol.RosterChange{Roster: *amendment.Roster, Header: header}
			extended, err := network.ExtendRosters(append(network.ListRosterChangesUpTo(header.Round), change))
			return cmp.Or(extended, network), err
		}
	}
	return network, fmt.Errorf("no amendment has the next roster %s of round %d", header.NextRosterID, header.Round)
}

// ListFinalChanges returns the roster changes for which, as for all earlier ones, h has the parent's last header.
func (h History) ListFinalChanges() []protocol.RosterChange {
	changes := h.Configuration.Network().ListRosterChanges()
	if end := slices.IndexFunc(changes, func(c protocol.RosterChange) bool { return !c.IsFinal() }); end >= 0 {
		return changes[:end]
	}
	return changes
}

// GetProposal returns the roster whose key the round after Header can adopt. Its Roster is nil if there is none.
func (h History) GetProposal() protocol.RosterProposal {
	return h.Configuration.LatestSettings().GetProposedRoster(h.Header.Round + 1)
}

// Membership is the last roster of one operator among those that have started.
type Membership struct {
	// Header is the last one before the roster, and zero for the first roster.
	Header protocol.SignedHeader
	// Configuration is that of Header. Its network has the roster, and knows all final changes.
	Configuration *protocol.Configuration
	// IsRetired says that a later roster has started without the operator.
	IsRetired bool
	// PermanentIndex never changes, and differs between all operators that the network has had. It is the operator's
	// index in its first roster, plus 100 for each roster before that.
	PermanentIndex int
}

// permanentIndexStride exceeds protocol.MaxOperatorCount.
const permanentIndexStride = 100

// FindOperator returns the operator of network that has the positive permanentIndex, or had such an index in a later roster.
func FindOperator(network *protocol.Network, permanentIndex int) (_ protocol.Operator, isFound bool) {
	changeCount, index, operators := permanentIndex/permanentIndexStride, permanentIndex%permanentIndexStride, network.GetFile().Operators
	if changes := network.ListRosterChanges(); changeCount > len(changes) {
		return protocol.Operator{}, false
	} else if changeCount > 0 {
		operators = changes[changeCount-1].Roster.Operators
	}
	if index < 1 || index > len(operators) {
		return protocol.Operator{}, false
	}
	return operators[index-1], true
}

// FindMembership returns that of the operator with identityKey. isFound is false until one of its rosters has started.
func (h History) FindMembership(identityKey protocol.PublicKey) (membership Membership, isFound bool, err error) {
	changes := h.ListFinalChanges()
	network, err := h.Configuration.Network().GetFile().ExtendRosters(changes)
	if err != nil {
		return membership, false, err
	}
	var own *protocol.Network
	for changeCount := range len(changes) + 1 {
		var header protocol.SignedHeader
		if changeCount > 0 {
			header = changes[changeCount-1].Header
		}
		view := network.ForRound(header.Round + 1)
		index, isMember := view.FindOperator(identityKey)
		if isMember && own == nil {
			membership.PermanentIndex = permanentIndexStride*changeCount + index
		}
		if membership.IsRetired = !isMember; isMember {
			own, membership.Header = view, header
		}
	}
	if own == nil {
		return Membership{}, false, nil
	}
	membership.Configuration, err = protocol.RestoreConfiguration(own, h.Configuration.Amendments(membership.Header.Round))
	return membership, true, err
}
