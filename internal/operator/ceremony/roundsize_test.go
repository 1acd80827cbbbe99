package ceremony

import (
	"testing"

	"petrel.example/petrel/internal/machine/machinetest"
	"petrel.example/petrel/protocol"
)

func TestNewMaxRoundSizeMustMeetTheDeadline(t *testing.T) {
	network := machinetest.NewNetwork(9)
	network.MaxRoundSize = protocol.MaxRoundSizeLimit
	settings := protocol.NewConfiguration(network).LatestSettings()
	for maxRoundSize, isAccepted := range map[int]bool{2_000_000: true, 2_000_001: false} {
		parameters := protocol.NewDefaultParameters()
		parameters.MaxRoundSize = maxRoundSize
		amendment, draftErr := DraftAmendment(network, protocol.Amendment{MaxRoundSize: maxRoundSize}, nil, network.GenesisTime)
		for name, err := range map[string]error{"proposal": CheckTiming(parameters), "draft": draftErr, "approval": CheckAmendedSettings(settings, amendment)} {
			if (err == nil) != isAccepted {
				t.Errorf("%s with max_round_size %d: %v", name, maxRoundSize, err)
			}
		}
	}
	if err := CheckAmendedSettings(settings, protocol.Amendment{Version: protocol.FormatVersion, ExpiryRound: 9, MinRoundSize: 7}); err != nil {
		t.Errorf("an existing max_round_size blocks another amendment: %v", err)
	}
}
