package verify_test

import (
	"testing"
	"testing/fstest"

	"petrel.example/petrel/internal/crypto/cryptotest"
	"petrel.example/petrel/internal/testing/testnet"
	"petrel.example/petrel/internal/testing/testnet/vectorfile"
	"petrel.example/petrel/protocol"
	"petrel.example/petrel/verify"
)

func TestRosterChangeTranscriptVectors(t *testing.T) {
	vectorfile.RunCasesInNetwork(t, "roster-changes/transcripts.json", testnet.NewRotating, addRosterCases,
		evaluateTranscript)
}

func addRosterCases(n *testnet.Network, file *transcriptVectors) {
	// The first operator leaves, so every index changes, and two operators join.
	members := append(testnet.ListOperators(n.OperatorCount())[1:], testnet.NewOperator, testnet.NewOperator)
	plan := n.PlanRosterChange(members, protocol.ComputeMajority(len(members)), 2,
		func(roster *protocol.Roster) { roster.Operators[len(members)-1].Name = `Müller & "Söhne" <\>` })
	before := &transcriptCases{network: n, file: file}
	proposed := before.offerKeys(nil, plan.Proposal)
	before.addValidCase("roster proposed", proposed)
	adopted := before.offerKeys(proposed, plan.Key)
	before.addValidCase("roster key adopted", adopted)
	before.addRosterAdoptionCases(plan, proposed, adopted)

	last := before.runRound(n.RunEmptyRounds(adopted, secondKeyLabel-2), before.createBatch(secondKeyLabel-1, 2))
	before.addSizedCase("last round of the first roster", last, 2)
	second := plan.ProveChange(last.Header)
	after := &transcriptCases{network: second, file: file}
	first := after.runRound(last, after.createBatch(secondKeyLabel, 2))
	after.addSizedCase("first round of the second roster", first, 2)
	after.addRosterManifestCases(n, first, last, adopted.Header)
	unnamed, retired := first.Clone(), first.Clone()
	unnamed.Header.RosterID = protocol.Hash{}
	unnamed.Header, retired.Header = second.SignHeader(unnamed.Header.Header), n.SignHeader(first.Header.Header)
	after.addWholeCase("header without roster_id", unnamed, expectFailure(verify.ClassHeader), "wrong roster")
	after.addWholeCase("header of the retired roster", retired, expectFailure(verify.ClassHeader), "sign")

	move := protocol.Amendment{Addresses: []protocol.AddressChange{{Operator: len(members), APIURL: "https://moved"}}}
	after.addValidCase("amendment of the second roster", after.offerKeys(first, second.ApproveAmendment(move)))
	lapsed := n.ApproveAmendment(protocol.Amendment{MaxRoundSize: 9})
	after.addWholeCase("approvals of the retired roster", after.offerKeys(first, lapsed),
		expectFailure(verify.ClassDecision), "amendment at index 0")
	_, rotation := second.RotateKey(secondKeyLabel + 1)
	after.addValidCase("rotation in the second roster", after.offerKeys(first, rotation))
	rotation.Key.Roster = n.ID
	after.addIgnoredKeyCases("key that names the retired roster", first, second.ApproveAmendment(rotation))

	third, lastOfSecond := second.ChangeRoster(first, testnet.ListOperators(len(members)), len(members))
	final := &transcriptCases{network: third, file: file}
	final.addSizedCase("supermajority after two changes",
		final.runRound(lastOfSecond, final.createBatch(third.GetFirstLabel(), 1)), 1)
}

func (c *transcriptCases) addRosterAdoptionCases(plan *testnet.RosterPlan, proposed, adopted *testnet.Transcript) {
	n := c.network
	c.addHeaderKeysCase("next roster omitted", adopted, verify.ClassKey,
		func(k *protocol.HeaderKeys) { k.NextRosterID = protocol.Hash{} })
	c.addIgnoredKeyCases("roster key without a proposal", c.runRound(nil), plan.Key)
	c.addIgnoredKeyCases("roster key after its proposal has expired",
		c.offerKeys(nil, n.ApproveAmendment(protocol.Amendment{ExpiryRound: 1, Roster: plan.Key.Roster})), plan.Key)
	rival := n.PlanRosterChange(testnet.ListOperators(n.OperatorCount()), n.Quorum(), 9)
	late := n.PlanRosterChange(make([]int, n.OperatorCount()), n.Quorum(), 9)
	c.addIgnoredKeyCases("roster key of a replaced proposal",
		c.offerKeys(c.offerKeys(nil, late.Proposal), rival.Proposal), late.Key)
	ending := n.ApproveAmendment(protocol.Amendment{FinalRound: secondKeyLabel - 1})
	c.addIgnoredKeyCases("roster key after final_round", c.offerKeys(nil, plan.Proposal, ending), plan.Key)
	_, rotation := n.RotateKey(2)
	c.addIgnoredKeyCases("roster key while a key is pending", c.offerKeys(nil, plan.Proposal, rotation), plan.Key)

	addSkippedCase := func(name string, previous *testnet.Transcript, amendment protocol.Amendment) {
		round := c.offerKeys(previous, amendment)
		if round.Header.Configuration != previous.Header.Configuration {
			panic(name + ": the amendment is adopted")
		}
		c.addValidCase(name+": skipped", round)
	}
	addSkippedCase("final_round before the next roster", adopted, ending)
	addSkippedCase("proposal while a roster is pending", adopted, rival.Proposal)
	addSkippedCase("proposal with another parent", proposed, n.PlanRosterChange(make([]int, n.OperatorCount()), n.Quorum(), 9,
		func(roster *protocol.Roster) { roster.Parent[0]++ }).Proposal)
	stronger := n.PlanRosterChange(make([]int, n.OperatorCount()+2), n.Quorum()+1, 2)
	last := n.RunEmptyRounds(c.offerKeys(c.offerKeys(nil, stronger.Proposal), stronger.Key), secondKeyLabel-1)
	enlarged := &transcriptCases{network: stronger.ProveChange(last.Header), file: c.file}
	weaker := enlarged.network.PlanRosterChange(testnet.ListOperators(n.OperatorCount()), n.Quorum(), 30)
	if skipped := enlarged.offerKeys(last, weaker.Proposal); skipped.Header.Configuration == last.Header.Configuration {
		enlarged.addValidCase("proposal that tolerates fewer faults: skipped", skipped)
	} else {
		panic("a roster that tolerates fewer faults is proposed")
	}

	addInvalidCase := func(name, message string, amendment protocol.Amendment) {
		c.addWholeCase(name, c.offerKeys(proposed, amendment), expectFailure(verify.ClassDecision), message)
	}
	c.addWholeCase("two rosters in one seal", c.offerKeys(proposed, plan.Key, rival.Proposal),
		expectFailure(verify.ClassDecision), "more than one")
	changed := plan.Key
	changed.Approvals = changed.Approvals[1:]
	addInvalidCase("roster key without one approval", "expected all", changed)
	changed.Approvals = n.SignAs(testnet.ListOperators(n.OperatorCount()), changed.Statement())
	changed.Approvals = append(changed.Approvals, plan.Key.Approvals[n.OperatorCount():]...)
	addInvalidCase("roster key with approvals of the parent", "invalid signature", changed)
	changed.Key.Roster = n.ID
	addInvalidCase("roster key with another roster ID", "key.roster", plan.Next.ApproveAmendment(changed))
	addInvalidCase("proposal with another change", "changes another setting",
		n.ApproveAmendment(protocol.Amendment{Roster: plan.Key.Roster, MaxRoundSize: 9}))
}

func (c *transcriptCases) addRosterManifestCases(
	retired *testnet.Network, first, last *testnet.Transcript, adoption protocol.SignedHeader,
) {
	change := c.network.ListRosterChanges()[0]
	addCase := func(name, message string, round *testnet.Transcript, changes ...protocol.RosterChange) {
		directory := round.Publish()
		manifest := cryptotest.Must(protocol.ParseManifest(retired.Network, directory[protocol.ManifestFile].Data))
		manifest.Rosters = changes
		directory[protocol.ManifestFile] = &fstest.MapFile{Data: manifest.Encode()}
		input, expected := subtractDirectory(directory, round.Publish()), transcriptResult{Class: verify.ClassManifest}
		if input.Base = "first round of the second roster"; round == last {
			input.Base = "last round of the first roster"
		}
		if message == "" {
			expected = transcriptResult{HeaderHash: round.Header.HeaderHash}
		}
		c.file.AddCase(name, input, expected, message)
	}
	addCase("change proven by the adopting header", "", first, protocol.RosterChange{Roster: change.Roster, Header: adoption})
	addCase("manifest without its change", "invalid signature", first)
	addCase("manifest with a later change", "expected 0", last, change)
	change.Header = c.network.SignHeader(change.Header.Header)
	addCase("self-certified roster", "invalid signature", first, change)
}
