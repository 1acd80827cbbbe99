package bench

import (
	"bytes"
	"context"
	"runtime/pprof"
	"testing"

	"petrel.example/petrel/internal/crypto/contenthash"
	"petrel.example/petrel/internal/crypto/cryptotest"
	"petrel.example/petrel/internal/crypto/elgamal"
	"petrel.example/petrel/internal/crypto/group"
	"petrel.example/petrel/internal/crypto/wikstrom"
	"petrel.example/petrel/internal/platform/parallel"
)

// BenchmarkOperatorSteps reports the CPU and wall milliseconds of each step that an
// operator takes in a round of 60,000 rows. Profiles label each sample with its step.
func BenchmarkOperatorSteps(b *testing.B) {
	const rowCount = 60000
	b.Log("kernel:", group.GetKernelName())
	state := &round{keys: cryptotest.DealKeys(operatorCount), payloads: cryptotest.DrawPayloads(rowCount)}
	key := state.keys.Committee.GetPublicKey()
	runStep := func(name string, run func(context.Context) error) {
		pprof.Do(b.Context(), pprof.Labels("step", name), func(ctx context.Context) {
			timing := cryptotest.Must(measureStage(ctx, run))
			if name != "" {
				b.ReportMetric(1000*timing.CPUSeconds, name+"-cpu")
				b.ReportMetric(1000*timing.WallSeconds, name+"-wall")
			}
		})
	}
	runStep("", state.encryptPayloads)
	runStep("", state.shuffleInput)
	first, input := state.shuffled, state.openOutput()
	prefix := cryptotest.Must(wikstrom.NewChain(key, cryptotest.OpenList(state.input)).Append(b.Context(),
		wikstrom.Stage{Statement: first.Statement, Output: input, Proof: bytes.NewReader(first.Proof)}))

	for b.Loop() {
		var shuffler *wikstrom.Shuffler
		var chain *wikstrom.Chain
		pool, second := wikstrom.NewPool(key), &state.shuffled
		runStep("precompute", func(ctx context.Context) error { return pool.Grow(ctx, rowCount) })
		runStep("commit", func(ctx context.Context) error {
			shuffler = cryptotest.Must(pool.NewShuffler(rowCount))
			return shuffler.Precompute(ctx)
		})
		runStep("hop", func(ctx context.Context) error {
			return parallel.ForBlocks(ctx, rowCount, wikstrom.ChunkRowCount, func(_, start, end int) error {
				return shuffler.AddRows(start, first.Output[start*elgamal.RowSize:end*elgamal.RowSize])
			})
		})
		second.Output = cryptotest.Must(shuffler.Finish())
		second.Statement = wikstrom.Statement{RowCount: rowCount, InputHash: first.Statement.OutputHash, OutputHash: contenthash.Sum(second.Output)}
		runStep("prove", func(ctx context.Context) (err error) {
			second.Proof, err = shuffler.Prove(ctx, second.Statement)
			return err
		})
		output := state.openOutput()
		runStep("", input.Preload)
		runStep("preload", output.Preload)
		runStep("absorb", func(ctx context.Context) (err error) {
			chain, err = prefix.Append(ctx, wikstrom.Stage{Statement: second.Statement, Output: output, Proof: bytes.NewReader(second.Proof)})
			return err
		})
		runStep("verify", chain.Verify)
		state.shares = nil
		runStep("share", state.addShare)
		runStep("", state.addRemainingShares)
		state.shares[0].IsTrusted = true
		runStep("combine", func(ctx context.Context) (err error) {
			state.outputs, err = state.keys.Committee.Combine(ctx, state.getDecryptionStatement(), output, state.shares)
			return err
		})
		runStep("", state.checkOutputs)
	}
}
