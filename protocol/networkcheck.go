package protocol

import (
	"errors"
	"fmt"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"filippo.io/edwards25519"

	"petrel.example/petrel/internal/platform/canonical"
)

// ErrNetworkIDMismatch marks a network file whose content does not hash to its network ID.
var ErrNetworkIDMismatch = errors.New("network file does not match its network_id")

const (
	minRoundDuration      = 100 * time.Millisecond
	maxDuration           = 30 * 24 * time.Hour
	maxKeyEpochDuration   = 366 * 24 * time.Hour
	maxNameSize           = 64
	maxEncryptedShareSize = 1024
)

// Validate checks the name, the addresses and the identity key.
func (o Operator) Validate() error {
	isUnprintable := func(r rune) bool { return !unicode.IsPrint(r) || r == utf8.RuneError }
	if o.Name == "" || len(o.Name) > maxNameSize || strings.ContainsFunc(o.Name, isUnprintable) {
		return fmt.Errorf("name %.80q: expected 1 to %d bytes of printable text", o.Name, maxNameSize)
	}
	if err := ValidateSigningKey(o.IdentityKey); err != nil {
		return fmt.Errorf("identity_key: %w", err)
	}
	if err := ValidateAPIURL(o.APIURL); err != nil {
		return err
	}
	return ValidatePeerAddress(o.PeerAddress)
}

// ValidateSigningKey checks that key is an Ed25519 point and not of small order.
// Under ZIP-215, anyone can sign for a key of small order.
func ValidateSigningKey(key PublicKey) error {
	point, err := new(edwards25519.Point).SetBytes(key[:])
	if err != nil {
		return fmt.Errorf("%s is not an Ed25519 public key", key)
	}
	if point.MultByCofactor(point).Equal(edwards25519.NewIdentityPoint()) == 1 {
		return fmt.Errorf("%s is not an Ed25519 public key: it has small order, so anyone could sign for it", key)
	}
	return nil
}

// Validate checks the ranges of the parameters, and the issuer keys.
func (p *Parameters) Validate() error {
	for _, limit := range []struct {
		name           string
		value, minimum time.Duration
	}{
		{"round_duration", p.RoundDuration, minRoundDuration},
		{"max_message_delay", p.MaxMessageDelay, time.Millisecond},
		{"release_delay", p.ReleaseDelay, time.Millisecond},
	} {
		if limit.value < limit.minimum || limit.value > maxDuration || limit.value%time.Millisecond != 0 {
			return canonical.NewMalformedError("parameters: %s %v, expected whole milliseconds from %v to %v", limit.name, limit.value, limit.minimum, maxDuration)
		}
	}
	switch year := p.GenesisTime.UTC().Year(); {
	case year < 1970 || year > 9999:
		return canonical.NewMalformedError("parameters: genesis_time in year %d, expected 1970 to 9999", year)
	case p.MinRoundSize < 1 || p.MinRoundSize > p.MaxRoundSize || p.MaxRoundSize > MaxRoundSizeLimit:
		return canonical.NewMalformedError("parameters: min_round_size %d and max_round_size %d, expected 1 <= min_round_size <= max_round_size <= %d",
			p.MinRoundSize, p.MaxRoundSize, MaxRoundSizeLimit)
	case len(p.Issuers) == 0 && !p.OpenAdmission:
		return canonical.NewMalformedError("parameters: a network without issuers requires open_admission")
	case len(p.Issuers) > MaxIssuerCount:
		return canonical.NewMalformedError("parameters: %d issuers, expected at most %d", len(p.Issuers), MaxIssuerCount)
	}
	for _, issuer := range p.Issuers {
		if err := ValidateSigningKey(issuer); err != nil {
			return canonical.NewMalformedError("parameters: issuer %w", err)
		}
	}
	return p.validateKeyEpochDuration()
}

// Validate checks the parameters and the roster.
func (p *NetworkProposal) Validate() error {
	if err := p.Parameters.Validate(); err != nil {
		return err
	}
	return validateOperators(p.Operators, p.Quorum())
}

func validateOperators(operators []Operator, threshold int) error {
	if len(operators) < MinOperatorCount || len(operators) > MaxOperatorCount {
		return canonical.NewMalformedError("roster: %d operators, expected %d to %d", len(operators), MinOperatorCount, MaxOperatorCount)
	}
	if err := ValidateThreshold(threshold, len(operators)); err != nil {
		return err
	}
	for i, operator := range operators {
		if operator.Index != i+1 {
			return canonical.NewMalformedError("roster: entry %d has index %d", i+1, operator.Index)
		}
		if err := operator.Validate(); err != nil {
			return canonical.NewMalformedError("roster: operator %d: %w", i+1, err)
		}
		for _, earlier := range operators[:i] {
			if field := findSharedField(earlier, operator); field != "" {
				return canonical.NewMalformedError("roster: operators %d and %d have the same %s", earlier.Index, operator.Index, field)
			}
		}
	}
	return nil
}

// findSharedField names a field that must differ between a and b and does not, or returns "".
func findSharedField(a, b Operator) string {
	switch {
	case a.IdentityKey == b.IdentityKey:
		return "identity_key"
	case a.ShareKey == b.ShareKey:
		return "share_key"
	case a.Name == b.Name:
		return "name"
	}
	return ""
}

func (n *Network) validateDealings() error {
	if len(n.Dealings) != len(n.Operators) {
		return canonical.NewMalformedError("network file: %d dealings, expected %d", len(n.Dealings), len(n.Operators))
	}
	for i, dealing := range n.Dealings {
		if len(dealing.Commitments) != KeyCount || len(dealing.EncryptedShares) != len(n.Operators) {
			return canonical.NewMalformedError("dealing of operator %d: %d polynomials and %d encrypted shares, expected %d and %d",
				i+1, len(dealing.Commitments), len(dealing.EncryptedShares), KeyCount, len(n.Operators))
		}
		for _, commitments := range dealing.Commitments {
			if len(commitments) != n.Quorum() {
				return canonical.NewMalformedError("dealing of operator %d: %d commitments to a polynomial, expected %d", i+1, len(commitments), n.Quorum())
			}
		}
		for _, share := range dealing.EncryptedShares {
			if len(share) > maxEncryptedShareSize {
				return canonical.NewMalformedError("dealing of operator %d: encrypted share of %d bytes", i+1, len(share))
			}
		}
	}
	return nil
}

// VerifyFile checks the whole network file: its form, its keys, its ID and the
// signatures of all operators. It cannot tell whether the roster is the expected
// one: users compare the network ID out of band.
func (n *Network) VerifyFile() error {
	n = n.GetFile()
	if err := n.Validate(); err != nil {
		return err
	}
	if _, err := n.deriveCommittee(); err != nil {
		return err
	}
	if n.ComputeID() != n.ID {
		return ErrNetworkIDMismatch
	}
	if n.KeyEpochDuration != 0 && n.getGenesisMarker() < KeyEpochMarker {
		return canonical.NewMalformedError("network file: key_epoch_duration requires marker %d", KeyEpochMarker)
	}
	if len(n.Signatures) < len(n.Operators) {
		return fmt.Errorf("network file: %w: %d, expected all %d operators", ErrNoQuorum, len(n.Signatures), len(n.Operators))
	}
	if err := VerifyQuorum(n, n.Statement(), n.Signatures); err != nil {
		return fmt.Errorf("network file: %w", err)
	}
	return nil
}
