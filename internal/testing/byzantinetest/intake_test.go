package byzantinetest

import (
	"slices"
	"testing"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/intake"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/internal/testing/testnet"
	"petrel.example/petrel/protocol"
)

// injectBatches sends batches from their sources, whose replicas do not learn of them.
func (c *cluster) injectBatches(recipients []int, batches ...testnet.Batch) {
	for _, batch := range batches {
		frame := machine.Encode(map[string]any{"Batch": batch.SignedBatchHeader, "Body": roundrecord.JoinSubmissions(batch.Submissions)})
		for _, recipient := range recipients {
			c.nodes[batch.Header.Source].Sender.SendFrame(recipient, frame, false)
		}
	}
}

// hasAcked reports whether operator index has acked batch. One honest ack is a receipt,
// because the malicious operators can add the other four.
func (c *cluster) hasAcked(index int, batch testnet.Batch) bool {
	tip := roundrecord.NewTip(batch.Header)
	return slices.ContainsFunc(listMessages[intake.Ack](c.nodes[index]), func(ack intake.Ack) bool { return ack.Tip == tip })
}

func (c *cluster) waitForAcks(batches ...testnet.Batch) {
	for _, batch := range batches {
		c.waitForEach(honest, "an ack", func(index int) bool { return c.hasAcked(index, batch) })
	}
}

func (c *cluster) expectNoAck(batches ...testnet.Batch) {
	for _, batch := range batches {
		if slices.ContainsFunc(honest, func(index int) bool { return c.hasAcked(index, batch) }) {
			c.Errorf("an honest operator acked batch %+v", batch.Header)
		}
	}
}

// newAlteredBatch returns a correctly signed batch of one valid and one altered submission.
func (c *cluster) newAlteredBatch(source int, alter func(*protocol.Submission)) testnet.Batch {
	submissions := c.network.GenerateSubmissions(1, 2)
	alter(submissions[1])
	return c.network.NewBatch(source, submissions)
}

// copyCiphertext makes s a copy of a client's ciphertext, with a proof for another one.
func (c *cluster) copyCiphertext(s *protocol.Submission) {
	copy(s.Ciphertext(), c.inputs[0].Ciphertext())
	s.Authorize(c.network.ID, c.network.IssuerKey)
}

func TestBothBranchesOfForkedLaneArePublished(t *testing.T) {
	c := startCluster(t)
	payloads := testnet.GeneratePayloads(3)
	submissions := c.network.EncryptPayloads(1, payloads)
	parent := c.network.NewBatch(2, submissions[:1])
	first, second := c.network.NewChildBatch(parent, submissions[:2]), c.network.NewChildBatch(parent, submissions[2:])
	c.injectBatches(honest[:1], parent, first)
	c.injectBatches(honest[4:], second)
	c.waitForAcks(first, second)

	c.closeRound(1)
	c.expectOutputs(1, slices.Concat(c.payloads, payloads))
	c.expectEvidence(protocol.EvidenceForkedLane, 2)
}

func TestWithheldBatchesDelayNoReceipt(t *testing.T) {
	c := startCluster(t)
	for _, index := range malicious {
		c.nodes[index].setBehaviour(behaviour{dropsBatches: true})
	}
	payloads := testnet.GeneratePayloads(2)
	submissions := c.network.EncryptPayloads(1, payloads)
	// Operator 2 batches this submission, and gossips, seals and proposes the batch
	// without ever sending it. The client fails over.
	_, err := c.client.SubmitVia(t.Context(), 2, submissions[0])
	c.requireNoError(err)
	// One batch reaches a single honest operator, and the parent of another reaches none.
	private := c.network.NewBatch(3, submissions[1:])
	orphan := c.network.NewChildBatch(c.network.NewBatch(4, c.inputs), c.network.GenerateSubmissions(1, 1))
	c.injectBatches(honest, orphan)
	c.injectBatches(honest[:1], private)
	c.waitForAcks(private)

	c.closeRound(1)
	c.expectOutputs(1, slices.Concat(c.payloads, payloads))
	c.expectNoAck(orphan)
	c.expectNoEvidence()
}

func TestInvalidBatchesGetNoAck(t *testing.T) {
	c := startCluster(t)
	_, unknownIssuer := testnet.GenerateSigningKey()
	batches := []testnet.Batch{
		c.newAlteredBatch(2, c.copyCiphertext),
		c.newAlteredBatch(3, func(s *protocol.Submission) { clear(s[protocol.SubmissionSize-72:]) }), // Unsigned.
		c.newAlteredBatch(4, func(s *protocol.Submission) { *s = *c.network.GenerateSubmissions(2, 1)[0] }),
		// The network file alone cannot prove that no amendment added these issuers.
		c.newAlteredBatch(5, func(s *protocol.Submission) { s[protocol.SubmissionSize-2]++ }),
		c.newAlteredBatch(5, func(s *protocol.Submission) { s.Authorize(c.network.ID, unknownIssuer) }),
	}
	for _, invalid := range batches {
		// The batches of one sender are processed in order.
		valid := c.network.NewBatch(invalid.Header.Source, c.inputs)
		c.injectBatches(honest, invalid, valid)
		c.waitForAcks(valid)
	}

	c.closeRound(1)
	c.expectOutputs(1, c.payloads)
	c.expectNoAck(batches...)
	c.expectEvidence(protocol.EvidenceInvalidBatch, 2, 3, 4)
}
