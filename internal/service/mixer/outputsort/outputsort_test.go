package outputsort

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"testing"

	"github.com/transparency-dev/merkle/rfc6962"
	"github.com/transparency-dev/merkle/testonly"

	"petrel.example/petrel/internal/crypto/cryptotest"
	"petrel.example/petrel/internal/crypto/partition"
	"petrel.example/petrel/internal/pool/pooltest"
	"petrel.example/petrel/protocol"
)

type sortedRange struct {
	outputs     bytes.Buffer
	root        protocol.Hash
	sortedCount int
}

// sortOnRanges gives each range the payloads of its rows, in runCount runs. The first payloads are the sample.
func sortOnRanges(payloads []protocol.Payload, ranges partition.Partition, runCount int) []*sortedRange {
	splitters := ChooseSplitters(ranges, payloads[:min(len(payloads), CountSamples(ranges)*ranges.CountRanges())])
	runsByRange := make([][]*Run, ranges.CountRanges())
	for i := range runCount {
		cryptotest.Must(pooltest.RunParts(context.Background(), ranges, func(ctx context.Context, part partition.Part) (bool, error) {
			own := payloads[min(part.Bounds[part.Index]*8, len(payloads)):min(part.Bounds[part.Index+1]*8, len(payloads))]
			own = own[len(own)*i/runCount : len(own)*(i+1)/runCount]
			run := NewRun(len(own))
			for index := range own {
				*run.GetTarget(index) = own[index]
			}
			runsByRange[part.Index] = append(runsByRange[part.Index], run)
			return true, run.Route(ctx, part, splitters)
		}))
	}
	return cryptotest.Must(pooltest.RunParts(context.Background(), ranges, func(ctx context.Context, part partition.Part) (_ *sortedRange, err error) {
		result := new(sortedRange)
		for _, run := range runsByRange[part.Index] {
			result.sortedCount += len(run.keys)
			defer run.Discard()
		}
		result.root, err = Write(ctx, part, runsByRange[part.Index], &result.outputs)
		return result, err
	}))
}

func TestRangesMatchAPlainSort(t *testing.T) {
	for name, alter := range map[string]func([]protocol.Payload){
		// Zero prefixes of every length give ties in the sort keys, and equal payloads.
		"ties": func(payloads []protocol.Payload) {
			for i := range payloads {
				clear(payloads[i][:i%(protocol.PayloadSize+1)])
			}
		},
		"equal":  func(payloads []protocol.Payload) { clear(payloads) },
		"sorted": func(payloads []protocol.Payload) { copy(payloads, cryptotest.SortPayloads(payloads)) },
	} {
		for _, ranges := range []partition.Partition{
			partition.New(1, []int{1}), partition.New(2, []int{1}), partition.New(4097, []int{1}), partition.New(20_011, []int{1}),
			{RowCount: 24, Bounds: []int{0, 1, 2, 3}}, partition.New(41_003, []int{1, 1, 1, 1}), partition.New(31_000, []int{255, 1, 40}),
		} {
			payloads := cryptotest.DrawPayloads(ranges.RowCount)
			alter(payloads)
			reference := testonly.New(rfc6962.DefaultHasher)
			var expected []byte
			for _, payload := range cryptotest.SortPayloads(slices.Clone(payloads)) {
				reference.AppendData(payload[:])
				expected = append(expected, payload[:]...)
			}
			for index, result := range sortOnRanges(payloads, ranges, 3) {
				var own []byte
				for _, e := range Locate(ranges, index) {
					own = expected[e.Start:e.End]
				}
				if !bytes.Equal(result.outputs.Bytes(), own) || result.root != protocol.Hash(reference.Hash()) {
					t.Errorf("%s: range %d of %v has wrong outputs or a wrong root", name, index, ranges)
				}
			}
		}
	}
}

func TestEqualPayloadsAreSpreadEvenly(t *testing.T) {
	const rowCount = 100_000
	for index, result := range sortOnRanges(make([]protocol.Payload, rowCount), partition.New(rowCount, []int{1, 1, 1, 1}), 8) {
		if result.sortedCount > rowCount/4*115/100 {
			t.Errorf("range %d sorts %d of %d payloads, expected about a quarter", index, result.sortedCount, rowCount)
		}
	}
}

func BenchmarkSort(b *testing.B) {
	for _, rowCount := range []int{60_000, 2_000_000} {
		for _, rangeCount := range []int{1, 4} {
			b.Run(fmt.Sprint(rowCount, "/", rangeCount), func(b *testing.B) {
				payloads := cryptotest.DrawPayloads(rowCount)
				for b.Loop() {
					sortOnRanges(payloads, partition.New(rowCount, slices.Repeat([]int{1}, rangeCount)), 9)
				}
			})
		}
	}
}
