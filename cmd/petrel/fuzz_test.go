package main

import (
	"net"
	"strings"
	"testing"

	"petrel.example/petrel/protocol"
)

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
