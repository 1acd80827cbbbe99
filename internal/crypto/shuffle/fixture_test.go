package shuffle_test

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"

	"golang.org/x/sync/errgroup"

	"petrel.example/petrel/internal/crypto/bayergroth"
	"petrel.example/petrel/internal/crypto/contenthash"
	"petrel.example/petrel/internal/crypto/cryptotest"
	"petrel.example/petrel/internal/crypto/elgamal"
	"petrel.example/petrel/internal/crypto/partition"
	"petrel.example/petrel/internal/crypto/shuffle"
	"petrel.example/petrel/internal/pool/pooltest"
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
	shuffler := cryptotest.Must(pool.NewShuffler(t.Context(), partition.NewWhole(rowCount)))
	t.Cleanup(shuffler.Discard)
	return shuffler
}

// shuffleColumns returns the columns that shuffler wrote.
func shuffleColumns(ctx context.Context, shuffler *shuffle.Shuffler, input *elgamal.Columns) (output []byte, err error) {
	err = shuffler.ShuffleColumns(ctx, input, func(_ int, rows []byte) error {
		output = append(slices.Grow(output, elgamal.ColumnCount*len(rows)-len(output)), rows...)
		return nil
	})
	return output, err
}

func shuffleList(shuffler *shuffle.Shuffler, list []byte) []byte {
	return cryptotest.Must(shuffleColumns(context.Background(), shuffler, cryptotest.OpenColumns(list)))
}

// proveWhole is Prove for a shuffler with one range.
func proveWhole(ctx context.Context, shuffler *shuffle.Shuffler, request shuffle.ProofRequest) (*shuffle.Proof, error) {
	return shuffler.Prove(ctx, partition.NewWhole(request.Chain.RowCount), request)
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
	proof := cryptotest.Must(shuffler.Prove(context.Background(), partition.NewWhole(chain.RowCount), shuffle.ProofRequest{Chain: chain, Position: position, Operator: stage.Operator, PublishB: publishB}))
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

// splitRows returns ranges in proportion to weights, however short the list is, and omits those without entries.
func splitRows(rowCount int, weights ...int) partition.Partition {
	total, sum, bounds := 0, 0, []int{0}
	for _, weight := range weights {
		total += weight
	}
	for _, weight := range weights {
		sum += weight
		bounds = append(bounds, partition.GetVectorLength(rowCount)*sum/total)
	}
	return partition.Partition{RowCount: rowCount, Bounds: slices.Compact(bounds)}
}

// verifier makes the same checks on each of several partitions.
type verifier struct {
	chain       shuffle.Chain
	first, last *elgamal.Columns
	partitions  []partition.Partition
	// prepare, if set, is called for each range before its first stage.
	prepare func(*shuffle.Verifier, partition.Part)
}

// newChainVerifier returns a verifier on one range and on three.
func newChainVerifier(chain shuffle.Chain, first, last *elgamal.Columns) verifier {
	partitions := []partition.Partition{splitRows(chain.RowCount, 1), splitRows(chain.RowCount, 3, 3, 2)}
	return verifier{chain: chain, first: first, last: last, partitions: partitions}
}

func newVerifier(lists [][]byte) verifier {
	return newChainVerifier(newChain(lists), cryptotest.OpenColumns(lists[0]), cryptotest.OpenColumns(lists[len(lists)-1]))
}

func (v verifier) openWhole() *shuffle.Verifier {
	return shuffle.NewVerifier(publicKey, v.chain, partition.NewWhole(v.chain.RowCount), v.first, v.last)
}

// describeVerdict returns what all partitions must agree on.
func describeVerdict(err error) string {
	if invalid, ok := errors.AsType[*shuffle.InvalidStageError](err); ok {
		equation, _ := errors.AsType[bayergroth.EquationError](err)
		return fmt.Sprint("invalid stage ", invalid.Position, " ", string(equation))
	}
	return fmt.Sprint("valid ", err == nil, ", broken link ", errors.Is(err, shuffle.ErrBrokenLink))
}

// runChecks returns the verdict of check. It panics if partitions disagree, or if only some ranges accept.
func (v verifier) runChecks(check func(context.Context, *shuffle.Verifier, partition.Part) error) error {
	var verdicts []error
	for _, ranges := range v.partitions {
		var isAccepted atomic.Bool
		_, err := pooltest.RunParts(context.Background(), ranges, func(ctx context.Context, part partition.Part) (struct{}, error) {
			verifier := shuffle.NewVerifier(publicKey, v.chain, part, v.first, v.last)
			if v.prepare != nil {
				v.prepare(verifier, part)
			}
			err := check(ctx, verifier, part)
			isAccepted.CompareAndSwap(false, err == nil)
			return struct{}{}, err
		})
		verdicts = append(verdicts, err)
		if describeVerdict(err) != describeVerdict(verdicts[0]) || isAccepted.Load() != (err == nil) {
			panic(fmt.Sprintf("the verdicts for %v are %v, and isAccepted is %t", v.partitions, verdicts, isAccepted.Load()))
		}
	}
	return verdicts[len(verdicts)-1]
}

// verifyStages adds all stages concurrently, starting with another one in each range, and returns the verdict.
func verifyStages(v verifier, stages []shuffle.Stage) error {
	return v.runChecks(func(ctx context.Context, verifier *shuffle.Verifier, part partition.Part) error {
		calls, callContext := errgroup.WithContext(ctx)
		for i := range stages {
			calls.Go(func() error { return verifier.AddStage(callContext, stages[(i+part.Index)%len(stages)]) })
		}
		failure := calls.Wait()
		verdict := verifier.Finish(ctx)
		if verdict == nil && failure != nil {
			panic("Finish succeeded after AddStage failed")
		}
		return verdict
	})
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
