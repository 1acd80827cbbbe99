package main

import (
	"fmt"
	"strings"

	"petrel.example/petrel/protocol"
)

// describeChanges returns an indented line for each change in a valid amendment. rosters are the known ones.
func describeChanges(amendment protocol.Amendment, rosters ...protocol.RosterTerm) string {
	if amendment.IsRosterAmendment() {
		return describeRoster(amendment.Roster, rosters)
	} else if amendment.IsRosterKey() {
		return fmt.Sprintf("  hand over to roster %.16s and its key %.16s from round %d\n",
			amendment.Key.Roster.String(), amendment.Key.ID.String(), amendment.ExpiryRound+protocol.KeyDelay)
	}
	var text strings.Builder
	addLine := func(isSet bool, format string, arguments ...any) {
		if isSet {
			fmt.Fprintf(&text, "  "+format+"\n", arguments...)
		}
	}
	marker := amendment.Marker()
	addLine(marker == protocol.MinSizeMarker, "never decrypt fewer than min_round_size inputs")
	addLine(marker == protocol.OnTimeMarker, "publish every on-time submission in its own round")
	addLine(marker == protocol.KeyEpochMarker, "rotate the encryption key, which wallets of 0.4.0 and earlier cannot follow")
	addLine(amendment.IsKeyAmendment(), "replace key %s by key %s", amendment.Key.Parent, amendment.Key.ID)
	addLine(marker > protocol.LastKnownMarker, "start the rules of marker %d, which this release does not know", marker)
	for _, issuer := range amendment.AddIssuers {
		addLine(true, "add issuer %s", issuer)
	}
	for _, issuer := range amendment.RevokeIssuers {
		addLine(true, "revoke issuer %s", issuer)
	}
	for _, change := range amendment.Addresses {
		addLine(change.APIURL != "", "set api_url of operator %d to %s", change.Operator, change.APIURL)
		addLine(change.PeerAddress != "", "set peer_address of operator %d to %s", change.Operator, change.PeerAddress)
	}
	addLine(amendment.MinRoundSize != 0, "set min_round_size to %d", amendment.MinRoundSize)
	addLine(amendment.MaxRoundSize != 0, "set max_round_size to %d", amendment.MaxRoundSize)
	addLine(amendment.FinalRound != 0, "end the network with round %d and destroy share.key", amendment.FinalRound)
	addLine(!amendment.Successor.IsZero(), "continue in network %s", amendment.Successor)
	return text.String()
}

func describeAdoptedRound(network *protocol.Network, adopted protocol.AdoptedAmendment) string {
	round, firstLabel := adopted.Round, adopted.Round+protocol.AmendmentDelay
	if adopted.Amendment.IsRosterAmendment() {
		return fmt.Sprintf("adopted in round %d as a proposal, which takes a handover to the new roster's key by round %d",
			round, adopted.Amendment.ExpiryRound)
	} else if adopted.Amendment.IsRosterKey() {
		firstLabel = adopted.Amendment.ExpiryRound + protocol.KeyDelay
	}
	return fmt.Sprintf("adopted in round %d, in force from round %d (%s)", round, firstLabel, formatClockTime(network.Cutoff(firstLabel-1)))
}
