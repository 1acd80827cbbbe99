package protocol_test

import (
	"errors"
	"slices"
	"testing"

	"petrel.example/petrel/internal/crypto/cryptotest"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/internal/testing/testnet"
	"petrel.example/petrel/internal/testing/testnet/vectorfile"
	"petrel.example/petrel/protocol"
)

type chainInput struct {
	Known   []protocol.RosterChange `json:"known,omitempty"`
	Rosters []protocol.RosterChange `json:"rosters,omitempty"`
	Header  *protocol.SignedHeader  `json:"header,omitempty"`
	Receipt *protocol.Receipt       `json:"receipt,omitempty"`
	Lookup  *lookupInput            `json:"lookup,omitempty"`
}

type chainVectors = vectorfile.File[chainInput, string]

func TestRosterChainVectors(t *testing.T) {
	vectorfile.RunCasesInNetwork(t, "roster-changes/chains.json", testnet.NewRotating, addChainCases,
		func(file *chainVectors, input chainInput) (string, error) {
			err := verifyChainInput(file.Network, input)
			if _, isFork := errors.AsType[*protocol.RosterForkError](err); isFork {
				return "fork", err
			} else if err != nil {
				return "invalid", err
			}
			return "valid", nil
		})
}

func verifyChainInput(network *protocol.Network, input chainInput) error {
	network, err := cryptotest.Must(network.ExtendRosters(input.Known)).ExtendRosters(input.Rosters)
	if err != nil {
		return err
	}
	switch verifier := protocol.NewCachingVerifier(network); {
	case input.Header != nil:
		err = input.Header.Verify(verifier)
	case input.Receipt != nil:
		err = input.Receipt.Verify(verifier)
	case input.Lookup != nil:
		_, err = input.Lookup.Proof.Verify(network, verifier, input.Lookup.SubmissionID)
	}
	return err
}

// replaceFirst returns the members of a roster of operatorCount whose first operator is new.
func replaceFirst(operatorCount int) []int {
	return append([]int{testnet.NewOperator}, testnet.ListOperators(operatorCount)[1:]...)
}

func addChainCases(first *testnet.Network, file *chainVectors) {
	count := first.OperatorCount()
	second, lastOfFirst := first.ChangeRoster(nil, replaceFirst(count), first.Quorum())
	firstOfSecond := second.NewTranscript(testnet.RoundPlan{Previous: lastOfFirst})
	larger := append(testnet.ListOperators(count), testnet.NewOperator)
	third, lastOfSecond := second.ChangeRoster(firstOfSecond, larger, count+1)
	firstOfThird := third.NewTranscript(testnet.RoundPlan{Previous: lastOfSecond})
	chain, label := third.ListRosterChanges(), second.GetFirstLabel()
	addCase := func(name, message string, input chainInput) {
		file.AddCase(name, input, map[bool]string{true: "valid", false: "invalid"}[message == ""], message)
	}
	addHeaderCase := func(name, message string, rosters []protocol.RosterChange, header protocol.SignedHeader) {
		addCase(name, message, chainInput{Rosters: rosters, Header: &header})
	}
	addHeaderCase("last header of the first roster", "", chain, lastOfFirst.Header)
	addHeaderCase("first header of the second roster", "", chain, firstOfSecond.Header)
	addHeaderCase("header of a larger roster with a supermajority", "", chain, firstOfThird.Header)
	addHeaderCase("header of an unknown roster", "wrong roster", chain[:1], firstOfThird.Header)
	addHeaderCase("header signed by the retired roster", "invalid signature", chain,
		first.SignHeader(firstOfSecond.Header.Header))
	retired := firstOfSecond.Header.Header
	retired.RosterID = protocol.Hash{}
	addHeaderCase("header that names the retired roster", "wrong roster", chain, first.SignHeader(retired))
	addHeaderCase("earlier header signed by the new roster", "invalid signature", chain,
		second.SignHeader(lastOfFirst.Header.Header))
	addCase("shorter chain does not rewind", "wrong roster", chainInput{Known: chain, Header: new(first.SignHeader(retired))})
	addCase("longer chain", "", chainInput{Known: chain[:1], Rosters: chain, Header: &firstOfThird.Header})

	addReceiptCase := func(name, message string, signers *testnet.Network, label uint64) {
		receipt := signers.NewReceipts(signers.NewBatch(1, signers.GenerateSubmissions(label, 1)))[0]
		addCase(name, message, chainInput{Rosters: chain, Receipt: &receipt})
	}
	addReceiptCase("receipt of the first roster", "", first, label-1)
	addReceiptCase("receipt of the second roster", "", second, label)
	addReceiptCase("receipt of the third roster", "", third, third.GetFirstLabel())
	addReceiptCase("receipt of a retired roster", "invalid signature", first, label)
	addReceiptCase("receipt of a roster before its first label", "invalid signature", second, label-1)
	id := newID(label-1, 1)
	expiry := protocol.LookupProof{Rounds: []protocol.RoundProof{lastOfFirst.ProveID(id), firstOfSecond.ProveID(id)}}
	addCase("expiry across a change", "", chainInput{Rosters: chain, Lookup: &lookupInput{id, expiry}})

	mutateChange := func(signers *testnet.Network, mutate func(*protocol.RosterChange)) []protocol.RosterChange {
		change := chain[0]
		change.Roster.Operators = slices.Clone(change.Roster.Operators)
		mutate(&change)
		change.Header = signers.SignHeader(change.Header.Header)
		return []protocol.RosterChange{change}
	}
	addChangeCase := func(name, message string, signers *testnet.Network, mutate func(*protocol.RosterChange)) {
		addCase(name, message, chainInput{Rosters: mutateChange(signers, mutate)})
	}
	addChangeCase("proof by the adopting header", "", first, func(c *protocol.RosterChange) { c.Header.Round = 2 })
	addChangeCase("self-certified roster", "invalid signature", second, func(*protocol.RosterChange) {})
	addChangeCase("another address", "next_roster_id", first,
		func(c *protocol.RosterChange) { c.Roster.Operators[0].APIURL += "/x" })
	addChangeCase("header without a next roster", "next_roster_id", first,
		func(c *protocol.RosterChange) { c.Header.NextRosterID = protocol.Hash{} })
	addChangeCase("next roster without a next key", "next_key_id", first,
		func(c *protocol.RosterChange) { c.Header.NextKeyID, c.Header.NextKeyFirstLabel = protocol.Hash{}, 0 })
	addChangeCase("threshold below the majority", "threshold", first, func(c *protocol.RosterChange) {
		c.Roster.Threshold--
		c.Header.NextRosterID = c.Roster.ComputeID()
	})
	addCase("first change omitted", "parent", chainInput{Rosters: chain[1:]})
	early := chain[1]
	early.Header.Round, early.Header.KeyFirstLabel = label-1, 1
	early.Header = second.SignHeader(early.Header.Header)
	addCase("change before its parent applies", "precedes", chainInput{Rosters: []protocol.RosterChange{chain[0], early}})

	rival, _ := first.ChangeRoster(nil, replaceFirst(count), first.Quorum())
	file.AddCase("another successor", chainInput{Known: chain, Rosters: rival.ListRosterChanges()}, "fork", "fork")
	later := mutateChange(first, func(c *protocol.RosterChange) { c.Header.NextKeyFirstLabel++ })
	file.AddCase("another first label", chainInput{Known: chain, Rosters: later}, "fork", "fork")
	rekeyed := mutateChange(first, func(c *protocol.RosterChange) { c.Header.NextKeyID[0]++ })
	file.AddCase("another next key", chainInput{Known: chain, Rosters: rekeyed}, "fork", "fork")
}

func TestSelfCertifiedRosterIsRefused(t *testing.T) {
	network := testnet.NewRotating(4)
	plan := network.PlanRosterChange(make([]int, 4), 3, 2)
	forged := protocol.NewConfiguration(network.Network).AdoptAmendments(1, []protocol.Amendment{plan.Proposal}).
		AdoptAmendments(2, []protocol.Amendment{plan.Key})
	createHeader := func(round uint64) protocol.SignedHeader {
		emptyRoot := roundrecord.EmptyRoot()
		return plan.Next.SignHeader(roundrecord.NewHeader(forged, round, protocol.Hash{1}, 0, emptyRoot, emptyRoot))
	}
	if err := createHeader(18).Verify(network.Network); !errors.Is(err, protocol.ErrWrongRoster) {
		t.Errorf("header of an unproven roster: error %v, expected %v", err, protocol.ErrWrongRoster)
	}
	_, err := network.ExtendRosters([]protocol.RosterChange{{Roster: *plan.Key.Roster, Header: createHeader(2)}})
	if !errors.Is(err, protocol.ErrInvalidSignature) {
		t.Errorf("change that the new roster has signed: error %v, expected %v", err, protocol.ErrInvalidSignature)
	}
}

func TestRosterChangeKeepsFaultBound(t *testing.T) {
	for _, testCase := range []struct {
		count, threshold, nextCount, nextThreshold int
		isAllowed                                  bool
	}{
		{9, 5, 9, 5, true}, {9, 5, 10, 6, true}, {10, 6, 9, 5, true}, {9, 5, 13, 9, true}, {13, 9, 9, 5, true},
		{9, 5, 8, 5, false}, {9, 5, 10, 7, false}, {11, 6, 10, 6, false}, {13, 9, 12, 9, true}, {13, 9, 14, 10, true},
		{13, 9, 11, 8, true}, {13, 9, 10, 7, false},
	} {
		network := testnet.NewRotating(testCase.count, testnet.SetThreshold(testCase.threshold))
		plan := network.PlanRosterChange(make([]int, testCase.nextCount), testCase.nextThreshold, 2)
		err := protocol.NewConfiguration(network.Network).CheckAmendment(1, plan.Proposal)
		if (err == nil) != testCase.isAllowed {
			t.Errorf("%+v: error %v", testCase, err)
		}
	}
}

func TestAddressesFollowIdentityKeysAcrossRosters(t *testing.T) {
	network := testnet.NewRotating(4)
	plan := network.PlanRosterChange([]int{3, 4, testnet.NewOperator}, 2, 4)
	move := func(operator int, url string) protocol.Amendment {
		return network.ApproveAmendment(protocol.Amendment{Addresses: []protocol.AddressChange{{Operator: operator, APIURL: url}}})
	}
	c := protocol.NewConfiguration(network.Network)
	for _, adopted := range []protocol.AdoptedAmendment{
		{Round: 1, Amendment: plan.Proposal}, {Round: 2, Amendment: move(3, "https://before")},
		{Round: 3, Amendment: plan.Key}, {Round: 19, Amendment: move(4, "https://pending")},
		{Round: 20, Amendment: move(3, "https://after")}, {Round: 21, Amendment: move(4, "https://no-such-index")},
	} {
		c = c.AdoptAmendments(adopted.Round, []protocol.Amendment{adopted.Amendment})
	}
	restored := cryptotest.Must(protocol.RestoreConfiguration(network.Network, c.Amendments(protocol.MaxRound)))
	original := func(operator int) string { return network.Operators[operator-1].APIURL }
	for label, expected := range map[uint64][]string{
		19: {original(1), original(2), "https://before", original(4)},
		20: {"https://before", original(4), plan.Key.Roster.Operators[2].APIURL},
		24: {"https://before", "https://pending", "https://after"},
	} {
		var urls []string
		for _, operator := range restored.Settings(label).Operators {
			urls = append(urls, operator.APIURL)
		}
		if !slices.Equal(urls, expected) {
			t.Errorf("label %d: %v, expected %v", label, urls, expected)
		}
	}
}
