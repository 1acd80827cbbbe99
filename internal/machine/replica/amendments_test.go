package replica

import (
	"cmp"
	"errors"
	"slices"
	"testing"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/machinetest"
	"petrel.example/petrel/internal/machine/recovery"
	"petrel.example/petrel/internal/testing/testnet"
	"petrel.example/petrel/protocol"
)

func TestSmallOrderIssuerIsNeitherApprovedNorForwarded(t *testing.T) {
	r := newRunningReplica()
	pendingCount := len(r.GetStatus().PendingAmendments)
	amendment := protocol.Amendment{Version: protocol.FormatVersion, ExpiryRound: 10, AddIssuers: []protocol.PublicKey{{1}}}
	if err := r.ApproveAmendment(amendment); !errors.Is(err, protocol.ErrAmendmentInapplicable) {
		t.Errorf("error %v, expected ErrAmendmentInapplicable", err)
	}
	amendment.Approvals = machinetest.SignAll(machinetest.NewOperatorSet(2, 3, 4, 5), amendment.Statement())
	r.HandleMessage(2, Approvals{amendment})
	if pending := r.GetStatus().PendingAmendments; len(pending) != pendingCount {
		t.Errorf("pending amendments %+v, expected %d", pending, pendingCount)
	}
}

// newUpgradedReplica returns a running replica of a network that release 0.2.0 has created.
func newUpgradedReplica() *Replica {
	network := machinetest.NewNetwork(9)
	network.CeremonyID = protocol.NewCeremonyID(protocol.Hash{}, protocol.MinSizeMarker)
	r := New(Config{Self: 1, Network: network, Keys: machinetest.Keys{Self: 1, RosterSize: 9}})
	r.SetTime(network.GenesisTime, 0)
	r.Tick()
	for peer := 2; peer <= 9; peer++ {
		r.HandleMessage(peer, recovery.Reply{IsIntact: true})
	}
	return r
}

func addApprovals(amendment protocol.Amendment, approvers ...int) protocol.Amendment {
	amendment.Version, amendment.ExpiryRound = protocol.FormatVersion, cmp.Or(amendment.ExpiryRound, 10)
	amendment.Approvals = machinetest.SignAll(machinetest.NewOperatorSet(approvers...), amendment.Statement())
	return amendment
}

// decideAmendments has the next round adopt amendments, and lets the pool react.
func (r *Replica) decideAmendments(amendments ...protocol.Amendment) {
	r.setConfiguration(r.decidedRound+1, r.env.Configuration.AdoptAmendments(r.decidedRound+1, amendments))
	r.amendments.nextGossipAt = 0
	r.amendments.tick()
}

func TestMissingMarkerIsApprovedWithoutAnAdministrator(t *testing.T) {
	r := newUpgradedReplica()
	r.Tick()
	pending := r.GetStatus().PendingAmendments
	if len(pending) != 1 || pending[0].Marker() != protocol.OnTimeMarker || !isApprovedBy(pending[0], 1) {
		t.Errorf("pending amendments %+v, expected marker 2 with this operator's approval", pending)
	}
}

func TestNoRoundAdoptsTwoChangesOfOneSetting(t *testing.T) {
	issuer, _ := testnet.GenerateSigningKey()
	otherIssuer, _ := testnet.GenerateSigningKey()
	moveAPI := func(apiURL string) protocol.Amendment {
		return protocol.Amendment{Addresses: []protocol.AddressChange{{Operator: 3, APIURL: apiURL}}}
	}
	for name, pair := range map[string][2]protocol.Amendment{
		"issuer":  {{AddIssuers: []protocol.PublicKey{issuer}}, {AddIssuers: []protocol.PublicKey{otherIssuer}, RevokeIssuers: []protocol.PublicKey{issuer}}},
		"address": {moveAPI("http://wrong.example"), moveAPI("http://right.example")},
		"minimum": {{MinRoundSize: 1}, {MinRoundSize: 100}},
	} {
		r := newRunningReplica()
		first, correction := addApprovals(pair[0], 2, 3, 4, 5, 6), addApprovals(pair[1])
		r.HandleMessage(2, Approvals{first})
		if err := r.ApproveAmendment(correction); !errors.Is(err, ErrAmendmentConflict) {
			t.Errorf("%s: error %v, expected ErrAmendmentConflict", name, err)
		}
		if err := errors.Join(r.ApproveAmendment(first), r.ApproveAmendment(addApprovals(protocol.Amendment{MaxRoundSize: 500}))); err != nil {
			t.Errorf("%s: the same and an unrelated amendment: %v", name, err)
		}
		if r.decideAmendments(first); r.ApproveAmendment(correction) != nil {
			t.Errorf("%s: the correction is refused after the adoption", name)
		}
	}
}

func TestLateApprovalRevivesNoRevokedIssuer(t *testing.T) {
	revoked, _ := testnet.GenerateSigningKey()
	current, _ := testnet.GenerateSigningKey()
	r, addition := newRunningReplica(), protocol.Amendment{AddIssuers: []protocol.PublicKey{revoked}}
	r.HandleMessage(2, Approvals{addApprovals(addition, 1, 2, 3, 4)})
	r.decideAmendments(addApprovals(protocol.Amendment{AddIssuers: []protocol.PublicKey{current}, RevokeIssuers: addition.AddIssuers}))
	r.HandleMessage(5, Approvals{addApprovals(addition, 1, 2, 3, 4, 5)})
	if approved := r.amendments.listApproved(); len(approved) > 0 {
		t.Errorf("the next seal has %+v, expected no amendment", approved)
	}
	if dropped := r.TakeDroppedAmendments(); len(dropped) != 1 || !errors.Is(dropped[0].Cause, protocol.ErrAmendmentInapplicable) {
		t.Errorf("dropped amendments %+v, expected the addition", dropped)
	}
}

func TestApprovedChangeOfTheMinimumWaitsForTheMarker(t *testing.T) {
	r, amendment := newUpgradedReplica(), newAmendment(2, 1, 2, 3, 4, 5)
	if err := r.Restore(amendmentPrefix+amendment.Digest().String(), machine.Encode(amendment)); err != nil {
		t.Fatal(err)
	}
	if r.decideAmendments(); len(r.amendments.listApproved()) > 0 {
		t.Error("a seal before marker 2 has the amendment")
	}
	r.HandleMessage(2, Approvals{addApprovals(protocol.OnTimeMarker.Amendment(), 2, 3, 4, 5, 6)})
	if approved := r.amendments.listApproved(); len(approved) != 2 || approved[0].Marker() != protocol.OnTimeMarker {
		t.Errorf("the seal with marker 2 has %+v, expected the marker and then the amendment", approved)
	}
	if r.decideAmendments(protocol.OnTimeMarker.Amendment()); len(r.amendments.listApproved()) != 1 {
		t.Error("a seal after marker 2 lacks the amendment")
	}
	if r.decideAmendments(amendment); len(r.amendments.pending)+len(r.TakeDroppedAmendments()) > 0 {
		t.Error("the adopted amendment is pending, or reported as dropped")
	}
}

func TestEndedNetworkApprovesNothing(t *testing.T) {
	const finalRound = 1 + protocol.AmendmentDelay
	r := newRunningReplica()
	for r.decideAmendments(addApprovals(protocol.Amendment{FinalRound: finalRound})); r.decidedRound <= finalRound; r.decideAmendments() {
		if err := r.ApproveAmendment(newAmendment(1)); err != nil {
			t.Fatalf("before round %d: %v", r.decidedRound+1, err)
		}
	}
	if err := r.ApproveAmendment(newAmendment(1)); !errors.Is(err, protocol.ErrAmendmentInapplicable) || len(r.TakeDroppedAmendments()) != 1 {
		t.Errorf("error %v, expected ErrAmendmentInapplicable and a report of the earlier approval", err)
	}
}

func TestRevivedIssuerIsRevokedAgain(t *testing.T) {
	revived, _ := testnet.GenerateSigningKey()
	current, _ := testnet.GenerateSigningKey()
	addition := addApprovals(protocol.Amendment{AddIssuers: []protocol.PublicKey{revived}, ExpiryRound: 1000})
	revocation := addApprovals(protocol.Amendment{AddIssuers: []protocol.PublicKey{current}, RevokeIssuers: addition.AddIssuers})
	for addition.Digest().Compare(revocation.Digest()) < 0 {
		revocation.ExpiryRound++
	}
	redundantAddition := addition
	redundantAddition.ExpiryRound++
	for name, test := range map[string]struct {
		rounds        [][]protocol.Amendment
		expectsRevoke bool
	}{
		"in one round":         {[][]protocol.Amendment{{addition, revocation}}, true},
		"in a later round":     {[][]protocol.Amendment{{revocation}, nil, {addition}}, true},
		"never revoked":        {[][]protocol.Amendment{{addition}, {redundantAddition}}, false},
		"added again long ago": {slices.Concat([][]protocol.Amendment{{revocation}, {addition}}, make([][]protocol.Amendment, revivalRoundCount), [][]protocol.Amendment{{redundantAddition}}), false},
	} {
		r := newRunningReplica()
		for _, amendments := range test.rounds {
			r.decideAmendments(amendments...)
		}
		for range 2 {
			r.env.Uptime += amendmentGossipInterval
			r.Tick()
			for _, pending := range r.amendments.pending {
				r.HandleMessage(2, Approvals{addApprovals(pending, 2, 3, 4, 5)})
			}
			r.decideAmendments(r.amendments.listApproved()...)
		}
		if isRevoked := !slices.Contains(r.env.Configuration.LatestSettings().Issuers, revived); isRevoked != test.expectsRevoke || len(r.amendments.pending) > 0 {
			t.Errorf("%s: revoked: %t, expected %t; pending amendments %+v, expected none", name, isRevoked, test.expectsRevoke, r.amendments.pending)
		}
	}
}
