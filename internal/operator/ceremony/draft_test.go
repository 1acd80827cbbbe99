package ceremony

import (
	"cmp"
	"encoding/json"
	"errors"
	"testing"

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
