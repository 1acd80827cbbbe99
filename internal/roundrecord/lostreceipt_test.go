package roundrecord_test

import (
	"errors"
	"testing"

	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/internal/testing/testnet"
	"petrel.example/petrel/protocol"
)

func TestLostReceiptNeedsReceiptAndExpiry(t *testing.T) {
	n := testnet.New(3)
	published, lost := n.NewBatch(1, n.GenerateSubmissions(1, 1)), n.NewBatch(2, n.GenerateSubmissions(1, 1))
	first := n.NewTranscript(testnet.RoundPlan{})
	second := n.NewTranscript(testnet.RoundPlan{Previous: first, Batches: []testnet.Batch{published}})
	for name, test := range map[string]struct {
		batch    testnet.Batch
		mutate   func(*roundrecord.Evidence)
		expected error
	}{
		"lost":             {lost, func(*roundrecord.Evidence) {}, nil},
		"published":        {published, func(*roundrecord.Evidence) {}, protocol.ErrInvalidLookup},
		"inclusion proof":  {published, func(e *roundrecord.Evidence) { e.Expiry.Rounds = e.Expiry.Rounds[1:] }, protocol.ErrInvalidEvidence},
		"one round twice":  {lost, func(e *roundrecord.Evidence) { e.Expiry.Rounds[1] = e.Expiry.Rounds[0] }, protocol.ErrInvalidLookup},
		"too few acks":     {lost, func(e *roundrecord.Evidence) { e.Receipt.Signatures = e.Receipt.Signatures[1:] }, protocol.ErrNoQuorum},
		"accused operator": {lost, func(e *roundrecord.Evidence) { e.Operator = 2 }, protocol.ErrInvalidEvidence},
	} {
		id := test.batch.IDs[0]
		evidence := roundrecord.NewLostReceiptEvidence(n.NewReceipts(test.batch)[0], protocol.LookupProof{Rounds: []protocol.RoundProof{first.ProveID(id), second.ProveID(id)}})
		test.mutate(&evidence)
		if err := evidence.VerifyRecords(n); !errors.Is(err, test.expected) {
			t.Errorf("%s: error %v, expected %v", name, err, test.expected)
		}
	}
}
