package wikstrom_test

import (
	"bytes"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"testing"

	"golang.org/x/sync/errgroup"

	"petrel.example/petrel/internal/crypto/batch"
	"petrel.example/petrel/internal/crypto/contenthash"
	"petrel.example/petrel/internal/crypto/cryptotest"
	"petrel.example/petrel/internal/crypto/elgamal"
	"petrel.example/petrel/internal/crypto/field/fieldtest"
	"petrel.example/petrel/internal/crypto/group"
	"petrel.example/petrel/internal/crypto/wikstrom"
)

func newShuffler(rowCount int) *wikstrom.Shuffler {
	return cryptotest.Must(wikstrom.NewPool(publicKey).NewShuffler(rowCount))
}

func TestGeneratorsArePinned(t *testing.T) {
	generators := cryptotest.Must(wikstrom.GetRowGenerators(t.Context(), 20000))
	var points group.Matrix
	points.Load([]group.CompactPoint{generators[0], generators[19999]}, 1)
	const expected = "58ae970cc5e7b70b56309c6723b9e60d972eff3e70b29801b7487a9271534d51" + // H_0
		"2c32a3db7161244b937ef45859c4728939bfdba8464f715eb5e3aefca6552a60" + // H_19999
		"2a55d48a070d6b6fefb0e1b172077be2b40b64613607f0bead39f79d54970438" // H
	if encoding := hex.EncodeToString(batch.EncodePoints(append(points.GetPoints(), wikstrom.ChainGenerator)...)); encoding != expected {
		t.Fatalf("got generators %s, expected %s", encoding, expected)
	}
}

func TestShuffleKeepsThePayloads(t *testing.T) {
	for _, rowCount := range []int{1, 2, 7, 9, 31, 33} {
		payloads := cryptotest.DrawPayloads(rowCount)
		payloads[0], payloads[rowCount/2] = elgamal.Payload{}, elgamal.Payload(bytes.Repeat([]byte{0xff}, elgamal.PayloadSize))
		input := keys.EncryptList(payloads)
		result := shuffleList(1, input)
		if err := verifyResult(input, result); err != nil || int64(len(result.Proof)) != wikstrom.GetProofSize(rowCount) {
			t.Errorf("%d rows: got %v for a proof of %d bytes", rowCount, err, len(result.Proof))
		}
		if !slices.Equal(cryptotest.SortPayloads(keys.DecryptList(result.Output)), cryptotest.SortPayloads(payloads)) {
			t.Errorf("%d rows: the output decrypts to other payloads", rowCount)
		}
	}
}

func TestIdentityAndEqualRowsAtChunkBoundaries(t *testing.T) {
	rows := slices.Concat(make([]byte, elgamal.RowSize), newRandomList(2))
	for _, rowCount := range []int{1, wikstrom.ChunkRowCount - 1, wikstrom.ChunkRowCount, wikstrom.ChunkRowCount + 1} {
		input := bytes.Repeat(rows, rowCount)[:rowCount*elgamal.RowSize]
		if err := verifyResult(input, shuffleList(1, input)); err != nil {
			t.Errorf("%d rows: %v", rowCount, err)
		}
	}
}

func TestConcurrentChunksWithPartialPrecomputation(t *testing.T) {
	const rowCount = 2*wikstrom.ChunkRowCount + 5
	input := bytes.Repeat(newRandomList(13), rowCount/13)
	pool := wikstrom.NewPool(publicKey)
	if err := pool.Grow(t.Context(), 1); err != nil {
		t.Fatal(err)
	}
	shuffler := cryptotest.Must(pool.NewShuffler(rowCount))
	var calls errgroup.Group
	calls.Go(func() error { return shuffler.Precompute(t.Context()) })
	calls.Go(func() error { return shuffler.AddRows(wikstrom.ChunkRowCount, input[contenthash.ChunkSize:]) })
	calls.Go(func() error { return shuffler.AddRows(0, input[:contenthash.ChunkSize]) })
	if err := calls.Wait(); err != nil {
		t.Fatal(err)
	}
	// These lists can be read only from their caches.
	inputList, outputList := elgamal.NewList(bytes.NewReader(nil), rowCount), elgamal.NewList(bytes.NewReader(nil), rowCount)
	if err := shuffler.PreloadLists(inputList, outputList); err != nil {
		t.Fatal(err)
	}
	result := finishShuffle(t, shuffler, input)
	stage := openStage(result)
	stage.Output = outputList
	if err := wikstrom.Verify(t.Context(), publicKey, inputList, stage); err != nil {
		t.Errorf("with preloaded lists: %v", err)
	}
}

// finishShuffle proves and verifies a shuffle to which all of input was added.
func finishShuffle(t *testing.T, shuffler *wikstrom.Shuffler, input []byte) wikstrom.Result {
	t.Helper()
	output := cryptotest.Must(shuffler.Finish())
	statement := wikstrom.Statement{RowCount: len(input) / elgamal.RowSize, InputHash: contenthash.Sum(input), OutputHash: contenthash.Sum(output)}
	result := wikstrom.Result{Statement: statement, Output: output, Proof: cryptotest.Must(shuffler.Prove(t.Context(), statement))}
	if err := verifyResult(input, result); err != nil {
		t.Error(err)
	}
	return result
}

func TestProverWipesItsWorkspaces(t *testing.T) {
	cryptotest.Must(wikstrom.GetRowGenerators(t.Context(), 4)) // Leaves public bytes in a workspace.
	fieldtest.ExpectWipedPool(t, wikstrom.Workspaces)
	shuffleList(1, newRandomList(4))
}

func TestProveConsumesAndWipesTheSecrets(t *testing.T) {
	input, shuffler := newRandomList(4), newShuffler(4)
	if err := errors.Join(shuffler.Precompute(t.Context()), shuffler.AddRows(0, input)); err != nil {
		t.Fatal(err)
	}
	secrets, permutation := shuffler.GetSecretScalars(), shuffler.GetPermutation()
	result := finishShuffle(t, shuffler, input)
	scalars := slices.Concat(secrets...)
	if !reflect.DeepEqual(scalars, make([]group.Scalar, 5*4)) || !slices.Equal(permutation, make([]int, 4)) {
		t.Error("secrets remain after Prove")
	}
	_, proveErr := shuffler.Prove(t.Context(), result.Statement)
	_, finishErr := shuffler.Finish()
	for i, err := range []error{proveErr, finishErr, shuffler.AddRows(0, input), shuffler.Precompute(t.Context())} {
		if err != wikstrom.ErrConsumed {
			t.Errorf("call %d: got %v, expected ErrConsumed", i, err)
		}
	}
}

func TestCancelledProofConsumesTheSecrets(t *testing.T) {
	shuffler := newShuffler(1)
	if err := shuffler.AddRows(0, newRandomList(1)); err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	for _, expected := range []error{context.Canceled, wikstrom.ErrConsumed} {
		if _, err := shuffler.Prove(ctx, wikstrom.Statement{RowCount: 1}); err != expected {
			t.Errorf("got %v, expected %v", err, expected)
		}
	}
}

func TestNoOutputUnlessEveryRowWasAddedOnce(t *testing.T) {
	const rowCount = wikstrom.ChunkRowCount + 1
	firstChunk, lastRow := make([]byte, contenthash.ChunkSize), make([]byte, elgamal.RowSize)
	for _, test := range []struct {
		firstRow int
		rows     []byte
		expected string
	}{
		{0, nil, "<nil>"},
		{wikstrom.ChunkRowCount, lastRow, "shuffle: not every input row was added exactly once: row 576 is repeated"},
		{0, slices.Concat([]byte{1}, firstChunk[1:]), "list row 0 holds a point that is not canonically encoded"},
		{0, lastRow, "shuffle: 320 bytes at firstRow 0 are not whole chunks of a list of 577 rows"},
		{0, firstChunk[1:], "shuffle: 184319 bytes at firstRow 0 are not whole chunks of a list of 577 rows"},
		{1, firstChunk, "shuffle: 184320 bytes at firstRow 1 are not whole chunks of a list of 577 rows"},
		{wikstrom.ChunkRowCount, firstChunk, "shuffle: 184320 bytes at firstRow 576 are not whole chunks of a list of 577 rows"},
		{-wikstrom.ChunkRowCount, firstChunk, "shuffle: 184320 bytes at firstRow -576 are not whole chunks of a list of 577 rows"},
	} {
		shuffler := newShuffler(rowCount)
		if err := errors.Join(shuffler.AddRows(wikstrom.ChunkRowCount, lastRow), shuffler.AddRows(test.firstRow, test.rows)); fmt.Sprint(err) != test.expected {
			t.Errorf("got %v, expected %s", err, test.expected)
		}
		if output, err := shuffler.Finish(); output != nil || err != wikstrom.ErrIncomplete {
			t.Errorf("after %s: Finish returned %d bytes and %v, expected ErrIncomplete", test.expected, len(output), err)
		}
	}
	if _, err := wikstrom.NewPool(publicKey).NewShuffler(0); fmt.Sprint(err) != "shuffle: rowCount is 0, expected at least 1" {
		t.Errorf("got %v for 0 rows", err)
	}
}

// With a reused factor, some difference of an output row and an input row would
// recur in the redo. With reused proof secrets or a surviving part of a row, a
// 32-byte value would recur.
func TestRedoSharesNoValueOrRowDifference(t *testing.T) {
	const rowCount = 24
	payloads := cryptotest.DrawPayloads(rowCount)
	pool := wikstrom.NewPool(publicKey)
	if err := pool.Grow(t.Context(), 2*wikstrom.ChunkRowCount); err != nil {
		t.Fatal(err)
	}
	seen := map[string]bool{}
	checkUnique := func(kind string, value []byte) {
		if seen[string(value)] {
			t.Fatalf("a %s recurs", kind)
		}
		seen[string(value)] = true
	}
	// The third shuffle finds the pool empty.
	for range 3 {
		input := keys.EncryptList(payloads)
		result := cryptotest.Must(pool.Shuffle(t.Context(), newStatement(1), input))
		for value := range slices.Chunk(slices.Concat(input, result.Output, result.Proof), 32) {
			checkUnique("value", value)
		}
		checkUnique("permutation", fmt.Append(nil, keys.DecryptList(result.Output)))
		inputs, outputs := cryptotest.Must(batch.DecodePoints(input)), cryptotest.Must(batch.DecodePoints(result.Output))
		for outputRow := range slices.Chunk(outputs, elgamal.ColumnCount) {
			for inputRow := range slices.Chunk(inputs, elgamal.ColumnCount) {
				checkUnique("row difference", batch.SubtractPoints(outputRow[0], inputRow[0]).Bytes())
			}
		}
	}
}

func TestOutputFollowsAUniformPermutation(t *testing.T) {
	payloads, shuffler := cryptotest.DrawPayloads(12), newShuffler(12)
	if err := shuffler.AddRows(0, keys.EncryptList(payloads)); err != nil {
		t.Fatal(err)
	}
	outputs := keys.DecryptList(cryptotest.Must(shuffler.Finish()))
	for source, destination := range shuffler.GetPermutation() {
		if outputs[destination] != payloads[source] {
			t.Errorf("input row %d is not at output index %d", source, destination)
		}
	}

	const permutationCount, expectedCount = 24, 1000
	counts := map[[4]int]float64{}
	for range permutationCount * expectedCount {
		counts[[4]int(newShuffler(4).GetPermutation())]++
	}
	chiSquare := 0.0
	for _, count := range counts {
		chiSquare += (count - expectedCount) * (count - expectedCount) / expectedCount
	}
	// With 23 degrees of freedom, a uniform source exceeds 100 with probability below 1e-10.
	if len(counts) != permutationCount || chiSquare > 100 {
		t.Errorf("got %d distinct permutations with chi-square %.1f", len(counts), chiSquare)
	}
}
