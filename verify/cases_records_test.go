package verify_test

import (
	"slices"

	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/internal/testing/testnet"
	"petrel.example/petrel/protocol"
	"petrel.example/petrel/verify"
)

// addHeaderCase adds a transcript whose header a quorum signed after mutate.
func (c *transcriptCases) addHeaderCase(name string, class verify.Class, message string, mutate func(*testnet.Transcript)) {
	c.addCase(name, expectFailure(class), message, func(t *testnet.Transcript) {
		mutate(t)
		t.Header = c.network.SignHeader(t.Header.Header)
	})
}

func (c *transcriptCases) addHeaderCases() {
	for _, quorum := range c.network.ListInvalidQuorums(c.base.Header.Statement()) {
		c.addCase("header: "+quorum.Name, expectFailure(verify.ClassHeader), quorum.Err.Error(), func(t *testnet.Transcript) {
			t.Header.Signatures = quorum.Signatures
		})
	}
	c.addCase("signatures, commits and batches in reverse order", transcriptResult{HeaderHash: c.base.Header.HeaderHash}, "", func(t *testnet.Transcript) {
		batches := slices.Clone(t.Batches)
		slices.Reverse(batches)
		slices.Reverse(t.Header.Signatures)
		slices.Reverse(t.Records.Decision.Commits)
		t.SetBatches(batches)
	})
	c.addCase("header with a wrong header_hash", expectFailure(verify.ClassHeader), "but the fields hash to", func(t *testnet.Transcript) { t.Header.HeaderHash[0]++ })
	c.addHeaderCase("header of another network", verify.ClassHeader, "wrong network", func(t *testnet.Transcript) { t.Header.NetworkID[0]++ })
	c.addHeaderCase("header with an input count above the limit", verify.ClassHeader, "input count", func(t *testnet.Transcript) { t.Header.InputCount = protocol.MaxRowCount + 1 })

	const class = verify.ClassPreviousHeader
	c.addHeaderCase("previous header missing", class, "the previous header is missing", func(t *testnet.Transcript) { t.Records.PreviousHeader = nil })
	c.addHeaderCase("previous header without a quorum", class, "too few signers", func(t *testnet.Transcript) {
		t.Records.PreviousHeader.Signatures = t.Records.PreviousHeader.Signatures[1:]
	})
	c.addHeaderCase("previous header with another hash", class, "does not follow", func(t *testnet.Transcript) { t.Header.Previous[0]++ })
	c.addHeaderCase("previous header of another round", class, "of round 3", func(t *testnet.Transcript) {
		t.Records.PreviousHeader, t.Header.Previous = &c.empty.Header, c.empty.Header.HeaderHash
	})
	first := c.network.NewTranscript(testnet.RoundPlan{})
	first.Header.Previous[0] = 1
	first.Header = c.network.SignHeader(first.Header.Header)
	c.addWholeCase("round 1 with a previous header hash", first, expectFailure(class), "round 1 has a previous header")
}

// commitEarly returns decision with every operator's early commit in place of its commits.
func commitEarly(network *testnet.Network, decision roundrecord.Decision) roundrecord.Decision {
	statement := decision.Statement()
	statement.Type = protocol.TypeEarlyCommit
	decision.Commits, decision.EarlyCommits = nil, network.SignAs(testnet.ListOperators(network.OperatorCount()), statement)
	return decision
}

func (c *transcriptCases) addDecisionCases() {
	n, expected := c.network, expectFailure(verify.ClassDecision)
	c.addCase("decision without a quorum of commits", expected, "commits: too few signers", func(t *testnet.Transcript) {
		t.Records.Decision.Commits = t.Records.Decision.Commits[1:]
	})
	c.addCase("decision with votes as commits", expected, "commits: invalid signature", func(t *testnet.Transcript) {
		vote := t.Records.Decision.Statement()
		vote.Type = protocol.TypeVote
		t.Records.Decision.Commits = n.SignQuorum(vote)
	})
	c.addCase("decision of another round", expected, "the decision is for round 3", func(t *testnet.Transcript) {
		t.Records.Decision = c.empty.Records.Decision
	})
	early := commitEarly(n, c.base.Records.Decision)
	addEarlyCase := func(name string, expected transcriptResult, message string, commits, earlyCommits []protocol.Signature) {
		c.addCase("decision with "+name, expected, message, func(t *testnet.Transcript) {
			t.Records.Decision.Commits, t.Records.Decision.EarlyCommits = commits, earlyCommits
		})
	}
	addEarlyCase("early commits", transcriptResult{HeaderHash: c.base.Header.HeaderHash}, "", nil, early.EarlyCommits)
	addEarlyCase("one early commit missing", expected, "early commits, expected", nil, early.EarlyCommits[1:])
	addEarlyCase("one early commit repeated", expected, "repeated signer", nil, slices.Concat(early.EarlyCommits[1:], early.EarlyCommits[1:2]))
	addEarlyCase("both kinds of commits", expected, "has both", c.base.Records.Decision.Commits, early.EarlyCommits)
	addEarlyCase("early commits as commits", expected, "commits: invalid signature", early.EarlyCommits, nil)
	addValueCase := func(name, message string, mutate func(*roundrecord.Value)) {
		c.addCase(name, expected, message, func(t *testnet.Transcript) {
			mutate(&t.Records.Decision.Value)
			t.Records.Decision.Commits = n.SignQuorum(t.Records.Decision.Statement())
		})
	}
	addValueCase("decision without a quorum of seals", "seals: too few signers", func(v *roundrecord.Value) { v.Seals = v.Seals[1:] })
	addValueCase("decision with a repeated seal", "seals: repeated signer", func(v *roundrecord.Value) { v.Seals[1] = v.Seals[0] })
	addValueCase("decision with seals out of order", "not sorted by operator", func(v *roundrecord.Value) { slices.Reverse(v.Seals) })
	addValueCase("seal with a tip removed", "seal of operator 1: invalid signature", func(v *roundrecord.Value) { v.Seals[0].Tips = v.Seals[0].Tips[1:] })
	addSealCase := func(name, message string, mutate func(*roundrecord.Seal)) {
		addValueCase(name, message, func(v *roundrecord.Value) {
			mutate(&v.Seals[0])
			v.Seals[0].Signature = n.GetKeys(1).Sign(v.Seals[0].Statement())
		})
	}
	addSealCase("seal of another round", "seal for round 3", func(s *roundrecord.Seal) { s.Round, s.Tips = 3, nil })
	addSealCase("seal with a later label", "tip with label 3", func(s *roundrecord.Seal) { s.Tips = []roundrecord.Tip{{Label: 3}} })
	addSealCase("seal with a repeated tip", "not strictly ascending", func(s *roundrecord.Seal) { s.Tips[1] = s.Tips[0] })
	addSealCase("seal with tips out of order", "not strictly ascending", func(s *roundrecord.Seal) { slices.Reverse(s.Tips) })
	addSealCase("seal with an unapproved amendment", "amendment at index 0: too few signers", func(s *roundrecord.Seal) {
		s.Amendments = []protocol.Amendment{n.ApproveAmendment(protocol.Amendment{MinRoundSize: 2})}
		s.Amendments[0].Approvals = s.Amendments[0].Approvals[1:]
	})
}

func (c *transcriptCases) addConfigurationCases() {
	const class = verify.ClassConfiguration
	c.addHeaderCase("earlier amendment omitted", class, "configuration hash in round 1", func(t *testnet.Transcript) {
		t.Records.Amendments, t.Header.Configuration = nil, protocol.NewConfiguration(c.network.Network).Hash(2)
	})
	c.addHeaderCase("earlier amendment without approvals", class, "too few signers", func(t *testnet.Transcript) {
		t.Records.Amendments[0].Amendment.Approvals = nil
	})
	c.addHeaderCase("earlier amendment replayed", class, "already adopted", func(t *testnet.Transcript) {
		t.Records.Amendments = slices.Repeat(t.Records.Amendments, 2)
	})
	amendment := c.network.ApproveAmendment(protocol.Amendment{MinRoundSize: 2})
	amendingDecision := c.network.NewDecision(2, c.base.Records.Decision.Value.Tips(), amendment)
	c.addHeaderCase("amendment adopted without a seal", class, "round 2 is not an earlier round", func(t *testnet.Transcript) {
		configuration := roundrecord.AdoptDecision(t.Configuration, amendingDecision)
		t.Records.Amendments, t.Header.Configuration = configuration.Amendments(2), configuration.Hash(2)
	})
	c.addHeaderCase("decided amendment not adopted", class, "configuration hash in round 2", func(t *testnet.Transcript) {
		t.Records.Decision = amendingDecision
	})
	other := protocol.Amendment{MaxRoundSize: 9}
	first := c.adoptAmendments(amendment, other, amendment)
	c.addValidCase("seal with repeated amendments in one order", first)
	c.addValidCase("seal with amendments in the other order", c.adoptAmendments(other, amendment))
	reordered := c.runRound(first).Clone()
	slices.Reverse(reordered.Records.Amendments)
	c.addWholeCase("earlier amendments out of order", reordered, expectFailure(class), "configuration hash in round 1")
}
