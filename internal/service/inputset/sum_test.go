package inputset

import (
	"bytes"
	"errors"
	"testing"

	"petrel.example/petrel/internal/crypto/cryptotest"
	"petrel.example/petrel/internal/crypto/elgamal"
	"petrel.example/petrel/internal/crypto/partition"
	"petrel.example/petrel/internal/crypto/shuffle"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/internal/testing/testnet"
	"petrel.example/petrel/protocol"
)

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

func TestIntakeSumIsCorrectedToTheInputSet(t *testing.T) {
	f := newFixture(t)
	service, submissions := f.startService(nil), f.network.GenerateSubmissions(1, 12)
	newBatch := func(start, end int) testnet.Batch { return f.network.NewBatch(2+start%2, submissions[start:end]) }
	indexBatches := func() {
		for _, job := range f.jobs {
			service.Start(job)
		}
		f.jobs = nil
	}
	first, overlapping := newBatch(0, 4), newBatch(1, 6)
	excluded, unsummed := f.network.NewChildBatch(first, submissions[5:9]), f.network.NewChildBatch(overlapping, submissions[8:])
	tips := f.storeBatches(first, overlapping, excluded)[:2]
	indexBatches()
	sum := service.sums.byLabel[1]
	if service.sums.sumBatches(t.Context(), sum); len(sum.summed) != 3 {
		t.Fatalf("%d batches were summed, expected 3", len(sum.summed))
	}
	tips = append(tips, f.storeBatches(unsummed)...)
	indexBatches()

	set := cryptotest.Must(service.getOrBuildSet(f.intake.NewBuildInputSet(1, protocol.Hash{}, protocol.Hash{}, tips)))
	list, columns := cryptotest.Must(service.OpenList(1, set.Root)), new(bytes.Buffer)
	requireNoError(t, list.WriteColumns(t.Context(), columns))
	checkSum(t, f.network.Committee.GetPublicKey(), columns.Bytes(), cryptotest.Must(shuffle.NewInputSum(cryptotest.Must(list.TakeSum(t.Context())), list.GetKey)))
	if _, err := list.TakeSum(t.Context()); set.Count != 10 || !errors.Is(err, errNoSum) {
		t.Errorf("%d inputs, expected 10; the second TakeSum returned %v, expected errNoSum", set.Count, err)
	}
}

// One known weight would let the first shuffler prove any list. So a
// malicious entry must not be able to repeat a measurement of it by sending copies of a submission.
func TestCopiesDoNotRepeatAWeight(t *testing.T) {
	f := newFixture(t)
	service, submissions := f.startService(nil), f.network.GenerateSubmissions(1, 3)
	var tips []roundrecord.Tip
	for _, entry := range []int{3, 2, 1} {
		tips = append(tips, f.storeBatches(f.network.NewBatch(entry, submissions))...)
		service.Start(f.jobs[len(f.jobs)-1])
		service.sums.sumBatches(t.Context(), service.sums.byLabel[1])
	}
	set := cryptotest.Must(service.getOrBuildSet(f.intake.NewBuildInputSet(1, protocol.Hash{}, protocol.Hash{}, tips)))
	list, columns := cryptotest.Must(service.OpenList(1, set.Root)), new(bytes.Buffer)
	if corrections := list.listCorrections(service.sums.byLabel[1].summed); len(corrections) != 0 {
		t.Errorf("%d corrections, expected each of the %d weights to have been used exactly once", len(corrections), set.Count)
	}
	requireNoError(t, list.WriteColumns(t.Context(), columns))
	checkSum(t, f.network.Committee.GetPublicKey(), columns.Bytes(), cryptotest.Must(shuffle.NewInputSum(cryptotest.Must(list.TakeSum(t.Context())), list.GetKey)))
}
