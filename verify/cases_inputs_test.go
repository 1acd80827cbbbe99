package verify_test

import (
	"fmt"
	"slices"

	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/internal/testing/testnet"
	"petrel.example/petrel/protocol"
	"petrel.example/petrel/verify"
)

// Offsets in a submission.
const (
	proofResponseOffset   = 425
	issuerOffset          = 457
	issuerSignatureOffset = 465
)

func (c *transcriptCases) addBatchCases() {
	n, expected := c.network, expectFailure(verify.ClassBatches)
	addListCase := func(name, message string, batches ...[]testnet.Batch) {
		c.addCase(name, expected, message, func(t *testnet.Transcript) { t.SetBatches(slices.Concat(batches...)) })
	}
	batches := c.base.Batches
	addListCase("decided tip missing", "missing batch", batches[:3])
	addListCase("ancestor of a decided tip missing", "missing batch", batches[:1], batches[2:])
	addListCase("batch repeated", "repeated batch", batches, batches[:1])
	addListCase("undecided batch", "1 of the batches are under no decided tip", batches, []testnet.Batch{n.NewBatch(1, batches[2].Submissions)})
	altered := batches[3]
	altered.IDs = batches[2].IDs[1:]
	addListCase("batch with another ID", "do not match the header's root", batches[:3], []testnet.Batch{altered})
	c.addCase("batches truncated", expected, "fewer than 1 IDs", func(t *testnet.Transcript) {
		t.Files[protocol.BatchesFile] = t.Files[protocol.BatchesFile][:len(t.Files[protocol.BatchesFile])-1]
	})
	c.addCase("batches with a trailing byte", expected, "truncated header", func(t *testnet.Transcript) {
		t.Files[protocol.BatchesFile] = slices.Concat(t.Files[protocol.BatchesFile], []byte{0})
	})

	c.addCase("tip with another label than its batch", expected, "missing batch", func(t *testnet.Transcript) {
		tip := roundrecord.NewTip(batches[3].Header)
		tip.Label--
		t.Records.Decision = n.NewDecision(2, append(t.Records.Decision.Value.Tips(), tip))
	})

	// Each of these batches is decided, and repeats an input that is already there.
	addDecidedCase := func(name, message string, mutate func(*protocol.BatchHeader)) {
		c.addCase(name, expected, message, func(t *testnet.Transcript) {
			batch := n.NewChildBatch(batches[3], batches[3].Submissions)
			mutate(&batch.Header)
			t.SetBatches(slices.Concat(batches, []testnet.Batch{batch}))
			t.Records.Decision = n.NewDecision(2, append(t.Records.Decision.Value.Tips(), roundrecord.NewTip(batch.Header)))
		})
	}
	addDecidedCase("batch with a huge count", "count 2147483647", func(h *protocol.BatchHeader) { h.Count = 1<<31 - 1 })
	addDecidedCase("batch in another lane than its parent", "does not continue the lane", func(h *protocol.BatchHeader) { h.Lane++ })
	addDecidedCase("batch that skips a sequence number", "does not continue the lane", func(h *protocol.BatchHeader) { h.Sequence++ })
	addDecidedCase("batch with an ID of another label", "has label 2, expected 1", func(h *protocol.BatchHeader) {
		h.Label, h.Sequence, h.Parent = 1, 0, protocol.Hash{}
	})
}

// replaceInputs mixes submissions in place of the decided input set.
func replaceInputs(t *testnet.Transcript, submissions []*protocol.Submission) *testnet.Transcript {
	t.SetInputs(submissions)
	t.RunCascade(testnet.ListOperators(t.Network.Quorum()))
	return t
}

func (c *transcriptCases) sortSubmissions(submissions []*protocol.Submission) []*protocol.Submission {
	return slices.SortedFunc(slices.Values(submissions), func(a, b *protocol.Submission) int {
		return a.ID(c.network.ID).Compare(b.ID(c.network.ID))
	})
}

func (c *transcriptCases) addInputSetCases() {
	c.addCase("previous inputs omitted", expectFailure(verify.ClassPreviousInputs), "has 0 bytes, expected 40", func(t *testnet.Transcript) {
		t.Files[protocol.PreviousInputsFile] = nil
	})
	c.addCase("previous inputs altered", expectFailure(verify.ClassPreviousInputs), "previous header's input root", func(t *testnet.Transcript) {
		t.Files[protocol.PreviousInputsFile] = flipBit(t.Files[protocol.PreviousInputsFile], 20)
	})
	addPreviousCase := func(name string, rearrange func([]*protocol.Submission)) {
		previous := mixPayloads(c.network, testnet.GeneratePayloads(2))
		inputs := previous.GetInputs()
		rearrange(inputs)
		next := c.runRound(replaceInputs(previous, inputs), previous.Batches...)
		c.addWholeCase(name, next, expectFailure(verify.ClassPreviousInputs), "not strictly ascending at index 1")
	}
	addPreviousCase("previous inputs out of order", slices.Reverse)
	addPreviousCase("previous input repeated", func(inputs []*protocol.Submission) { inputs[1] = inputs[0] })
	addInputsCase := func(name, message string, submissions []*protocol.Submission) {
		c.addCase(name, expectFailure(verify.ClassInputSet), message, func(t *testnet.Transcript) { replaceInputs(t, submissions) })
	}
	inputs := c.base.GetInputs()
	addInputsCase("decided input dropped", "the header has 2 inputs, the decision gives 3", inputs[:2])
	addInputsCase("previous round's input published again", "the header has 4 inputs", c.sortSubmissions(slices.Concat(inputs, c.previous.GetInputs())))
	addInputsCase("inputs out of order", "input root is not that of the decided inputs", slices.Concat(inputs[1:], inputs[:1]))
	addInputsCase("input repeated", "input root is not that of the decided inputs", slices.Concat(inputs[:1], inputs[:2]))
	c.addSizedCase("batch with repeated and descending IDs", c.runRound(c.previous, c.network.NewBatch(1, slices.Concat(inputs[2:], inputs[1:]))), 2)
	c.addCase("input IDs altered", expectFailure(verify.ClassInputSet), "inputs.bin does not hold", func(t *testnet.Transcript) {
		t.Files[protocol.InputsFile] = flipBit(t.Files[protocol.InputsFile], 20)
	})
}

func (c *transcriptCases) addSubmissionCases() {
	c.addCase("submission missing", expectFailure(verify.ClassSubmissionList), "has 1058 bytes, expected 1587", func(t *testnet.Transcript) {
		t.Files[protocol.SubmissionsFile] = t.Files[protocol.SubmissionsFile][protocol.SubmissionSize:]
	})
	addSubmissionCase := func(name string, class verify.Class, message string, mutate func(*protocol.Submission)) {
		c.addCase(name, expectFailure(class), message, func(t *testnet.Transcript) {
			inputs := t.GetInputs()
			mutate(inputs[2])
			t.Files[protocol.SubmissionsFile] = roundrecord.JoinSubmissions(inputs)
		})
	}
	addSubmissionCase("submission replaced", verify.ClassSubmissionList, "has another ID", func(s *protocol.Submission) { *s = *c.network.GenerateSubmissions(2, 1)[0] })
	addSubmissionCase("submission of version 2", verify.ClassSubmissionProof, "unsupported format version 2", func(s *protocol.Submission) { s[0] = 2 })
	addSubmissionCase("submission with an invalid proof", verify.ClassSubmissionProof, "encryption proof is invalid", func(s *protocol.Submission) { s[proofResponseOffset] ^= 1 })
	addSubmissionCase("submission unsigned", verify.ClassSubmissionIssuer, "no issuer signature", func(s *protocol.Submission) { clear(s[issuerOffset:]) })
	addSubmissionCase("submission with an invalid signature", verify.ClassSubmissionIssuer, "invalid issuer signature", func(s *protocol.Submission) { s[issuerSignatureOffset] ^= 1 })
}

// addAmendedCases runs a network whose first round adopts an amendment that
// replaces the issuer and raises min_round_size from label 4, and ends it with round 6.
func (c *transcriptCases) addAmendedCases() {
	n := c.network
	issuer, issuerKey := testnet.GenerateSigningKey()
	amendment := n.ApproveAmendment(protocol.Amendment{
		AddIssuers: []protocol.PublicKey{issuer}, RevokeIssuers: n.Issuers, MinRoundSize: 2, FinalRound: 6, Successor: protocol.Hash{1},
		Addresses: []protocol.AddressChange{{Operator: 2, APIURL: "https://moved.invalid"}},
	})
	inapplicable := n.ApproveAmendment(protocol.Amendment{FinalRound: 3})
	createBatch := func(label uint64, count int) testnet.Batch {
		submissions := n.GenerateSubmissions(label, count)
		for _, submission := range submissions {
			submission.Authorize(n.ID, issuerKey)
		}
		return n.NewBatch(1, submissions)
	}
	unknownIssuer, wrongInputSet := expectFailure(verify.ClassSubmissionIssuer), expectFailure(verify.ClassInputSet)

	round1 := n.NewTranscript(testnet.RoundPlan{Amendments: []protocol.Amendment{amendment, inapplicable}})
	c.addValidCase("one amendment adopted and one skipped", round1)
	round2 := n.NewTranscript(testnet.RoundPlan{Previous: round1, Amendments: []protocol.Amendment{amendment}})
	c.addValidCase("replayed amendment skipped", round2)
	c.addWholeCase("added issuer before its first label", c.runRound(round2, createBatch(3, 1)), unknownIssuer, "unknown or revoked")
	round3 := c.runRound(round2)
	c.addValidCase("each issuer at its own label", c.runRound(round3, n.NewBatch(1, n.GenerateSubmissions(3, 1)), createBatch(4, 3)))
	c.addWholeCase("revoked issuer", c.runRound(round3, n.NewBatch(1, n.GenerateSubmissions(4, 3))), unknownIssuer, "unknown or revoked")

	c.addEmptyCases("label 3 below the raised minimum of label 4", c.runRound(round3, n.NewBatch(1, n.GenerateSubmissions(3, 1))))
	whole := c.runRound(round3, createBatch(4, 4))
	c.addSizedCase("whole label in its own round", whole, 4)
	c.addWholeCase("reserve held back", replaceInputs(whole.Clone(), whole.GetInputs()[:2]), wrongInputSet, "the decision gives 4")
	round4 := c.runRound(round3, createBatch(4, 1))
	c.addEmptyCases("label 4 below its raised minimum", round4)
	c.addSizedCase("tips of the previous decision ignored", c.runRound(round4, createBatch(5, 1)), 0)
	round5 := c.runRound(round4, round4.Batches[0], createBatch(5, 1))
	c.addSizedCase("two small labels published together", round5, 2)
	c.addUnexpectedDecisionCase("previous decision present", round5, round4)
	round6 := c.runRound(round5, round5.Batches[1], createBatch(6, 1))
	c.addSizedCase("previous inputs do not count toward the minimum of the final round", round6, 0)
	c.addEmptyCases("round after the final round", c.runRound(round6, createBatch(6, 2)))
}

// runRound returns the round after previous whose decision has batches.
func (c *transcriptCases) runRound(previous *testnet.Transcript, batches ...testnet.Batch) *testnet.Transcript {
	return c.network.NewTranscript(testnet.RoundPlan{Previous: previous, Batches: batches, Shufflers: testnet.ListOperators(c.network.Quorum())})
}

// addEmptyCases adds a valid round that is empty although it has a batch, and an invalid one that publishes the batch.
func (c *transcriptCases) addEmptyCases(name string, empty *testnet.Transcript) {
	c.addSizedCase(name+": empty", empty, 0)
	c.addWholeCase(name+": published", replaceInputs(empty.Clone(), c.sortSubmissions(empty.Batches[0].Submissions)),
		expectFailure(verify.ClassInputSet), "the decision gives 0")
}

func (c *transcriptCases) addUnexpectedDecisionCase(name string, valid, previous *testnet.Transcript) {
	transcript := valid.Clone()
	transcript.Records.PreviousDecision = &previous.Records.Decision
	c.addWholeCase(name, transcript, expectFailure(verify.ClassDecision), "unexpected previous decision")
}

// addSizedCase adds a valid case. The fixture selects its inputs with the rule under
// test, so this panics unless it has inputCount.
func (c *transcriptCases) addSizedCase(name string, transcript *testnet.Transcript, inputCount int) {
	if transcript.Header.InputCount != inputCount {
		panic(fmt.Sprintf("%s: %d inputs, expected %d", name, transcript.Header.InputCount, inputCount))
	}
	c.addValidCase(name, transcript)
}

// addPreviousDecisionCases alters valid, whose last batch is only under the previous decision.
func (c *transcriptCases) addPreviousDecisionCases(valid *testnet.Transcript) {
	addCase := func(name string, class verify.Class, message string, mutate func(*testnet.Transcript)) {
		transcript := valid.Clone()
		mutate(transcript)
		c.addWholeCase(name, transcript, expectFailure(class), message)
	}
	addCase("previous decision missing", verify.ClassDecision, "the previous decision is missing", func(t *testnet.Transcript) { t.Records.PreviousDecision = nil })
	addCase("previous decision of another round", verify.ClassDecision, "the previous decision is for round 4", func(t *testnet.Transcript) {
		t.Records.PreviousDecision = &t.Records.Decision
	})
	addCase("previous decision without a quorum", verify.ClassDecision, "previous decision: commits", func(t *testnet.Transcript) {
		t.Records.PreviousDecision.Commits = t.Records.PreviousDecision.Commits[1:]
	})
	addCase("batch of the previous decision missing", verify.ClassBatches, "missing batch", func(t *testnet.Transcript) { t.SetBatches(t.Batches[:len(t.Batches)-1]) })
}
