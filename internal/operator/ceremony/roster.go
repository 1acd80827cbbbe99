package ceremony

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"petrel.example/petrel/internal/operator/operatordir"
	"petrel.example/petrel/protocol"
)

// CheckRoster refuses a valid roster whose addresses cannot work.
func CheckRoster(roster []protocol.Operator) error {
	for _, operator := range roster {
		if err := checkRosterEntry(operator, roster); err != nil {
			return err
		}
	}
	return nil
}

// checkAddressChanges is CheckRoster for the operators that the valid changes move.
func checkAddressChanges(roster []protocol.Operator, changes []protocol.AddressChange) error {
	roster = slices.Clone(roster)
	for _, change := range changes {
		moved := &roster[change.Operator-1]
		moved.APIURL, moved.PeerAddress = cmp.Or(change.APIURL, moved.APIURL), cmp.Or(change.PeerAddress, moved.PeerAddress)
	}
	for _, change := range changes {
		if err := checkRosterEntry(roster[change.Operator-1], roster); err != nil {
			return err
		}
	}
	return nil
}

// errConflict means that two operators have a key or an address in common.
var errConflict = errors.New("roster conflict")

func checkRosterEntry(operator protocol.Operator, roster []protocol.Operator) error {
	if err := operatordir.CheckAddresses(operator); err != nil {
		return fmt.Errorf("%s: %w", describeOperator(operator), err)
	}
	for _, other := range roster {
		if field := findConflict(operator, other); other.Index != operator.Index && field != "" {
			return fmt.Errorf("%w: %s and %s have the same %s", errConflict, describeOperator(operator), describeOperator(other), field)
		}
	}
	return nil
}

// findConflict names a field that two running operators cannot share and that is
// equal in a and b, or returns "".
func findConflict(a, b protocol.Operator) string {
	apiA, pathA := operatordir.ParseAPIURL(a.APIURL)
	apiB, pathB := operatordir.ParseAPIURL(b.APIURL)
	peerA, peerB := operatordir.ParseEndpoint(a.PeerAddress), operatordir.ParseEndpoint(b.PeerAddress)
	switch {
	case a.ShareKey == b.ShareKey:
		return "share_key"
	case peerA == peerB:
		return "peer_address"
	case apiA == apiB && pathA == pathB:
		return "api_url"
	case apiA == peerB || apiB == peerA:
		return "host and port, as api_url and as peer_address"
	}
	return ""
}
