package protocol_test

import (
	"errors"
	"testing"
	"time"

	"petrel.example/petrel/protocol"
)

func newMarkedConfiguration(lastMarker protocol.Marker) *protocol.Configuration {
	network := &protocol.Network{CeremonyID: protocol.NewCeremonyID(protocol.Hash{}, lastMarker)}
	network.Parameters = protocol.NewDefaultParameters()
	return protocol.NewConfiguration(network)
}

func TestMarkersAreEmptyAmendmentsWithTheHighestExpiryRounds(t *testing.T) {
	for expiryRound, expected := range map[uint64]protocol.Marker{1: 0, 1<<53 - 258: 0, 1<<53 - 257: 256, 1<<53 - 3: 2, 1<<53 - 2: 1, 1<<53 - 1: 0} {
		amendment := protocol.Amendment{Version: 1, ExpiryRound: expiryRound, Approvals: make([]protocol.Signature, 1)}
		if marker := amendment.Marker(); marker != expected {
			t.Errorf("expiry_round %d: marker %d, expected %d", expiryRound, marker, expected)
		}
		if amendment.MaxRoundSize = 5; amendment.Marker() != 0 {
			t.Errorf("expiry_round %d: an amendment that sets max_round_size is a marker", expiryRound)
		}
	}
}

func TestOnTimeRulesStartThreeLabelsAfterBothMarkers(t *testing.T) {
	for _, markers := range [][2]protocol.Marker{{1, 2}, {2, 1}} {
		configuration := adoptAmendments(adoptAmendments(newMarkedConfiguration(0), 1, markers[0].Amendment()), 5, markers[1].Amendment())
		if configuration.Settings(7).IsOnTimeEnforced || !configuration.Settings(8).IsOnTimeEnforced {
			t.Errorf("markers %v in rounds 1 and 5: the rules do not start at label 8", markers)
		}
	}
}

func TestCeremonyIDSelectsTheRulesOfLabelOne(t *testing.T) {
	for prefix, expected := range map[string][2]bool{
		"petrel/1": {}, "petrel/2": {true, false}, "petrel/2/markes\x02": {true, false}, "petrel/2/marker\x00": {true, false}, "petrel/2/marker\x02": {true, true},
	} {
		network := &protocol.Network{}
		copy(network.CeremonyID[:], prefix)
		if settings := protocol.NewConfiguration(network).Settings(1); [2]bool{settings.IsMinSizeEnforced, settings.IsOnTimeEnforced} != expected {
			t.Errorf("prefix %q: settings %+v, expected %v", prefix, settings, expected)
		}
	}
}

func TestOnlyAdoptedUnknownMarkersAreReported(t *testing.T) {
	configuration := adoptAmendments(newMarkedConfiguration(protocol.OnTimeMarker), 5, protocol.Marker(4).Amendment())
	if err := configuration.CheckMarkers(4); err != nil {
		t.Errorf("round 4: %v", err)
	}
	for _, err := range []error{configuration.CheckMarkers(5), configuration.CheckMarkers(9), newMarkedConfiguration(4).CheckMarkers(0)} {
		if !errors.Is(err, protocol.ErrUnknownMarker) {
			t.Errorf("error %v, expected ErrUnknownMarker", err)
		}
	}
}

func TestMinInputCountIsTheGreaterMinimumOfBothLabels(t *testing.T) {
	configuration := adoptAmendments(newMarkedConfiguration(protocol.OnTimeMarker), 1, protocol.Amendment{Version: 1, ExpiryRound: 9, MinRoundSize: 1})
	configuration = adoptAmendments(configuration, 3, protocol.Amendment{Version: 1, ExpiryRound: 9, MinRoundSize: 7})
	for round, expected := range []int{100, 100, 100, 100, 100, 1, 7, 7} {
		if count := configuration.MinInputCount(uint64(round)); count != expected {
			t.Errorf("round %d: minimum %d, expected %d", round, count, expected)
		}
	}
}

func TestBatchTimeoutIsAtMostAQuarterRound(t *testing.T) {
	for roundDuration, expected := range map[time.Duration]time.Duration{10 * time.Minute: time.Minute, 2 * time.Second: 500 * time.Millisecond} {
		if timeout := (&protocol.Parameters{RoundDuration: roundDuration}).BatchTimeout(); timeout != expected {
			t.Errorf("round_duration %v: batch timeout %v, expected %v", roundDuration, timeout, expected)
		}
	}
}
