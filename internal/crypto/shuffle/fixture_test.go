package shuffle_test

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"slices"
	"sync"
	"testing"

	"petrel.example/petrel/internal/crypto/contenthash"
	"petrel.example/petrel/internal/crypto/cryptotest"
	"petrel.example/petrel/internal/crypto/elgamal"
	"petrel.example/petrel/internal/crypto/shuffle"
)

var (
	keys      = cryptotest.DealKeys(3)
	publicKey = keys.Committee.GetPublicKey()
)

// getOperator returns the operator at a position. The two differ, so that tests can tell them apart.
func getOperator(position int) int { return position + 10 }

func encryptList(payloads []elgamal.Payload) []byte {
	return cryptotest.ConvertToColumns(keys.EncryptList(payloads))
}

func drawList(rowCount int) []byte { return encryptList(cryptotest.DrawPayloads(rowCount)) }

func getColumn(list []byte, column int) []byte {
	size := len(list) / elgamal.ColumnCount
	return list[column*size:][:size]
}

func openColumn(column []byte) *elgamal.Columns {
	return elgamal.NewColumns(bytes.NewReader(column), len(column)/elgamal.PointSize, 1)
}

func newShuffler(t testing.TB, pool *shuffle.Pool, rowCount int) *shuffle.Shuffler {
	shuffler := cryptotest.Must(pool.NewShuffler(rowCount))
	t.Cleanup(shuffler.Discard)
	return shuffler
}

func shuffleList(shuffler *shuffle.Shuffler, list []byte) []byte {
	output := make([]byte, 0, len(list))
	for column := range elgamal.ColumnCount {
		output = append(output, cryptotest.Must(shuffler.ShuffleColumn(context.Background(), column, cryptotest.OpenColumns(list)))...)
	}
	return output
}

// newChain returns a chain whose ID binds lists.
func newChain(lists [][]byte) shuffle.Chain {
	chain := shuffle.Chain{NetworkID: [32]byte{1}, Round: 2, InputRoot: [32]byte{3}, RowCount: len(lists[0]) / elgamal.RowSize, Length: len(lists) - 1}
	for _, list := range lists {
		hash := contenthash.Sum(list)
		chain.ID = sha256.Sum256(slices.Concat(chain.ID[:], hash[:]))
	}
	return chain
}

// cascade is a chain of production shufflers.
type cascade struct {
	lists     [][]byte // L_0 to L_m.
	shufflers []*shuffle.Shuffler
}

func runCascade(t testing.TB, first []byte, length int) *cascade {
	c := &cascade{lists: [][]byte{first}}
	for k := range length {
		c.shufflers = append(c.shufflers, newShuffler(t, shuffle.NewPool(publicKey), len(first)/elgamal.RowSize))
		c.lists = append(c.lists, shuffleList(c.shufflers[k], c.lists[k]))
	}
	return c
}

// proveOwnStage returns a stage as its prover's own verifier takes it.
func proveOwnStage(shuffler *shuffle.Shuffler, output []byte, chain shuffle.Chain, position int) shuffle.Stage {
	stage := shuffle.Stage{Position: position, Operator: getOperator(position), IsTrusted: true}
	publishB := func(column []byte) error {
		stage.A, stage.B = openColumn(getColumn(output, 0)), openColumn(column)
		return nil
	}
	proof := cryptotest.Must(shuffler.Prove(context.Background(), shuffle.ProofRequest{Chain: chain, Position: position, Operator: stage.Operator, PublishB: publishB}))
	stage.Input, stage.Output, stage.Proof = proof.Input, proof.Output, bytes.NewReader(proof.Data)
	stage.InputPoints, stage.OutputPoints = proof.InputPoints, proof.OutputPoints
	return stage
}

func proveStage(shuffler *shuffle.Shuffler, output []byte, chain shuffle.Chain, position int) shuffle.Stage {
	stage := proveOwnStage(shuffler, output, chain, position)
	stage.IsTrusted, stage.InputPoints, stage.OutputPoints = false, nil, nil
	return stage
}

func (c *cascade) proveStages() (stages []shuffle.Stage) {
	chain := newChain(c.lists)
	for k, shuffler := range c.shufflers {
		stages = append(stages, proveStage(shuffler, c.lists[k+1], chain, k+1))
	}
	return stages
}

func newVerifier(lists [][]byte) *shuffle.Verifier {
	return shuffle.NewVerifier(publicKey, newChain(lists), cryptotest.OpenColumns(lists[0]), cryptotest.OpenColumns(lists[len(lists)-1]))
}

// verifyStages adds all stages concurrently, and returns the verdict.
func verifyStages(verifier *shuffle.Verifier, stages []shuffle.Stage) error {
	failures := make([]error, len(stages))
	var calls sync.WaitGroup
	for i, stage := range stages {
		calls.Go(func() { failures[i] = verifier.AddStage(context.Background(), stage) })
	}
	calls.Wait()
	verdict := verifier.Finish(context.Background())
	if verdict == nil && cmp.Or(failures...) != nil {
		panic("Finish succeeded after AddStage failed")
	}
	return verdict
}

func decryptSorted(list []byte) []elgamal.Payload {
	return cryptotest.SortPayloads(keys.DecryptList(cryptotest.ConvertToRows(list)))
}

// chainChanges has a change for each field of a chain.
var chainChanges = map[string]func(*shuffle.Chain){
	"network ID": func(c *shuffle.Chain) { c.NetworkID[31]++ },
	"round":      func(c *shuffle.Chain) { c.Round++ },
	"input root": func(c *shuffle.Chain) { c.InputRoot[31]++ },
	"row count":  func(c *shuffle.Chain) { c.RowCount++ },
	"length":     func(c *shuffle.Chain) { c.Length++ },
	"chain ID":   func(c *shuffle.Chain) { c.ID[31]++ },
}
