package roundrecord

import (
	"cmp"
	"fmt"
	"slices"

	"petrel.example/petrel/internal/platform/canonical"
	"petrel.example/petrel/protocol"
)

// Limits of a seal.
const (
	// MaxSealTips is the highest number of tips in a seal.
	MaxSealTips = 16384
	// MaxSealAmendments is the highest number of amendments in a seal.
	MaxSealAmendments = 16
)

// Seal lists the tips with label Round-1 or Round that one operator held when
// it closed Round, and the approved amendments that it offers for adoption.
type Seal struct {
	Round      uint64               `json:"round"`
	Tips       []Tip                `json:"tips,omitempty"` // Strictly ascending.
	Amendments []protocol.Amendment `json:"amendments,omitempty"`
	Signature  protocol.Signature   `json:"signature"`
}

// NewSeal returns a signed seal. It sorts and deduplicates a copy of tips, and
// takes the first MaxSealAmendments of amendments, which must pass Amendment.Verify.
func NewSeal(signer Signer, round uint64, tips []Tip, amendments []protocol.Amendment) Seal {
	tips = slices.Clone(tips)
	slices.SortFunc(tips, Tip.Compare)
	amendments = slices.Clone(amendments[:min(len(amendments), MaxSealAmendments)])
	seal := Seal{Round: round, Tips: slices.Compact(tips), Amendments: amendments}
	seal.Signature = signer.Sign(seal.Statement())
	return seal
}

// Statement returns what the operator signs.
func (s Seal) Statement() protocol.Statement {
	e := canonical.NewEncoder("petrel/v1/seal").AppendUint64(s.Round).AppendInt(len(s.Tips))
	for _, tip := range s.Tips {
		e = e.AppendUint64(tip.Label).Append32(tip.Hash)
	}
	e = e.AppendInt(len(s.Amendments))
	for _, amendment := range s.Amendments {
		e = e.Append32(amendment.Digest())
	}
	return protocol.Statement{Type: protocol.TypeSeal, Round: s.Round, Digest: e.Sum()}
}

// Verify checks the seal's form, its signature and its amendments' approvals.
func (s Seal) Verify(verifier protocol.Verifier) error {
	switch {
	case !protocol.IsValidRound(s.Round):
		return canonical.NewMalformedError("seal: round %d is out of range", s.Round)
	case len(s.Tips) > MaxSealTips:
		return canonical.NewMalformedError("seal: %d tips, expected at most %d", len(s.Tips), MaxSealTips)
	case len(s.Amendments) > MaxSealAmendments:
		return canonical.NewMalformedError("seal: %d amendments, expected at most %d", len(s.Amendments), MaxSealAmendments)
	}
	hasRoster := func(amendment protocol.Amendment) bool { return amendment.Roster != nil }
	if first := slices.IndexFunc(s.Amendments, hasRoster); first >= 0 && slices.ContainsFunc(s.Amendments[first+1:], hasRoster) {
		// Anybody can approve a key of a roster of its own, and each costs up to 63 signature checks.
		return canonical.NewMalformedError("seal: more than one amendment with a roster")
	}
	for i, tip := range s.Tips {
		if tip.Label == 0 || (tip.Label != s.Round && tip.Label != s.Round-1) {
			return canonical.NewMalformedError("seal: tip with label %d in round %d", tip.Label, s.Round)
		}
		if i > 0 && s.Tips[i-1].Compare(tip) >= 0 {
			return canonical.NewMalformedError("seal: tips are not strictly ascending at index %d", i)
		}
	}
	if err := verifier.Verify(s.Statement(), s.Signature); err != nil {
		return err
	}
	for i, amendment := range s.Amendments {
		if err := amendment.Verify(verifier); err != nil {
			return fmt.Errorf("amendment at index %d: %w", i, err)
		}
	}
	return nil
}

// Value is what a round's agreement decides: seals by a quorum or more.
type Value struct {
	Seals []Seal `json:"seals,omitempty"` // Strictly ascending by operator.
}

// NewValue returns the value that consists of a sorted copy of seals.
func NewValue(seals []Seal) Value {
	seals = slices.Clone(seals)
	slices.SortFunc(seals, compareSealSigners)
	return Value{seals}
}

func compareSealSigners(a, b Seal) int {
	return cmp.Compare(a.Signature.Operator, b.Signature.Operator)
}

// Digest returns the digest in proposals, votes and commits for v.
func (v Value) Digest() protocol.Hash {
	e := canonical.NewEncoder("petrel/v1/value").AppendInt(len(v.Seals))
	for _, seal := range v.Seals {
		e = e.AppendInt(seal.Signature.Operator).Append32(seal.Statement().Digest)
	}
	return e.Sum()
}

// Tips returns the sorted union of the seals' tips.
func (v Value) Tips() []Tip {
	var tips []Tip
	for _, seal := range v.Seals {
		tips = append(tips, seal.Tips...)
	}
	slices.SortFunc(tips, Tip.Compare)
	return slices.Compact(tips)
}

// Verify checks that v holds valid seals for round by a quorum of distinct operators.
func (v Value) Verify(verifier protocol.Verifier, round uint64) error {
	signatures := make([]protocol.Signature, len(v.Seals))
	for i, seal := range v.Seals {
		signatures[i] = seal.Signature
	}
	if err := protocol.CheckSigners(verifier, signatures); err != nil {
		return fmt.Errorf("seals: %w", err)
	}
	if !slices.IsSortedFunc(v.Seals, compareSealSigners) {
		return canonical.NewMalformedError("value: seals are not sorted by operator")
	}
	for _, seal := range v.Seals {
		if seal.Round != round {
			return canonical.NewMalformedError("value: seal for round %d, expected %d", seal.Round, round)
		}
		if err := seal.Verify(verifier); err != nil {
			return fmt.Errorf("seal of operator %d: %w", seal.Signature.Operator, err)
		}
	}
	return nil
}

// Decision is a value with, from one view, either commits by a quorum or early commits
// by every operator.
type Decision struct {
	Round        uint64               `json:"round"`
	View         uint64               `json:"view"`
	Value        Value                `json:"value"`
	Commits      []protocol.Signature `json:"commits,omitempty"`
	EarlyCommits []protocol.Signature `json:"early_commits,omitempty"`
}

// Statement returns what each commit signs, or each early commit if d has any.
func (d Decision) Statement() protocol.Statement { return d.Certificate().Statement }

// Certificate returns the commits or early commits without the value.
func (d Decision) Certificate() Certificate {
	if len(d.EarlyCommits) > 0 {
		return Certificate{protocol.Statement{Type: protocol.TypeEarlyCommit, Round: d.Round, Slot: d.View, Digest: d.Value.Digest()}, d.EarlyCommits}
	}
	return Certificate{protocol.Statement{Type: protocol.TypeCommit, Round: d.Round, Slot: d.View, Digest: d.Value.Digest()}, d.Commits}
}

// Verify checks the value and the commits.
func (d Decision) Verify(verifier protocol.Verifier) error {
	if d.View > protocol.MaxRound {
		return canonical.NewMalformedError("decision: view %d is out of range", d.View)
	}
	if len(d.Commits) > 0 && len(d.EarlyCommits) > 0 {
		return canonical.NewMalformedError("decision: has both commits and early_commits")
	}
	if err := d.Value.Verify(verifier, d.Round); err != nil {
		return err
	}
	if err := d.Certificate().Verify(verifier); err != nil {
		return fmt.Errorf("commits: %w", err)
	}
	return nil
}

// AdoptDecision returns the configuration after decision, which the caller has
// verified. c must include exactly the decisions of all earlier rounds.
func AdoptDecision(c *protocol.Configuration, decision Decision) *protocol.Configuration {
	var candidates []protocol.Amendment
	for _, seal := range decision.Value.Seals {
		candidates = append(candidates, seal.Amendments...)
	}
	return c.AdoptAmendments(decision.Round, candidates)
}
