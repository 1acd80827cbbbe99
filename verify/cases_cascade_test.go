package verify_test

import (
	"fmt"
	"slices"

	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/internal/testing/testnet"
	"petrel.example/petrel/protocol"
	"petrel.example/petrel/verify"
)

// completeCascade appends honest shuffles up to the last operator, proves, and decrypts in one slice.
func completeCascade(t *testnet.Transcript) {
	for operator := len(t.Shuffles) + 1; operator <= t.Network.OperatorCount(); operator++ {
		t.AppendHonestShuffle(operator)
	}
	t.ProveChain()
	setPlaintexts(t, func([]byte) {})
}

func (c *transcriptCases) addChainCases() {
	n, quorum, last := c.network, c.network.Quorum(), c.network.OperatorCount()
	badRecord := expectShuffleFailure(verify.ClassShuffleRecord, 2)
	c.addCase("stage signed by another operator", badRecord, "wrong signer", func(t *testnet.Transcript) {
		t.Records.Mix.Stages[1].Signature = n.GetKeys(1).Sign(t.Records.Mix.Stages[1].Stage.Statement())
	})
	c.addCase("stage with the signature on its proof", badRecord, "invalid signature", func(t *testnet.Transcript) {
		t.Records.Mix.Stages[1].Signature = t.Records.Mix.Proofs[1].Signature
	})
	c.addCase("second stage without a parent", badRecord, "position 2 with parent", func(t *testnet.Transcript) {
		signed := &t.Records.Mix.Stages[1]
		signed.Stage.Parent = protocol.Hash{}
		signed.Signature = n.GetKeys(2).Sign(signed.Stage.Statement())
	})
	withSlice := c.empty.Clone()
	withSlice.Records.Mix.Slices = c.base.Records.Mix.Slices[:1]
	c.addWholeCase("empty round with a slice", withSlice, expectFailure(verify.ClassShuffleRecord), "an empty round has mix records")

	for _, position := range []int{2, last} {
		name := fmt.Sprintf("two runs spliced before position %d", position)
		c.addCase(name, expectShuffleFailure(verify.ClassChainLink, position), "broken link", func(t *testnet.Transcript) {
			t.TruncateChain(position - 1)
			for index := position - 1; index < last; index++ {
				t.AppendShuffle(c.otherRun.Records.Mix.Stages[index].Stage, c.otherRun.Shuffles[index])
			}
			completeCascade(t)
		})
	}
	// In each of these chains, every stage is a true shuffle of the list that its record names.
	addLinkCase := func(name string, position int, mutate func(stage *roundrecord.Stage, input []byte)) {
		c.addCase(name, expectShuffleFailure(verify.ClassChainLink, position), "broken link", func(t *testnet.Transcript) {
			t.TruncateChain(position - 1)
			stage, input := t.GetNextStage(position)
			input = slices.Clone(input)
			mutate(&stage, input)
			stage.InputList = t.StoreFile(input)
			t.AppendShuffle(stage, n.ShuffleList(input))
			completeCascade(t)
		})
	}
	tagRow := func(_ *roundrecord.Stage, input []byte) { tagLastPoint(input) }
	addLinkCase("first shuffle of another list", 1, tagRow)
	addLinkCase("last shuffle of another list", last, tagRow)
	addLinkCase("chain of another round", 1, func(stage *roundrecord.Stage, _ []byte) { stage.Round++ })
	addLinkCase("chain of another input root", 1, func(stage *roundrecord.Stage, _ []byte) { stage.InputRoot[0]++ })
	addLinkCase("stage of another epoch", last, func(stage *roundrecord.Stage, _ []byte) { stage.Epoch++ })
	addLinkCase("stage with another parent", last, func(stage *roundrecord.Stage, _ []byte) { stage.Parent[0]++ })
	addLinkCase("stage with another position", last, func(stage *roundrecord.Stage, _ []byte) { stage.Position-- })

	tooFew := expectFailure(verify.ClassShufflerCount)
	c.addCase("no shuffles", tooFew, "too few shuffles", func(t *testnet.Transcript) { t.TruncateChain(0) })
	c.addCase("one shuffle too few", tooFew, "too few shuffles", func(t *testnet.Transcript) { t.RunCascade(testnet.ListOperators(quorum - 1)) })
	repeatedShuffler := transcriptResult{Class: verify.ClassShufflerCount, Position: quorum, Operator: 1}
	c.addCase("a quorum of shuffles by one operator too few", repeatedShuffler, "repeated shuffler", func(t *testnet.Transcript) {
		t.RunCascade(append(testnet.ListOperators(quorum-1), 1))
	})
}

func (c *transcriptCases) addProofRecordCases() {
	n, last := c.network, c.network.OperatorCount()
	c.addCase("last proof missing", expectFailure(verify.ClassProofRecord), fmt.Sprintf("%d proof records", last-1), func(t *testnet.Transcript) {
		t.Records.Mix.Proofs = t.Records.Mix.Proofs[:last-1]
		t.SetMix(t.Records.Mix)
	})
	second := expectShuffleFailure(verify.ClassProofRecord, 2)
	c.addCase("proof signed by another operator", second, "wrong signer", func(t *testnet.Transcript) {
		t.Records.Mix.Proofs[1].Signature = n.GetKeys(1).Sign(t.Records.Mix.Proofs[1].Statement())
	})
	c.addCase("proof with the signature on its stage", second, "invalid signature", func(t *testnet.Transcript) {
		t.Records.Mix.Proofs[1].Signature = t.Records.Mix.Stages[1].Signature
	})
	addSignedCase := func(name string, expected transcriptResult, mutate func(*roundrecord.ShuffleProof)) {
		c.addCase(name, expected, roundrecord.ErrWrongStage.Error(), func(t *testnet.Transcript) {
			proof := &t.Records.Mix.Proofs[expected.Position-1]
			mutate(proof)
			proof.Signature = n.GetKeys(proof.Operator).Sign(proof.Statement())
		})
	}
	addSignedCase("proof of another round", second, func(p *roundrecord.ShuffleProof) { p.Round++ })
	addSignedCase("proof of another position", second, func(p *roundrecord.ShuffleProof) { p.Position++ })
	addSignedCase("proof for a prefix of the chain", second, func(p *roundrecord.ShuffleProof) { p.Chain = c.base.Records.Mix.Stages[1].Stage.ID() })
	addSignedCase("proof by another shuffler", transcriptResult{Class: verify.ClassProofRecord, Position: 2, Operator: 1}, func(p *roundrecord.ShuffleProof) { p.Operator = 1 })
	addSignedCase("first proof with an input projection", expectShuffleFailure(verify.ClassProofRecord, 1), func(p *roundrecord.ShuffleProof) { p.Input = p.Output })
	addSignedCase("last proof with an output projection", expectShuffleFailure(verify.ClassProofRecord, last), func(p *roundrecord.ShuffleProof) { p.Output = p.Input })

	// The last shuffler consumes a list with one altered point, signs the true one, and has a valid proof.
	for _, column := range []int{0, protocol.KeyCount} {
		name := fmt.Sprintf("shuffle of an unsigned list that differs in column %d", column)
		c.addCase(name, expectShuffleFailure(verify.ClassProjectionLink, last), roundrecord.ErrProjectionMismatch.Error(), func(t *testnet.Transcript) {
			t.TruncateChain(last - 1)
			stage, input := t.GetNextStage(last)
			input = slices.Clone(input)
			tagLastPoint(input[:(column+1)*stage.RowCount*32])
			t.AppendShuffle(stage, n.ShuffleList(input))
			completeCascade(t)
		})
	}
}

func (c *transcriptCases) addMixFileCases() {
	for _, file := range c.listMixFiles(verify.ClassMixFile) {
		c.addCase(file.name+" that no record names", file.expected, "the records require", func(t *testnet.Transcript) {
			t.Files[file.name] = flipBit(t.Files[file.name], 40)
		})
	}
	addSizeCase := func(name, message string, mutate func(*testnet.StageProof)) {
		c.addCase(name, expectShuffleFailure(verify.ClassMixFile, 2), message, func(t *testnet.Transcript) { alterProof(t, 2, mutate) })
	}
	addSizeCase("signed empty proof", "proof-2.bin has 0 bytes", func(p *testnet.StageProof) { p.Proof = nil })
	addSizeCase("signed proof with a trailing byte", "proof-2.bin has", func(p *testnet.StageProof) { p.Proof = append(p.Proof, 0) })
	c.addCase("signed projection with a padding row", expectShuffleFailure(verify.ClassMixFile, 2), "projection-2-a.bin has 128 bytes", func(t *testnet.Transcript) {
		alterProof(t, 2, func(p *testnet.StageProof) {
			p.A, p.B = append(p.A, make([]byte, 32)...), append(p.B, make([]byte, 32)...)
		})
		alterProof(t, 3, func(p *testnet.StageProof) { p.Input = t.Records.Mix.Proofs[1].Output })
	})
	c.addCase("signed plaintexts with an extra row", expectFailure(verify.ClassMixFile), "plaintexts-1.bin has 1152 bytes", func(t *testnet.Transcript) {
		slice := roundrecord.Slice{End: t.Header.InputCount}
		plaintexts := t.DecryptSlice(slice)
		t.SetSlices([]roundrecord.DecryptedSlice{checkPlaintexts(t, slice, append(plaintexts, plaintexts[:plaintextRowSize]...))})
	})
}

// alterProof has the shuffler at position sign what mutate makes of its proof.
func alterProof(t *testnet.Transcript, position int, mutate func(*testnet.StageProof)) {
	proof := t.ProveStage(position)
	mutate(&proof)
	t.SetProof(position, proof)
}
