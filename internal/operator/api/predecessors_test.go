package api_test

import (
	"encoding/json"
	"net/http"
	"testing"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/crypto/cryptotest"
	"petrel.example/petrel/internal/operator/api"
	"petrel.example/petrel/internal/operator/api/apitest"
	"petrel.example/petrel/internal/testing/testnet"
	"petrel.example/petrel/protocol"
)

func TestOnlyAProvenHandoverIsStored(t *testing.T) {
	old, unrelated := apitest.Start(t, 3), apitest.Start(t, 3)
	setPredecessor := func(proposal *protocol.NetworkProposal) { proposal.Predecessor = old.ID }
	successor, rival := apitest.Start(t, 3, setPredecessor), apitest.Start(t, 3, setPredecessor)
	encodeProof := func(transcript *testnet.Transcript) []byte {
		return cryptotest.Must(api.NewHandover(transcript.Configuration, transcript.Header)).Text
	}
	closing := protocol.Amendment{FinalRound: 9, Successor: successor.ID}
	beforeClosing, earlier, later := encodeProof(old.PublishRound()), encodeProof(old.PublishRound(closing)), encodeProof(old.PublishRound())
	var unsigned, unapproved wire.Predecessor
	json.Unmarshal(later, &unapproved)
	unapproved.Amendments.Amendments[0].Amendment.Approvals[0].Operator = -1 // No hash covers it, and the TypeScript client cannot parse it.
	json.Unmarshal(later, &unsigned)
	unsigned.Header.Signatures = unsigned.Header.Signatures[:1]

	url := wire.FormatPredecessorURL(successor.Servers[0].URL, old.ID)
	for _, body := range [][]byte{nil, []byte("{}"), beforeClosing, encodeProof(unrelated.PublishRound(closing)), cryptotest.Must(json.Marshal(unsigned)), cryptotest.Must(json.Marshal(unapproved))} {
		expectProblem(t, sendRequest(t, http.MethodPut, url, body), http.StatusBadRequest, wire.CodeInvalidRequest)
	}
	expectProblem(t, sendRequest(t, http.MethodPut, wire.FormatPredecessorURL(rival.Servers[0].URL, old.ID), later), http.StatusBadRequest, wire.CodeInvalidRequest)
	expectProblem(t, sendRequest(t, http.MethodPut, wire.FormatPredecessorURL(unrelated.Servers[0].URL, old.ID), later), http.StatusNotFound, wire.CodeNotFound)
	expectProblem(t, sendRequest(t, http.MethodGet, url, nil), http.StatusNotFound, wire.CodeNotFound)
	for i, body := range [][]byte{earlier, later, earlier} {
		status, expectedRound := sendRequest(t, http.MethodPut, url, body).StatusCode, []uint64{2, 3, 3}[i]
		if round := getDocument[wire.Predecessor](t, url).Header.Round; status != http.StatusNoContent || round != expectedRound {
			t.Errorf("status %d and stored round %d, expected 204 and %d", status, round, expectedRound)
		}
	}
}
