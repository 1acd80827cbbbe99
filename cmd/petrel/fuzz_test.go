package main

import (
	"encoding/json"
	"net"
	"strings"
	"testing"

	"petrel.example/petrel/internal/testing/testnet"
	"petrel.example/petrel/protocol"
)

func FuzzParseAmendment(f *testing.F) {
	network := testnet.New(3)
	valid, _ := json.Marshal(network.ApproveAmendment(protocol.Amendment{
		FinalRound: 9, MinRoundSize: 2, AddIssuers: network.Issuers,
		Addresses: []protocol.AddressChange{{Operator: 2, APIURL: "https://a.example", PeerAddress: "a.example:1"}},
	}))
	f.Add(valid)
	f.Add([]byte(`{"version":1,"expiry_round":1e3}`))
	f.Fuzz(func(t *testing.T, text []byte) {
		if amendment, err := parseAmendment(text, 3); err == nil {
			encoded, _ := json.Marshal(amendment)
			if reparsed, err := parseAmendment(encoded, 3); err != nil || reparsed.Digest() != amendment.Digest() {
				t.Errorf("encoding changed the amendment (error %v)", err)
			}
		}
	})
}

func FuzzParseFlagValue(f *testing.F) {
	for _, seed := range []string{"1=https://a.example:8443/petrel", "2=[fe80::1%eth0]:7101", "3=a.example:0", "007", "="} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		if changes, err := parseAddressChanges([]string{text}, nil); err == nil && strings.ContainsAny(changes[0].APIURL, "\"'<>&@?# \n") {
			t.Errorf("accepted api_url %q", changes[0].APIURL)
		}
		if changes, err := parseAddressChanges(nil, []string{text}); err == nil {
			if _, _, err := net.SplitHostPort(changes[0].PeerAddress); err != nil {
				t.Errorf("accepted peer_address %q: %v", changes[0].PeerAddress, err)
			}
		}
		if round, err := parseRound(text); err == nil && (round < 1 || round > protocol.MaxRound) {
			t.Errorf("accepted round %d", round)
		}
	})
}
