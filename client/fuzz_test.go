package client

import (
	"bytes"
	"encoding/json"
	"io"
	"net/http"
	"testing"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/fetch"
	"petrel.example/petrel/internal/testing/testnet"
	"petrel.example/petrel/protocol"
)

type transportFunc func(*http.Request) *http.Response

func (f transportFunc) RoundTrip(request *http.Request) (*http.Response, error) {
	return f(request), nil
}

func FuzzResponses(f *testing.F) {
	network := testnet.New(3)
	batch := network.NewBatch(1, network.GenerateSubmissions(1, 1))
	transcript, receipt := network.NewTranscript(testnet.RoundPlan{Batches: []testnet.Batch{batch}}), network.NewReceipts(batch)[0]
	for _, document := range []any{
		nil, receipt, wire.BatchResponse{Results: []wire.SubmitResult{{Receipt: &receipt}}}, wire.Round{SignedHeader: transcript.Header},
		wire.Lookup{SubmissionID: batch.IDs[0], Proof: &protocol.LookupProof{Rounds: []protocol.RoundProof{transcript.ProveID(batch.IDs[0])}}},
		wire.Amendments{Header: &transcript.Header}, wire.NewProblem(wire.CodeNoQuorum, "refused"),
	} {
		body, _ := json.Marshal(document)
		f.Add(200, body)
		f.Add(503, body)
	}
	f.Fuzz(func(t *testing.T, status int, body []byte) {
		endpoint := New(network.Network, Options{Transport: transportFunc(func(*http.Request) *http.Response {
			return &http.Response{StatusCode: status, Header: http.Header{"Content-Type": {wire.ProblemContentType}}, Body: io.NopCloser(bytes.NewReader(body))}
		})}).GetOperator(1)
		checkError := func(_ any, err error) {
			if err != nil && !fetch.IsOperatorFault(err) && GetProblemCode(err) == "" {
				t.Fatalf("unclassified error %v", err)
			}
		}
		checkError(endpoint.Submit(t.Context(), batch.Submissions[0]))
		checkError(endpoint.SubmitBatch(t.Context(), batch.Submissions))
		checkError(endpoint.GetRound(t.Context(), 1))
		checkError(endpoint.GetInputIDs(t.Context(), transcript.Header.Header))
		checkError(endpoint.Lookup(t.Context(), batch.IDs[0]))
		checkError(endpoint.FetchConfiguration(t.Context(), nil))
	})
}
