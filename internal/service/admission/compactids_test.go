package admission

import (
	"bytes"
	"testing"

	"petrel.example/petrel/internal/crypto/cryptotest"
	"petrel.example/petrel/protocol"
)

func TestCompactIDsKeepTheirLabelsAndOrder(t *testing.T) {
	var ids, decoded compactIDs
	for index, label := range []uint64{7, 7, 7, 8, 7, 7} {
		ids = protocol.SubmissionID{Label: label, Hash: protocol.Hash{byte(index)}}.AppendTo(ids)
	}
	data := cryptotest.Must(ids.MarshalBinary())
	if err := decoded.UnmarshalBinary(data); err != nil || !bytes.Equal(decoded, ids) || len(data) >= len(ids) {
		t.Errorf("%d bytes decode to %x with error %v, expected %x", len(data), decoded, err, ids)
	}
	if err := decoded.UnmarshalBinary(data[:len(data)-1]); err == nil {
		t.Error("a truncated run has no error")
	}
}
