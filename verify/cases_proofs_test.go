package verify_test

import (
	"maps"
	"slices"

	"github.com/gtank/ristretto255"

	"petrel.example/petrel/internal/crypto/cryptotest"
	"petrel.example/petrel/internal/crypto/decrypt"
	"petrel.example/petrel/internal/crypto/prooftest"
	"petrel.example/petrel/internal/crypto/wikstrom"
	"petrel.example/petrel/internal/testing/testnet"
	"petrel.example/petrel/protocol"
	"petrel.example/petrel/verify"
)

func (c *transcriptCases) addShuffleProofCases() {
	n, key, last := c.network, c.network.Committee.GetPublicKey(), c.network.OperatorCount()
	runProver := func(t *testnet.Transcript, position int, prover prooftest.ShuffleProver) (protocol.StageV1, wikstrom.Result) {
		t.TruncateChain(position - 1)
		stage, input := t.GetNextStage(position)
		return stage, prover.Shuffle(stage.ProofStatement(n.ID), input)
	}
	cheats := prooftest.ListShuffleCheats(key, c.base.Header.InputCount)
	for i, name := range slices.Sorted(maps.Keys(cheats)) {
		position := 1 + i%last
		c.addCase("shuffle proof: "+name, expectShuffleFailure(verify.ClassShuffleProof, position), cheats[name].Cause.Error(), func(t *testnet.Transcript) {
			stage, result := runProver(t, position, cheats[name].Prover)
			t.AppendShuffle(stage, result.Output, result.Proof)
			completeCascade(t)
		})
	}

	addProofCase := func(name, message string, prover prooftest.ShuffleProver, alterProof func([]byte) []byte) {
		c.addCase("shuffle proof: "+name, expectShuffleFailure(verify.ClassShuffleProof, last), message, func(t *testnet.Transcript) {
			stage, result := runProver(t, last, prover)
			t.AppendShuffle(stage, result.Output, alterProof(result.Proof))
			completeCascade(t)
		})
	}
	honest, badEncoding := prooftest.ShuffleProver{Key: key}, wikstrom.ErrInvalidEncoding.Error()
	addProofCase("empty", "the proof has 0 bytes", honest, func([]byte) []byte { return nil })
	addProofCase("trailing byte", "the proof has 1025 bytes, expected 1024", honest, appendByte)
	addProofCase("scalar plus the group order", badEncoding, honest, addGroupOrderToLastScalar)
	addProofCase("point with its high bit set", badEncoding,
		prooftest.ShuffleProver{Key: key, AlterPoints: func(chain, _ []byte) { cryptotest.SetHighBit(chain) }}, slices.Clone)
	c.addCase("shuffle list with a high bit set", expectShuffleFailure(verify.ClassShuffleProof, last), "not canonically encoded", func(t *testnet.Transcript) {
		stage, result := runProver(t, last, prooftest.ShuffleProver{Key: key, AlterEncoding: cryptotest.SetHighBit})
		t.AppendShuffle(stage, result.Output, result.Proof)
		// No valid share of this list exists.
		for _, operator := range testnet.ListOperators(n.Quorum()) {
			t.Records.Shares = append(t.Records.Shares, t.SignShare(operator, nil))
		}
	})
}

func appendByte(data []byte) []byte { return append(data, 0) }

func addGroupOrderToLastScalar(data []byte) []byte {
	cryptotest.AddGroupOrder(data[len(data)-32:])
	return data
}

func (c *transcriptCases) addShareProofCases() {
	n, last := c.network, c.network.OperatorCount()
	addShareCase := func(name, message string, prover prooftest.ShareProver, alterShare func([]byte) []byte) {
		c.addCase("share proof: "+name, transcriptResult{Class: verify.ClassShareProof, Operator: lyingOperator}, message, func(t *testnet.Transcript) {
			prover.OperatorCount, prover.Operator, prover.Values = n.OperatorCount(), lyingOperator, n.ShareValues[lyingOperator-1]
			share, _, _ := prover.CreateShare(t.Records.Shares[0].ProofStatement(n.ID), t.Files[protocol.FormatListFileV1(last)])
			t.Records.Shares[lyingOperator-1] = t.SignShare(lyingOperator, alterShare(share))
		})
	}
	addElementsCase := func(name string, cause error, alterElements func([]byte)) {
		addShareCase(name, cause.Error(), prooftest.ShareProver{AlterElements: alterElements}, slices.Clone)
	}
	const rowSize = 32 * protocol.KeyCount
	var honest, otherKey prooftest.ShareProver
	otherKey.SubstituteValues[8] = n.ShareValues[0][8]
	addShareCase("another key (D1)", decrypt.ErrKeyEquation.Error(), otherKey, slices.Clone)
	addElementsCase("last element altered (D2)", decrypt.ErrShareEquation, func(elements []byte) {
		cryptotest.AddToPoint(elements[len(elements)-32:], ristretto255.NewGeneratorElement())
	})
	addElementsCase("opposite errors in two columns", decrypt.ErrShareEquation, func(elements []byte) { cryptotest.AddOppositeErrors(elements, elements[32:]) })
	addElementsCase("opposite errors in two rows", decrypt.ErrShareEquation, func(elements []byte) { cryptotest.AddOppositeErrors(elements, elements[rowSize:]) })
	addElementsCase("element with its high bit set", decrypt.ErrInvalidEncoding, cryptotest.SetHighBit)
	addShareCase("scalar plus the group order", decrypt.ErrInvalidEncoding.Error(), honest, addGroupOrderToLastScalar)
	addShareCase("trailing byte", "the share has 961 bytes, expected 960", honest, appendByte)
}
