package ceremony

import (
	"slices"
	"strings"
	"testing"

	"petrel.example/petrel/protocol"
)

func TestProposalRefusesRepeatedRosterFields(t *testing.T) {
	roster := newSimulation(t, 3).participants[0].proposal.Operators
	for field, repeat := range map[string]func(*protocol.Operator){
		"identity_key": func(o *protocol.Operator) { o.IdentityKey = roster[0].IdentityKey },
		"share_key":    func(o *protocol.Operator) { o.ShareKey = roster[0].ShareKey },
		"name":         func(o *protocol.Operator) { o.Name = " " + roster[0].Name },
		"peer_address": func(o *protocol.Operator) { o.PeerAddress = strings.ToUpper(roster[0].PeerAddress) },
		"api_url":      func(o *protocol.Operator) { o.APIURL = roster[0].APIURL },
	} {
		operators := slices.Clone(roster)
		repeat(&operators[2])
		_, err := NewProposal(newTestParameters(), operators)
		expectErrorText(t, err, "have the same "+field)
	}
}

func TestProposalRefusesZeroAndRepeatedIndexes(t *testing.T) {
	text := string(newSimulation(t, 3).participants[0].proposal.Encode())
	for _, index := range []string{"0", "1"} {
		_, err := protocol.ParseNetworkProposal([]byte(strings.Replace(text, `"index": 2`, `"index": `+index, 1)))
		expectErrorText(t, err, "entry 2 has index "+index)
	}
}

func TestSuccessorProposal(t *testing.T) {
	predecessor := &protocol.Network{NetworkProposal: *newSimulation(t, 3).participants[0].proposal, ID: protocol.Hash{7}}
	roster := newSimulation(t, 6).participants[0].proposal.Operators[3:]
	roster[0].IdentityKey = predecessor.Operators[0].IdentityKey
	proposal, err := NewSuccessorProposal(newTestParameters(), roster, predecessor, 4, testTime)
	if err != nil {
		t.Fatal(err)
	}
	if proposal.Predecessor != predecessor.ID || !proposal.GenesisTime.Equal(predecessor.Cutoff(4)) {
		t.Errorf("predecessor %s and genesis time %v", proposal.Predecessor, proposal.GenesisTime)
	}
	_, err = NewSuccessorProposal(newTestParameters(), roster, predecessor, 3, testTime)
	expectErrorText(t, err, "final round 3 is too early: round 1 is open, so the earliest is 4")
	roster[0].ShareKey = predecessor.Operators[0].ShareKey
	_, err = NewSuccessorProposal(newTestParameters(), roster, predecessor, 4, testTime)
	expectErrorText(t, err, "same share_key as operator 1 (mix1) of the predecessor")
}

func expectErrorText(t *testing.T, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Errorf("error %v, expected %q", err, expected)
	}
}
