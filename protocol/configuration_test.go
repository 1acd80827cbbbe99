package protocol_test

import (
	"errors"
	"reflect"
	"slices"
	"testing"

	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/internal/testing/testnet"
	"petrel.example/petrel/protocol"
)

// adoptAmendments returns configuration after a decision of round that carries amendments.
func adoptAmendments(configuration *protocol.Configuration, round uint64, amendments ...protocol.Amendment) *protocol.Configuration {
	return configuration.AdoptAmendments(round, amendments)
}

func TestAmendmentAppliesThreeLabelsLater(t *testing.T) {
	network := testnet.NewWithMarker(protocol.MinSizeMarker, 3)
	genesis := protocol.NewConfiguration(network.Network)
	issuer, _ := testnet.GenerateSigningKey()
	amended := adoptAmendments(genesis, 5, network.ApproveAmendment(protocol.Amendment{
		AddIssuers: []protocol.PublicKey{issuer}, RevokeIssuers: network.Issuers, MaxRoundSize: 7, FinalRound: 8, Successor: protocol.Hash{1},
		Addresses: []protocol.AddressChange{{Operator: 2, PeerAddress: "moved.invalid:1"}},
	}))
	moved := *network.Network
	moved.Operators = slices.Clone(network.Operators)
	moved.Operators[1].PeerAddress = "moved.invalid:1"
	expected := protocol.NewConfiguration(&moved).Settings(8)
	expected.Issuers, expected.MinRoundSize, expected.MaxRoundSize = []protocol.PublicKey{issuer}, 1, 7
	expected.FinalRound, expected.Successor, expected.IsMinSizeEnforced = 8, protocol.Hash{1}, true
	expected.OpenAdmission, expected.IsOnTimeEnforced, expected.HasKeyEpochs = false, false, false
	if !reflect.DeepEqual(amended.Settings(8), expected) {
		t.Errorf("settings at label 8 are %+v, expected %+v", amended.Settings(8), expected)
	}
	if !reflect.DeepEqual(amended.Settings(7), genesis.Settings(8)) || network.Operators[1] == expected.Operators[1] {
		t.Error("the amendment changed earlier settings")
	}
	if amended.Hash(4) != genesis.Hash(4) || amended.Hash(5) == genesis.Hash(5) {
		t.Error("the configuration hash must change in round 5 exactly")
	}
}

func TestRefusedAmendmentsAreSkipped(t *testing.T) {
	network := testnet.New(3)
	issuer, _ := testnet.GenerateSigningKey()
	addition := protocol.Amendment{AddIssuers: []protocol.PublicKey{issuer}}
	configuration := adoptAmendments(protocol.NewConfiguration(network.Network), 1, network.ApproveAmendment(addition))
	configuration = adoptAmendments(configuration, 2, network.ApproveAmendment(protocol.Amendment{RevokeIssuers: addition.AddIssuers}))
	closing := adoptAmendments(configuration, 3, network.ApproveAmendment(protocol.Amendment{FinalRound: 50}))
	for _, testCase := range []struct {
		name          string
		configuration *protocol.Configuration
		amendment     protocol.Amendment
		expected      error
	}{
		{"replay after a revocation", configuration, addition, protocol.ErrAmendmentAdopted},
		{"expired", configuration, protocol.Amendment{ExpiryRound: 9, MinRoundSize: 2}, protocol.ErrAmendmentExpired},
		{"final round too early", configuration, protocol.Amendment{FinalRound: 12}, protocol.ErrAmendmentInapplicable},
		{"second final round", closing, protocol.Amendment{FinalRound: 60}, protocol.ErrAmendmentInapplicable},
		{"minimum above maximum", configuration, protocol.Amendment{MinRoundSize: 200_001}, protocol.ErrAmendmentInapplicable},
		{"address of an outsider", configuration, protocol.Amendment{Addresses: []protocol.AddressChange{{Operator: 4}}}, protocol.ErrMalformed},
		{"markup in an address", configuration, protocol.Amendment{Addresses: []protocol.AddressChange{{Operator: 1, APIURL: "http://<b>"}}}, protocol.ErrMalformed},
		{"successor without final round", configuration, protocol.Amendment{Successor: protocol.Hash{1}}, protocol.ErrMalformed},
	} {
		amendment := network.ApproveAmendment(testCase.amendment)
		if err := testCase.configuration.CheckAmendment(10, amendment); !errors.Is(err, testCase.expected) {
			t.Errorf("%s: error %v, expected %v", testCase.name, err, testCase.expected)
		}
		if adoptAmendments(testCase.configuration, 10, amendment) != testCase.configuration {
			t.Errorf("%s: the amendment was adopted", testCase.name)
		}
	}
}

func TestAdoptionIgnoresSealOrderAndLeavesItsReceiverUnchanged(t *testing.T) {
	network := testnet.New(3)
	var amendments []protocol.Amendment
	for size := 1; size <= 5; size++ {
		amendments = append(amendments, network.ApproveAmendment(protocol.Amendment{MinRoundSize: size}))
	}
	genesis := protocol.NewConfiguration(network.Network)
	parent := adoptAmendments(genesis, 1, amendments[0], amendments[1], amendments[2])
	if parent.Hash(1) != adoptAmendments(genesis, 1, amendments[2], amendments[0], amendments[1], amendments[2]).Hash(1) {
		t.Error("the configuration depends on the order of the amendments")
	}
	left, right := adoptAmendments(parent, 2, amendments[3]), adoptAmendments(parent, 2, amendments[4])
	if left.LatestSettings().MinRoundSize != 4 || right.LatestSettings().MinRoundSize != 5 || len(parent.Amendments(2)) != 3 {
		t.Error("configurations with one parent share state")
	}
}

func TestVerifyConfigurationDetectsChangedList(t *testing.T) {
	network := testnet.New(3)
	configuration := protocol.NewConfiguration(network.Network)
	for round := uint64(2); round <= 6; round += 2 {
		configuration = adoptAmendments(configuration, round, network.ApproveAmendment(protocol.Amendment{MinRoundSize: int(round)}))
	}
	header, all := roundrecord.NewHeader(configuration, 5, protocol.Hash{}, 0, protocol.Hash{}, protocol.Hash{}), configuration.Amendments(protocol.MaxRound)
	if verified, err := protocol.VerifyConfiguration(network.Network, all, header); err != nil || verified.LatestSettings().MinRoundSize != 4 {
		t.Fatalf("the full list must yield the configuration of round 5 (error %v)", err)
	}
	for name, amendments := range map[string][]protocol.AdoptedAmendment{
		"omitted":   all[:1],
		"reordered": {all[1], all[0]},
		"backdated": {all[0], {Round: 3, Amendment: all[1].Amendment}},
	} {
		if _, err := protocol.VerifyConfiguration(network.Network, amendments, header); !errors.Is(err, protocol.ErrConfigurationMismatch) {
			t.Errorf("%s: error %v, expected ErrConfigurationMismatch", name, err)
		}
	}
}
