package byzantinetest

import (
	"slices"
	"testing"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/agreement"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/internal/testing/testnet"
	"petrel.example/petrel/protocol"
)

// dropUpdates takes a replica out of agreement, so that the test can speak for it.
var dropUpdates = newRewriter(func(agreement.Update) machine.Message { return nil })

// waitForSeals returns the seals that the replicas of operators sign for round.
func (c *cluster) waitForSeals(round uint64, operators []int) (seals []roundrecord.Seal) {
	c.waitForEach(operators, "a seal", func(index int) bool {
		for _, update := range listMessages[agreement.Update](c.nodes[index]) {
			if update.State.Round == round && len(update.Seals) > 0 {
				seals = append(seals, update.Seals[0])
				return true
			}
		}
		return false
	})
	return seals
}

// injectProposal has the leader of state's view propose seals to recipients, and vote for them.
func (c *cluster) injectProposal(recipients []int, state agreement.State, seals []roundrecord.Seal) {
	value, leader := roundrecord.NewValue(seals), agreement.GetLeader(state.Round, state.View, operatorCount)
	signValue := func(statementType protocol.StatementType) protocol.Signature {
		return c.network.GetKeys(leader).Sign(protocol.Statement{Type: statementType, Round: state.Round, Slot: state.View, Digest: value.Digest()})
	}
	state.Proposals = []agreement.Proposal{{Digest: value.Digest(), Signature: signValue(protocol.TypeProposal)}}
	state.Vote = new(signValue(protocol.TypeVote))
	c.nodes[leader].injectMessage(recipients, agreement.Update{State: state, Value: &value})
}

func TestFourEquivocatingLeadersAreReplaced(t *testing.T) {
	c := startCluster(t)
	c.setRewriter(malicious, dropUpdates)
	c.closeRound(1)
	honestSeals, maliciousSeals := c.waitForSeals(1, honest), c.waitForSeals(1, malicious)
	// Each malicious leader proposes two values as soon as an honest operator is in its view.
	c.setRewriter(honest, newRewriter(func(update agreement.Update) machine.Message {
		state := agreement.State{Round: 1, View: update.State.View, ViewProof: update.State.ViewProof}
		if len(update.State.Proposals) == 0 && slices.Contains(malicious, agreement.GetLeader(1, state.View, operatorCount)) {
			c.injectProposal(honest[:2], state, honestSeals)
			c.injectProposal(honest[2:], state, slices.Concat(honestSeals[:1], maliciousSeals))
		}
		return update
	}))
	c.expectOutputs(1, c.payloads)
	c.expectEvidence(protocol.EvidenceDoubleSignature, malicious...)
}

func TestSealsThatOmitAckedBatchesLoseNoReceipt(t *testing.T) {
	c := startCluster(t)
	c.setRewriter(malicious, dropUpdates)
	runRound := func(round uint64, expected []protocol.Payload) {
		c.closeRound(round)
		seals := c.waitForSeals(round, honest[4:])
		for _, index := range malicious {
			seals = append(seals, roundrecord.NewSeal(c.network.GetKeys(index), round, nil, nil))
		}
		c.injectProposal(honest, agreement.State{Round: round}, seals)
		if decided := c.expectOutputs(round, expected).Records.Decision.Value; decided.Digest() != roundrecord.NewValue(seals).Digest() {
			t.Errorf("round %d decided %+v, expected one honest and four empty seals", round, decided)
		}
	}
	// Operator 1 alone receives each batch from its source, and only the seal of
	// operator 9 is proposed. The second batch comes after the cutoff of its label, and
	// repeats the inputs of round 1.
	for round, expected := range [][]protocol.Payload{c.payloads, nil} {
		payloads := testnet.GeneratePayloads(1)
		batch := c.network.NewBatch(2, slices.Concat(c.inputs, c.network.EncryptPayloads(1, payloads)))
		c.injectBatches(honest[:1], batch)
		c.waitForEach(honest[:1], "an ack", func(index int) bool { return c.hasAcked(index, batch) })
		runRound(uint64(round+1), slices.Concat(expected, payloads))
	}
}

func TestSealWithUnusableBatchIsLeftOut(t *testing.T) {
	for name, createBatch := range map[string]func(*cluster) testnet.Batch{
		"unavailable": func(c *cluster) testnet.Batch { return c.network.NewBatch(2, c.network.GenerateSubmissions(1, 1)) },
		"invalid": func(c *cluster) testnet.Batch {
			batch := c.newAlteredBatch(2, c.copyCiphertext)
			c.injectBatches(honest, batch)
			return batch
		},
		"label of another round": func(c *cluster) testnet.Batch {
			batch := c.network.NewBatch(2, c.network.GenerateSubmissions(3, 1))
			c.injectBatches(honest, batch)
			return batch
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t)
			c.setRewriter([]int{2}, dropUpdates)
			seal := roundrecord.NewSeal(c.network.GetKeys(2), 1, []roundrecord.Tip{roundrecord.NewTip(createBatch(c).Header)}, nil)
			c.nodes[2].injectMessage([]int{machine.AllPeers}, agreement.Update{State: agreement.State{Round: 1}, Seals: []roundrecord.Seal{seal}})
			c.closeRound(1)
			c.injectProposal([]int{machine.AllPeers}, agreement.State{Round: 1}, append(c.waitForSeals(1, honest), seal))

			decided := c.expectOutputs(1, c.payloads).Records.Decision.Value
			if slices.Contains(decided.Tips(), seal.Tips[0]) {
				t.Error("the decision includes the seal of operator 2")
			}
			c.verifyEvidence(protocol.EvidenceInvalidBatch)
		})
	}
}
