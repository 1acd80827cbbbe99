package shuffle_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"petrel.example/petrel/internal/crypto/batch"
	"petrel.example/petrel/internal/crypto/cryptotest"
	"petrel.example/petrel/internal/crypto/elgamal"
	"petrel.example/petrel/internal/crypto/group"
	"petrel.example/petrel/internal/crypto/partition"
	"petrel.example/petrel/internal/crypto/prooftest"
	"petrel.example/petrel/internal/crypto/shuffle"
)

// countSharedElements counts the 32-byte elements of second that are also in first.
func countSharedElements(first, second []byte) (count int) {
	isInFirst := map[[32]byte]bool{}
	for element := range slices.Chunk(first, 32) {
		isInFirst[[32]byte(element)] = true
	}
	for element := range slices.Chunk(second, 32) {
		if isInFirst[[32]byte(element)] {
			count++
		}
	}
	return count
}

func newFullPool(t *testing.T, rowCount int) *shuffle.Pool {
	pool := shuffle.NewPool(publicKey)
	if err := pool.Grow(t.Context(), partition.NewWhole(rowCount)); err != nil {
		t.Fatal(err)
	}
	return pool
}

func TestCascadeVerifiesAndKeepsThePayloads(t *testing.T) {
	for _, rowCount := range []int{1, 2, 3, 7, 23, 24, 25, 31, 33, 255, 256, 257, 1031} {
		t.Run(fmt.Sprint(rowCount), func(t *testing.T) {
			t.Parallel()
			payloads := cryptotest.DrawPayloads(rowCount)
			payloads[0], payloads[rowCount/2] = elgamal.Payload{}, elgamal.Payload(bytes.Repeat([]byte{0xff}, elgamal.PayloadSize))
			c := runCascade(t, encryptList(payloads), 1+rowCount%3)
			stages := c.proveStages()
			if err := verifyStages(newVerifier(c.lists), stages); err != nil {
				t.Fatal(err)
			}
			for k := 1; k < len(stages); k++ {
				if projection, err := shuffle.Project(t.Context(), newChain(c.lists), cryptotest.OpenColumns(c.lists[k])); err != nil || projection != stages[k].Input {
					t.Errorf("Project of list %d returned %x, %v, expected %x", k, projection, err, stages[k].Input)
				}
			}
			if count := countSharedElements(c.lists[0], c.lists[1]); count != 0 {
				t.Errorf("%d points survive a hop", count)
			}
			if !slices.Equal(decryptSorted(c.lists[len(stages)]), cryptotest.SortPayloads(payloads)) {
				t.Error("the last list decrypts to other payloads")
			}
		})
	}
}

func TestIdentityEqualAndArbitraryRows(t *testing.T) {
	for _, point := range []*group.Point{batch.AddPoints(), batch.HashToPoint("arbitrary")} {
		c := runCascade(t, bytes.Repeat(point.Bytes(), 9*elgamal.ColumnCount), 2)
		if err := verifyStages(newVerifier(c.lists), c.proveStages()); err != nil || !slices.Equal(decryptSorted(c.lists[0]), decryptSorted(c.lists[2])) {
			t.Errorf("a list of the point %x changed its plaintexts or failed with %v", point.Bytes(), err)
		}
	}
}

func TestOutputFollowsAUniformPermutation(t *testing.T) {
	const trialCount, permutationCount = 6000, 6
	pool, counts := shuffle.NewPool(publicKey), map[[3]uint32]float64{}
	for range trialCount {
		shuffler := cryptotest.Must(pool.NewShuffler(t.Context(), partition.NewWhole(3)))
		counts[[3]uint32(shuffler.GetDestinations())]++
		shuffler.Discard()
	}
	chiSquared := 0.0
	for _, count := range counts {
		chiSquared += math.Pow(count-trialCount/permutationCount, 2) / (trialCount / permutationCount)
	}
	// With five degrees of freedom, a uniform source exceeds 50 once in 700 million runs.
	if len(counts) != permutationCount || chiSquared > 50 {
		t.Errorf("permutation counts are %v", counts)
	}

	payloads, shuffler := cryptotest.DrawPayloads(40), newShuffler(t, pool, 40)
	outputs := keys.DecryptList(cryptotest.ConvertToRows(shuffleList(shuffler, encryptList(payloads))))
	for row, destination := range shuffler.GetDestinations() {
		if outputs[destination] != payloads[row] {
			t.Errorf("input row %d is not output row %d", row, destination)
		}
	}
}

func TestPermutationCrossesChunks(t *testing.T) {
	const chunkRowCount = group.BlockPointCount
	crossingCount := 0
	for _, destination := range newShuffler(t, shuffle.NewPool(publicKey), 2*chunkRowCount).GetDestinations()[:chunkRowCount] {
		crossingCount += int(destination / chunkRowCount)
	}
	if crossingCount < chunkRowCount/4 {
		t.Errorf("%d of %d rows left the first chunk, expected about half", crossingCount, chunkRowCount)
	}
}

func TestNoColumnIsShuffledTwice(t *testing.T) {
	const rowCount = 300
	list := drawList(rowCount)
	invalidList := bytes.Clone(list)
	cryptotest.SetHighBit(prooftest.GetPoint(invalidList, rowCount-1, 0))
	unreadable := elgamal.NewColumns(cryptotest.FailingReader{Source: bytes.NewReader(list), Offset: 32*rowCount - 1}, rowCount, elgamal.ColumnCount)
	for name, test := range map[string]struct {
		input      *elgamal.Columns
		isExpected func(error) bool
	}{
		"valid list":     {cryptotest.OpenColumns(list), func(err error) bool { return err == nil }},
		"withheld point": {unreadable, func(err error) bool { return errors.Is(err, cryptotest.ErrRead) }},
		"invalid point": {cryptotest.OpenColumns(invalidList), func(err error) bool {
			invalid, ok := errors.AsType[*elgamal.InvalidRowError](err)
			return ok && invalid.Row == rowCount-1
		}},
	} {
		shuffler := newShuffler(t, shuffle.NewPool(publicKey), rowCount)
		output, firstErr := shuffleColumns(t.Context(), shuffler, test.input)
		if (output == nil) != (firstErr != nil) || !test.isExpected(firstErr) {
			t.Errorf("%s: got %d bytes and error %v", name, len(output), firstErr)
		}
		if output, err := shuffleColumns(t.Context(), shuffler, cryptotest.OpenColumns(list)); output != nil || !errors.Is(err, shuffle.ErrConsumed) {
			t.Errorf("%s: the next call got %d bytes and error %v, expected ErrConsumed", name, len(output), err)
		}
		_, err := proveWhole(t.Context(), shuffler, shuffle.ProofRequest{Chain: newChain([][]byte{list, list}), Position: 1})
		if errors.Is(err, shuffle.ErrNotShuffled) != (firstErr != nil) {
			t.Errorf("%s: Prove returned %v, expected ErrNotShuffled exactly after a failed shuffle", name, err)
		}
	}
}

// The output for a list of identities is the pads themselves, so any reuse shows.
func TestRedoUsesNewPadsAndANewPermutation(t *testing.T) {
	const rowCount = 300
	pool, identities := newFullPool(t, 2*rowCount), make([]byte, rowCount*elgamal.RowSize)
	first := newShuffler(t, pool, rowCount)
	firstPermutation := slices.Clone(first.GetDestinations())
	onlyColumnA := elgamal.NewColumns(bytes.NewReader(getColumn(identities, 0)), rowCount, elgamal.ColumnCount)
	firstColumn, err := shuffleColumns(t.Context(), first, onlyColumnA)
	if err == nil || len(firstColumn) != rowCount*elgamal.PointSize {
		t.Fatalf("got %d bytes and error %v, expected column A and a read error", len(firstColumn), err)
	}
	first.Discard()
	second, third := newShuffler(t, pool, rowCount), newShuffler(t, pool, rowCount)
	pads := slices.Collect(slices.Chunk(slices.Concat(firstColumn, shuffleList(second, identities), shuffleList(third, identities)), 32))
	slices.SortFunc(pads, bytes.Compare)
	if total, distinct := len(pads), len(slices.CompactFunc(pads, bytes.Equal)); distinct != total {
		t.Errorf("%d of %d pads are distinct", distinct, total)
	}
	if slices.Equal(firstPermutation, second.GetDestinations()) {
		t.Error("the permutation was reused")
	}
}

func TestUnusedPadsReturnToThePoolOnce(t *testing.T) {
	pool := newFullPool(t, 1)
	first := newShuffler(t, pool, 5)
	randomizer := *first.GetFirstRandomizer()
	if _, err := shuffleColumns(t.Context(), first, elgamal.NewColumns(bytes.NewReader(nil), 5, elgamal.ColumnCount)); err == nil {
		t.Fatal("ShuffleColumns accepted an empty source")
	}
	first.Discard()
	first.Discard()
	for _, isReuseExpected := range []bool{true, false} {
		next := newShuffler(t, pool, 5)
		if err := next.Precompute(t.Context()); err != nil || (next.GetFirstRandomizer().Equal(&randomizer) == 1) != isReuseExpected {
			t.Errorf("Precompute returned %v, or reuse of the pad is not %t", err, isReuseExpected)
		}
	}
}

func TestPrecomputationMayBePartialAndConcurrent(t *testing.T) {
	const rowCount = 700
	pool := newFullPool(t, 1)
	var background sync.WaitGroup
	ctx, cancel := context.WithCancel(t.Context())
	background.Go(func() { _ = pool.Grow(ctx, partition.NewWhole(2*rowCount)) }) // It may be cancelled.
	newShuffler(t, pool, rowCount).Discard()
	cancel()
	shuffler := newShuffler(t, pool, rowCount)
	for _, run := range []func(context.Context) error{shuffler.Precompute, func(ctx context.Context) error { return pool.Grow(ctx, partition.NewWhole(rowCount)) }} {
		background.Go(func() {
			if err := run(t.Context()); err != nil {
				t.Error(err)
			}
		})
	}
	list := drawList(rowCount)
	c := cascade{lists: [][]byte{list, shuffleList(shuffler, list)}, shufflers: []*shuffle.Shuffler{shuffler}}
	if err := verifyStages(newVerifier(c.lists), c.proveStages()); err != nil {
		t.Error(err)
	}
	background.Wait()
}

func TestDiscardWipesTheSecrets(t *testing.T) {
	c := runCascade(t, drawList(9), 1)
	c.proveStages()
	shuffler := c.shufflers[0]
	destinations, sources, randomizer, point := shuffler.GetDestinations(), shuffler.GetSources(), shuffler.GetFirstRandomizer(), shuffler.GetPoint(8, 9)
	shuffler.Discard()
	if slices.Max(slices.Concat(destinations, sources)) != 0 || randomizer.Equal(new(group.Scalar)) != 1 || *point != (group.CompactPoint{}) {
		t.Error("a secret survives Discard")
	}
	_, columnErr := shuffleColumns(t.Context(), shuffler, cryptotest.OpenColumns(c.lists[0]))
	_, proofErr := proveWhole(t.Context(), shuffler, shuffle.ProofRequest{Chain: newChain(c.lists), Position: 1})
	for _, err := range []error{columnErr, proofErr, shuffler.Precompute(t.Context())} {
		if !errors.Is(err, shuffle.ErrConsumed) {
			t.Errorf("a call after Discard returned %v, expected ErrConsumed", err)
		}
	}
}

// A malicious predecessor chooses the row at which a column fails, and so which output rows have been written.
func TestDiscardWipesAPartialColumn(t *testing.T) {
	const rowCount = 2 * group.BlockPointCount
	for failedColumn := range 3 {
		shuffler, list := newShuffler(t, shuffle.NewPool(publicKey), rowCount), make([]byte, rowCount*elgamal.RowSize)
		cryptotest.SetHighBit(list[((failedColumn+1)*rowCount-1)*elgamal.PointSize:])
		shuffleColumns(t.Context(), shuffler, cryptotest.OpenColumns(list))
		buffers, totalCount := shuffler.ListIdleBuffers()
		wasWritten := len(buffers) == totalCount && slices.Max(slices.Concat(buffers...)) != 0
		if shuffler.Discard(); !wasWritten || slices.Max(slices.Concat(buffers...)) != 0 {
			t.Errorf("column %d: wasWritten is %t, expected a partial column that Discard wipes", failedColumn, wasWritten)
		}
	}
}

func TestWrongRowCountsAndPositionsAreRefused(t *testing.T) {
	pool := shuffle.NewPool(publicKey)
	for _, rowCount := range []int{-1, 0, math.MaxInt} {
		if _, err := pool.NewShuffler(t.Context(), partition.Part{Partition: partition.Partition{RowCount: rowCount}}); err == nil {
			t.Errorf("NewShuffler accepted %d rows", rowCount)
		}
	}
	c := runCascade(t, drawList(3), 1)
	for _, list := range [][]byte{drawList(2), drawList(4)} {
		_, columnErr := shuffleColumns(t.Context(), newShuffler(t, pool, 3), cryptotest.OpenColumns(list))
		_, proofErr := proveWhole(t.Context(), c.shufflers[0], shuffle.ProofRequest{Chain: newChain([][]byte{list, list}), Position: 1})
		_, projectionErr := shuffle.Project(t.Context(), newChain(c.lists), cryptotest.OpenColumns(list))
		if columnErr == nil || proofErr == nil || projectionErr == nil {
			t.Errorf("errors for a list of %d bytes are %v, %v and %v", len(list), columnErr, proofErr, projectionErr)
		}
	}
	for _, position := range []int{0, 2} {
		if _, err := proveWhole(t.Context(), c.shufflers[0], shuffle.ProofRequest{Chain: newChain(c.lists), Position: position}); err == nil {
			t.Errorf("Prove accepted position %d", position)
		}
	}
	if _, err := proveWhole(t.Context(), newShuffler(t, pool, 3), shuffle.ProofRequest{Chain: newChain(c.lists), Position: 1}); !errors.Is(err, shuffle.ErrNotShuffled) {
		t.Errorf("Prove before the shuffle returned %v, expected ErrNotShuffled", err)
	}
}

func TestColumnStaysValidDuringTheNextOne(t *testing.T) {
	const rowCount = 5
	pads, list := newFullPool(t, rowCount), make([]byte, rowCount*elgamal.RowSize)
	synctest.Test(t, func(t *testing.T) {
		var readSize atomic.Int64
		input := elgamal.NewColumns(countingReader{bytes.NewReader(list), &readSize}, rowCount, elgamal.ColumnCount)
		var written []byte
		err := newShuffler(t, pads, rowCount).ShuffleColumns(t.Context(), input, func(column int, rows []byte) error {
			synctest.Wait() // The next column is then finished.
			if expected := min(column+2, elgamal.ColumnCount) * len(rows); readSize.Load() != int64(expected) {
				t.Errorf("%d bytes were read during the write of column %d, expected %d", readSize.Load(), column, expected)
			}
			written = append(written, rows...)
			return nil
		})
		if requireSuccess(t, err); !slices.Equal(decryptSorted(written), decryptSorted(list)) {
			t.Error("a column has overwritten its predecessor")
		}
	})
}

func TestFailedWriteEndsTheShuffle(t *testing.T) {
	errWrite := errors.New("injected write error")
	shuffler, input := newShuffler(t, shuffle.NewPool(publicKey), 5), cryptotest.OpenColumns(drawList(5))
	if err := shuffler.ShuffleColumns(t.Context(), input, func(int, []byte) error { return errWrite }); err != errWrite {
		t.Errorf("ShuffleColumns returned %v, expected the error of write", err)
	}
}

type readerFunc func(data []byte, offset int64) (int, error)

func (f readerFunc) ReadAt(data []byte, offset int64) (int, error) { return f(data, offset) }
