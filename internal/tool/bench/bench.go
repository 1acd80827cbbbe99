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
	"petrel.example/petrel/internal/crypto/partition"
	"petrel.example/petrel/internal/crypto/shuffle"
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
		{"input", state.buildInput, false},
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
	keys          *cryptotest.Keys
	payloads      []elgamal.Payload
	encryptions   []elgamal.Encryption
	input, output []byte // Column-major lists.
	outputHash    [32]byte
	proof         *shuffle.Proof
	shares        []decrypt.Share
	outputs       []elgamal.Payload
}

func (r *round) encryptPayloads(context.Context) error {
	r.encryptions = r.keys.Committee.GetPublicKey().Encrypt([32]byte{}, 0, r.payloads)
	return nil
}

func (r *round) verifyEncryptions(context.Context) error {
	return cmp.Or(elgamal.VerifyBatch([32]byte{}, r.encryptions)...)
}

func (r *round) buildInput(context.Context) error {
	rows := cryptotest.JoinCiphertexts(r.encryptions)
	r.encryptions = nil
	r.input = cryptotest.ConvertToColumns(rows)
	return nil
}

// hashChain hashes both lists, and returns the chain of the one shuffle between them.
func (r *round) hashChain() shuffle.Chain {
	inputHash := contenthash.Sum(r.input)
	r.outputHash = contenthash.Sum(r.output)
	return shuffle.Chain{RowCount: len(r.payloads), Length: 1, ID: contenthash.Sum(slices.Concat(inputHash[:], r.outputHash[:]))}
}

// shuffleInput includes the generators, all precomputation, both list hashes, the projection and the proof.
func (r *round) shuffleInput(ctx context.Context) error {
	part := partition.NewWhole(len(r.payloads))
	shuffler, err := shuffle.NewPool(r.keys.Committee.GetPublicKey()).NewShuffler(ctx, part)
	if err != nil {
		return err
	}
	defer shuffler.Discard()
	r.output = make([]byte, 0, len(r.input))
	err = shuffler.ShuffleColumns(ctx, cryptotest.OpenColumns(r.input), func(_ int, rows []byte) error {
		r.output = append(r.output, rows...)
		return nil
	})
	if err != nil {
		return err
	}
	r.proof, err = shuffler.Prove(ctx, part, shuffle.ProofRequest{Chain: r.hashChain(), Position: 1, Operator: 1})
	return err
}

// verifyShuffle includes hashing, decoding and summing both lists, which a chain of any
// length needs once. It uses the cached generators, as an operator does.
func (r *round) verifyShuffle(ctx context.Context) error {
	verifier := shuffle.NewVerifier(r.keys.Committee.GetPublicKey(), r.hashChain(), partition.NewWhole(len(r.payloads)),
		cryptotest.OpenColumns(r.input), r.openOutput())
	return cmp.Or(verifier.AddStage(ctx, shuffle.Stage{Position: 1, Operator: 1, Proof: bytes.NewReader(r.proof.Data)}), verifier.Finish(ctx))
}

func (r *round) openOutput() *elgamal.Columns { return cryptotest.OpenColumns(r.output) }

// getSlice returns the slice of all rows.
func (r *round) getSlice() decrypt.Slice {
	return decrypt.Slice{RowCount: len(r.payloads), ListHash: r.outputHash, End: len(r.payloads)}
}

func (r *round) addShare(ctx context.Context) error {
	operator, share := shareOperators[len(r.shares)], bytes.NewBuffer(make([]byte, 0, decrypt.GetShareSize(len(r.payloads))))
	err := r.keys.Shares[operator-1].WriteShare(ctx, r.getSlice(), r.openOutput(), nil, share)
	r.shares = append(r.shares, decrypt.Share{Operator: operator, Data: bytes.NewReader(share.Bytes())})
	return err
}

func (r *round) addRemainingShares(ctx context.Context) (err error) {
	for len(r.shares) < len(shareOperators) && err == nil {
		err = r.addShare(ctx)
	}
	return err
}

func (r *round) verifyShare(ctx context.Context) error {
	return r.keys.Committee.VerifySliceShare(ctx, r.getSlice(), r.openOutput(), r.shares[0])
}

// combineShares includes the verification of all five shares, which uses the same decoded points.
func (r *round) combineShares(ctx context.Context) error {
	plaintexts := bytes.NewBuffer(make([]byte, 0, len(r.payloads)*decrypt.PlaintextRowSize))
	if err := r.keys.Committee.CombineSlice(ctx, r.getSlice(), r.openOutput(), r.shares, plaintexts); err != nil {
		return err
	}
	r.outputs = make([]elgamal.Payload, len(r.payloads))
	return decrypt.ExtractPayloads(ctx, bytes.NewReader(plaintexts.Bytes()), len(r.outputs), func(row int) *elgamal.Payload { return &r.outputs[row] })
}

func (r *round) checkOutputs(context.Context) error {
	if !slices.Equal(cryptotest.SortPayloads(r.outputs), cryptotest.SortPayloads(r.payloads)) {
		return errors.New("the decrypted payloads differ from the encrypted payloads")
	}
	return nil
}
