package verify_test

import (
	"testing"

	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/internal/testing/testnet"
	"petrel.example/petrel/internal/testing/testnet/vectorfile"
	"petrel.example/petrel/protocol"
	"petrel.example/petrel/verify"
)

// The second key of each case is adopted in round 1, with expiry_round 2.
const secondKeyLabel = 2 + protocol.KeyDelay

func TestKeyEpochTranscriptVectors(t *testing.T) {
	newNetwork := func(operatorCount int, _ ...func(*protocol.NetworkProposal)) *testnet.Network {
		return testnet.NewRotating(operatorCount,
			func(proposal *protocol.NetworkProposal) { proposal.MinRoundSize = 2 })
	}
	vectorfile.RunCasesInNetwork(t, "key-epochs/transcripts.json", newNetwork, addKeyEpochCases, evaluateTranscript)
}

func TestRotationNeedsMarker(t *testing.T) {
	vectorfile.RunCases(t, "key-epochs/activation.json", addKeyActivationCases, evaluateTranscript)
}

func TestKeyEpochEvidenceVectors(t *testing.T) {
	vectorfile.RunCasesInNetwork(t, "key-epochs/evidence.json", testnet.NewRotating, addKeyEvidenceCases,
		evaluateEvidence)
}

// offerKeys returns the empty round after previous, whose seals offer amendments.
func (c *transcriptCases) offerKeys(
	previous *testnet.Transcript, amendments ...protocol.Amendment,
) *testnet.Transcript {
	return c.network.NewTranscript(testnet.RoundPlan{Previous: previous, Amendments: amendments})
}

// addHeaderKeysCase adds valid, with its header's keys changed by mutate and signed again.
func (c *transcriptCases) addHeaderKeysCase(
	name string, valid *testnet.Transcript, class verify.Class, mutate func(*protocol.HeaderKeys),
) {
	transcript := valid.Clone()
	mutate(&transcript.Header.HeaderKeys)
	transcript.Header = c.network.SignHeader(transcript.Header.Header)
	c.addWholeCase(name, transcript, expectFailure(class), "key")
}

// addIgnoredKeyCases adds a round that skips amendment, and one whose header has adopted it.
func (c *transcriptCases) addIgnoredKeyCases(name string, previous *testnet.Transcript, amendment protocol.Amendment) {
	round := c.offerKeys(previous, amendment)
	if round.Header.NextKeyID == amendment.Key.ID {
		panic(name + ": the key is adopted")
	}
	c.addValidCase(name+": skipped", round)
	c.addHeaderKeysCase(name+": adopted", round, verify.ClassKey, func(keys *protocol.HeaderKeys) {
		if keys.KeyID.IsZero() {
			keys.KeyID, keys.KeyFirstLabel = c.network.ID, 1
		}
		keys.NextKeyID, keys.NextKeyFirstLabel = amendment.Key.ID, amendment.ExpiryRound+protocol.KeyDelay
	})
}

func addKeyEpochCases(n *testnet.Network, file *transcriptVectors) {
	second, toSecond := n.RotateKey(2)
	before, after := &transcriptCases{network: n, file: file}, &transcriptCases{network: second, file: file}
	round1 := before.offerKeys(nil, toSecond)
	before.addValidCase("key adopted", round1)
	before.addAdoptionCases(round1, second, toSecond)

	penultimate := n.RunEmptyRounds(round1, secondKeyLabel-2)
	last := before.runRound(penultimate, before.createBatch(secondKeyLabel-1, 2))
	before.addSizedCase("last round of the first key", last, 2)
	leftover := before.createBatch(secondKeyLabel-1, 1)
	after.addEmptyCases("label of the previous key is no cover",
		after.runRound(last, after.createBatch(secondKeyLabel, 1), leftover))
	first := after.runRound(last, after.createBatch(secondKeyLabel, 2), leftover)
	after.addSizedCase("first round of the second key", first, 2)
	after.addWholeCase("label of the previous key is published",
		replaceInputs(first.Clone(), append(leftover.Submissions, first.GetInputs()...)),
		expectFailure(verify.ClassInputSet), "the decision gives 2")
	after.addWholeCase("submissions under the previous key",
		after.runRound(last, before.createBatch(secondKeyLabel, 2)), expectFailure(verify.ClassSubmissionProof),
		"not for key")
	after.addSizedCase("both labels under the second key",
		after.runRound(first, after.createBatch(secondKeyLabel, 1), after.createBatch(secondKeyLabel+1, 1)), 2)
	after.addJointKeyCases(first, last, n.JointKey)
	after.addLostKeyCases(first)

	_, toThird := second.RotateKey(secondKeyLabel)
	after.addValidCase("third key adopted in the first round of its parent", after.offerKeys(last, toThird))
	after.addIgnoredKeyCases("parent not in force", penultimate, toThird)
	_, toSibling := n.RotateKey(secondKeyLabel)
	after.addIgnoredKeyCases("parent not the latest key", last, toSibling)
}

func (c *transcriptCases) addAdoptionCases(
	round1 *testnet.Transcript, second *testnet.Network, change protocol.Amendment,
) {
	n := c.network
	for _, testCase := range []struct {
		name   string
		class  verify.Class
		mutate func(*protocol.HeaderKeys)
	}{
		{"header without keys", verify.ClassKey, func(k *protocol.HeaderKeys) { *k = protocol.HeaderKeys{} }},
		{"adopted key omitted", verify.ClassKey, func(k *protocol.HeaderKeys) {
			k.NextKeyID, k.NextKeyFirstLabel = protocol.Hash{}, 0
		}},
		{"next key applies early", verify.ClassKey, func(k *protocol.HeaderKeys) { k.NextKeyFirstLabel-- }},
		{"another current key", verify.ClassKey, func(k *protocol.HeaderKeys) { k.KeyID = second.KeyID }},
		{"current key from a later label", verify.ClassHeader, func(k *protocol.HeaderKeys) { k.KeyFirstLabel++ }},
		{"next key without a label", verify.ClassHeader, func(k *protocol.HeaderKeys) { k.NextKeyFirstLabel = 0 }},
	} {
		c.addHeaderKeysCase(testCase.name, round1, testCase.class, testCase.mutate)
	}
	partial := change
	partial.Approvals = partial.Approvals[1:]
	c.addWholeCase("key without one approval", c.offerKeys(nil, partial), expectFailure(verify.ClassDecision),
		"expected all")
	combined := change
	combined.MaxRoundSize = 9
	c.addWholeCase("key with another change", c.offerKeys(nil, n.ApproveAmendment(combined)),
		expectFailure(verify.ClassDecision), "changes another setting")
	foreign := change
	foreign.Key.Roster[0]++
	c.addIgnoredKeyCases("key of another roster", nil, n.ApproveAmendment(foreign))
	c.addIgnoredKeyCases("expired key", n.RunEmptyRounds(nil, 2), change)
	_, rival := n.RotateKey(2)
	c.addValidCase("two keys in one round", c.offerKeys(nil, change, rival))
	listed := c.offerKeys(round1)
	listed.Records.Amendments = []protocol.AdoptedAmendment{{Round: 1, Amendment: change}}
	c.addWholeCase("key in the list of amendments", listed, expectFailure(verify.ClassConfiguration), "key amendment")
}

func (c *transcriptCases) addJointKeyCases(first, lastOfFirstKey *testnet.Transcript, firstKey protocol.JointKey) {
	addCase := func(name, message string, valid *testnet.Transcript, key protocol.JointKey) {
		transcript := valid.Clone()
		transcript.Records.Key = key
		c.addWholeCase(name, transcript, expectFailure(verify.ClassKey), message)
	}
	addCase("commitments missing", "no commitments", first, protocol.JointKey{})
	addCase("commitments of another key", "no commitments", first, firstKey)
	addCase("commitments under the first key", "does not need", lastOfFirstKey, firstKey)
	addCase("commitments in an empty round", "does not need", c.runRound(first), c.network.JointKey)
}

func (c *transcriptCases) addLostKeyCases(previous *testnet.Transcript) {
	batch := c.createBatch(previous.Header.Round+1, 2)
	lost := c.network.NewTranscript(
		testnet.RoundPlan{Previous: previous, Batches: []testnet.Batch{batch}, IsKeyLost: true})
	c.addSizedCase("lost key: empty", lost, 0)
	c.addWholeCase("lost key: published", replaceInputs(lost.Clone(), c.sortSubmissions(batch.Submissions)),
		expectFailure(verify.ClassInputSet), "the decision gives 0")
	withBatches := lost.Clone()
	withBatches.SetBatches([]testnet.Batch{batch})
	c.addWholeCase("lost key: batches included", withBatches, expectFailure(verify.ClassBatches), "batch")
	next := c.runRound(lost, batch)
	c.addSizedCase("lost key stays lost", next, 0)
	c.addHeaderKeysCase("lost key returns", next, verify.ClassKey, func(k *protocol.HeaderKeys) { k.IsKeyLost = false })
}

func addKeyActivationCases(n *testnet.Network, file *transcriptVectors) {
	c := &transcriptCases{network: n, file: file}
	second, change := n.RotateKey(9)
	round1 := c.adoptAmendments(protocol.KeyEpochMarker.Amendment())
	c.addValidCase("marker 3 adopted", round1)
	c.addIgnoredKeyCases("key without marker 3", nil, change)
	c.addIgnoredKeyCases("key before marker 3 applies", c.runRound(round1), change)
	round4 := c.offerKeys(n.RunEmptyRounds(round1, 3), change)
	c.addValidCase("first header with keys", round4)
	c.addHeaderKeysCase("marker 3 without keys", round4, verify.ClassKey,
		func(k *protocol.HeaderKeys) { *k = protocol.HeaderKeys{} })
	after := &transcriptCases{network: second, file: file}
	last := n.RunEmptyRounds(round4, 9+protocol.KeyDelay-1)
	after.addSizedCase("first round of the second key", after.runRound(last, after.createBatch(9+protocol.KeyDelay, 1)),
		1)
}

// addKeyEvidenceCases accuses honest records of the second key, with each way to have them checked under the first.
func addKeyEvidenceCases(n *testnet.Network, file *evidenceVectors) {
	second, change := n.RotateKey(2)
	c := evidenceCases{second, file}
	round1 := n.NewTranscript(testnet.RoundPlan{Amendments: []protocol.Amendment{change}})
	round2 := n.RunEmptyRounds(round1, 2)
	addBatchCase := func(name, message string, batch testnet.Batch, header *protocol.SignedHeader) {
		evidence := roundrecord.NewInvalidBatchEvidence(batch.SignedBatchHeader)
		evidence.KeyHeader = header
		c.addCase(name, message, evidence, roundrecord.JoinSubmissions(batch.Submissions))
	}
	honest := n.NewBatch(1, second.GenerateSubmissions(secondKeyLabel, 1))
	addBatchCase("batch under the previous key", "",
		n.NewBatch(lyingOperator, n.GenerateSubmissions(secondKeyLabel, 1)), &round2.Header)
	addBatchCase("valid batch", "the batch is valid", honest, &round2.Header)
	addBatchCase("no key header", "key_header is missing", honest, nil)
	addBatchCase("key header 17 rounds earlier", "does not determine", honest, &round1.Header)
	forged := round2.Header
	forged.NextKeyFirstLabel++
	forged.HeaderHash = forged.Hash()
	addBatchCase("forged key header", "invalid signature", honest, &forged)

	batches := []testnet.Batch{honest}
	mixed := second.NewTranscript(
		testnet.RoundPlan{Previous: n.RunEmptyRounds(round2, secondKeyLabel-1), Batches: batches})
	addBatchCase("key header of a later key", "does not determine", n.NewBatch(1, n.GenerateSubmissions(17, 1)),
		&mixed.Header)
	addProofCase := func(name, message string, header *protocol.SignedHeader, key protocol.JointKey) {
		evidence := roundrecord.NewBadShuffleProofEvidence(mixed.Records.Mix.ListStages(), mixed.Records.Mix.Proofs[0])
		evidence.KeyHeader, evidence.Key = header, key
		c.addMixCase(name, message, mixed, evidence)
	}
	addProofCase("valid shuffle proof", "are valid", &mixed.Header, second.JointKey)
	addProofCase("shuffle proof without a key header", "key_header is missing", nil, protocol.JointKey{})
	addProofCase("shuffle proof with the first key's commitments", "no commitments", &mixed.Header, n.JointKey)
}
