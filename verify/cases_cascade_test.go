package verify_test

import (
	"fmt"
	"slices"

	"petrel.example/petrel/internal/crypto/contenthash"
	"petrel.example/petrel/internal/testing/testnet"
	"petrel.example/petrel/protocol"
	"petrel.example/petrel/verify"
)

// completeCascade appends honest shuffles up to the last operator, and decrypts.
func completeCascade(t *testnet.Transcript) {
	for operator := len(t.Records.Shuffles) + 1; operator <= t.Network.OperatorCount(); operator++ {
		t.AppendHonestShuffle(operator)
	}
	t.DecryptChain(testnet.ListOperators(t.Network.Quorum()))
}

func (c *transcriptCases) addChainCases() {
	n, quorum := c.network, c.network.Quorum()
	otherRun := c.base.Clone()
	otherRun.RunCascade(testnet.ListOperators(n.OperatorCount()))

	badRecord := expectShuffleFailure(verify.ClassShuffleRecord, 2)
	c.addCase("shuffle signed by another operator", badRecord, "wrong signer", func(t *testnet.Transcript) {
		t.Records.Shuffles[1].Signature = n.GetKeys(1).Sign(t.Records.Shuffles[1].Statement())
	})
	c.addCase("shuffle with the signature on its list", badRecord, "invalid signature", func(t *testnet.Transcript) {
		t.Records.Shuffles[1].Signature = n.GetKeys(2).Sign(t.Records.Shuffles[1].Stage.ListStatement())
	})
	for _, name := range []string{protocol.FormatListFileV1(2), protocol.FormatProofFileV1(2)} {
		c.addCase(name+" of another run", badRecord, "not the one that the operator signed", func(t *testnet.Transcript) { t.Files[name] = otherRun.Files[name] })
	}
	withShuffle := c.empty.Clone()
	withShuffle.AppendShuffle(c.base.Records.Shuffles[0].Stage, nil, nil)
	c.addWholeCase("empty round with a shuffle", withShuffle, expectFailure(verify.ClassShuffleRecord), "an empty round has shuffles")

	for position := 2; position <= n.OperatorCount(); position++ {
		name := fmt.Sprintf("two runs spliced before position %d", position)
		c.addCase(name, expectShuffleFailure(verify.ClassChainLink, position), "broken link", func(t *testnet.Transcript) {
			t.TruncateChain(position - 1)
			for _, record := range otherRun.Records.Shuffles[position-1:] {
				stage := record.Stage
				t.AppendShuffle(stage, otherRun.Files[protocol.FormatListFileV1(stage.Position)], otherRun.Files[protocol.FormatProofFileV1(stage.Position)])
			}
			completeCascade(t)
		})
	}
	// In each of these chains, every shuffle has a valid proof of what its record says.
	addLinkCase := func(name string, position int, mutate func(stage *protocol.StageV1, input []byte)) {
		c.addCase(name, expectShuffleFailure(verify.ClassChainLink, position), "broken link", func(t *testnet.Transcript) {
			t.TruncateChain(position - 1)
			stage, input := t.GetNextStage(position)
			input = slices.Clone(input)
			mutate(&stage, input)
			stage.InputList = contenthash.Sum(input)
			list, proof := n.ShuffleList(stage, input)
			t.AppendShuffle(stage, list, proof)
			completeCascade(t)
		})
	}
	last := n.OperatorCount()
	repeatRow := func(_ *protocol.StageV1, input []byte) { copy(input, input[2*protocol.CiphertextSize:]) }
	addLinkCase("first shuffle of another list", 1, repeatRow)
	addLinkCase("last shuffle of another list", last, repeatRow)
	addLinkCase("chain of another round", 1, func(stage *protocol.StageV1, _ []byte) { stage.Round++ })
	addLinkCase("chain of another input root", 1, func(stage *protocol.StageV1, _ []byte) { stage.InputRoot[0]++ })
	addLinkCase("shuffle with another parent", last, func(stage *protocol.StageV1, _ []byte) { stage.Parent[0]++ })
	addLinkCase("shuffle with another position", last, func(stage *protocol.StageV1, _ []byte) { stage.Position-- })

	c.addCase("one shuffle too few", expectFailure(verify.ClassShufflerCount), "too few shuffles", func(t *testnet.Transcript) {
		t.TruncateChain(quorum - 1)
		t.DecryptChain(testnet.ListOperators(quorum))
	})
	repeatedShuffler := transcriptResult{Class: verify.ClassShufflerCount, Position: quorum, Operator: 1}
	c.addCase("a quorum of shuffles by one operator too few", repeatedShuffler, "repeated shuffler", func(t *testnet.Transcript) {
		t.TruncateChain(quorum - 1)
		t.AppendHonestShuffle(1)
		t.DecryptChain(testnet.ListOperators(quorum))
	})
}

func (c *transcriptCases) addShareRecordCases() {
	n, quorum := c.network, c.network.Quorum()
	c.addCase("one share too few", expectFailure(verify.ClassShareRecord), fmt.Sprintf("%d shares", quorum-1), func(t *testnet.Transcript) {
		t.Records.Shares = t.Records.Shares[1:]
		delete(t.Files, protocol.FormatShareFileV1(1))
	})
	c.addCase("one share too many", expectFailure(verify.ClassShareRecord), fmt.Sprintf("%d shares", quorum+1), func(t *testnet.Transcript) {
		t.Records.Shares = append(t.Records.Shares, t.SignShare(quorum+1, nil))
	})
	expected := transcriptResult{Class: verify.ClassShareRecord, Operator: 2}
	c.addCase("share repeated", expected, "not strictly ascending", func(t *testnet.Transcript) {
		t.Records.Shares[0] = t.Records.Shares[1]
		delete(t.Files, protocol.FormatShareFileV1(1))
	})
	c.addCase("share signed by another operator", expected, "wrong signer", func(t *testnet.Transcript) {
		t.Records.Shares[1].Signature = n.GetKeys(1).Sign(t.Records.Shares[1].Statement())
	})
	c.addCase("share of an earlier stage", expected, "not for the chain's last stage", func(t *testnet.Transcript) {
		share := &t.Records.Shares[1]
		share.Stage = t.Records.Shuffles[0].Stage.ID()
		share.Signature = n.GetKeys(2).Sign(share.Statement())
	})
	c.addCase("share file that the operator did not sign", expected, "not the one that the operator signed", func(t *testnet.Transcript) {
		t.Files[protocol.FormatShareFileV1(2)] = t.Files[protocol.FormatShareFileV1(1)]
	})
	withShare := c.empty.Clone()
	withShare.Records.Shares, withShare.Files[protocol.FormatShareFileV1(1)] = c.base.Records.Shares[:1], nil
	c.addWholeCase("empty round with a share", withShare, expectFailure(verify.ClassShareRecord), "an empty round has shares")
}

func (c *transcriptCases) addOutputCases() {
	const message = "not the sorted decryption"
	addOutputsCase := func(name string, outputs ...[]byte) {
		c.addCase(name, expectFailure(verify.ClassOutputs), message, func(t *testnet.Transcript) { t.SetOutputs(slices.Concat(outputs...)) })
	}
	rows := slices.Collect(slices.Chunk(c.base.Files[protocol.OutputsFile], protocol.PayloadSize))
	addOutputsCase("output added", rows[0], rows[1], rows[2], rows[2])
	addOutputsCase("output dropped", rows[0], rows[2])
	addOutputsCase("outputs swapped", rows[1], rows[0], rows[2])
	addOutputsCase("output altered", rows[0], flipBit(rows[1], protocol.PayloadSize-1), rows[2])
	c.addHeaderCase("header with another output root", verify.ClassOutputs, "output root", func(t *testnet.Transcript) { t.Header.OutputRoot[0]++ })
	withOutput := c.empty.Clone()
	withOutput.SetOutputs(rows[0])
	c.addWholeCase("empty round with an output", withOutput, expectFailure(verify.ClassOutputs), message)
}
