package protocol_test

import (
	"encoding/json"
	"testing"

	"pgregory.net/rapid"

	"petrel.example/petrel/protocol"
)

func TestAppendJSONMatchesMarshal(t *testing.T) {
	checkEncoding := func(t rapid.TB, receipt protocol.Receipt) {
		expected, err := json.Marshal(receipt)
		if actual := receipt.AppendJSON([]byte("prefix")); err != nil || string(actual) != "prefix"+string(expected) {
			t.Fatalf("got %s, expected the prefix and %s (error %v)", actual, expected, err)
		}
	}
	checkEncoding(t, protocol.Receipt{})
	rapid.Check(t, func(t *rapid.T) { checkEncoding(t, rapid.Make[protocol.Receipt]().Draw(t, "receipt")) })
}

func TestRoundProofAppendJSONMatchesMarshal(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		proof := rapid.Make[protocol.RoundProof]().Draw(t, "proof")
		expected, err := json.Marshal(proof)
		if actual := proof.AppendJSON([]byte("prefix")); err != nil || string(actual) != "prefix"+string(expected) {
			t.Fatalf("got %s, expected the prefix and %s (error %v)", actual, expected, err)
		}
	})
}
