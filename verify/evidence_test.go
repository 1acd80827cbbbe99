package verify_test

import (
	"context"
	"encoding/json"
	"maps"
	"slices"
	"testing"

	"petrel.example/petrel/internal/crypto/contenthash"
	"petrel.example/petrel/internal/crypto/cryptotest"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/internal/testing/testnet"
	"petrel.example/petrel/internal/testing/testnet/vectorfile"
	"petrel.example/petrel/protocol"
	"petrel.example/petrel/verify"
)

type evidenceInput struct {
	Evidence roundrecord.Evidence `json:"evidence"`
	Files    map[string][]byte    `json:"files,omitempty"`
}

type evidenceVectors = vectorfile.File[evidenceInput, bool]

func TestEvidenceVectors(t *testing.T) {
	vectorfile.RunCases(t, "evidence.json", addEvidenceCases, evaluateEvidence)
}

func evaluateEvidence(file *evidenceVectors, input evidenceInput) (bool, error) {
	err := verify.Evidence(context.Background(), file.Network, input.Evidence.Encode(), newDirectory(input.Files))
	return getFailureClass(err) != verify.ClassEvidence, err
}

func TestEvidenceWithoutItsDirectoryIsAnError(t *testing.T) {
	network := testnet.New(3)
	evidence := roundrecord.NewInvalidBatchEvidence(network.NewBatch(1, network.GenerateSubmissions(1, 1)).SignedBatchHeader)
	const expected = "evidence of kind invalid_batch requires a directory with its files"
	if err := verify.Evidence(t.Context(), network.Network, evidence.Encode(), nil); err == nil || err.Error() != expected {
		t.Errorf("error %v, expected %s", err, expected)
	}
}

func FuzzEvidence(f *testing.F) {
	network, file, files := testnet.New(3), &evidenceVectors{}, map[string][]byte{}
	addEvidenceCases(network, file)
	for _, testCase := range file.Cases {
		f.Add(cryptotest.Must(json.Marshal(testCase.Input.Evidence)))
		maps.Copy(files, testCase.Input.Files)
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		var evidence roundrecord.Evidence
		if json.Unmarshal(text, &evidence) != nil {
			return
		}
		err := verify.Evidence(t.Context(), network.Network, evidence.Encode(), newDirectory(files))
		if err != nil && getFailureClass(err) != verify.ClassEvidence {
			t.Errorf("error %v has no class", err)
		}
		if err == nil && evidence.Operator != 0 && evidence.Operator != lyingOperator {
			t.Errorf("evidence against the honest operator %d was accepted", evidence.Operator)
		}
	})
}

// lyingOperator is the only operator against which the cases hold valid evidence.
const lyingOperator = 2

type evidenceCases struct {
	network *testnet.Network
	file    *evidenceVectors
}

func addEvidenceCases(network *testnet.Network, file *evidenceVectors) {
	c := evidenceCases{network, file}
	c.addSignatureCases()
	c.addBatchCases()
	c.addLostReceiptCases()
	honest := mixPayloads(network, testnet.GeneratePayloads(2))
	c.addListCases(honest)
	c.addShuffleProofCases(honest)
	c.addChainCases(honest)
	c.addProjectionCases(honest)
	c.addShareCases(honest)
}

// addCase adds evidence that holds exactly if message is empty.
func (c evidenceCases) addCase(name, message string, evidence roundrecord.Evidence, files ...[]byte) {
	input := evidenceInput{evidence, map[string][]byte{}}
	for _, content := range files {
		input.Files[protocol.Hash(contenthash.Sum(content)).String()] = content
	}
	c.file.AddCase(name, input, message == "", message)
}

func (c evidenceCases) addSignatureCases() {
	n := c.network
	signStatement := func(operator int, statementType protocol.StatementType, round, slot uint64, digest byte) roundrecord.SignedStatement {
		statement := protocol.Statement{Type: statementType, Round: round, Slot: slot, Digest: protocol.Hash{digest}}
		return roundrecord.SignedStatement{Statement: statement, Signature: n.GetKeys(operator).Sign(statement)}
	}
	const noConflict = "do not conflict"
	newEvidence := roundrecord.NewDoubleSignatureEvidence
	vote, otherVote := signStatement(lyingOperator, protocol.TypeVote, 1, 0, 1), signStatement(lyingOperator, protocol.TypeVote, 1, 0, 2)
	c.addCase("two votes in one view", "", newEvidence(vote, otherVote))
	earlyCommit := signStatement(lyingOperator, protocol.TypeEarlyCommit, 1, 0, 1)
	c.addCase("two early commits in one view", "", newEvidence(earlyCommit, signStatement(lyingOperator, protocol.TypeEarlyCommit, 1, 0, 2)))
	c.addCase("early commits in two views", noConflict, newEvidence(earlyCommit, signStatement(lyingOperator, protocol.TypeEarlyCommit, 1, 1, 2)))
	c.addCase("an early commit and a commit", noConflict, newEvidence(earlyCommit, signStatement(lyingOperator, protocol.TypeCommit, 1, 0, 2)))
	c.addCase("one vote twice", noConflict, newEvidence(vote, vote))
	c.addCase("votes in two views", noConflict, newEvidence(vote, signStatement(lyingOperator, protocol.TypeVote, 1, 1, 2)))
	c.addCase("votes in two rounds", noConflict, newEvidence(vote, signStatement(lyingOperator, protocol.TypeVote, 2, 0, 2)))
	c.addCase("a vote and a commit", noConflict, newEvidence(vote, signStatement(lyingOperator, protocol.TypeCommit, 1, 0, 2)))
	c.addCase("votes by two operators", noConflict, newEvidence(vote, signStatement(1, protocol.TypeVote, 1, 0, 2)))
	c.addCase("a shuffle and its redo", noConflict, newEvidence(signStatement(1, protocol.TypeShuffle, 1, 2, 1), signStatement(1, protocol.TypeShuffle, 1, 2, 2)))
	forged := roundrecord.SignedStatement{Statement: otherVote.Statement, Signature: vote.Signature}
	c.addCase("first vote forged", "invalid signature", newEvidence(forged, vote))
	c.addCase("second vote forged", "invalid signature", newEvidence(vote, forged))
	misattributed := newEvidence(vote, otherVote)
	misattributed.Operator = 1
	c.addCase("another operator accused", "the records concern operator 2", misattributed)
	c.addCase("records missing", "lacks its records", roundrecord.Evidence{Version: 1, Kind: protocol.EvidenceBadShuffle, Round: 1, Operator: 1})

	newCertificate := func(statementType protocol.StatementType, round, view uint64, digest byte) roundrecord.Certificate {
		statement := protocol.Statement{Type: statementType, Round: round, Slot: view, Digest: protocol.Hash{digest}}
		return roundrecord.Certificate{Statement: statement, Signatures: n.SignQuorum(statement)}
	}
	addDecisionsCase := func(name, message string, second roundrecord.Certificate) {
		c.addCase(name, message, roundrecord.NewTwoDecisionsEvidence(newCertificate(protocol.TypeCommit, 5, 0, 1), second))
	}
	const noFork = "do not commit two values"
	second := newCertificate(protocol.TypeCommit, 5, 1, 2)
	addDecisionsCase("two decisions", "", second)
	early := commitEarly(n, roundrecord.Decision{Round: 5}).Certificate()
	addDecisionsCase("two decisions, one by early commits", "", early)
	addDecisionsCase("second decision with one early commit missing", "early commits, expected", roundrecord.Certificate{Statement: early.Statement, Signatures: early.Signatures[1:]})
	addDecisionsCase("one value decided in two views", noFork, newCertificate(protocol.TypeCommit, 5, 2, 1))
	addDecisionsCase("decisions of two rounds", noFork, newCertificate(protocol.TypeCommit, 6, 0, 2))
	addDecisionsCase("a decision and a vote certificate", noFork, newCertificate(protocol.TypeVote, 5, 1, 2))
	addDecisionsCase("second decision without a quorum", "too few signers", roundrecord.Certificate{Statement: second.Statement, Signatures: second.Signatures[1:]})
}

func (c evidenceCases) addBatchCases() {
	n := c.network
	parent := n.NewBatch(lyingOperator, n.GenerateSubmissions(1, 1))
	child := n.NewChildBatch(parent, n.GenerateSubmissions(1, 1))
	addLaneCase := func(name, message string, first, second testnet.Batch) {
		c.addCase(name, message, roundrecord.NewForkedLaneEvidence(first.SignedBatchHeader, second.SignedBatchHeader))
	}
	const noFork = "do not fork a lane"
	addLaneCase("forked lane", "", child, n.NewChildBatch(parent, n.GenerateSubmissions(1, 1)))
	addLaneCase("one batch twice", noFork, child, child)
	addLaneCase("a batch and its parent", noFork, child, parent)
	addLaneCase("two lanes", noFork, parent, n.NewBatch(lyingOperator, child.Submissions))

	addBodyCase := func(name, message string, mutate func(*protocol.Submission)) {
		submissions := n.GenerateSubmissions(1, 1)
		mutate(submissions[0])
		batch := n.CompleteBatch(parent.Header, submissions)
		c.addCase(name, message, roundrecord.NewInvalidBatchEvidence(batch.SignedBatchHeader), submissions[0][:])
	}
	_, laterIssuerKey := testnet.GenerateSigningKey()
	addBodyCase("batch with an invalid proof", "", func(s *protocol.Submission) { s[proofResponseOffset] ^= 1 })
	addBodyCase("batch with an unsigned submission", "", func(s *protocol.Submission) { clear(s[issuerOffset:]) })
	addBodyCase("batch with another label", "", func(s *protocol.Submission) { *s = *n.GenerateSubmissions(2, 1)[0] })
	addBodyCase("valid batch", "the batch is valid", func(*protocol.Submission) {})
	addBodyCase("batch of an issuer that an amendment may have added", "the batch is valid", func(s *protocol.Submission) { s.Authorize(n.ID, laterIssuerKey) })
	addBodyCase("batch of a later issuer with the ID of a revoked one", "the batch is valid", func(s *protocol.Submission) {
		revokedID := slices.Clone(s[issuerOffset:issuerSignatureOffset])
		s.Authorize(n.ID, laterIssuerKey)
		copy(s[issuerOffset:], revokedID)
	})
	accusation := roundrecord.NewInvalidBatchEvidence(parent.SignedBatchHeader)
	c.addCase("batch body missing", "does not exist", accusation)
	c.file.AddCase("batch body replaced", evidenceInput{accusation, map[string][]byte{parent.Header.Body.String(): {1}}}, false, "has content hash")
}

func (c evidenceCases) addLostReceiptCases() {
	n := c.network
	published, lost := n.NewBatch(1, n.GenerateSubmissions(1, 1)), n.NewBatch(2, n.GenerateSubmissions(1, 1))
	first := n.NewTranscript(testnet.RoundPlan{})
	second := n.NewTranscript(testnet.RoundPlan{Previous: first, Batches: []testnet.Batch{published}})
	addCase := func(name, message string, batch testnet.Batch, mutate func(*roundrecord.Evidence)) {
		expiry := protocol.LookupProof{Rounds: []protocol.RoundProof{first.ProveID(batch.IDs[0]), second.ProveID(batch.IDs[0])}}
		evidence := roundrecord.NewLostReceiptEvidence(n.NewReceipts(batch)[0], expiry)
		mutate(&evidence)
		c.addCase(name, message, evidence)
	}
	const noExpiry = "neither publication nor expiry"
	addCase("lost receipt", "", lost, func(*roundrecord.Evidence) {})
	addCase("lost receipt that was published", noExpiry, published, func(*roundrecord.Evidence) {})
	addCase("lost receipt with an inclusion proof", "absence from two rounds", published, func(e *roundrecord.Evidence) { e.Expiry.Rounds = e.Expiry.Rounds[1:] })
	addCase("lost receipt with one round twice", noExpiry, lost, func(e *roundrecord.Evidence) { e.Expiry.Rounds[1] = e.Expiry.Rounds[0] })
	addCase("lost receipt with too few acks", "too few signers", lost, func(e *roundrecord.Evidence) { e.Receipt.Signatures = e.Receipt.Signatures[1:] })
	addCase("lost receipt that accuses an operator", "the records concern operator 0", lost, func(e *roundrecord.Evidence) { e.Operator = 1 })
}
