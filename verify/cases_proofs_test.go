package verify_test

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/gtank/ristretto255"

	"petrel.example/petrel/internal/crypto/batch"
	"petrel.example/petrel/internal/crypto/cryptotest"
	"petrel.example/petrel/internal/crypto/group"
	"petrel.example/petrel/internal/crypto/prooftest"
	"petrel.example/petrel/internal/crypto/shuffle"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/internal/testing/testnet"
	"petrel.example/petrel/verify"
)

// getLastValue returns the last point or scalar of data, in its memory.
func getLastValue(data []byte) []byte { return data[len(data)-32:] }

func tagLastPoint(data []byte) {
	cryptotest.AddToPoint(getLastValue(data), ristretto255.NewGeneratorElement())
}

func deriveProjectionWeights(t *testnet.Transcript) []*group.Scalar {
	last, _ := t.GetLastStage()
	return prooftest.DeriveProjectionWeights(last.GetChain(t.Network.ID))
}

// runStageProver replaces the chain from position on, with prover at that position.
func runStageProver(t *testnet.Transcript, position int, prover prooftest.StageProver) {
	t.TruncateChain(position - 1)
	stage, input := t.GetNextStage(position)
	prover.Key = t.Network.Committee.GetPublicKey()
	shuffled := prover.Shuffle(input)
	t.AppendShuffle(stage, testnet.Shuffle{List: shuffled.Output, Prove: func(chain shuffle.Chain, position, operator int) testnet.StageProof {
		proved := shuffled.Prove(chain, position, operator)
		proof := testnet.StageProof{Input: roundrecord.Projection{A: proved.Input.A, B: proved.Input.B}, Proof: proved.Proof}
		if position < chain.Length {
			proof.A, proof.B = proved.ColumnA, proved.ColumnB
		}
		return proof
	}})
	completeCascade(t)
}

func (c *transcriptCases) addShuffleProofCases() {
	// The cheating provers need four rows.
	c = &transcriptCases{network: c.network, file: c.file, baseName: "four inputs", base: mixPayloads(c.network, testnet.GeneratePayloads(4))}
	setPlaintexts(c.base, func([]byte) {})
	c.addValidCase(c.baseName, c.base)
	c.addCheatingShufflerCases()
	c.addShuffleEncodingCases()
}

func (c *transcriptCases) addCheatingShufflerCases() {
	last := c.network.OperatorCount()
	cheats := prooftest.ListStageCheats(c.network.Committee.GetPublicKey(), c.base.Header.InputCount)
	for i, name := range slices.Sorted(maps.Keys(cheats)) {
		// A verifier may merge M2 with M5 of the stage before, so those equations have a case at both ends and inside the chain.
		positions := []int{1 + i%last}
		if strings.HasPrefix(name, "breaks M2") || strings.HasPrefix(name, "breaks M5") {
			positions = []int{1, 2, last}
		}
		for _, position := range positions {
			c.addCase(fmt.Sprintf("shuffle proof: %s at position %d", name, position), expectShuffleFailure(verify.ClassShuffleProof, position),
				cheats[name].Cause.Error(), func(t *testnet.Transcript) { runStageProver(t, position, cheats[name].Prover) })
		}
	}
	// This would pass if the weights did not depend on the last list.
	const name = "shuffle proof: errors that cancel under the weights for another last list"
	c.addCase(name, expectShuffleFailure(verify.ClassShuffleProof, last), "fails equation", func(t *testnet.Transcript) {
		weights := deriveProjectionWeights(t)
		runStageProver(t, last, prooftest.StageProver{AlterOutput: func(list []byte) {
			cryptotest.AddCancellingErrors(prooftest.GetPoint(list, 0, 1), weights[0], prooftest.GetPoint(list, 0, 2), weights[1])
		}})
	})
}

func (c *transcriptCases) addShuffleEncodingCases() {
	last := c.network.OperatorCount()
	expected := expectShuffleFailure(verify.ClassShuffleProof, last)
	addProofCase := func(name string, alter func(proof []byte)) {
		c.addCase("shuffle proof: "+name, expected, batch.ErrInvalidEncoding.Error(), func(t *testnet.Transcript) {
			alterProof(t, last, func(p *testnet.StageProof) { alter(p.Proof) })
		})
	}
	addProofCase("scalar plus the group order", func(proof []byte) { cryptotest.AddGroupOrder(getLastValue(proof)) })
	addProofCase("point with its high bit set", cryptotest.SetHighBit)
	c.addCase("last list with a high bit set", expected, "not canonically encoded", func(t *testnet.Transcript) {
		stage, result, entry := t.Records.Mix.Stages[last-1].Stage, t.Shuffles[last-1], t.Records.Mix.Slices[0]
		result.List = corruptList(slices.Clone(result.List))
		t.TruncateChain(last - 1)
		t.AppendShuffle(stage, result)
		t.ProveChain()
		t.SetSlices([]roundrecord.DecryptedSlice{checkPlaintexts(t, entry.Slice, t.GetFile(entry.Plaintexts))})
	})
}
