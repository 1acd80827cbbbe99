package verify_test

import (
	"fmt"
	"slices"

	"petrel.example/petrel/internal/crypto/cryptotest"
	"petrel.example/petrel/internal/crypto/prooftest"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/internal/testing/testnet"
)

const validRecord = "the record and its files are valid"

// addMixCase adds evidence with the files that it names, from t.
func (c evidenceCases) addMixCase(name, message string, t *testnet.Transcript, evidence roundrecord.Evidence) {
	var files [][]byte
	for _, hash := range evidence.Files() {
		files = append(files, t.GetFile(hash))
	}
	c.addCase(name, message, evidence, files...)
}

// runLyingShuffle returns a proved chain of three stages with lyingOperator at position.
// That operator signs the list that createShuffle makes of its input.
func runLyingShuffle(honest *testnet.Transcript, position int, createShuffle func(input []byte) testnet.Shuffle) *testnet.Transcript {
	t := honest.Clone()
	t.TruncateChain(0)
	for _, operator := range slices.Insert([]int{1, 3}, position-1, lyingOperator) {
		if stage, input := t.GetNextStage(operator); operator == lyingOperator {
			t.AppendShuffle(stage, createShuffle(slices.Clone(input)))
		} else {
			t.AppendHonestShuffle(operator)
		}
	}
	t.ProveChain()
	return t
}

// alterOutput returns a shuffler that sends what alter makes of its output, and proves the unaltered one.
func alterOutput(network *testnet.Network, alter func(list []byte) []byte) func([]byte) testnet.Shuffle {
	return func(input []byte) testnet.Shuffle {
		result := network.ShuffleList(input)
		result.List = alter(slices.Clone(result.List))
		return result
	}
}

func tagList(list []byte) []byte      { tagLastPoint(list); return list }
func truncateList(list []byte) []byte { return list[:len(list)-1] }
func corruptList(list []byte) []byte  { cryptotest.SetHighBit(getLastValue(list)); return list }

func (c evidenceCases) addListCases(honest *testnet.Transcript) {
	addCase := func(name, message string, alter func([]byte) []byte) {
		t := runLyingShuffle(honest, 3, alterOutput(c.network, alter))
		c.addMixCase(name+" list", message, t, roundrecord.NewBadListEvidence(t.Records.Mix.Stages[2]))
		c.addMixCase("proof for a "+name+" last list", "", t, roundrecord.NewBadShuffleProofEvidence(t.Records.Mix.ListStages(), t.Records.Mix.Proofs[2]))
	}
	addCase("tagged", validRecord, tagList)
	addCase("non-canonical", "", corruptList)
	addCase("short", "", truncateList)

	t := runLyingShuffle(honest, 3, alterOutput(c.network, corruptList))
	evidence := roundrecord.NewBadListEvidence(t.Records.Mix.Stages[2])
	evidence.Version = 1
	c.addMixCase("list evidence of version 1", "unsupported format version 1", t, evidence)
	unsigned := t.Records.Mix.Stages[0]
	unsigned.Stage.OutputList = evidence.Stage.Stage.OutputList
	c.addMixCase("non-canonical list that the accused did not sign", "invalid signature", t, roundrecord.NewBadListEvidence(unsigned))
}

func (c evidenceCases) addShuffleProofCases(honest *testnet.Transcript) {
	addCase := func(name, message string, position int, mutate func(*testnet.Transcript, *testnet.StageProof)) {
		t := runLyingShuffle(honest, position, c.network.ShuffleList)
		alterProof(t, position, func(proof *testnet.StageProof) { mutate(t, proof) })
		evidence := roundrecord.NewBadShuffleProofEvidence(t.Records.Mix.ListStages(), t.Records.Mix.Proofs[position-1])
		c.addMixCase(fmt.Sprintf("%s at position %d", name, position), message, t, evidence)
	}
	for position := 1; position <= 3; position++ {
		addCase("valid proof", validRecord, position, func(*testnet.Transcript, *testnet.StageProof) {})
		addCase("invalid proof", "", position, func(_ *testnet.Transcript, p *testnet.StageProof) { getLastValue(p.Proof)[0] ^= 1 })
	}
	addCase("short proof", "", 2, func(_ *testnet.Transcript, p *testnet.StageProof) { p.Proof = p.Proof[1:] })
	addCase("short output projection", "", 2, func(_ *testnet.Transcript, p *testnet.StageProof) { p.A = p.A[32:] })
	addCase("non-canonical output projection", "", 2, func(_ *testnet.Transcript, p *testnet.StageProof) { corruptList(p.B) })
	addCase("non-canonical input projection", "", 2, func(t *testnet.Transcript, p *testnet.StageProof) {
		p.Input.B = t.StoreFile(corruptList(slices.Clone(t.GetFile(p.Input.B))))
	})
}

// addChainCases presents a valid proof in a context in which it would fail.
func (c evidenceCases) addChainCases(honest *testnet.Transcript) {
	addCase := func(name, message string, mutate func(*roundrecord.Evidence)) {
		evidence := roundrecord.NewBadShuffleProofEvidence(honest.Records.Mix.ListStages(), honest.Records.Mix.Proofs[0])
		mutate(&evidence)
		c.addMixCase("valid proof "+name, message, honest, evidence)
	}
	const otherChain = "not for the chain"
	addCase("without stages", otherChain, func(e *roundrecord.Evidence) { e.Stages = nil })
	addCase("with a prefix of its chain", otherChain, func(e *roundrecord.Evidence) { e.Stages = e.Stages[:2] })
	addCase("with another first list", "broken link", func(e *roundrecord.Evidence) { e.Stages[0].InputList = e.Stages[0].OutputList })
	addCase("with another row count in its stage", "broken link", func(e *roundrecord.Evidence) { e.Stages[0].RowCount++ })
	addCase("with an unsigned projection", "invalid signature", func(e *roundrecord.Evidence) { e.Proof.Output.B = e.Proof.Output.A })
}

func (c evidenceCases) addProjectionCases(honest *testnet.Transcript) {
	// Both neighbours of the list after position are accused.
	addCases := func(name string, t *testnet.Transcript, position int, senderMessage, receiverMessage string) {
		stages, proofs := t.Records.Mix.ListStages(), t.Records.Mix.Proofs
		c.addMixCase(name+": the sender", senderMessage, t, roundrecord.NewBadOutputProjectionEvidence(stages, proofs[position-1]))
		c.addMixCase(name+": the receiver", receiverMessage, t, roundrecord.NewBadInputProjectionEvidence(stages, proofs[position]))
	}
	addCases("list tagged by its sender", runLyingShuffle(honest, 2, alterOutput(c.network, tagList)), 2, "", validRecord)
	tagInput := func(input []byte) testnet.Shuffle { return c.network.ShuffleList(tagList(input)) }
	addCases("list tagged by its receiver", runLyingShuffle(honest, 2, tagInput), 1, validRecord, "")
	tagFirstColumn := func(list []byte) []byte { tagLastPoint(list[:32]); return list }
	addCases("first column tagged by its sender", runLyingShuffle(honest, 1, alterOutput(c.network, tagFirstColumn)), 1, "", validRecord)

	const noProjection = "no projection at an end"
	stages, proofs := honest.Records.Mix.ListStages(), honest.Records.Mix.Proofs
	c.addMixCase("projection of the first list", noProjection, honest, roundrecord.NewBadInputProjectionEvidence(stages, proofs[0]))
	c.addMixCase("projection of the last list", noProjection, honest, roundrecord.NewBadOutputProjectionEvidence(stages, proofs[len(proofs)-1]))
}

func (c evidenceCases) addShareCases(honest *testnet.Transcript) {
	addSliceCase := func(name, message string, t *testnet.Transcript, alter func(share []byte) []byte) roundrecord.Evidence {
		slice := roundrecord.Slice{Start: 1, End: t.Header.InputCount}
		evidence := roundrecord.NewBadSliceShareEvidence(t.Records.Mix.ListStages(), t.SignShare(lyingOperator, slice, alter(t.CreateShare(lyingOperator, slice))))
		c.addMixCase(name, message, t, evidence)
		return evidence
	}
	alterResponse := func(share []byte) []byte { return flipBit(share, len(share)-32) }
	undecodable := runLyingShuffle(honest, 3, alterOutput(c.network, corruptList))
	valid := addSliceCase("valid share", validRecord, honest, slices.Clone)
	addSliceCase("share with an invalid proof", "", honest, alterResponse)
	addSliceCase("short share", "", honest, truncateList)
	addSliceCase("share of a list with a non-canonical last column", "", undecodable, slices.Clone)
	valid.Stages = valid.Stages[:2]
	c.addMixCase("valid share with another list", "not for the chain", honest, valid)
	large := c.network.NewTranscript(testnet.RoundPlan{Batches: []testnet.Batch{c.network.NewBatch(1, c.network.GenerateSubmissions(1, 66))}, Shufflers: []int{1}})
	addSliceCase("valid share of two segments", validRecord, large, slices.Clone)
	addSliceCase("share with an invalid second segment", "", large, alterResponse)

	addCheckCase := func(name, message string, t *testnet.Transcript, share roundrecord.CheckShare) {
		c.addMixCase(name, message, t, roundrecord.NewBadCheckShareEvidence(t.Records.Mix.ListStages(), share))
	}
	answerWrongPlaintexts := func(t *testnet.Transcript) roundrecord.CheckShare {
		return t.CheckPlaintexts(roundrecord.Slice{End: 2}, []byte("wrong"), []int{lyingOperator}).Shares[0]
	}
	addCheckCase("valid check share for wrong plaintexts", validRecord, honest, answerWrongPlaintexts(honest))
	addCheckCase("check share of a list with a non-canonical last column", "", undecodable, answerWrongPlaintexts(undecodable))
	addCheckCase("check share with an altered element", "", honest, runCheckShareProver(honest.Clone(), prooftest.ShareProver{AlterElements: tagLastPoint}))
	addCheckCase("check share of rows past the list", "not for the chain", honest, alterCheckShare(honest.Clone(), func(s *roundrecord.CheckShare) { s.Slice.End++ }))
}
