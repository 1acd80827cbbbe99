package protocol

import (
	"cmp"
	"fmt"
	"slices"

	"petrel.example/petrel/internal/platform/canonical"
)

// AmendmentDelay is the number of labels after which an amendment applies: one
// that round n adopts applies from label n+AmendmentDelay.
const AmendmentDelay = 3

// AddressChange moves an operator. An empty string leaves that address unchanged.
type AddressChange struct {
	Operator    int    `json:"operator"`
	APIURL      string `json:"api_url,omitempty"`
	PeerAddress string `json:"peer_address,omitempty"`
}

// Amendment changes the settings of a running network. Zero fields change
// nothing. A network adopts each digest at most once, so a replay has no effect.
type Amendment struct {
	Version int `json:"version"`
	// ExpiryRound is the last round that may adopt the amendment.
	ExpiryRound   uint64          `json:"expiry_round"`
	AddIssuers    []PublicKey     `json:"add_issuers,omitempty"`
	RevokeIssuers []PublicKey     `json:"revoke_issuers,omitempty"`
	Addresses     []AddressChange `json:"addresses,omitempty"`
	MinRoundSize  int             `json:"min_round_size,omitempty"`
	MaxRoundSize  int             `json:"max_round_size,omitempty"`
	// FinalRound is the last label that the network accepts.
	FinalRound uint64 `json:"final_round,omitempty"`
	// Successor is the ID of the network that opens at the cutoff of FinalRound.
	Successor Hash `json:"successor,omitzero"`
	// Key replaces the encryption key from label ExpiryRound+KeyDelay. Headers record it, and the list of
	// adopted amendments does not, unless it has a Roster.
	Key KeyChange `json:"key,omitzero"`
	// Roster proposes new operators. With a Key, which they have generated, they take over at its first label.
	Roster    *Roster     `json:"roster,omitempty"`
	Approvals []Signature `json:"approvals,omitempty"`
}

// Digest returns the hash of everything but the approvals.
func (a Amendment) Digest() Hash {
	e := canonical.NewEncoder("petrel/v1/amendment").AppendInt(a.Version).AppendUint64(a.ExpiryRound)
	e = appendKeys(appendKeys(e, a.AddIssuers), a.RevokeIssuers).AppendInt(len(a.Addresses))
	for _, change := range a.Addresses {
		e = e.AppendInt(change.Operator).AppendString(change.APIURL).AppendString(change.PeerAddress)
	}
	e = e.AppendInt(a.MinRoundSize).AppendInt(a.MaxRoundSize).AppendUint64(a.FinalRound).Append32(a.Successor)
	if a.IsKeyAmendment() {
		e = e.AppendString("key").Append32(a.Key.ID).Append32(a.Key.Parent).Append32(a.Key.Roster)
	}
	if a.Roster != nil {
		e = e.AppendString("roster").Append32(a.Roster.ComputeID())
	}
	return e.Sum()
}

// Statement returns what an operator signs to approve the amendment.
func (a Amendment) Statement() Statement {
	return Statement{Type: TypeAmendment, Round: a.ExpiryRound, Digest: a.Digest()}
}

// Validate checks the ranges of the fields for a roster of operatorCount.
func (a Amendment) Validate(operatorCount int) error {
	if err := checkVersion(a.Version); err != nil {
		return err
	}
	switch {
	case !IsValidRound(a.ExpiryRound):
		return canonical.NewMalformedError("amendment: expiry_round %d is out of range", a.ExpiryRound)
	case a.FinalRound > MaxRound:
		return canonical.NewMalformedError("amendment: final_round %d is out of range", a.FinalRound)
	case a.FinalRound == 0 && !a.Successor.IsZero():
		return canonical.NewMalformedError("amendment: successor requires final_round")
	case max(len(a.AddIssuers), len(a.RevokeIssuers)) > MaxIssuerCount:
		return canonical.NewMalformedError("amendment: more than %d issuers", MaxIssuerCount)
	case len(a.Addresses) > operatorCount:
		return canonical.NewMalformedError("amendment: %d address changes for %d operators", len(a.Addresses), operatorCount)
	case min(a.MinRoundSize, a.MaxRoundSize) < 0 || max(a.MinRoundSize, a.MaxRoundSize) > MaxRoundSizeLimit:
		return canonical.NewMalformedError("amendment: round size limits must be from 1 to %d", MaxRoundSizeLimit)
	}
	for _, change := range a.Addresses {
		if change.Operator < 1 || change.Operator > operatorCount {
			return canonical.NewMalformedError("amendment: operator %d, expected 1 to %d", change.Operator, operatorCount)
		}
		if !isAddressText(change.APIURL) || !isAddressText(change.PeerAddress) {
			return canonical.NewMalformedError("amendment: addresses of operator %d: %w", change.Operator, errAddressText)
		}
	}
	return cmp.Or(a.validateKeyChange(), a.validateRoster())
}

// Verify checks the amendment's form and that a quorum approved it, or for a key every operator of the key's
// roster. verifier has the roster of the round that adopts it.
func (a Amendment) Verify(verifier Verifier) error {
	if err := a.Validate(verifier.OperatorCount()); err != nil {
		return err
	}
	if a.IsRosterKey() {
		verifier = a.Roster.newVerifier()
	}
	if a.IsKeyAmendment() && len(a.Approvals) < verifier.OperatorCount() {
		return fmt.Errorf("key amendment: %w: %d, expected all %d operators",
			ErrNoQuorum, len(a.Approvals), verifier.OperatorCount())
	}
	return VerifyQuorum(verifier, a.Statement(), a.Approvals)
}

// Settings are the amendable parameters in force at one label. The slices are
// shared and must not be modified.
type Settings struct {
	Operators     []Operator // Of the label's roster.
	Issuers       []PublicKey
	OpenAdmission bool
	MinRoundSize  int
	MaxRoundSize  int
	FinalRound    uint64 // 0 while the network has no end.
	Successor     Hash
	// IsMinSizeEnforced says that a submission with this label is never decrypted in a
	// list below the minimum size, and has no receipt before a large enough list is certain.
	IsMinSizeEnforced bool
	// IsOnTimeEnforced says that a submission with this label whose receipt precedes the
	// cutoff is published in that round: the round holds back no reserve, and an ack instead
	// waits for Configuration.MinInputCount IDs. It implies IsMinSizeEnforced.
	IsOnTimeEnforced bool
	// HasKeyEpochs says that the round with this label can adopt a key amendment, and names the
	// keys in its header. It implies IsOnTimeEnforced.
	HasKeyEpochs bool

	hasOnTimeMarker, hasKeyEpochMarker bool
	rosters                            []RosterTerm
	proposal                           RosterProposal
}

// IsAfterFinalRound reports whether the network has ended before label.
func (s Settings) IsAfterFinalRound(label uint64) bool {
	return s.FinalRound != 0 && label > s.FinalRound
}

// applyAmendment returns s as changed by amendment. Revocations follow additions. s.Operators
// must be the roster of the round that adopts it.
func (s Settings) applyAmendment(amendment Amendment) Settings {
	s.Issuers = slices.Clone(s.Issuers)
	for _, issuer := range amendment.AddIssuers {
		if !slices.Contains(s.Issuers, issuer) {
			s.Issuers = append(s.Issuers, issuer)
		}
	}
	s.Issuers = slices.DeleteFunc(s.Issuers, func(issuer PublicKey) bool {
		return slices.Contains(amendment.RevokeIssuers, issuer)
	})
	s = s.moveOperators(amendment.Addresses)
	s.MinRoundSize = cmp.Or(amendment.MinRoundSize, s.MinRoundSize)
	s.MaxRoundSize = cmp.Or(amendment.MaxRoundSize, s.MaxRoundSize)
	s.FinalRound = cmp.Or(amendment.FinalRound, s.FinalRound)
	s.Successor = cmp.Or(amendment.Successor, s.Successor)
	return s.applyMarker(amendment.Marker())
}
