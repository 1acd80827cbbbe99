package wikstrom_test

import (
	"bytes"
	"context"
	"io"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/gtank/ristretto255"

	"petrel.example/petrel/internal/crypto/cryptotest"
	"petrel.example/petrel/internal/crypto/elgamal"
	"petrel.example/petrel/internal/crypto/group"
	"petrel.example/petrel/internal/crypto/prooftest"
	"petrel.example/petrel/internal/format1/wikstrom"
)

// runCascade shuffles input stageCount times, with cheats at their positions.
func runCascade(input []byte, stageCount int, cheats map[int]prooftest.ShuffleProver) (results []prooftest.ShuffleResult) {
	for position := 1; position <= stageCount; position++ {
		if prover, ok := cheats[position]; ok {
			results = append(results, prover.Shuffle(newStatement(position), input))
		} else {
			results = append(results, shuffleList(position, input))
		}
		input = results[position-1].Output
	}
	return results
}

func verifyCascade(input []byte, results []prooftest.ShuffleResult) (err error) {
	chain := wikstrom.NewChain(publicKey, cryptotest.OpenList(input))
	for _, result := range results {
		if chain, err = chain.Append(context.Background(), openStage(result)); err != nil {
			return err
		}
	}
	return chain.Verify(context.Background())
}

var alteringProver = prooftest.ShuffleProver{Key: publicKey, AlterOutput: func(output []byte) { cryptotest.AddToPoint(output[32:], generator) }}

func TestValidChainsAreAccepted(t *testing.T) {
	for _, rowCount := range []int{1, 2, 7, 9, 31, 33} {
		input := newRandomList(rowCount)
		if err := verifyCascade(input, runCascade(input, 2, nil)); err != nil {
			t.Errorf("%d rows: %v", rowCount, err)
		}
	}
}

func TestChainNamesTheFirstCheatingProver(t *testing.T) {
	input := newRandomList(2)
	for position := 1; position <= 5; position++ {
		results := runCascade(input, 5, map[int]prooftest.ShuffleProver{position: alteringProver, position + 2: alteringProver})
		checkBlame(t, verifyCascade(input, results), newStatement(position), wikstrom.ErrReencryptionEquation)
	}
}

func TestChainNamesTheProducerOfAnInvalidRow(t *testing.T) {
	input := newRandomList(2)
	for position := 1; position <= 3; position++ {
		results := runCascade(input, 3, nil)
		cryptotest.SetHighBit(prooftest.GetRow(results[position-1].Output, 1))
		checkBlame(t, verifyCascade(input, results), newStatement(position), &elgamal.InvalidRowError{Row: 1})
	}
}

func TestOppositeErrorsInTwoStagesDoNotCancel(t *testing.T) {
	input := newRandomList(2)
	for index, cause := range map[int]error{0: wikstrom.ErrCommitmentEquation, 2: wikstrom.ErrCommitmentEquation, 4: wikstrom.ErrReencryptionEquation} {
		addError := func(point *group.Point) prooftest.ShuffleProver {
			return prooftest.ShuffleProver{Key: publicKey, AlterPoints: func(_, points []byte) { cryptotest.AddToPoint(points[32*index:], point) }}
		}
		cheats := map[int]prooftest.ShuffleProver{2: addError(generator), 3: addError(ristretto255.NewIdentityElement().Negate(generator))}
		checkBlame(t, verifyCascade(input, runCascade(input, 4, cheats)), newStatement(2), cause)
	}
}

func TestSplicedChainsAreRejected(t *testing.T) {
	input := newRandomList(3)
	first, second := runCascade(input, 4, nil), runCascade(input, 4, nil)
	for boundary := 1; boundary < 4; boundary++ {
		spliced := slices.Concat(first[:boundary], second[boundary:])
		if err := verifyCascade(input, spliced); err != wikstrom.ErrBrokenLink {
			t.Errorf("boundary %d: got %v, expected ErrBrokenLink", boundary, err)
		}
		spliced[boundary].Statement.InputHash = first[boundary-1].Statement.OutputHash
		checkBlame(t, verifyCascade(input, spliced), newStatement(boundary+1), wikstrom.ErrChainEquation)
	}
}

func TestPrefixCanBeExtendedTwice(t *testing.T) {
	input := newRandomList(3)
	first := shuffleList(1, input)
	prefix := cryptotest.Must(wikstrom.NewChain(publicKey, cryptotest.OpenList(input)).Append(t.Context(), openStage(first)))
	invalid := cryptotest.Must(prefix.Append(t.Context(), openStage(alteringProver.Shuffle(newStatement(2), first.Output))))
	checkBlame(t, invalid.Verify(t.Context()), newStatement(2), wikstrom.ErrReencryptionEquation)
	redone := cryptotest.Must(prefix.Append(t.Context(), openStage(shuffleList(2, first.Output))))
	for _, chain := range []*wikstrom.Chain{redone, prefix, redone} {
		if err := chain.Verify(t.Context()); err != nil {
			t.Error(err)
		}
	}
}

type countingReader struct {
	source    io.ReaderAt
	byteCount *atomic.Int64
}

func (r countingReader) ReadAt(data []byte, offset int64) (int, error) {
	r.byteCount.Add(int64(len(data)))
	return r.source.ReadAt(data, offset)
}

func TestChainReadsEachListOnce(t *testing.T) {
	const rowCount, stageCount = 9, 3
	var byteCount atomic.Int64
	openList := func(data []byte) *elgamal.List {
		return elgamal.NewList(countingReader{bytes.NewReader(data), &byteCount}, rowCount)
	}
	input := make([]byte, rowCount*elgamal.RowSize)
	chain := wikstrom.NewChain(publicKey, openList(input))
	for _, result := range runCascade(input, stageCount, nil) {
		stage := openStage(result)
		stage.Output = openList(result.Output)
		chain = cryptotest.Must(chain.Append(t.Context(), stage))
	}
	if err, expected := chain.Verify(t.Context()), int64((stageCount+1)*len(input)); err != nil || byteCount.Load() != expected {
		t.Fatalf("got %v after reading %d list bytes, expected nil after %d", err, byteCount.Load(), expected)
	}
}
