package byzantinetest

import (
	"slices"
	"testing"

	"petrel.example/petrel/internal/machine/cascade/job"
	"petrel.example/petrel/internal/machine/replica"
	"petrel.example/petrel/internal/testing/testnet"
	"petrel.example/petrel/protocol"
)

// Evidence of a later epoch is verified with the network file alone, and so must prove its key.
func TestCheatsUnderASecondKeyGiveEvidence(t *testing.T) {
	const firstLabel = 1 + protocol.MinEpochRoundCount
	c, all := startClusterIn(t, testnet.NewRotating, malicious), testnet.ListOperators(operatorCount)
	publishThrough := func(round uint64) {
		c.closeRound(round)
		c.waitForEach(all, "publication", func(index int) bool { return c.getStatus(index).LatestRound >= round })
	}
	publishThrough(2)
	c.waitForEach(all, "an approved key", func(index int) bool {
		return slices.ContainsFunc(listMessages[replica.Approvals](c.nodes[index]), func(message replica.Approvals) bool {
			return len(message.Amendment.Approvals) == operatorCount
		})
	})
	publishThrough(firstLabel - 1)
	payloads := testnet.GeneratePayloads(rowCount)
	submissions, err := c.client.Encrypt(firstLabel, payloads, c.network.IssuerKey)
	c.requireNoError(err)
	for _, result := range c.client.SubmitAll(c.Context(), submissions) {
		c.requireNoError(result.Err)
	}

	stale, valid := c.network.NewBatch(2, c.network.GenerateSubmissions(firstLabel, 1)), c.network.NewBatch(2, submissions)
	c.injectBatches(honest, stale, valid)
	c.waitForAcks(valid)
	c.expectNoAck(stale)
	c.expectEvidence(protocol.EvidenceInvalidBatch, 2)

	c.alterFiles(job.ProofFile, alterAt(0, tagPoint))
	c.closeRound(firstLabel)
	if round := c.expectOutputs(firstLabel, payloads); round.Header.KeyID == c.network.ID {
		t.Errorf("round %d has the first key", firstLabel)
	}
	accused := c.verifyEvidence(protocol.EvidenceInvalidBatch, protocol.EvidenceBadShuffleProof)
	if !slices.ContainsFunc(accused, func(index int) bool { return index != 2 }) {
		t.Errorf("evidence against operators %v, expected also one for a proof", accused)
	}
}
