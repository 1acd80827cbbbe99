package protocol_test

import (
	"errors"
	"strings"
	"testing"

	"petrel.example/petrel/internal/testing/testnet"
	"petrel.example/petrel/protocol"
)

// smallOrderKey encodes the identity point.
var smallOrderKey = protocol.PublicKey{1}

func TestNewAmendmentGetsTheChecksOfTheNetworkFile(t *testing.T) {
	network := testnet.New(3)
	settings := protocol.NewConfiguration(network.Network).LatestSettings()
	issuer, _ := testnet.GenerateSigningKey()
	for _, test := range []struct {
		amendment protocol.Amendment
		expected  string
	}{
		{protocol.Amendment{AddIssuers: []protocol.PublicKey{issuer, smallOrderKey}}, "has small order"},
		{protocol.Amendment{AddIssuers: []protocol.PublicKey{{}}}, "has small order"},
		{protocol.Amendment{AddIssuers: []protocol.PublicKey{{2}}}, "is not an Ed25519 public key"},
		{protocol.Amendment{RevokeIssuers: network.Issuers}, "revokes the last issuer"},
		{protocol.Amendment{Addresses: []protocol.AddressChange{{Operator: 1, APIURL: "a.example"}}}, "expected http://HOST"},
		{protocol.Amendment{Addresses: []protocol.AddressChange{{Operator: 1, PeerAddress: "a.example:0"}}}, "expected HOST:PORT"},
		{protocol.Amendment{Addresses: []protocol.AddressChange{{Operator: 4, PeerAddress: "a.example:1"}}}, "operator 4, expected 1 to 3"},
		{protocol.Amendment{AddIssuers: []protocol.PublicKey{issuer}, RevokeIssuers: network.Issuers}, ""},
		{protocol.Amendment{RevokeIssuers: []protocol.PublicKey{smallOrderKey}}, ""},
	} {
		err := settings.CheckNewAmendment(network.ApproveAmendment(test.amendment))
		if (err == nil) != (test.expected == "") || (err != nil && !strings.Contains(err.Error(), test.expected)) {
			t.Errorf("%+v: error %v, expected %q", test.amendment, err, test.expected)
		}
	}
}

func TestInvalidIssuerChangeIsAdoptedOnlyBeforeTheUpgrade(t *testing.T) {
	network := testnet.New(3)
	network.CeremonyID = protocol.Hash{} // As from release 0.1.0.
	addSmallOrderKey := func(expiryRound uint64) protocol.Amendment {
		return protocol.Amendment{Version: 1, ExpiryRound: expiryRound, AddIssuers: []protocol.PublicKey{smallOrderKey}}
	}
	upgrade := protocol.Amendment{Version: 1, ExpiryRound: protocol.MaxRound}
	upgraded, err := protocol.RestoreConfiguration(network.Network, []protocol.AdoptedAmendment{{Round: 1, Amendment: addSmallOrderKey(1)}, {Round: 2, Amendment: upgrade}})
	if err != nil {
		t.Fatal(err)
	}
	if adoptAmendments(upgraded, 5, addSmallOrderKey(5)) != upgraded {
		t.Error("round 5 adopted a small-order issuer")
	}
	// Each revocation is valid alone, so a quorum can approve both.
	revoked := adoptAmendments(upgraded, 5, protocol.Amendment{Version: 1, ExpiryRound: 5, RevokeIssuers: network.Issuers},
		protocol.Amendment{Version: 1, ExpiryRound: 5, RevokeIssuers: []protocol.PublicKey{smallOrderKey}})
	if issuers := revoked.LatestSettings().Issuers; len(issuers) != 1 {
		t.Errorf("issuers %v, expected one", issuers)
	}
}

func TestMinimumChangeIsApprovedOnlyUnderTheOnTimeRules(t *testing.T) {
	change := protocol.Amendment{Version: 1, ExpiryRound: 9, MinRoundSize: 1}
	for _, marker := range []protocol.Marker{0, protocol.MinSizeMarker} {
		old := newMarkedConfiguration(marker)
		if err := old.LatestSettings().CheckNewAmendment(change); !errors.Is(err, protocol.ErrAmendmentInapplicable) {
			t.Errorf("genesis marker %d: error %v, expected ErrAmendmentInapplicable", marker, err)
		}
		if adoptAmendments(old, 1, change) == old {
			t.Errorf("genesis marker %d: a change that release 0.2.0 adopts was skipped", marker)
		}
		upgraded := adoptAmendments(old, 1, protocol.MinSizeMarker.Amendment(), protocol.OnTimeMarker.Amendment())
		if err := upgraded.LatestSettings().CheckNewAmendment(change); err != nil {
			t.Errorf("genesis marker %d, after both markers: %v", marker, err)
		}
	}
}
