package protocol

import (
	"cmp"
	"fmt"
	"slices"

	"petrel.example/petrel/internal/platform/canonical"
)

// MaxRosterChangeCount is the highest number of roster changes in one network. It bounds the size of a manifest.
const MaxRosterChangeCount = 100

// Roster is a set of operators that replaces those of the network file, or of an earlier Roster.
type Roster struct {
	// Parent is the ID of the roster that it replaces. The ID of the network file's roster is the network ID.
	Parent    Hash `json:"parent"`
	Threshold int  `json:"threshold"`
	// Operators[i].Index is i+1. A member of the parent keeps its addresses, whatever they are here.
	Operators []Operator `json:"operators"`
}

// ComputeID returns the roster ID, which the signatures of the roster's operators bind.
func (r *Roster) ComputeID() Hash {
	e := canonical.NewEncoder("petrel/v1/roster-id").Append32(r.Parent).AppendInt(r.Threshold)
	e = e.AppendInt(len(r.Operators))
	for _, operator := range r.Operators {
		e = e.AppendInt(operator.Index).AppendString(operator.Name).AppendString(operator.APIURL).
			AppendString(operator.PeerAddress).Append32(operator.IdentityKey).Append32(operator.ShareKey)
	}
	return e.Sum()
}

// OperatorCount implements QuorumSystem.
func (r *Roster) OperatorCount() int { return len(r.Operators) }

// Quorum implements QuorumSystem.
func (r *Roster) Quorum() int { return r.Threshold }

// FindOperator returns the index of the operator with identityKey.
func (r *Roster) FindOperator(identityKey PublicKey) (index int, isFound bool) {
	return findOperator(r.Operators, identityKey)
}

func findOperator(operators []Operator, identityKey PublicKey) (index int, isFound bool) {
	index = 1 + slices.IndexFunc(operators, func(o Operator) bool { return o.IdentityKey == identityKey })
	return index, index > 0
}

// Validate applies the network file's rules for operators and threshold.
func (r *Roster) Validate() error {
	if r.Parent.IsZero() {
		return canonical.NewMalformedError("roster: parent is zero")
	}
	return validateOperators(r.Operators, r.Threshold)
}

// newVerifier returns the Verifier of the signatures that the operators of r make.
func (r *Roster) newVerifier() Verifier {
	proposal := NetworkProposal{Parameters: Parameters{Threshold: r.Threshold}, Operators: r.Operators}
	return &Network{NetworkProposal: proposal, rosterID: r.ComputeID()}
}

// CountToleratedMalicious returns the number of malicious operators against which system keeps its promises of safety.
func CountToleratedMalicious(system QuorumSystem) int {
	if IsSupermajority(system) {
		return 2*system.Quorum() - system.OperatorCount() - 1
	}
	return system.OperatorCount() - system.Quorum()
}

// RosterTerm is a roster that the network has adopted, with its current addresses.
type RosterTerm struct {
	Roster
	// ID is that of the roster as it was adopted. Later addresses do not change it.
	ID         Hash
	FirstLabel uint64
}

// RosterProposal is the roster of the latest roster amendment, until a key of that roster is adopted.
type RosterProposal struct {
	Roster *Roster
	// AdoptedRound has adopted the roster amendment. ExpiryRound is the last round that can adopt the roster's key.
	AdoptedRound, ExpiryRound uint64
}

// IsRosterAmendment reports whether a proposes a roster.
func (a Amendment) IsRosterAmendment() bool { return a.Roster != nil && !a.IsKeyAmendment() }

// IsRosterKey reports whether a is the key amendment by which a proposed roster takes over.
func (a Amendment) IsRosterKey() bool { return a.Roster != nil && a.IsKeyAmendment() }

func (a Amendment) validateRoster() error {
	switch {
	case a.Roster == nil:
		return nil
	case a.Digest() != (Amendment{Version: a.Version, ExpiryRound: a.ExpiryRound, Key: a.Key, Roster: a.Roster}).Digest():
		return canonical.NewMalformedError("amendment: a roster amendment changes another setting")
	case a.IsKeyAmendment() && a.Key.Roster != a.Roster.ComputeID():
		return canonical.NewMalformedError("amendment: key.roster is %s, but the roster has the ID %s",
			a.Key.Roster, a.Roster.ComputeID())
	}
	return a.Roster.Validate()
}

// GetProposedRoster returns the proposal whose key round can adopt. Its Roster is nil if there is none.
func (s Settings) GetProposedRoster(round uint64) RosterProposal {
	if round > s.proposal.ExpiryRound {
		return RosterProposal{}
	}
	return s.proposal
}

// ListRosters returns the roster of the network file and all that are adopted since, also one that is not in force
// yet. The result must not be modified.
func (s Settings) ListRosters() []RosterTerm { return s.rosters }

// FindRoster returns the roster of label.
func (s Settings) FindRoster(label uint64) RosterTerm {
	index := len(s.rosters) - 1
	for index > 0 && s.rosters[index].FirstLabel > label {
		index--
	}
	return s.rosters[index]
}

// WithRosterOf returns s with the Operators of the roster of label.
func (s Settings) WithRosterOf(label uint64) Settings {
	if len(s.rosters) > 0 {
		s.Operators = s.FindRoster(label).Operators
	}
	return s
}

// GetNextRoster returns the adopted roster that replaces the one of label.
func (s Settings) GetNextRoster(label uint64) (next RosterTerm, isFound bool) {
	if index := slices.IndexFunc(s.rosters, func(t RosterTerm) bool { return t.FirstLabel > max(label, 1) }); index >= 0 {
		return s.rosters[index], true
	}
	return RosterTerm{}, false
}

// GetLastRosterLabel returns the last label of the roster of c.Network, or MaxRound while no other is adopted.
func (c *Configuration) GetLastRosterLabel() uint64 {
	if next, isFound := c.settings[len(c.amendments)].GetNextRoster(c.network.GetFirstLabel()); isFound {
		return next.FirstLabel - 1
	}
	return MaxRound
}

// IsRosterLabel reports whether label belongs to the roster of c.Network.
func (c *Configuration) IsRosterLabel(label uint64) bool {
	return label >= c.network.GetFirstLabel() && label <= c.GetLastRosterLabel()
}

// moveOperators returns s with the changes, whose indexes refer to s.Operators, applied in every roster.
func (s Settings) moveOperators(changes []AddressChange) Settings {
	applyChanges := func(operators []Operator) []Operator {
		operators = slices.Clone(operators)
		for _, change := range changes {
			if index, isFound := findOperator(operators, s.Operators[change.Operator-1].IdentityKey); isFound {
				operator := &operators[index-1]
				operator.APIURL = cmp.Or(change.APIURL, operator.APIURL)
				operator.PeerAddress = cmp.Or(change.PeerAddress, operator.PeerAddress)
			}
		}
		return operators
	}
	if len(changes) == 0 {
		return s
	}
	s.rosters = slices.Clone(s.rosters)
	for i := range s.rosters {
		s.rosters[i].Operators = applyChanges(s.rosters[i].Operators)
	}
	s.Operators = applyChanges(s.Operators)
	return s
}

// InheritAddresses returns the operators of r, in which each member of parent has its addresses from there.
func (r *Roster) InheritAddresses(parent []Operator) []Operator {
	operators := slices.Clone(r.Operators)
	for i, operator := range operators {
		if index, isFound := findOperator(parent, operator.IdentityKey); isFound {
			operators[i].APIURL, operators[i].PeerAddress = parent[index-1].APIURL, parent[index-1].PeerAddress
		}
	}
	return operators
}

// applyRoster returns s as changed by the roster of adopted, if it has one.
func (s Settings) applyRoster(adopted AdoptedAmendment) Settings {
	switch a := adopted.Amendment; {
	case a.IsRosterAmendment():
		s.proposal = RosterProposal{a.Roster, adopted.Round, a.ExpiryRound}
	case a.IsRosterKey():
		roster := Roster{a.Roster.Parent, a.Roster.Threshold, a.Roster.InheritAddresses(s.Operators)}
		s.rosters = append(slices.Clip(s.rosters), RosterTerm{roster, a.Key.Roster, a.ExpiryRound + KeyDelay})
		s.proposal = RosterProposal{}
	}
	return s
}

// checkRoster returns nil if the rosters let round adopt the unexpired amendment, which has one.
func (c *Configuration) checkRoster(round uint64, amendment Amendment) error {
	settings, roster := c.LatestSettings(), amendment.Roster
	latest, proposed := settings.FindRoster(MaxRound), settings.GetProposedRoster(round).Roster
	switch {
	case !c.Settings(round).HasKeyEpochs:
		return fmt.Errorf("%w: a roster change needs key epochs, and label %d lacks marker %d",
			ErrAmendmentInapplicable, round, KeyEpochMarker)
	case roster.Parent != latest.ID:
		return fmt.Errorf("%w: it replaces roster %s, but the latest roster is %s",
			ErrAmendmentInapplicable, roster.Parent, latest.ID)
	case latest.FirstLabel > round:
		return fmt.Errorf("%w: roster %s applies only from label %d", ErrAmendmentInapplicable, latest.ID, latest.FirstLabel)
	case len(settings.rosters) > MaxRosterChangeCount:
		return fmt.Errorf("%w: the network has had %d roster changes", ErrAmendmentInapplicable, MaxRosterChangeCount)
	case CountToleratedMalicious(roster) < CountToleratedMalicious(&latest.Roster):
		return fmt.Errorf("%w: %d of %d operators tolerate %d malicious ones, expected at least the present %d",
			ErrAmendmentInapplicable, roster.Threshold, len(roster.Operators), CountToleratedMalicious(roster),
			CountToleratedMalicious(&latest.Roster))
	case !amendment.IsKeyAmendment():
		return nil
	case proposed == nil || proposed.ComputeID() != amendment.Key.Roster:
		return fmt.Errorf("%w: roster %s is not proposed", ErrAmendmentInapplicable, amendment.Key.Roster)
	case settings.IsAfterFinalRound(amendment.ExpiryRound + KeyDelay):
		return fmt.Errorf("%w: the roster would apply after final_round %d", ErrAmendmentInapplicable, settings.FinalRound)
	}
	return nil
}

// getHeaderRosters returns the roster members of the header of round, whose decision c must include.
func (c *Configuration) getHeaderRosters(round uint64) (rosterID, nextRosterID Hash) {
	settings := c.settings[len(c.Amendments(round))]
	if current := settings.FindRoster(round); current.FirstLabel > 1 {
		rosterID = current.ID
	}
	next, _ := settings.GetNextRoster(round)
	return rosterID, next.ID
}
