package protocol

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"petrel.example/petrel/internal/platform/canonical"
)

// ErrWrongRoster marks a header or manifest whose roster is not that of its round, by the changes that the caller
// knows. The caller may have missed a change.
var ErrWrongRoster = errors.New("wrong roster")

// RosterChange proves that a roster has replaced its parent, or will.
type RosterChange struct {
	Roster Roster `json:"roster"`
	// Header is signed by the parent, and names Roster as the next one.
	Header SignedHeader `json:"header"`
}

// GetFirstLabel returns the label from which the roster applies.
func (c RosterChange) GetFirstLabel() uint64 { return c.Header.NextKeyFirstLabel }

// IsFinal reports whether Header is the parent's last one, which the roster's first header follows.
func (c RosterChange) IsFinal() bool { return c.Header.Round+1 == c.GetFirstLabel() }

// HasSameRosterChange reports whether k and other name the same next roster, with the same key and first label.
func (k HeaderKeys) HasSameRosterChange(other HeaderKeys) bool {
	return k.NextRosterID == other.NextRosterID && k.NextKeyID == other.NextKeyID &&
		k.NextKeyFirstLabel == other.NextKeyFirstLabel
}

// RosterForkError holds two headers by which one roster has named different successors, keys or first labels.
type RosterForkError struct {
	First, Second SignedHeader
}

// Error names both headers.
func (e *RosterForkError) Error() string {
	describeChange := func(h SignedHeader) string {
		return fmt.Sprintf("round %d names roster %s with key %s from label %d", h.Round, h.NextRosterID, h.NextKeyID,
			h.NextKeyFirstLabel)
	}
	return fmt.Sprintf("fork: %s, and %s", describeChange(e.First), describeChange(e.Second))
}

// rosterChain holds the verified roster changes of one network. It is immutable.
type rosterChain struct {
	file    *Network // Without a chain.
	changes []RosterChange
	views   []*Network // views[i] has the roster after the first i changes.
}

// ExtendRosters returns n with the knowledge of the untrusted changes, which start with the network's first. The result
// has the Operators of n, and is n itself if changes add nothing. If they contradict those that n knows, the error is
// a *RosterForkError. Of two proofs of one change, the result has that with the later header.
func (n *Network) ExtendRosters(changes []RosterChange) (*Network, error) {
	if len(changes) > MaxRosterChangeCount {
		return nil, canonical.NewMalformedError("%d roster changes, expected at most %d", len(changes), MaxRosterChangeCount)
	}
	merged, parent, isChanged := slices.Clone(n.ListRosterChanges()), n.GetFile(), false
	for i, change := range changes {
		if err := change.verify(parent); err != nil {
			return nil, fmt.Errorf("roster change at index %d: %w", i, err)
		}
		switch {
		case i == len(merged):
			merged, isChanged = append(merged, change), true
		case !change.Header.HasSameRosterChange(merged[i].Header.HeaderKeys):
			return nil, &RosterForkError{merged[i].Header, change.Header}
		case change.Header.Round > merged[i].Header.Round:
			merged[i], isChanged = change, true
		}
		parent = parent.WithRoster(&change.Roster, change.GetFirstLabel())
	}
	if !isChanged {
		return n, nil
	}
	chain := &rosterChain{file: n.GetFile(), changes: merged, views: []*Network{new(*n.GetFile())}}
	for i, change := range merged {
		chain.views = append(chain.views, chain.views[i].WithRoster(&change.Roster, change.GetFirstLabel()))
	}
	for _, view := range chain.views {
		view.chain = chain
	}
	return chain.views[0].ForRound(n.GetFirstLabel()), nil
}

// verify checks c under parent, which has only one roster.
func (c RosterChange) verify(parent *Network) error {
	if err := c.Roster.Validate(); err != nil {
		return err
	}
	switch header := c.Header; {
	case c.Roster.Parent != parent.GetRosterID():
		return fmt.Errorf("%w: parent %s, expected %s", ErrWrongRoster, c.Roster.Parent, parent.GetRosterID())
	case header.NetworkID != parent.ID:
		return fmt.Errorf("%w: the header is for network %s", ErrWrongNetwork, header.NetworkID)
	case header.Round < parent.GetFirstLabel():
		return fmt.Errorf("%w: round %d precedes the parent's first label %d", ErrWrongRoster, header.Round,
			parent.GetFirstLabel())
	case header.NextRosterID != c.Roster.ComputeID():
		return fmt.Errorf("%w: next_roster_id %s, expected %s", ErrWrongRoster, header.NextRosterID, c.Roster.ComputeID())
	}
	return c.Header.Verify(parent)
}

// WithRoster returns the view of the network under roster, which replaces that of n from firstLabel. It checks nothing,
// and the result knows no other roster: use ExtendRosters and ForRound to verify what the network has published.
func (n *Network) WithRoster(roster *Roster, firstLabel uint64) *Network {
	view := *n
	view.Operators, view.Threshold = roster.InheritAddresses(n.Operators), roster.Threshold
	view.rosterID, view.firstLabel, view.chain = roster.ComputeID(), firstLabel, &rosterChain{file: n.GetFile()}
	return &view
}

// GetFile returns the network as its file describes it, without any roster change.
func (n *Network) GetFile() *Network {
	if n.chain == nil {
		return n
	}
	return n.chain.file
}

// ListRosterChanges returns the changes that n knows, in order. The result must not be modified.
func (n *Network) ListRosterChanges() []RosterChange {
	if n.chain == nil {
		return nil
	}
	return slices.Clip(n.chain.changes)
}

// ListRosterChangesUpTo returns those of ListRosterChanges that apply from round or earlier.
func (n *Network) ListRosterChangesUpTo(round uint64) []RosterChange {
	changes := n.ListRosterChanges()
	if end := slices.IndexFunc(changes, func(c RosterChange) bool { return c.GetFirstLabel() > round }); end >= 0 {
		return changes[:end:end]
	}
	return changes
}

// ForRound returns the view of the network whose Operators, Quorum and Verify are those of the roster of round,
// by the changes that n knows. The view knows the same changes. Amended addresses are in Settings.Operators.
func (n *Network) ForRound(round uint64) *Network {
	if len(n.ListRosterChanges()) == 0 {
		return n
	}
	return n.chain.views[len(n.ListRosterChangesUpTo(round))]
}

// GetRosterID returns the ID of the roster in n.Operators. That of the network file is the network ID.
func (n *Network) GetRosterID() Hash { return cmp.Or(n.rosterID, n.ID) }

// GetFirstLabel returns the label from which the roster in n.Operators applies.
func (n *Network) GetFirstLabel() uint64 { return max(n.firstLabel, 1) }

// SelectRoster implements RosterSelector.
func (n *Network) SelectRoster(round uint64) (_ Verifier, headerRosterID Hash) {
	view := n.ForRound(round)
	return view, view.rosterID
}

// RosterSelector is a Verifier that knows several rosters. Headers, receipts and lookup proofs are
// checked under the roster that it selects. Any other Verifier stands for the roster of every round.
type RosterSelector interface {
	// SelectRoster returns the verifier of the roster of round, and the roster_id of that round's header.
	SelectRoster(round uint64) (_ Verifier, headerRosterID Hash)
}

// SelectVerifier returns the verifier of the roster of round, if verifier is a RosterSelector, and otherwise verifier.
func SelectVerifier(verifier Verifier, round uint64) Verifier {
	if selector, isSelector := verifier.(RosterSelector); isSelector {
		verifier, _ = selector.SelectRoster(round)
	}
	return verifier
}
