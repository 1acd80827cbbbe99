package ceremony

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"
	"unicode"

	"golang.org/x/text/unicode/rangetable"

	"petrel.example/petrel/protocol"
)

// defaultAmendmentLifetime is how long the operators have to approve an amendment.
const defaultAmendmentLifetime = 7 * 24 * time.Hour

// DraftAmendment completes changes to an amendment of network that can still be
// adopted after now. If successor is not nil, the amendment ends network at the
// successor's genesis time and names it.
func DraftAmendment(network *protocol.Network, changes protocol.Amendment, successor *protocol.Network, now time.Time) (protocol.Amendment, error) {
	amendment := changes
	amendment.Version = protocol.FormatVersion
	if successor != nil {
		amendment.Successor, amendment.FinalRound = successor.ID, max(network.OpenRound(successor.GenesisTime), 2)-1
		if err := CheckSuccessor(network, amendment, successor); err != nil {
			return amendment, err
		}
		if changes.FinalRound != 0 && changes.FinalRound != amendment.FinalRound {
			return amendment, fmt.Errorf("final round %d, but the successor opens at the cutoff of round %d", changes.FinalRound, amendment.FinalRound)
		}
	}
	if amendment.ExpiryRound == 0 {
		amendment.ExpiryRound = max(network.OpenRound(now.Add(defaultAmendmentLifetime)), 1)
	}
	if amendment.FinalRound != 0 {
		if err := checkFinalRound(network, amendment.FinalRound, now); err != nil {
			return amendment, err
		}
		amendment.ExpiryRound = min(amendment.ExpiryRound, amendment.FinalRound-protocol.AmendmentDelay)
	}
	if openRound := network.OpenRound(now); amendment.ExpiryRound < openRound {
		return amendment, fmt.Errorf("expiry round %d has closed: round %d is open", amendment.ExpiryRound, openRound)
	}
	if amendment.Marker() != 0 {
		return amendment, checkMarker(amendment)
	}
	if amendment.Digest() == (protocol.Amendment{Version: amendment.Version, ExpiryRound: amendment.ExpiryRound}).Digest() {
		return amendment, errors.New("the amendment changes nothing")
	}
	if err := amendment.Validate(network.OperatorCount()); err != nil {
		return amendment, err
	}
	if amendment.MaxRoundSize != 0 && amendment.MinRoundSize > amendment.MaxRoundSize {
		return amendment, fmt.Errorf("min_round_size %d exceeds max_round_size %d", amendment.MinRoundSize, amendment.MaxRoundSize)
	}
	// An earlier amendment may have moved the other operator of a conflict.
	if err := checkAddressChanges(network.Operators, amendment.Addresses); !errors.Is(err, errConflict) {
		return amendment, err
	}
	return amendment, nil
}

// CheckAmendedSettings applies every check of a proposal to what amendment changes in settings.
func CheckAmendedSettings(settings protocol.Settings, amendment protocol.Amendment) error {
	if err := cmp.Or(checkMarker(amendment), settings.CheckNewAmendment(amendment)); err != nil {
		return err
	}
	if amendment.Roster != nil {
		return cmp.Or(checkNewNames(settings.Operators, amendment.Roster),
			CheckRoster(amendment.Roster.InheritAddresses(settings.Operators)))
	}
	return checkAddressChanges(settings.Operators, amendment.Addresses)
}

// nameUnicodeVersion is known to every Go release and JavaScript engine that can run a client.
const nameUnicodeVersion = "10.0.0"

// checkNewNames refuses a name that is not among those of present, if it has a recent character. Each reader checks
// names by its own Unicode tables, so one with older tables would refuse the roster, and all rounds after it.
func checkNewNames(present []protocol.Operator, roster *protocol.Roster) error {
	for _, operator := range roster.Operators {
		isNew := !slices.ContainsFunc(present, func(other protocol.Operator) bool { return other.Name == operator.Name })
		for _, character := range operator.Name {
			if isNew && !unicode.Is(rangetable.Assigned(nameUnicodeVersion), character) {
				return fmt.Errorf("name %q has the character %U, expected only characters of Unicode %s",
					operator.Name, character, nameUnicodeVersion)
			}
		}
	}
	return nil
}

// CheckPendingAddresses refuses an address of amendment that a pending one with quorum approvals gives to another operator.
func CheckPendingAddresses(settings protocol.Settings, amendment protocol.Amendment, pending []protocol.Amendment, quorum int) error {
	for _, other := range pending {
		if len(amendment.Addresses) == 0 || len(other.Approvals) < quorum {
			continue
		}
		if err := checkAddressChanges(settings.Operators, slices.Concat(other.Addresses, amendment.Addresses)); err != nil {
			return fmt.Errorf("together with another amendment that has a quorum: %w", err)
		}
	}
	return nil
}

// checkMarker refuses a marker whose adoption would stop this release.
func checkMarker(amendment protocol.Amendment) error {
	if marker := amendment.Marker(); marker > protocol.LastKnownMarker {
		return fmt.Errorf("the amendment is marker %d: %w", marker, protocol.ErrUnknownMarker)
	}
	return nil
}

// CheckSuccessor returns nil if amendment ends network at the time when successor opens, and names it.
func CheckSuccessor(network *protocol.Network, amendment protocol.Amendment, successor *protocol.Network) error {
	switch {
	case successor.ID != amendment.Successor:
		return fmt.Errorf("successor has network ID %s, but the amendment names %s", successor.ID, amendment.Successor)
	case successor.Predecessor != network.ID:
		return fmt.Errorf("successor has predecessor %s, expected %s", successor.Predecessor, network.ID)
	case !network.Cutoff(amendment.FinalRound).Equal(successor.GenesisTime):
		return fmt.Errorf("successor's genesis_time %s is not the cutoff of round %d", successor.GenesisTime.Format(time.RFC3339Nano), amendment.FinalRound)
	}
	return nil
}
