package audit

import (
	"testing"

	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/internal/testing/testnet"
)

// The tests of the verify and mirror commands cover the rest of this package.

func FuzzParseEvidence(f *testing.F) {
	network := testnet.New(3)
	for _, seed := range []string{"null", `{"evidence":[]}`, `{"evidence":[null]}`, `{"version":1,"kind":"bad_shuffle","round":1,"operator":1}`} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		items, _ := parseEvidence(text)
		for _, evidence := range items {
			if decoded, err := roundrecord.DecodeEvidence(evidence); err == nil && decoded.VerifyRecords(network) == nil {
				t.Fatal("evidence without any operator's signature verifies")
			}
		}
	})
}
