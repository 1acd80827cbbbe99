package ceremony

import (
	"strings"
	"testing"

	"petrel.example/petrel/internal/testing/testnet"
	"petrel.example/petrel/protocol"
)

// Go 1.26 has the tables of Unicode 15, and Go 1.27 those of Unicode 17.
func TestNewNameInARosterHasNoRecentCharacter(t *testing.T) {
	const recentName = "mix \U0001FAE8" // Since Unicode 15.
	network := testnet.NewRotating(3, func(proposal *protocol.NetworkProposal) { proposal.Operators[0].Name = recentName })
	for name, expectsRefusal := range map[string]bool{"Zürich 東京": false, recentName + "2": true} {
		plan := network.PlanRosterChange([]int{1, 2, testnet.NewOperator}, 2, 2,
			func(roster *protocol.Roster) { roster.Operators[2].Name = name })
		err := CheckAmendedSettings(protocol.NewConfiguration(network.Network).LatestSettings(), plan.Proposal)
		if (err != nil) != expectsRefusal || err != nil && !strings.Contains(err.Error(), "U+1FAE8") {
			t.Errorf("name %q has the error %v, expected a refusal: %t", name, err, expectsRefusal)
		}
	}
}
