// Package bench times each cryptographic stage of a round, from encoded bytes
// to encoded bytes, and checks the results.
package bench

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"syscall"
	"time"

	"petrel.example/petrel/internal/crypto/contenthash"
	"petrel.example/petrel/internal/crypto/cryptotest"
	"petrel.example/petrel/internal/crypto/decrypt"
	"petrel.example/petrel/internal/crypto/elgamal"
	"petrel.example/petrel/internal/crypto/group"
	"petrel.example/petrel/internal/crypto/wikstrom"
)

// MaxRowCount is the largest supported run. A run holds all its data in memory.
const MaxRowCount = 2_000_000

const operatorCount = 9

// shareOperators are the operators whose shares are combined.
var shareOperators = []int{1, 3, 4, 7, 9}

// Timing is the cost of one stage. CPUSeconds sums user and system time over all cores.
type Timing struct {
	WallSeconds float64 `json:"wall_seconds"`
	CPUSeconds  float64 `json:"cpu_seconds"`
}

// Report is the result of a run.
type Report struct {
	Kernel   string            `json:"kernel"`
	RowCount int               `json:"row_count"`
	Stages   map[string]Timing `json:"stages"`
}

// Run passes rowCount (1 to MaxRowCount) random payloads through all stages
// under a disposable key, and calls reportStage after each timed stage.
func Run(ctx context.Context, rowCount int, reportStage func(name string, timing Timing)) (*Report, error) {
	state := &round{keys: cryptotest.DealKeys(operatorCount), payloads: cryptotest.DrawPayloads(rowCount)}
	report := &Report{Kernel: group.GetKernelName(), RowCount: rowCount, Stages: map[string]Timing{}}
	for _, stage := range []struct {
		name    string
		run     func(context.Context) error
		isTimed bool
	}{
		{"encrypt", state.encryptPayloads, true},
		{"verify_encryption", state.verifyEncryptions, true},
		{"shuffle", state.shuffleInput, true},
		{"verify_shuffle", state.verifyShuffle, true},
		{"share", state.addShare, true},
		{"verify_share", state.verifyShare, true},
		{"other_shares", state.addRemainingShares, false},
		{"combine", state.combineShares, true},
		{"check", state.checkOutputs, false},
	} {
		timing, err := measureStage(ctx, stage.run)
		if err != nil {
			return nil, fmt.Errorf("stage %s: %w", stage.name, err)
		}
		if stage.isTimed {
			report.Stages[stage.name] = timing
			reportStage(stage.name, timing)
		}
	}
	return report, nil
}

func measureStage(ctx context.Context, run func(context.Context) error) (Timing, error) {
	runtime.GC() // Earlier stages' garbage is not this stage's cost.
	var before, after syscall.Rusage
	start := time.Now()
	err := errors.Join(
		syscall.Getrusage(syscall.RUSAGE_SELF, &before),
		cmp.Or(run(ctx), ctx.Err()),
		syscall.Getrusage(syscall.RUSAGE_SELF, &after),
	)
	cpuTime := time.Duration(after.Utime.Nano() + after.Stime.Nano() - before.Utime.Nano() - before.Stime.Nano())
	return Timing{WallSeconds: time.Since(start).Seconds(), CPUSeconds: cpuTime.Seconds()}, err
}

// round holds what the stages pass on. Network ID and round number are zero.
type round struct {
	keys        *cryptotest.Keys
	payloads    []elgamal.Payload
	encryptions []elgamal.Encryption
	input       []byte
	shuffled    wikstrom.Result
	shares      []decrypt.Share
	outputs     []elgamal.Payload
}

func (r *round) encryptPayloads(context.Context) error {
	r.encryptions = r.keys.Committee.GetPublicKey().Encrypt([32]byte{}, 0, r.payloads)
	r.input = cryptotest.JoinCiphertexts(r.encryptions)
	return nil
}

func (r *round) verifyEncryptions(context.Context) error {
	verdicts := elgamal.VerifyBatch([32]byte{}, r.encryptions)
	r.encryptions = nil
	return cmp.Or(verdicts...)
}

// shuffleInput includes the generators, all precomputation, both list hashes and the proof.
func (r *round) shuffleInput(ctx context.Context) (err error) {
	pool := wikstrom.NewPool(r.keys.Committee.GetPublicKey())
	if err := pool.Grow(ctx, len(r.payloads)); err != nil {
		return err
	}
	r.shuffled, err = pool.Shuffle(ctx, wikstrom.Statement{Position: 1, Prover: 1}, r.input)
	return err
}

// verifyShuffle includes both list hashes. It uses the cached generators, as an operator does.
func (r *round) verifyShuffle(ctx context.Context) error {
	statement := r.shuffled.Statement
	statement.InputHash, statement.OutputHash = contenthash.Sum(r.input), contenthash.Sum(r.shuffled.Output)
	stage := wikstrom.Stage{Statement: statement, Output: r.openOutput(), Proof: bytes.NewReader(r.shuffled.Proof)}
	return wikstrom.Verify(ctx, r.keys.Committee.GetPublicKey(), cryptotest.OpenList(r.input), stage)
}

func (r *round) openOutput() *elgamal.List { return cryptotest.OpenList(r.shuffled.Output) }

func (r *round) getDecryptionStatement() decrypt.Statement {
	return decrypt.Statement{RowCount: len(r.payloads), ListHash: r.shuffled.Statement.OutputHash}
}

func (r *round) addShare(ctx context.Context) error {
	operator := shareOperators[len(r.shares)]
	data, err := r.keys.Shares[operator-1].CreateShare(ctx, r.getDecryptionStatement(), r.openOutput())
	r.shares = append(r.shares, decrypt.Share{Operator: operator, Data: bytes.NewReader(data)})
	return err
}

func (r *round) addRemainingShares(ctx context.Context) (err error) {
	for len(r.shares) < len(shareOperators) && err == nil {
		err = r.addShare(ctx)
	}
	return err
}

func (r *round) verifyShare(ctx context.Context) error {
	return r.keys.Committee.VerifyShare(ctx, r.getDecryptionStatement(), r.openOutput(), r.shares[0])
}

// combineShares includes the verification of all five shares, which uses the same decoded points.
func (r *round) combineShares(ctx context.Context) (err error) {
	r.outputs, err = r.keys.Committee.Combine(ctx, r.getDecryptionStatement(), r.openOutput(), r.shares)
	return err
}

func (r *round) checkOutputs(context.Context) error {
	if !slices.Equal(cryptotest.SortPayloads(r.outputs), cryptotest.SortPayloads(r.payloads)) {
		return errors.New("the decrypted payloads differ from the encrypted payloads")
	}
	return nil
}
