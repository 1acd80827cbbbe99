package inputrows

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"petrel.example/petrel/internal/crypto/cryptotest"
	"petrel.example/petrel/internal/crypto/elgamal"
	"petrel.example/petrel/internal/crypto/partition"
	"petrel.example/petrel/internal/crypto/shuffle"
	"petrel.example/petrel/internal/testing/testnet"
	"petrel.example/petrel/protocol"
)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// checkSum requires that sum verifies a shuffle of list from its column A and a hint alone.
func checkSum(t *testing.T, key *elgamal.PublicKey, list []byte, sum *shuffle.InputSum) {
	rowCount := len(list) / elgamal.RowSize
	part := partition.NewWhole(rowCount)
	shuffler, chain := cryptotest.Must(shuffle.NewPool(key).NewShuffler(t.Context(), part)), shuffle.Chain{RowCount: rowCount, Length: 1}
	var output []byte
	requireNoError(t, shuffler.ShuffleColumns(t.Context(), cryptotest.OpenColumns(list), func(_ int, rows []byte) error {
		output = append(output, rows...)
		return nil
	}))
	hint := &shuffle.Hint{Sum: sum}
	proof := cryptotest.Must(shuffler.Prove(t.Context(), part, shuffle.ProofRequest{Chain: chain, Position: 1, PublishHint: func(column []byte) error {
		hint.Column = elgamal.NewColumns(bytes.NewReader(bytes.Clone(column)), rowCount, 1)
		return nil
	}}))
	onlyColumnA := elgamal.NewColumns(bytes.NewReader(list[:rowCount*pointSize]), rowCount, elgamal.ColumnCount)
	verifier := shuffle.NewVerifier(key, chain, part, onlyColumnA, cryptotest.OpenColumns(output))
	verifier.GetHint = func() *shuffle.Hint { return hint }
	requireNoError(t, errors.Join(verifier.AddStage(t.Context(), shuffle.Stage{Position: 1, Proof: bytes.NewReader(proof.Data)}), verifier.Finish(t.Context())))
}

func checkListSum(t *testing.T, network *testnet.Network, list *List) {
	var columns bytes.Buffer
	requireNoError(t, list.WriteColumns(t.Context(), &columns))
	checkSum(t, network.Committee.GetPublicKey(), columns.Bytes(), cryptotest.Must(list.TakeSum(t.Context())))
}

// A small round has one range, which takes most of its rows from the other holders of a pool.
func TestIntakeSumIsCorrectedToTheInputSet(t *testing.T) {
	network := testnet.New(3)
	submissions := network.GenerateSubmissions(1, 120)
	for _, workerCount := range []int{1, 3} {
		f := newFixture(t, network.ID, workerCount)
		first, overlapping := f.addBatch(submissions[:40]), f.addBatch(submissions[10:60])
		f.addBatch(submissions[50:90]) // The set excludes it.
		if summed := f.sumPending(1); len(summed) != 3*workerCount {
			t.Fatalf("%d chunks were summed, expected %d", len(summed), 3*workerCount)
		}
		lists, ids := f.openList(1, overlapping, first, f.addBatch(submissions[80:]))
		checkListSum(t, network, lists[0])
		if _, err := lists[0].TakeSum(t.Context()); len(ids) != 100 || !errors.Is(err, errNoSum) {
			t.Errorf("%d inputs, expected 100; the second TakeSum returned %v, expected errNoSum", len(ids), err)
		}
	}
}

func TestSumAllowsForAChunkThatReturnsWithOtherRows(t *testing.T) {
	network := testnet.New(3)
	f, submissions := newFixture(t, network.ID, 2), network.GenerateSubmissions(1, 120)
	f.setWeights(1, 4)
	batch := f.addBatch(submissions)
	f.sumPending(1)
	f.distributor.Evict(0, []protocol.Hash{batch.BodyHash})
	f.distributor.Flush(t.Context())
	f.setWeights(4, 1)
	f.addBatch(submissions)
	f.sumPending(1)
	lists, _ := f.openList(1, batch)
	checkListSum(t, network, lists[0])
}

// One known weight would let the first shuffler prove any list. So a
// malicious entry must not be able to repeat a measurement of it by sending copies of a submission.
func TestCopiesDoNotRepeatAWeight(t *testing.T) {
	network := testnet.New(3)
	f, submissions := newFixture(t, network.ID, 1), network.GenerateSubmissions(1, 3)
	var batches []Batch
	for _, start := range []int{0, 1, 2, 0} {
		batches = append(batches, f.addBatch(slices.Concat(submissions[start:], submissions[:start])))
		f.sumPending(1)
		if start == 1 {
			f.distributor.Evict(0, []protocol.Hash{batches[0].BodyHash})
		}
	}
	lists, ids := f.openList(1, batches[2], batches[1], batches[0])
	if corrections := lists[0].listCorrections(f.sumPending(1)); len(corrections) != 0 {
		t.Errorf("%d corrections, expected each of the %d weights to have been used exactly once", len(corrections), len(ids))
	}
	checkListSum(t, network, lists[0])
}
