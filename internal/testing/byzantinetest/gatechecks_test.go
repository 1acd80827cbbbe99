package byzantinetest

import (
	"bytes"

	"petrel.example/petrel/internal/crypto/contenthash"
	"petrel.example/petrel/internal/crypto/cryptotest"
	"petrel.example/petrel/internal/crypto/elgamal"
	"petrel.example/petrel/internal/crypto/partition"
	"petrel.example/petrel/internal/crypto/shuffle"
	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/agreement"
	"petrel.example/petrel/internal/machine/cascade/gossip"
	"petrel.example/petrel/internal/machine/cascade/recordlog"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

// listSharedChains returns the ID of each chain for which message releases a share by
// operator: of a slice, as bytes, a key or a record, or of a check row.
func listSharedChains(message machine.Message, operator int) (chains []protocol.Hash) {
	if write, ok := message.(shareWrite); ok {
		return []protocol.Hash{write.chain}
	}
	status, _ := message.(gossip.Status)
	for _, key := range status.ShareKeys {
		chains = append(chains, key.Chain)
	}
	records, _ := message.(recordlog.Records)
	for _, record := range records.Records {
		if record.Share != nil && record.Share.Operator == operator {
			chains = append(chains, record.Share.Chain)
		} else if record.CheckShare != nil && record.CheckShare.Operator == operator {
			chains = append(chains, record.CheckShare.Chain)
		}
	}
	return chains
}

func (c *cluster) listSharedChains(index int) (chains []protocol.Hash) {
	for _, message := range listMessages[machine.Message](c.nodes[index]) {
		chains = append(chains, listSharedChains(message, index)...)
	}
	return chains
}

// listRecords returns every cascade record that an operator has produced or the test has injected.
func (c *cluster) listRecords() []recordlog.Record {
	all := append([]recordlog.Record(nil), c.injectedRecords...)
	for _, n := range c.nodes[1:] {
		for _, records := range listMessages[recordlog.Records](n) {
			all = append(all, records.Records...)
		}
	}
	return all
}

// checkShares checks each share that an honest operator released in round: it follows
// the decision, and is for a valid chain over the decided inputs.
func (c *cluster) checkShares(round *verifiedRound) {
	var messages [operatorCount + 1][]machine.Message
	for _, index := range c.honest {
		messages[index] = listMessages[machine.Message](c.nodes[index])
	}
	stages, isChecked := map[protocol.Hash]roundrecord.Stage{}, map[protocol.Hash]bool{}
	for _, record := range c.listRecords() {
		if record.Stage != nil {
			stages[record.Stage.Stage.ID()] = record.Stage.Stage
		}
	}
	for _, index := range c.honest {
		isDecided := map[uint64]bool{}
		for _, message := range messages[index] {
			if decided, ok := message.(agreement.Decided); ok {
				isDecided[decided.Decision.Round] = true
			}
			for _, chain := range listSharedChains(message, index) {
				if !isDecided[stages[chain].Round] {
					c.Fatalf("P6: operator %d released a share for an unknown chain, or before it had forwarded a decision", index)
				}
				if stages[chain].Round == round.Header.Round && !isChecked[chain] {
					isChecked[chain] = true
					c.checkChain(index, stages[chain], stages, round)
				}
			}
		}
	}
}

// checkChain verifies each shuffle from last back to the inputs of round. It does not use
// roundrecord.CheckChain or CheckProofLinks, which are part of the gate under test.
func (c *cluster) checkChain(
	sharer int, last roundrecord.Stage, stages map[protocol.Hash]roundrecord.Stage, round *verifiedRound,
) {
	keyID, _ := round.Header.FindKeyID(round.Header.Round)
	key, inputList := cryptotest.Must(roundrecord.DeriveKey(c.network.Network, keyID, round.Records.Key)), round.inputList
	proofs := map[int]roundrecord.ShuffleProof{}
	for _, record := range c.listRecords() {
		if record.Proof != nil && record.Proof.Chain == last.ID() {
			proofs[record.Proof.Position] = *record.Proof
		}
	}
	contents := c.listContents()
	openColumn := func(hash protocol.Hash) *elgamal.Columns {
		return elgamal.NewColumns(bytes.NewReader(contents[hash]), last.RowCount, 1)
	}
	verifier := shuffle.NewVerifier(key.Committee.GetPublicKey(), last.GetChain(c.network.ID), partition.NewWhole(last.RowCount),
		cryptotest.OpenColumns(inputList), cryptotest.OpenColumns(contents[last.OutputList]))
	var shufflers machine.OperatorSet
	var firstList protocol.Hash
	for stage, ok := last, true; ok; stage, ok = stages[stage.Parent] {
		proof := proofs[stage.Position]
		// Finish reports any error again.
		_ = verifier.AddStage(c.Context(), proof.NewStage(bytes.NewReader(contents[proof.Proof]), openColumn(proof.Output.A), openColumn(proof.Output.B)))
		shufflers.Add(stage.Operator)
		firstList = stage.InputList
	}
	if err := verifier.Finish(c.Context()); err != nil {
		c.Fatalf("P5: operator %d released a share for an invalid chain: %v", sharer, err)
	}
	if shufflers.Len() < c.network.Quorum() || firstList != contenthash.Sum(inputList) {
		c.Fatalf("P5: operator %d released a share after shuffles of list %s by %d operators, expected the inputs and a quorum", sharer, firstList, shufflers.Len())
	}
}
