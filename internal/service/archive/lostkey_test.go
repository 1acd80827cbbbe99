package archive_test

import (
	"net/http"
	"testing"

	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/internal/service/archive/archivetest"
	"petrel.example/petrel/protocol"
)

// The shares can be lost after this operator has decrypted a round, and before a quorum has signed its header.
func TestCertifiedLossOfAKeyReplacesAnEndorsedTranscript(t *testing.T) {
	archivetest.RunInBubble(t, func(t *testing.T) {
		signer := http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			writer.WriteHeader(http.StatusOK) // Both lists of the certified header are empty.
		})
		f, round := archivetest.NewFixture(t, signer), archivetest.GetRounds()[0]
		f.RequireError(f.RunWriteJob(round), nil)
		lost := round.Clone()
		lost.Header.HeaderKeys = protocol.HeaderKeys{KeyID: round.Network.ID, KeyFirstLabel: 1, IsKeyLost: true}
		lost.Header.InputCount, lost.Header.InputRoot = 0, roundrecord.EmptyRoot()
		lost.SetOutputs(nil)
		f.RequireError(f.RunPublishJob(lost), nil)
		served, err := f.GetRound(1)
		if f.RequireError(err, nil); served.HeaderHash != lost.Header.HeaderHash {
			t.Errorf("header %+v, expected the certified one", served.Header)
		}
		if outputs := f.ReadFile(f.OpenList(1, protocol.OutputsFile)); len(outputs) > 0 {
			t.Errorf("%d bytes of outputs, expected none", len(outputs))
		}
	})
}
