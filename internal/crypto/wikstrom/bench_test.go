package wikstrom_test

import (
	"testing"

	"petrel.example/petrel/internal/crypto/wikstrom"
)

const benchmarkRowCount = 60000

func BenchmarkPrecompute(b *testing.B) {
	for b.Loop() {
		if err := wikstrom.NewPool(publicKey).Grow(b.Context(), benchmarkRowCount); err != nil {
			b.Fatal(err)
		}
	}
}

func BenchmarkShuffleAndProve(b *testing.B) {
	input := newRandomList(benchmarkRowCount)
	for b.Loop() {
		shuffleList(1, input)
	}
}

func BenchmarkVerifyNineStages(b *testing.B) {
	input := newRandomList(benchmarkRowCount)
	results := runCascade(input, 9, nil)
	for b.Loop() {
		if err := verifyCascade(input, results); err != nil {
			b.Fatal(err)
		}
	}
}
