package verify_test

import (
	"fmt"
	"slices"

	"petrel.example/petrel/internal/crypto/contenthash"
	"petrel.example/petrel/internal/crypto/cryptotest"
	"petrel.example/petrel/internal/crypto/decrypt"
	"petrel.example/petrel/internal/crypto/prooftest"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/internal/testing/testnet"
	"petrel.example/petrel/protocol"
	"petrel.example/petrel/verify"
)

const plaintextRowSize = decrypt.PlaintextRowSize

// checkPlaintexts returns plaintexts with the honest check shares of a quorum.
func checkPlaintexts(t *testnet.Transcript, slice roundrecord.Slice, plaintexts []byte) roundrecord.DecryptedSlice {
	return t.CheckPlaintexts(slice, plaintexts, testnet.ListOperators(t.Network.Quorum()))
}

// setPlaintexts decrypts the last list as one slice, whose combiner applies alter.
func setPlaintexts(t *testnet.Transcript, alter func(plaintexts []byte)) {
	slice := roundrecord.Slice{End: t.Header.InputCount}
	plaintexts := t.DecryptSlice(slice)
	alter(plaintexts)
	t.SetSlices([]roundrecord.DecryptedSlice{checkPlaintexts(t, slice, plaintexts)})
}

// setRanges decrypts exactly the given ranges, each of them correctly.
func setRanges(t *testnet.Transcript, ranges ...[2]int) {
	var decrypted []roundrecord.DecryptedSlice
	for _, bounds := range ranges {
		slice := roundrecord.Slice{Start: bounds[0], End: bounds[1]}
		decrypted = append(decrypted, checkPlaintexts(t, slice, t.DecryptSlice(slice)))
	}
	t.SetSlices(decrypted)
}

func (c *transcriptCases) addTilingCases() {
	expected := expectFailure(verify.ClassTiling)
	addRangesCase := func(name, message string, ranges ...[2]int) {
		c.addCase(name, expected, message, func(t *testnet.Transcript) { setRanges(t, ranges...) })
	}
	addRangesCase("no slices", "they end at row 0")
	addRangesCase("last row in no slice", "they end at row 2", [2]int{0, 2})
	addRangesCase("one row in two slices and one in none", "slice 2 is [1, 2)", [2]int{0, 2}, [2]int{1, 2})
	addRangesCase("slices out of order", "slice 1 is [1, 3)", [2]int{1, 3}, [2]int{0, 1})
	c.addCase("empty slice", expected, "slice 2 is [3, 3)", func(t *testnet.Transcript) {
		setRanges(t, [2]int{0, 3})
		t.SetSlices(append(t.Records.Mix.Slices, roundrecord.DecryptedSlice{Slice: roundrecord.Slice{Start: 3, End: 3}, Plaintexts: t.StoreFile(nil)}))
	})
	c.addCase("slice far past the last row", expected, "slice 3 is [2, 1099511627776)", func(t *testnet.Transcript) { t.Records.Mix.Slices[2].Slice.End = 1 << 40 })

	var singleRows [][2]int
	for row := range c.network.OperatorCount() + 1 {
		singleRows = append(singleRows, [2]int{row, row + 1})
	}
	tooMany := mixPayloads(c.network, testnet.GeneratePayloads(len(singleRows)))
	setRanges(tooMany, singleRows...)
	c.addWholeCase("more slices than operators", tooMany, expected, "slices, expected at most")
}

// alterCheckShare has lyingOperator sign what mutate makes of its share of the last slice.
func alterCheckShare(t *testnet.Transcript, mutate func(*roundrecord.CheckShare)) roundrecord.CheckShare {
	share := &t.Records.Mix.Slices[len(t.Records.Mix.Slices)-1].Shares[lyingOperator-1]
	mutate(share)
	share.Signature = t.Network.GetKeys(lyingOperator).Sign(share.Statement())
	return *share
}

func (c *transcriptCases) addShareRecordCases() {
	n, quorum := c.network, c.network.Quorum()
	for _, count := range []int{quorum - 1, quorum + 1} {
		name := fmt.Sprintf("%d shares", count)
		c.addCase("slice with "+name, expectFailure(verify.ClassShareRecord), name, func(t *testnet.Transcript) {
			entry := &t.Records.Mix.Slices[2]
			*entry = t.CheckPlaintexts(entry.Slice, t.GetFile(entry.Plaintexts), testnet.ListOperators(count))
		})
	}
	expected := transcriptResult{Class: verify.ClassShareRecord, Operator: lyingOperator}
	c.addCase("check share repeated", expected, "not strictly ascending", func(t *testnet.Transcript) {
		t.Records.Mix.Slices[2].Shares[0] = t.Records.Mix.Slices[2].Shares[1]
	})
	c.addCase("check share signed by another operator", expected, "wrong signer", func(t *testnet.Transcript) {
		share := &t.Records.Mix.Slices[2].Shares[1]
		share.Signature = n.GetKeys(1).Sign(share.Statement())
	})
	c.addCase("check share with unsigned data", expected, "invalid signature", func(t *testnet.Transcript) { t.Records.Mix.Slices[2].Shares[1].Data[0]++ })
	addSignedCase := func(name, message string, mutate func(*roundrecord.CheckShare)) {
		c.addCase("check share "+name, expected, message, func(t *testnet.Transcript) { alterCheckShare(t, mutate) })
	}
	addSignedCase("with a trailing byte", "data has 385 bytes", func(s *roundrecord.CheckShare) { s.Data = append(s.Data, 0) })
	addSignedCase("of another round", "not for the chain's last list", func(s *roundrecord.CheckShare) { s.Round++ })
	addSignedCase("of other rows", "for other rows", func(s *roundrecord.CheckShare) { s.Slice.Start-- })
	addSignedCase("of other plaintexts", "other plaintexts", func(s *roundrecord.CheckShare) { s.Plaintexts[0]++ })
	c.addCase("valid slice of another chain", transcriptResult{Class: verify.ClassShareRecord, Operator: 1}, "not for the chain's last list", func(t *testnet.Transcript) {
		other := c.otherRun.Records.Mix.Slices[2]
		t.StoreFile(c.otherRun.GetFile(other.Plaintexts))
		t.SetSlices(append(t.Records.Mix.Slices[:2], other))
	})
}

// runCheckShareProver replaces the check share of lyingOperator by the result of prover.
func runCheckShareProver(t *testnet.Transcript, prover prooftest.ShareProver) roundrecord.CheckShare {
	prover.OperatorCount, prover.Operator, prover.Values = t.Network.OperatorCount(), lyingOperator, t.Network.ShareValues[lyingOperator-1]
	last, list := t.GetLastStage()
	return alterCheckShare(t, func(share *roundrecord.CheckShare) {
		share.Data = prover.CreateCheckShare(last.GetSlice(t.Network.ID, share.Slice), list, share.Plaintexts)
	})
}

func (c *transcriptCases) addCheckShareCases() {
	expected := transcriptResult{Class: verify.ClassShareProof, Operator: lyingOperator}
	addProverCase := func(name string, cause error, prover prooftest.ShareProver) {
		c.addCase("check share proof: "+name, expected, cause.Error(), func(t *testnet.Transcript) { runCheckShareProver(t, prover) })
	}
	var otherKey prooftest.ShareProver
	otherKey.SubstituteValues[8] = c.network.ShareValues[0][8]
	addProverCase("another key (D1)", decrypt.ErrKeyEquation, otherKey)
	addProverCase("last element altered (D2)", decrypt.ErrShareEquation, prooftest.ShareProver{AlterElements: tagLastPoint})
	addProverCase("opposite errors in two columns", decrypt.ErrShareEquation, prooftest.ShareProver{AlterElements: func(elements []byte) {
		cryptotest.AddOppositeErrors(elements, elements[32:])
	}})
	addProverCase("element with its high bit set", decrypt.ErrInvalidEncoding, prooftest.ShareProver{AlterElements: cryptotest.SetHighBit})
	c.addCase("check share proof: scalar plus the group order", expected, decrypt.ErrInvalidEncoding.Error(), func(t *testnet.Transcript) {
		alterCheckShare(t, func(share *roundrecord.CheckShare) { cryptotest.AddGroupOrder(getLastValue(share.Data)) })
	})
}

// In these cases all check shares are valid, and the outputs match the plaintexts.
func (c *transcriptCases) addPlaintextCases() {
	expected, wrong := expectFailure(verify.ClassPlaintexts), decrypt.ErrWrongPlaintexts.Error()
	addCombinerCase := func(name, message string, alter func(plaintexts []byte)) {
		c.addCase("plaintexts: "+name, expected, message, func(t *testnet.Transcript) { setPlaintexts(t, alter) })
	}
	for column := 1; column <= protocol.KeyCount; column++ {
		addCombinerCase(fmt.Sprintf("one point altered in column %d (D3)", column), wrong, func(m []byte) { tagLastPoint(m[:column%3*plaintextRowSize+32*column]) })
	}
	addCombinerCase("one row in place of another", wrong, func(m []byte) { copy(m[:plaintextRowSize], m[plaintextRowSize:]) })
	addCombinerCase("opposite errors in two rows", wrong, func(m []byte) { cryptotest.AddOppositeErrors(m, m[plaintextRowSize:]) })
	addCombinerCase("opposite errors in two columns", wrong, func(m []byte) { cryptotest.AddOppositeErrors(m, m[32:]) })
	addCombinerCase("point with its high bit set", decrypt.ErrInvalidEncoding.Error(), cryptotest.SetHighBit)
	c.addCase("plaintexts: errors that cancel under the check weights of the true ones", expected, wrong, func(t *testnet.Transcript) {
		last, _ := t.GetLastStage()
		setPlaintexts(t, func(m []byte) {
			weights := prooftest.DeriveCheckWeights(last.GetSlice(c.network.ID, roundrecord.Slice{End: last.RowCount}), contenthash.Sum(m))
			cryptotest.AddCancellingErrors(m, &weights[0], m[plaintextRowSize:], &weights[1])
		})
	})
	c.addCase("plaintexts: errors that cancel under the projection", expected, wrong, func(t *testnet.Transcript) {
		weights := deriveProjectionWeights(t)
		setPlaintexts(t, func(m []byte) { cryptotest.AddCancellingErrors(m, weights[0], m[32:], weights[1]) })
	})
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
	addOutputsCase("one output in place of another", rows[0], rows[0], rows[2])
	addOutputsCase("output altered", rows[0], flipBit(rows[1], protocol.PayloadSize-1), rows[2])
	c.addHeaderCase("header with another output root", verify.ClassOutputs, "output root", func(t *testnet.Transcript) { t.Header.OutputRoot[0]++ })
	withOutput := c.empty.Clone()
	withOutput.SetOutputs(rows[0])
	c.addWholeCase("empty round with an output", withOutput, expectFailure(verify.ClassOutputs), message)
}
