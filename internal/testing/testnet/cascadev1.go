package testnet

import (
	"context"

	"petrel.example/petrel/internal/crypto/contenthash"
	"petrel.example/petrel/internal/crypto/cryptotest"
	"petrel.example/petrel/internal/crypto/wikstrom"
	"petrel.example/petrel/protocol"
)

// GetNextStageV1 returns the stage in which operator would extend the chain, and its input list.
func (t *Transcript) GetNextStageV1(operator int) (protocol.StageV1, []byte) {
	if length := len(t.Records.Shuffles); length > 0 {
		return t.Records.Shuffles[length-1].Stage.NextStage(operator), t.Files[protocol.FormatListFileV1(length)]
	}
	var list []byte
	for _, submission := range t.GetInputs() {
		list = append(list, submission.Ciphertext()...)
	}
	input := protocol.ChainInput{Round: t.Header.Round, InputRoot: t.Header.InputRoot, RowCount: t.Header.InputCount, List: contenthash.Sum(list)}
	return input.FirstStageV1(operator), list
}

// ShuffleListV1 returns an honest shuffle of input for stage, and its proof.
func (n *Network) ShuffleListV1(stage protocol.StageV1, input []byte) (list, proof []byte) {
	result := cryptotest.Must(wikstrom.NewPool(n.Committee.GetPublicKey()).Shuffle(context.Background(), stage.ProofStatement(n.ID), input))
	return result.Output, result.Proof
}

// AppendHonestShuffleV1 extends the chain by a valid shuffle.
func (t *Transcript) AppendHonestShuffleV1(operator int) {
	stage, input := t.GetNextStageV1(operator)
	list, proof := t.Network.ShuffleListV1(stage, input)
	t.AppendShuffleV1(stage, list, proof)
}

// AppendShuffleV1 extends the chain by stage, whose operator signs list and proof.
func (t *Transcript) AppendShuffleV1(stage protocol.StageV1, list, proof []byte) {
	stage.OutputList = contenthash.Sum(list)
	record := protocol.ShuffleV1{Stage: stage, Proof: contenthash.Sum(proof)}
	record.Signature = t.Network.GetKeys(stage.Operator).Sign(record.Statement())
	t.Records.Shuffles = append(t.Records.Shuffles, record)
	position := len(t.Records.Shuffles)
	t.Files[protocol.FormatListFileV1(position)], t.Files[protocol.FormatProofFileV1(position)] = list, proof
}
