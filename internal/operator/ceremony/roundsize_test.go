package ceremony

import (
	"testing"

	"petrel.example/petrel/internal/machine/machinetest"
	"petrel.example/petrel/protocol"
)

func TestMaxRoundSizeMayReachTheLimitOfTheFormat(t *testing.T) {
	network := machinetest.NewNetwork(9)
	settings := protocol.NewConfiguration(network).LatestSettings()
	for _, maxRoundSize := range []int{6_000_000, protocol.MaxRoundSizeLimit} {
		parameters := protocol.NewDefaultParameters()
		parameters.MaxRoundSize = maxRoundSize
		amendment, draftErr := DraftAmendment(network, protocol.Amendment{MaxRoundSize: maxRoundSize}, nil, network.GenesisTime)
		for name, err := range map[string]error{"proposal": CheckTiming(parameters), "draft": draftErr, "approval": CheckAmendedSettings(settings, amendment)} {
			if err != nil {
				t.Errorf("%s with max_round_size %d: %v", name, maxRoundSize, err)
			}
		}
	}
	if _, err := DraftAmendment(network, protocol.Amendment{MaxRoundSize: protocol.MaxRoundSizeLimit + 1}, nil, network.GenesisTime); err == nil {
		t.Error("a draft exceeds the limit of the format")
	}
}
