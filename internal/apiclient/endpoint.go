// Package apiclient sends single requests to the HTTP API of one operator, and verifies the answers.
package apiclient

import (
	"bytes"
	"cmp"
	"context"
	"encoding/base64"
	"fmt"
	"net/http"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/fetch"
	"petrel.example/petrel/internal/netview"
	"petrel.example/petrel/internal/platform/retry"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

// getMaxBatchResponseSize allows a receipt with every operator's signature for each submission.
func (e *Endpoint) getMaxBatchResponseSize(submissionCount int) int64 {
	const maxResultSize, maxSignatureSize = 3 << 10, 256
	return fetch.MaxReceiptSize + int64(submissionCount)*int64(maxResultSize+maxSignatureSize*e.roster.OperatorCount())
}

// Endpoint is the API of one operator. Its methods verify as those of client.Client do,
// but make one attempt without failover, for monitors and load generators. A
// refusal is returned as a *wire.Problem.
type Endpoint struct {
	Index int // In the roster, from 1.

	view       *netview.View
	roster     *protocol.Network
	httpClient *http.Client
	rosterLock *semaphore.Weighted // Held by a request for missing roster changes.
}

// NewEndpoint returns the endpoint of the operator with index in roster. It records what it verifies in view.
func NewEndpoint(view *netview.View, httpClient *http.Client, roster *protocol.Network, index int) *Endpoint {
	return &Endpoint{Index: index, view: view, roster: roster, httpClient: httpClient, rosterLock: semaphore.NewWeighted(1)}
}

// GetOperator returns the operator's roster entry, with its current addresses.
func (e *Endpoint) GetOperator() protocol.Operator { return e.view.GetOperator(e.roster, e.Index) }

// FormatURL returns the URL of a path at the operator's current address.
func (e *Endpoint) FormatURL(format string, arguments ...any) string {
	return e.view.GetBaseURL(e.roster, e.Index) + fmt.Sprintf(format, arguments...)
}

// fetchJSON applies fetch.MaxDocumentSize unless request has a size limit.
func fetchJSON[T any](ctx context.Context, e *Endpoint, request fetch.Request) (*T, error) {
	request.MaxSize = cmp.Or(request.MaxSize, fetch.MaxDocumentSize)
	body, err := fetch.Body(ctx, e.httpClient, request)
	if err != nil {
		return nil, err
	}
	if document := new(T); parseCompactJSON(body, document) {
		return document, nil
	}
	return fetch.DecodeDocument[T](body, request.MaxSize)
}

// Submit sends one submission and returns its verified receipt.
func (e *Endpoint) Submit(ctx context.Context, submission *protocol.Submission) (*protocol.Receipt, error) {
	request := fetch.Request{URL: e.FormatURL("/v1/submissions"), ContentType: "application/octet-stream",
		Body: submission[:], MaxSize: fetch.MaxReceiptSize}
	receipt, err := fetchJSON[protocol.Receipt](ctx, e, request)
	if err != nil {
		return nil, err
	}
	if err := e.checkReceipt(ctx, receipt, submission); err != nil {
		return nil, err
	}
	return receipt, nil
}

// SubmitBatch sends up to wire.MaxBatchCount submissions in one request, and
// returns a verified receipt or a refusal for each.
func (e *Endpoint) SubmitBatch(ctx context.Context, submissions []*protocol.Submission) ([]wire.SubmitResult, error) {
	return e.SubmitBatchWithProgress(ctx, submissions, nil)
}

// SubmitBatchWithProgress calls onUpload, if set, whenever the connection has taken another part of the request.
func (e *Endpoint) SubmitBatchWithProgress(
	ctx context.Context, submissions []*protocol.Submission, onUpload func(),
) ([]wire.SubmitResult, error) {
	body := make([]byte, 0, len(submissions)*(base64.StdEncoding.EncodedLen(protocol.SubmissionSize)+1))
	for _, submission := range submissions {
		body = append(base64.StdEncoding.AppendEncode(body, submission[:]), '\n')
	}
	request := fetch.Request{URL: e.FormatURL("/v1/submissions/batch"), ContentType: "text/plain", Body: body,
		MaxSize: e.getMaxBatchResponseSize(len(submissions)), OnUpload: onUpload}
	response, err := fetchJSON[wire.BatchResponse](ctx, e, request)
	if err != nil {
		return nil, err
	}
	if len(response.Results) != len(submissions) {
		return nil, fetch.NewInvalidResponseError("%d results, expected %d", len(response.Results), len(submissions))
	}
	var previousAcks []protocol.Signature
	for i, result := range response.Results {
		if (result.Receipt == nil) == (result.Problem == nil) || (result.Problem != nil && !result.Problem.IsValid()) {
			return nil, fetch.NewInvalidResponseError("result %d is neither a receipt nor a known refusal", i)
		}
		if result.Receipt != nil {
			if err := e.checkReceipt(ctx, result.Receipt, submissions[i]); err != nil {
				return nil, err
			}
			// Receipts of one batch share their acks, and a path drops its spare capacity.
			if slices.Equal(result.Receipt.Signatures, previousAcks) {
				result.Receipt.Signatures = previousAcks
			}
			result.Receipt.Path, previousAcks = slices.Clone(result.Receipt.Path), result.Receipt.Signatures
		}
	}
	return response.Results, nil
}

func (e *Endpoint) checkReceipt(ctx context.Context, receipt *protocol.Receipt, submission *protocol.Submission) error {
	if receipt.SubmissionID != submission.ID(e.view.Network().ID) {
		return fetch.NewInvalidResponseError("the receipt is for another submission")
	}
	err := e.verifyWithRosters(ctx, submission.Label(), func() error { return e.view.VerifyReceipt(receipt) })
	if err != nil {
		return fetch.NewInvalidResponseError("receipt: %w", err)
	}
	return nil
}

// GetRound returns a round with a verified header. If the operator has not
// published it, the refusal's code is wire.CodeNotFound.
func (e *Endpoint) GetRound(ctx context.Context, number uint64) (*wire.Round, error) {
	return e.pollRound(ctx, number, 0)
}

// WaitForRound is like GetRound, but waits until the operator publishes the round.
func (e *Endpoint) WaitForRound(ctx context.Context, number uint64) (*wire.Round, error) {
	const wait, minPollInterval, refusedPollInterval = 30 * time.Second, time.Second, 5 * time.Second
	for {
		start, interval := time.Now(), minPollInterval
		round, err := e.pollRound(ctx, number, wait)
		// A proxy with too many long polls also refuses one for a published round.
		if fetch.GetProblemCode(err) == wire.CodeOverloaded {
			round, err = e.pollRound(ctx, number, 0)
			interval = refusedPollInterval
		}
		if fetch.GetProblemCode(err) != wire.CodeNotFound {
			return round, err
		}
		if err := retry.Sleep(ctx, interval-time.Since(start)); err != nil {
			return nil, err
		}
	}
}

func (e *Endpoint) pollRound(ctx context.Context, number uint64, wait time.Duration) (*wire.Round, error) {
	request := fetch.Request{URL: e.FormatURL("/v1/rounds/%d", number), Wait: wait}
	if wait > 0 {
		request.URL += "?wait=" + wait.String()
	}
	round, err := e.fetchRound(ctx, request)
	if err == nil && round.Round != number {
		return nil, fetch.NewInvalidResponseError("header of round %d, expected round %d", round.Round, number)
	}
	return round, err
}

// GetLatestRound returns the last round that the operator claims to have published.
func (e *Endpoint) GetLatestRound(ctx context.Context) (*wire.Round, error) {
	return e.fetchRound(ctx, fetch.Request{URL: e.FormatURL("/v1/rounds/latest")})
}

func (e *Endpoint) fetchRound(ctx context.Context, request fetch.Request) (*wire.Round, error) {
	request.MaxSize = fetch.MaxQuerySize
	round, err := fetchJSON[wire.Round](ctx, e, request)
	if err != nil {
		return nil, err
	}
	err = e.verifyWithRosters(ctx, 0, func() error { return e.view.VerifyHeader(round.SignedHeader) })
	if err != nil {
		return nil, fetch.NewInvalidResponseError("%w", err)
	}
	// The header is valid without the next roster, but the client must ask that for later rounds.
	e.verifyWithRosters(ctx, 0, func() error { return e.view.CheckNextRoster(round.Header) })
	return round, nil
}

// GetOutputs returns the sorted payloads of a round, checked against its verified header.
func (e *Endpoint) GetOutputs(ctx context.Context, header protocol.Header) ([][]byte, error) {
	url := e.FormatURL("/v1/rounds/%d/outputs?encoding=binary", header.Round)
	records, err := e.fetchRecords(ctx, url, protocol.PayloadSize, header.InputCount, header.OutputRoot)
	if err != nil {
		return nil, err
	}
	return SplitPayloads(records), nil
}

// SplitPayloads returns slices of records, one for each payload.
func SplitPayloads(records []byte) [][]byte {
	return slices.AppendSeq(make([][]byte, 0, len(records)/protocol.PayloadSize),
		slices.Chunk(records, protocol.PayloadSize))
}

// GetInputIDs returns the sorted input IDs of a round, checked against its verified header.
func (e *Endpoint) GetInputIDs(ctx context.Context, header protocol.Header) ([]protocol.SubmissionID, error) {
	url := e.FormatURL("/v1/rounds/%d/inputs", header.Round)
	records, err := e.fetchRecords(ctx, url, protocol.SubmissionIDSize, header.InputCount, header.InputRoot)
	if err != nil {
		return nil, err
	}
	ids, err := roundrecord.DecodeInputIDs(records)
	if err != nil {
		return nil, fetch.NewInvalidResponseError("%w", err)
	}
	return ids, nil
}

// fetchRecords downloads the leaves of the Merkle tree with expectedRoot.
func (e *Endpoint) fetchRecords(
	ctx context.Context, url string, recordSize, recordCount int, expectedRoot protocol.Hash,
) ([]byte, error) {
	size := recordSize * recordCount
	records := bytes.NewBuffer(make([]byte, 0, size+bytes.MinRead))
	if err := fetch.Send(ctx, e.httpClient, fetch.Request{URL: url, MaxSize: int64(size)}, records); err != nil {
		return nil, err
	}
	return records.Bytes(), CheckRecords(records.Bytes(), recordSize, recordCount, expectedRoot)
}

// CheckRecords returns an invalid response unless records are the leaves of the Merkle tree with expectedRoot.
func CheckRecords(records []byte, recordSize, recordCount int, expectedRoot protocol.Hash) error {
	if len(records) != recordSize*recordCount || roundrecord.ComputeRoot(records, recordSize) != expectedRoot {
		return fetch.NewInvalidResponseError("the list does not match the Merkle root in the signed header")
	}
	return nil
}

// Lookup returns the state of id at this operator. The statuses published and
// expired are verified; unknown and pending are the operator's unsigned claim.
// Unlike Client.Lookup, it does not check an expiry for a fork.
func (e *Endpoint) Lookup(ctx context.Context, id protocol.SubmissionID) (wire.Lookup, error) {
	claim, err := fetchJSON[wire.Lookup](ctx, e,
		fetch.Request{URL: e.FormatURL("/v1/submissions/%s", id), MaxSize: fetch.MaxQuerySize})
	if err != nil {
		return wire.Lookup{}, err
	}
	if claim.Status == wire.StatusUnknown || claim.Status == wire.StatusPending {
		return wire.Lookup{SubmissionID: id, Status: claim.Status}, nil
	}
	if claim.Proof == nil {
		return wire.Lookup{}, fetch.NewInvalidResponseError("status %.20q has no proof", claim.Status)
	}
	// The result follows from the proof alone, whatever else the operator claims.
	lookup := wire.Lookup{SubmissionID: id, Status: wire.StatusExpired, Proof: claim.Proof}
	err = e.verifyWithRosters(ctx, 0, func() (err error) {
		lookup.Round, err = claim.Proof.Verify(e.view.Network(), e.view.GetVerifier(), id)
		return err
	})
	if err == nil && lookup.Round == 0 && len(claim.Proof.Rounds) == 1 { // It relies on the header's final round.
		err = e.view.CheckNotSuperseded(claim.Proof.Rounds[0].Header.Header)
	}
	if err != nil {
		return wire.Lookup{}, fetch.NewInvalidResponseError("%w", err)
	} else if lookup.Round != 0 {
		lookup.Status = wire.StatusPublished
	}
	for _, proof := range claim.Proof.Rounds {
		e.view.Headers.AddHeader(proof.Header)
	}
	return lookup, nil
}

// GetStatus returns the operator's unsigned view of the network.
func (e *Endpoint) GetStatus(ctx context.Context) (*wire.Status, error) {
	status, err := fetchJSON[wire.Status](ctx, e,
		fetch.Request{URL: e.FormatURL("/v1/status"), MaxSize: fetch.MaxQuerySize})
	if err != nil {
		return nil, err
	} else if err := e.verifyWithRosters(ctx, 0, func() error { return e.checkStatus(status) }); err != nil {
		return nil, fetch.NewInvalidResponseError("%w", err)
	}
	return status, nil
}

// FormatTranscriptURL returns the URL under which the operator serves the files of a round.
func (e *Endpoint) FormatTranscriptURL(round uint64) string {
	return e.FormatURL("/v1/rounds/%d/transcript", round)
}

// maxTraceEntryCount is about three times what an operator records.
const maxTraceEntryCount = 8192

// GetTrace returns the operator's unsigned record of its work on a recent round. If it
// has none, the refusal's code is wire.CodeNotFound.
func (e *Endpoint) GetTrace(ctx context.Context, round uint64) (*wire.Trace, error) {
	trace, err := fetchJSON[wire.Trace](ctx, e, fetch.Request{URL: e.FormatURL("/v1/rounds/%d/trace", round)})
	if err == nil && len(trace.Spans)+len(trace.Samples)+len(trace.Workers) > maxTraceEntryCount {
		return nil, fetch.NewInvalidResponseError("%d spans, %d samples and %d workers, expected at most %d together",
			len(trace.Spans), len(trace.Samples), len(trace.Workers), maxTraceEntryCount)
	}
	return trace, err
}
