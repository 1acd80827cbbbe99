package shuffle_test

import (
	"context"
	"flag"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"petrel.example/petrel/internal/crypto/cryptotest"
	"petrel.example/petrel/internal/crypto/elgamal"
	"petrel.example/petrel/internal/crypto/field/fieldtest"
	"petrel.example/petrel/internal/crypto/partition"
	"petrel.example/petrel/internal/crypto/shuffle"
)

var benchmarkRowCount = flag.Int("rows", 60000, "row count of BenchmarkCascade")

// BenchmarkCascade reports the steps of the middle operator of nine.
func BenchmarkCascade(b *testing.B) {
	const length, position = 9, 5
	rowCount := *benchmarkRowCount
	c := runCascade(b, drawList(rowCount), length)
	chain, stages := newChain(c.lists), c.proveStages()
	stages[position-1] = proveOwnStage(c.shufflers[position-1], c.lists[position], chain, position)
	for k, shuffler := range c.shufflers {
		if k != position-1 {
			shuffler.Discard()
		}
	}

	totals := map[string]float64{}
	measure := func(step string, run func() error) {
		startTime, startCPU := time.Now(), fieldtest.GetCPUNanoseconds(b)
		if err := run(); err != nil {
			b.Fatal(err)
		}
		totals[step+"-ms"] += 1e3 * time.Since(startTime).Seconds()
		totals[step+"-cpu-µs/row"] += float64(fieldtest.GetCPUNanoseconds(b)-startCPU) / 1e3 / float64(rowCount)
	}
	for b.Loop() {
		pool := shuffle.NewPool(publicKey)
		measure("1-grow", func() error { return pool.Grow(b.Context(), partition.NewWhole(rowCount)) })
		shuffler := newShuffler(b, pool, rowCount)
		measure("2-hop", func() error { shuffleList(shuffler, c.lists[0]); return nil })
		shuffler.Discard()

		shuffler = c.shufflers[position-1]
		measure("3-precompute", func() error { return shuffler.Precompute(b.Context()) })
		measure("4-prove", func() error { proveStage(shuffler, c.lists[position], chain, position); return nil })

		// The lists and projections arrive before the proofs, and are decoded meanwhile.
		files := []*elgamal.Columns{cryptotest.OpenColumns(c.lists[0]), cryptotest.OpenColumns(c.lists[length])}
		for _, stage := range stages[:length-1] {
			if stage.Position != position-1 && stage.Position != position {
				files = append(files, stage.A, stage.B)
			}
		}
		measure("5-preload", func() error {
			for _, file := range files {
				if err := file.Preload(b.Context(), []partition.Interval{{End: rowCount}}); err != nil {
					return err
				}
			}
			return nil
		})
		whole := verifier{chain: chain, first: files[0], last: files[1], partitions: []partition.Partition{splitRows(rowCount, 1)}}
		measure("6-verify-all", func() error { return verifyStages(whole, stages) })
		verifier := whole.openWhole()
		measure("7-verify-end", func() error {
			return verifier.VerifyStage(b.Context(), stages[length-1], stages[length-2].A, stages[length-2].B)
		})
		measure("8-verify-middle", func() error { return verifier.VerifyStage(b.Context(), stages[1], stages[0].A, stages[0].B) })
		for _, file := range files {
			file.Release()
		}
	}
	for unit, total := range totals {
		b.ReportMetric(total/float64(b.N), unit)
	}
}

// BenchmarkRanges reports the CPU time of all ranges together, and the bytes that they exchange,
// for the first stage of two. It computes the hint, which costs about as much as an input projection.
func BenchmarkRanges(b *testing.B) {
	rowCount := *benchmarkRowCount
	first := runPooledShuffle(b, splitRows(rowCount, 1), make([]byte, rowCount*elgamal.RowSize))
	first.discardSecrets()
	for _, rangeCount := range []int{1, 4, 16} {
		b.Run(fmt.Sprint(rangeCount), func(b *testing.B) {
			ranges, totals := splitRows(rowCount, slices.Repeat([]int{1}, rangeCount)...), map[string]float64{}
			var sentSize atomic.Int64 // A shuffler keeps the part of its first step.
			measure := func(step string, run func(context.Context, partition.Part) error) {
				sentSize.Store(0)
				startCPU := fieldtest.GetCPUNanoseconds(b)
				requireSuccess(b, runParts(b.Context(), ranges, func(ctx context.Context, part partition.Part) error {
					return run(ctx, interceptMessages(part, func(_ string, sent [][]byte) {
						for _, message := range slices.Delete(slices.Clone(sent), part.Index, part.Index+1) {
							sentSize.Add(int64(len(message)))
						}
					}, nil))
				}))
				totals[step+"-cpu-µs/row"] += float64(fieldtest.GetCPUNanoseconds(b)-startCPU) / 1e3 / float64(rowCount)
				if size := sentSize.Load(); size > 0 {
					totals[step+"-B/row"] += float64(size) / float64(rowCount)
				}
			}
			for b.Loop() {
				s := newPooledShuffle(b, ranges)
				measure("1-permute", func(ctx context.Context, part partition.Part) (err error) {
					s.shufflers[part.Index], err = shuffle.NewPool(publicKey).NewShuffler(ctx, part)
					return err
				})
				measure("2-pads", func(ctx context.Context, part partition.Part) error {
					return s.shufflers[part.Index].PrecomputePads(ctx)
				})
				measure("3-hop", func(ctx context.Context, part partition.Part) error {
					return s.writeOutput(ctx, part, cryptotest.OpenColumns(first.output))
				})
				measure("4-precompute", func(ctx context.Context, part partition.Part) error { return s.shufflers[part.Index].Precompute(ctx) })
				proof := s.newProof(newChain([][]byte{first.output, s.output, s.output}), 1)
				measure("5-prove", func(ctx context.Context, part partition.Part) error { return s.proveRange(ctx, part, proof) })
				measure("6-verify", func(ctx context.Context, part partition.Part) error {
					verifier := shuffle.NewVerifier(publicKey, proof.chain, part, cryptotest.OpenColumns(first.output), nil)
					return verifier.VerifyStage(ctx, openStage(proof.ProvedStage), nil, nil)
				})
				s.discardSecrets()
			}
			for unit, total := range totals {
				b.ReportMetric(total/float64(b.N), unit)
			}
		})
	}
}

// BenchmarkInputSum reports the CPU time for each row of the weighted sum that precedes the cutoff.
func BenchmarkInputSum(b *testing.B) {
	terms := listTerms(drawList(shuffle.InputSumRowCount), false)
	fieldtest.MeasureCPU(b, "AddTerms", len(terms), func() { shuffle.NewInputSummer().AddTerms(b.Context(), terms) })
}
