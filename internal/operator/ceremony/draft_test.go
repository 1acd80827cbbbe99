package ceremony

import (
	"cmp"
	"encoding/json"
	"errors"
	"testing"

	"petrel.example/petrel/internal/testing/testnet"
	"petrel.example/petrel/protocol"
)

var testDraft = Draft{Version: 1, NetworkID: protocol.Hash{1}, Amendment: protocol.Amendment{
	Version: 1, ExpiryRound: 5, FinalRound: 9, Addresses: []protocol.AddressChange{{Operator: 2, APIURL: "https://a.example"}},
}}

func TestDraftNamesItsNetwork(t *testing.T) {
	otherNetwork, otherAmendment, unnamed := testDraft, testDraft, testDraft
	otherNetwork.NetworkID, otherAmendment.Amendment.FinalRound, unnamed.NetworkID = protocol.Hash{2}, 10, protocol.Hash{}
	if testDraft.Digest() == otherNetwork.Digest() || testDraft.Digest() == otherAmendment.Digest() {
		t.Error("the digest does not cover both the network ID and the amendment")
	}
	if err := otherNetwork.CheckNetwork(&protocol.Network{ID: testDraft.NetworkID}); !errors.Is(err, protocol.ErrWrongNetwork) {
		t.Errorf("error %v, expected ErrWrongNetwork", err)
	}
	for _, document := range []any{unnamed, testDraft.Amendment} {
		text, _ := json.Marshal(document)
		draft, err := ParseDraft(text)
		if err = cmp.Or(err, draft.CheckNetwork(&protocol.Network{ID: testDraft.NetworkID})); !errors.Is(err, ErrNoNetworkID) {
			t.Errorf("%s: error %v, expected ErrNoNetworkID", text, err)
		}
	}
}

func TestAddressDraftNamesItsRoster(t *testing.T) {
	first := testnet.NewRotating(3).Network
	second := first.WithRoster(&protocol.Roster{Parent: first.ID, Threshold: 2, Operators: first.Operators}, 20)
	earlier, later := NewDraft(first, testDraft.Amendment), NewDraft(second, testDraft.Amendment)
	if err := cmp.Or(earlier.CheckNetwork(first), later.CheckNetwork(second)); err != nil || earlier.Digest() == later.Digest() {
		t.Errorf("error %v, expected two valid drafts with different digests", err)
	}
	if earlier.CheckNetwork(second) == nil || later.CheckNetwork(first) == nil {
		t.Error("a draft with addresses is valid in another roster")
	}
	if err := NewDraft(first, protocol.Amendment{Version: 1, ExpiryRound: 5, FinalRound: 9}).CheckNetwork(second); err != nil {
		t.Errorf("a draft without addresses: %v", err)
	}
}

func FuzzParseDraft(f *testing.F) {
	valid, _ := json.Marshal(testDraft)
	f.Add(valid)
	f.Add([]byte(`{"version":1,"expiry_round":1e3}`))
	f.Fuzz(func(t *testing.T, text []byte) {
		if draft, err := ParseDraft(text); err == nil {
			encoded, _ := json.Marshal(draft)
			if reparsed, err := ParseDraft(encoded); err != nil || reparsed.Digest() != draft.Digest() {
				t.Errorf("encoding changed the draft (error %v)", err)
			}
		}
	})
}
