package client

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fxamacker/cbor/v2"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/testing/testnet"
	"petrel.example/petrel/protocol"
)

type transportFunc func(*http.Request) *http.Response

func (f transportFunc) RoundTrip(request *http.Request) (*http.Response, error) {
	return f(request), nil
}

func FuzzParseState(f *testing.F) {
	network, path := testnet.New(3), filepath.Join(f.TempDir(), "state")
	submissions := network.GenerateSubmissions(1, 1)
	writeState(path, stateHeader{NetworkID: network.ID, SubmissionCount: len(submissions)}, func(start, end int) ([]*protocol.Submission, error) {
		return submissions[start:end], nil
	})
	header, _ := os.ReadFile(path)
	receipts, _ := cbor.Marshal(network.NewReceipts(network.NewBatch(1, submissions)))
	for _, tail := range [][]byte{nil, receipts, receipts[:50], {0x81, 0xf6}, {0x9b, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff}} {
		f.Add(append(bytes.Clone(header), tail...))
		f.Add(tail)
	}
	f.Fuzz(func(t *testing.T, content []byte) {
		state, err := readState(bytes.NewReader(content))
		if err != nil {
			if !errors.Is(err, ErrInvalidState) {
				t.Fatalf("unexpected error %v", err)
			}
			return
		}
		if prefix, err := readState(bytes.NewReader(content[:state.intactSize])); err != nil || prefix.intactSize != state.intactSize || len(prefix.receipts) != len(state.receipts) {
			t.Fatalf("the intact prefix parses differently: %v", err)
		}
	})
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
			if err != nil && !isOperatorFault(err) && GetProblemCode(err) == "" {
				t.Fatalf("unclassified error %v", err)
			}
		}
		checkError(endpoint.Submit(t.Context(), batch.Submissions[0]))
		checkError(endpoint.SubmitBatch(t.Context(), batch.Submissions))
		checkError(endpoint.GetRound(t.Context(), 1))
		checkError(endpoint.GetInputIDs(t.Context(), transcript.Header.Header))
		checkError(endpoint.Lookup(t.Context(), batch.IDs[0]))
		checkError(endpoint.fetchConfiguration(t.Context(), nil))
	})
}

func TestOnlyTricklingResponsesTimeOut(t *testing.T) {
	for bytesPerSecond, expectedError := range map[int]error{0: errStalled, 100: errStalled, 2 * minBytesPerSecond: nil} {
		synctest.Test(t, func(t *testing.T) {
			httpClient := newHTTPClient(transportFunc(func(request *http.Request) *http.Response {
				reader, writer := io.Pipe()
				context.AfterFunc(request.Context(), func() { writer.CloseWithError(context.Cause(request.Context())) })
				go func() {
					defer func() { writer.CloseWithError(context.Cause(request.Context())) }()
					for i := 0; i < 100 && sleepContext(request.Context(), time.Second) == nil; i++ {
						writer.Write(make([]byte, bytesPerSecond))
					}
				}()
				return &http.Response{StatusCode: http.StatusOK, Body: reader}
			}))
			if _, err := fetchBody(t.Context(), httpClient, httpRequest{url: "http://operator.invalid", maxSize: maxDocumentSize}); !errors.Is(err, expectedError) {
				t.Errorf("%d bytes a second: error %v, expected %v", bytesPerSecond, err, expectedError)
			}
		})
	}
}
