package ceremony

import (
	"fmt"
	"strings"
	"time"

	"petrel.example/petrel/protocol"
)

// NewProposal numbers operators in order and returns the validated proposal.
func NewProposal(parameters protocol.Parameters, operators []protocol.Operator) (*protocol.NetworkProposal, error) {
	proposal := &protocol.NetworkProposal{Parameters: parameters}
	for offset, operator := range operators {
		operator.Index, operator.Name = offset+1, strings.TrimSpace(operator.Name)
		proposal.Operators = append(proposal.Operators, operator)
	}
	if err := proposal.Validate(); err != nil {
		return nil, err
	}
	for offset, operator := range proposal.Operators {
		for _, earlier := range proposal.Operators[:offset] {
			if field := findConflict(earlier, operator); field != "" {
				return nil, fmt.Errorf("%s and %s have the same %s", describeOperator(earlier), describeOperator(operator), field)
			}
		}
	}
	return proposal, nil
}

// NewSuccessorProposal is NewProposal for a network that opens at the cutoff of
// predecessor's finalRound. An operator may keep its identity key. It needs a new
// share key, because it destroys the old one, and new addresses, because both
// networks run during the handover.
func NewSuccessorProposal(parameters protocol.Parameters, operators []protocol.Operator, predecessor *protocol.Network, finalRound uint64, now time.Time) (*protocol.NetworkProposal, error) {
	if err := checkFinalRound(predecessor, finalRound, now); err != nil {
		return nil, err
	}
	parameters.Predecessor, parameters.GenesisTime = predecessor.ID, predecessor.Cutoff(finalRound)
	proposal, err := NewProposal(parameters, operators)
	if err != nil {
		return nil, err
	}
	for _, operator := range proposal.Operators {
		for _, previous := range predecessor.Operators {
			if field := findConflict(previous, operator); field != "" {
				return nil, fmt.Errorf("%s has the same %s as %s of the predecessor; it needs a new operator directory with new addresses",
					describeOperator(operator), field, describeOperator(previous))
			}
		}
	}
	return proposal, nil
}

// checkFinalRound checks that an amendment approved at now can still end network at finalRound.
func checkFinalRound(network *protocol.Network, finalRound uint64, now time.Time) error {
	openRound := max(network.OpenRound(now), 1)
	if earliest := openRound + protocol.AmendmentDelay; finalRound < earliest {
		return fmt.Errorf("final round %d is too early: round %d is open, so the earliest is %d", finalRound, openRound, earliest)
	}
	return nil
}

// findConflict names a field that two running operators cannot share and that is
// equal in a and b, or returns "".
func findConflict(a, b protocol.Operator) string {
	switch {
	case a.ShareKey == b.ShareKey:
		return "share_key"
	case strings.EqualFold(a.PeerAddress, b.PeerAddress):
		return "peer_address"
	case strings.EqualFold(a.APIURL, b.APIURL):
		return "api_url"
	}
	return ""
}
