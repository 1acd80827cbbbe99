package protocol

import (
	"fmt"
	"slices"

	"petrel.example/petrel/internal/platform/canonical"
)

// CheckNewAmendment applies the rules of the network file to whatever amendment
// changes in s. An operator approves only an amendment that passes. What amendment
// leaves unchanged is not checked, so that it can repair one setting at a time.
func (s Settings) CheckNewAmendment(amendment Amendment) error {
	if err := amendment.Validate(len(s.Operators)); err != nil {
		return err
	}
	// The earlier input-set rules apply the lesser minimum of two labels, so any change can expose a
	// submission in a list of one. Stored rounds depend on those rules.
	if amendment.MinRoundSize != 0 && !s.IsOnTimeEnforced {
		return fmt.Errorf("%w: min_round_size can change only after the network has adopted marker %d, which the operators approve by themselves",
			ErrAmendmentInapplicable, OnTimeMarker)
	}
	for _, change := range amendment.Addresses {
		if err := ValidateAPIURL(change.APIURL); change.APIURL != "" && err != nil {
			return canonical.NewMalformedError("amendment: operator %d: %w", change.Operator, err)
		}
		if err := ValidatePeerAddress(change.PeerAddress); change.PeerAddress != "" && err != nil {
			return canonical.NewMalformedError("amendment: operator %d: %w", change.Operator, err)
		}
	}
	if amendment.IsRosterAmendment() {
		return s.checkReturningKeys(amendment.Roster)
	}
	return s.checkIssuerChanges(amendment)
}

// checkReturningKeys refuses an identity key that has left: its owner should have destroyed it.
func (s Settings) checkReturningKeys(roster *Roster) error {
	for _, operator := range roster.Operators {
		_, isMember := findOperator(s.Operators, operator.IdentityKey)
		for _, term := range s.rosters {
			if _, wasMember := term.FindOperator(operator.IdentityKey); wasMember && !isMember {
				return fmt.Errorf("%w: the identity key of %q has left the network; create a new one",
					ErrAmendmentInapplicable, operator.Name)
			}
		}
	}
	return nil
}

// checkIssuerChanges checks that a well-formed amendment adds only valid keys, and
// does not revoke the last issuer of a network that needs one.
func (s Settings) checkIssuerChanges(amendment Amendment) error {
	for _, issuer := range amendment.AddIssuers {
		if err := ValidateSigningKey(issuer); err != nil {
			return fmt.Errorf("%w: issuer %w", ErrAmendmentInapplicable, err)
		}
	}
	if len(amendment.RevokeIssuers) > 0 && !s.OpenAdmission && len(s.applyAmendment(amendment).Issuers) == 0 {
		return fmt.Errorf("%w: it revokes the last issuer of a network without open_admission; add another issuer in the same amendment", ErrAmendmentInapplicable)
	}
	return nil
}

// ListRevokedIssuers returns the keys that an adopted amendment has revoked, and no later one has added.
func (c *Configuration) ListRevokedIssuers() (revoked []PublicKey) {
	for _, adopted := range c.amendments {
		for _, issuer := range adopted.Amendment.RevokeIssuers {
			if !slices.Contains(c.LatestSettings().Issuers, issuer) && !slices.Contains(revoked, issuer) {
				revoked = append(revoked, issuer)
			}
		}
	}
	return revoked
}
