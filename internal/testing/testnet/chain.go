package testnet

import (
	"bytes"
	"context"
	"slices"

	"petrel.example/petrel/internal/crypto/contenthash"
	"petrel.example/petrel/internal/crypto/cryptotest"
	"petrel.example/petrel/internal/crypto/elgamal"
	"petrel.example/petrel/internal/crypto/partition"
	"petrel.example/petrel/internal/crypto/shuffle"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

// StageProof is what a shuffler publishes once its chain is complete.
type StageProof struct {
	Input roundrecord.Projection
	A, B  []byte // The output projection; nil at the last position.
	Proof []byte
}

// Shuffle is one shuffler's output list, and its prover for any chain that contains it.
type Shuffle struct {
	List  []byte // Column-major.
	Prove func(chain shuffle.Chain, position, operator int) StageProof
}

// ShuffleList returns an honest shuffle of the column-major list input.
func (n *Network) ShuffleList(input []byte) Shuffle {
	ctx, columns, part := context.Background(), cryptotest.OpenColumns(input), partition.NewWhole(len(input)/elgamal.RowSize)
	shuffler := cryptotest.Must(shuffle.NewPool(n.Committee.GetPublicKey()).NewShuffler(ctx, part))
	list := make([]byte, 0, len(input))
	err := shuffler.ShuffleColumns(ctx, columns, func(_ int, rows []byte) error {
		list = append(list, rows...)
		return nil
	})
	if err != nil {
		panic(err)
	}
	return Shuffle{list, func(chain shuffle.Chain, position, operator int) (result StageProof) {
		publishB := func(column []byte) error {
			result.A, result.B = bytes.Clone(list[:len(column)]), bytes.Clone(column)
			return nil
		}
		proof := cryptotest.Must(shuffler.Prove(ctx, part, shuffle.ProofRequest{Chain: chain, Position: position, Operator: operator, PublishB: publishB}))
		result.Input, result.Proof = roundrecord.Projection{A: proof.Input.A, B: proof.Input.B}, proof.Data
		return result
	}}
}

// RunCascade replaces the chain with one by shufflers, proves and decrypts it, and signs the header.
func (t *Transcript) RunCascade(shufflers []int) {
	t.TruncateChain(0)
	if t.Header.InputCount == 0 {
		t.SetOutputs(nil)
		return
	}
	for _, operator := range shufflers {
		t.AppendHonestShuffle(operator)
	}
	t.ProveChain()
	t.DecryptChain(ListOperators(t.Network.Quorum()))
}

// TruncateChain keeps the first length stages, and removes all proofs and slices.
func (t *Transcript) TruncateChain(length int) {
	t.Shuffles = slices.Clip(t.Shuffles[:length])
	t.SetMix(roundrecord.Mix{Stages: slices.Clip(t.Records.Mix.Stages[:length])})
}

// SetMix replaces the mix records, and the mix files with those that they name.
// StoreFile must have been given each of them.
func (t *Transcript) SetMix(mix roundrecord.Mix) {
	for _, entry := range t.mixFiles {
		delete(t.Files, entry.Name)
	}
	t.Records.Mix, t.mixFiles = mix, mix.ListFiles()
	for _, entry := range t.mixFiles {
		t.Files[entry.Name] = t.GetFile(entry.Hash)
	}
}

// StoreFile keeps content under its content hash, and returns that hash.
func (t *Transcript) StoreFile(content []byte) protocol.Hash {
	if t.contents == nil {
		t.contents = map[protocol.Hash][]byte{}
	}
	hash := contenthash.Sum(content)
	t.contents[hash] = content
	return hash
}

// GetFile returns a stored file. Those include every list of the chain, also the first.
func (t *Transcript) GetFile(hash protocol.Hash) []byte { return t.contents[hash] }

// GetLastStage returns the last stage of the chain, and its output list.
func (t *Transcript) GetLastStage() (roundrecord.Stage, []byte) {
	stage := t.Records.Mix.Stages[len(t.Records.Mix.Stages)-1].Stage
	return stage, t.GetFile(stage.OutputList)
}

// GetNextStage returns the stage in which operator would extend the chain, and its input list.
func (t *Transcript) GetNextStage(operator int) (roundrecord.Stage, []byte) {
	if len(t.Records.Mix.Stages) > 0 {
		last, list := t.GetLastStage()
		return last.NextStage(operator), list
	}
	var rows []byte
	for _, submission := range t.GetInputs() {
		rows = append(rows, submission.Ciphertext()...)
	}
	list := cryptotest.ConvertToColumns(rows)
	input := roundrecord.ChainInput{Round: t.Header.Round, InputRoot: t.Header.InputRoot, RowCount: t.Header.InputCount, List: t.StoreFile(list)}
	return input.FirstStage(0, operator), list
}

// AppendHonestShuffle extends the chain by a valid stage. ProveChain must follow the last.
func (t *Transcript) AppendHonestShuffle(operator int) {
	stage, input := t.GetNextStage(operator)
	t.AppendShuffle(stage, t.Network.ShuffleList(input))
}

// AppendShuffle extends the chain by stage, whose operator signs the list of result.
func (t *Transcript) AppendShuffle(stage roundrecord.Stage, result Shuffle) {
	stage.OutputList = t.StoreFile(result.List)
	signed := roundrecord.SignedStage{Stage: stage, Signature: t.Network.GetKeys(stage.Operator).Sign(stage.Statement())}
	t.Shuffles = append(t.Shuffles, result)
	t.SetMix(roundrecord.Mix{Stages: append(t.Records.Mix.Stages, signed)})
}

// ProveChain runs every shuffler's prover for the present chain.
func (t *Transcript) ProveChain() {
	t.Records.Mix.Proofs = make([]roundrecord.ShuffleProof, len(t.Shuffles))
	for position := 1; position <= len(t.Shuffles); position++ {
		t.SetProof(position, t.ProveStage(position))
	}
}

// ProveStage runs the prover at position for the present chain.
func (t *Transcript) ProveStage(position int) StageProof {
	last, _ := t.GetLastStage()
	chain := last.GetChain(t.Network.ID)
	chain.Length = len(t.Shuffles) // A test may have given the last stage another position.
	return t.Shuffles[position-1].Prove(chain, position, t.Records.Mix.Stages[position-1].Stage.Operator)
}

// SetProof has the operator at position sign proof in place of its present one.
func (t *Transcript) SetProof(position int, proof StageProof) {
	last, _ := t.GetLastStage()
	record := roundrecord.ShuffleProof{Round: last.Round, Chain: last.ID(), Position: position,
		Operator: t.Records.Mix.Stages[position-1].Stage.Operator, Input: proof.Input, Proof: t.StoreFile(proof.Proof)}
	if proof.A != nil {
		record.Output = roundrecord.Projection{A: t.StoreFile(proof.A), B: t.StoreFile(proof.B)}
	}
	record.Signature = t.Network.GetKeys(record.Operator).Sign(record.Statement())
	t.Records.Mix.Proofs[position-1] = record
	t.SetMix(t.Records.Mix)
}
