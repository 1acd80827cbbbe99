package protocol_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"testing"

	"petrel.example/petrel/internal/crypto/cryptotest"
	"petrel.example/petrel/internal/testing/testnet"
	"petrel.example/petrel/internal/testing/testnet/vectorfile"
	"petrel.example/petrel/protocol"
)

type receiptVectors = vectorfile.File[protocol.Receipt, bool]

func TestReceiptVectors(t *testing.T) {
	vectorfile.RunCases(t, "receipts.json", addReceiptCases, evaluateReceipt)
}

func evaluateReceipt(file *receiptVectors, receipt protocol.Receipt) (bool, error) {
	err := receipt.Verify(file.Network)
	return err == nil, err
}

func addReceiptCases(network *testnet.Network, file *receiptVectors) {
	first := network.CompleteBatch(protocol.BatchHeader{Label: 7, Source: 2, Lane: 1<<64 - 1}, network.GenerateSubmissions(7, 1))
	file.AddCase("only submission of its batch", network.NewReceipts(first)[0], true, "")
	batch := network.NewChildBatch(first, network.GenerateSubmissions(7, 5))
	receipts := network.NewReceipts(batch)
	for i, receipt := range receipts {
		file.AddCase(fmt.Sprintf("submission %d of 5", i), receipt, true, "")
	}
	addCase := func(name, message string, mutate func(*protocol.Receipt)) {
		receipt := receipts[1]
		mutate(&receipt)
		file.AddCase(name, receipt, false, message)
	}
	for _, quorum := range network.ListInvalidQuorums(batch.Header.AckStatement()) {
		addCase(quorum.Name, quorum.Err.Error(), func(r *protocol.Receipt) { r.Signatures = quorum.Signatures })
	}
	invalidPath := protocol.ErrInvalidPath.Error()
	addCase("version 2", "unsupported format version 2", func(r *protocol.Receipt) { r.Version = 2 })
	addCase("another round", "differ", func(r *protocol.Receipt) { r.Round++ })
	addCase("another submission", invalidPath, func(r *protocol.Receipt) { r.SubmissionID = first.IDs[0] })
	addCase("another index", invalidPath, func(r *protocol.Receipt) { r.Index = 0 })
	addCase("index above the count", invalidPath, func(r *protocol.Receipt) { r.Index += 8 })
	addCase("empty path", invalidPath, func(r *protocol.Receipt) { r.Path = r.Path[:0] })
	addCase("path one short", invalidPath, func(r *protocol.Receipt) { r.Path = r.Path[:2] })
	addCase("path one long", invalidPath, func(r *protocol.Receipt) { r.Path = slices.Concat(r.Path, r.Path[:1]) })
	addCase("batch that was not acked", "invalid signature", func(r *protocol.Receipt) { r.Batch.Sequence++ })
	addCase("acked batch of source 0", "source 0", func(r *protocol.Receipt) {
		r.Batch.Source = 0
		r.Signatures = network.SignQuorum(r.Batch.AckStatement())
	})
	addCase("acked batch of another label", "differ", func(r *protocol.Receipt) {
		r.Batch.Label++
		r.Signatures = network.SignQuorum(r.Batch.AckStatement())
	})
}

type countingVerifier struct {
	protocol.Verifier
	callCount int
}

func (v *countingVerifier) Verify(statement protocol.Statement, signature protocol.Signature) error {
	v.callCount++
	return v.Verifier.Verify(statement, signature)
}

func TestCachingVerifierChecksEachAckOnce(t *testing.T) {
	network := testnet.New(9)
	counter := &countingVerifier{Verifier: network}
	verifier := protocol.NewCachingVerifier(counter)
	batch := network.NewBatch(1, network.GenerateSubmissions(1, 20))
	for _, receipt := range network.NewReceipts(batch) {
		if err := receipt.Verify(verifier); err != nil {
			t.Fatal(err)
		}
	}
	if counter.callCount != 5 {
		t.Errorf("%d signature checks, expected 5", counter.callCount)
	}
	statement := batch.Header.AckStatement()
	for _, quorum := range slices.Repeat(network.ListInvalidQuorums(statement), 2) {
		if err := protocol.VerifyQuorum(verifier, statement, quorum.Signatures); !errors.Is(err, quorum.Err) {
			t.Errorf("%s: error %v, expected %v", quorum.Name, err, quorum.Err)
		}
	}
}

func FuzzReceipt(f *testing.F) {
	network := testnet.New(3)
	batch := network.NewBatch(1, network.GenerateSubmissions(1, 3))
	for _, receipt := range network.NewReceipts(batch) {
		f.Add(cryptotest.Must(json.Marshal(receipt)))
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		var receipt protocol.Receipt
		if json.Unmarshal(text, &receipt) == nil && receipt.Verify(network) == nil && receipt.SubmissionID != batch.IDs[receipt.Index] {
			t.Errorf("receipt for %s was accepted", receipt.SubmissionID)
		}
	})
}
