package shuffle

import (
	"errors"
	"math"
	"slices"
	"testing"

	"petrel.example/petrel/internal/crypto/partition"
)

// Blocks of one row give four buckets, and blocks of four rows give one.
func TestEachPermutationIsEquallyLikely(t *testing.T) {
	const trialCount, permutationCount = 12000, 24
	for _, blockRowCount := range []int{1, 3, 4} {
		counts := map[[4]uint32]float64{}
		for trial := range trialCount {
			permutation, err := derivePermutation(t.Context(), &[32]byte{byte(trial), byte(trial >> 8)}, 4, blockRowCount)
			if err != nil {
				t.Fatal(err)
			}
			counts[[4]uint32(permutation)]++
		}
		chiSquared := 0.0
		for _, count := range counts {
			chiSquared += math.Pow(count-trialCount/permutationCount, 2) / (trialCount / permutationCount)
		}
		// With 23 degrees of freedom, a uniform source exceeds 50 for one set of seeds in 1,000.
		if len(counts) != permutationCount || chiSquared > 50 {
			t.Errorf("blockRowCount %d: chiSquared is %.1f for the counts %v", blockRowCount, chiSquared, counts)
		}
	}
}

// Blocks or buckets with the same key stream would keep rows together or in order.
func TestLargePermutationMixesAllBlocks(t *testing.T) {
	const blockRowCount, blockCount, rowCount = 1024, 16, 1024 * 16
	permutation, err := derivePermutation(t.Context(), &[32]byte{1}, rowCount, blockRowCount)
	if err != nil {
		t.Fatal(err)
	}
	destinations, ascentCount := make([]int, rowCount), 0
	for row, source := range permutation {
		destinations[source] = row
		if row > 0 && permutation[row-1] < source {
			ascentCount++
		}
	}
	togetherCount := 0
	for source := range rowCount - blockRowCount {
		if destinations[source]/blockRowCount == destinations[source+blockRowCount]/blockRowCount {
			togetherCount++
		}
	}
	// The standard deviations are 37 and 30.
	if math.Abs(float64(ascentCount-rowCount/2)) > 200 || math.Abs(float64(togetherCount-(rowCount-blockRowCount)/blockCount)) > 200 {
		t.Errorf("ascentCount is %d and togetherCount is %d", ascentCount, togetherCount)
	}
	slices.Sort(permutation)
	if len(slices.Compact(permutation)) != rowCount || permutation[rowCount-1] != rowCount-1 {
		t.Error("the result is no permutation")
	}
}

func TestMessageSizeIsTheMeanPlusTenDeviations(t *testing.T) {
	for rowCount, expected := range map[int]int{6_000_000: 375_000 + 6124 + 34, 60_000: 3750 + 613 + 34} {
		ranges := partition.New(rowCount, []int{1, 1, 1, 1})
		if count := getMessageRowCount(ranges, 0, 3); count != expected {
			t.Errorf("a message has %d of %d rows, expected %d", count, rowCount, expected)
		}
	}
}

// The rotation moves all rows of range 0 to range 1, and the identity keeps them in range 0.
func TestOverflowFailsInSenderAndReceiver(t *testing.T) {
	const rowCount = 8 * 3000
	ranges := partition.Partition{RowCount: rowCount, Bounds: []int{0, 1000, 2000, 3000}}
	for _, shift := range []int{0, 1000} {
		permutation := make([]uint32, rowCount)
		for row := range permutation {
			permutation[(row+shift)%rowCount] = uint32(row)
		}
		for index := range ranges.CountRanges() {
			if _, err := newRoutes(t.Context(), partition.Part{Partition: ranges, Index: index}, permutation); !errors.Is(err, ErrMessageOverflow) {
				t.Errorf("shift %d, range %d: error %v, expected ErrMessageOverflow", shift, index, err)
			}
		}
	}
	// A receiver also checks the messages of the other ranges.
	r := &routes{messageBounds: []int{0, 2, 4, 6}, sources: []uint32{0, 1, 2}}
	if err := r.findOrigins(partition.Part{Partition: ranges, Index: 1}); !errors.Is(err, ErrMessageOverflow) {
		t.Errorf("the receiver's error is %v, expected ErrMessageOverflow", err)
	}
}

func BenchmarkRoutes(b *testing.B) {
	const rowCount = 6_000_000
	for name, weights := range map[string][]int{"1": {1}, "4": {1, 1, 1, 1}, "16": slices.Repeat([]int{1}, 16)} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				permutation, err := derivePermutation(b.Context(), &[32]byte{}, rowCount, permutationBlockRowCount)
				if err == nil {
					_, err = newRoutes(b.Context(), partition.Part{Partition: partition.New(rowCount, weights)}, permutation)
				}
				if err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
