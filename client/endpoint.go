package client

import (
	"bytes"
	"cmp"
	"context"
	"encoding/base64"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

// Endpoint is the API of one operator. Its methods verify as those of Client do,
// but make one attempt without failover, for monitors and load generators. A
// refusal is returned as a *wire.Problem.
type Endpoint struct {
	client *Client
	index  int
	health *health

	receiptLatency latencyHistory
	// hasExhaustedRetries is set from a failed wait for a pruned round's last copy until the operator serves a manifest or reports one as pruned.
	hasExhaustedRetries atomic.Bool
	// shortGraceUntil ends the period after a timeout of its manifest in which the operator has only quorumGracePeriod.
	shortGraceUntil atomic.Pointer[time.Time]
}

// formatURL returns the URL of a path at the operator's current address.
func (e *Endpoint) formatURL(format string, arguments ...any) string {
	return e.getBaseURL() + fmt.Sprintf(format, arguments...)
}

// fetchJSON applies maxDocumentSize unless request has a size limit.
func fetchJSON[T any](ctx context.Context, e *Endpoint, request httpRequest) (*T, error) {
	request.maxSize = cmp.Or(request.maxSize, maxDocumentSize)
	body, err := fetchBody(ctx, e.client.httpClient, request)
	if err != nil {
		return nil, err
	}
	return decodeDocument[T](body, request.maxSize)
}

// Submit sends one submission and returns its verified receipt.
func (e *Endpoint) Submit(ctx context.Context, submission *protocol.Submission) (*protocol.Receipt, error) {
	request := httpRequest{url: e.formatURL("/v1/submissions"), contentType: "application/octet-stream", body: submission[:], maxSize: maxReceiptSize}
	receipt, err := fetchJSON[protocol.Receipt](ctx, e, request)
	if err != nil {
		return nil, err
	}
	if err := e.checkReceipt(receipt, submission); err != nil {
		return nil, err
	}
	return receipt, nil
}

// SubmitBatch sends up to wire.MaxBatchCount submissions in one request, and
// returns a verified receipt or a refusal for each.
func (e *Endpoint) SubmitBatch(ctx context.Context, submissions []*protocol.Submission) ([]wire.SubmitResult, error) {
	return e.submitBatch(ctx, submissions, nil)
}

func (e *Endpoint) submitBatch(ctx context.Context, submissions []*protocol.Submission, onUpload func()) ([]wire.SubmitResult, error) {
	body := make([]byte, 0, len(submissions)*(base64.StdEncoding.EncodedLen(protocol.SubmissionSize)+1))
	for _, submission := range submissions {
		body = append(base64.StdEncoding.AppendEncode(body, submission[:]), '\n')
	}
	request := httpRequest{url: e.formatURL("/v1/submissions/batch"), contentType: "text/plain", body: body,
		maxSize: e.client.getMaxBatchResponseSize(len(submissions)), onUpload: onUpload}
	response, err := fetchJSON[wire.BatchResponse](ctx, e, request)
	if err != nil {
		return nil, err
	}
	if len(response.Results) != len(submissions) {
		return nil, newInvalidResponseError("%d results, expected %d", len(response.Results), len(submissions))
	}
	var previousAcks []protocol.Signature
	for i, result := range response.Results {
		if (result.Receipt == nil) == (result.Problem == nil) || (result.Problem != nil && !result.Problem.IsValid()) {
			return nil, newInvalidResponseError("result %d is neither a receipt nor a known refusal", i)
		}
		if result.Receipt != nil {
			if err := e.checkReceipt(result.Receipt, submissions[i]); err != nil {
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

func (e *Endpoint) checkReceipt(receipt *protocol.Receipt, submission *protocol.Submission) error {
	if receipt.SubmissionID != submission.ID(e.client.network.ID) {
		return newInvalidResponseError("the receipt is for another submission")
	}
	if err := e.client.VerifyReceipt(receipt); err != nil {
		return newInvalidResponseError("receipt: %w", err)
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
		if GetProblemCode(err) == wire.CodeOverloaded { // A proxy with too many long polls also refuses one for a published round.
			round, err = e.pollRound(ctx, number, 0)
			interval = refusedPollInterval
		}
		if GetProblemCode(err) != wire.CodeNotFound {
			return round, err
		}
		if err := sleepContext(ctx, interval-time.Since(start)); err != nil {
			return nil, err
		}
	}
}

func (e *Endpoint) pollRound(ctx context.Context, number uint64, wait time.Duration) (*wire.Round, error) {
	request := httpRequest{url: e.formatURL("/v1/rounds/%d", number), wait: wait}
	if wait > 0 {
		request.url += "?wait=" + wait.String()
	}
	round, err := e.fetchRound(ctx, request)
	if err == nil && round.Round != number {
		return nil, newInvalidResponseError("header of round %d, expected round %d", round.Round, number)
	}
	return round, err
}

// GetLatestRound returns the last round that the operator claims to have published.
func (e *Endpoint) GetLatestRound(ctx context.Context) (*wire.Round, error) {
	return e.fetchRound(ctx, httpRequest{url: e.formatURL("/v1/rounds/latest")})
}

func (e *Endpoint) fetchRound(ctx context.Context, request httpRequest) (*wire.Round, error) {
	request.maxSize = maxQuerySize
	round, err := fetchJSON[wire.Round](ctx, e, request)
	if err != nil {
		return nil, err
	}
	if err := e.client.verifyHeader(round.SignedHeader); err != nil {
		return nil, newInvalidResponseError("%w", err)
	}
	return round, nil
}

// GetOutputs returns the sorted payloads of a round, checked against its verified header.
func (e *Endpoint) GetOutputs(ctx context.Context, header protocol.Header) ([][]byte, error) {
	url := e.formatURL("/v1/rounds/%d/outputs?encoding=binary", header.Round)
	records, err := e.fetchRecords(ctx, url, protocol.PayloadSize, header.InputCount, header.OutputRoot)
	if err != nil {
		return nil, err
	}
	return splitPayloads(records), nil
}

func splitPayloads(records []byte) [][]byte {
	return slices.AppendSeq(make([][]byte, 0, len(records)/protocol.PayloadSize), slices.Chunk(records, protocol.PayloadSize))
}

// GetInputIDs returns the sorted input IDs of a round, checked against its verified header.
func (e *Endpoint) GetInputIDs(ctx context.Context, header protocol.Header) ([]protocol.SubmissionID, error) {
	url := e.formatURL("/v1/rounds/%d/inputs", header.Round)
	records, err := e.fetchRecords(ctx, url, protocol.SubmissionIDSize, header.InputCount, header.InputRoot)
	if err != nil {
		return nil, err
	}
	ids, err := roundrecord.DecodeInputIDs(records)
	if err != nil {
		return nil, newInvalidResponseError("%w", err)
	}
	return ids, nil
}

// fetchRecords downloads the leaves of the Merkle tree with expectedRoot.
func (e *Endpoint) fetchRecords(ctx context.Context, url string, recordSize, recordCount int, expectedRoot protocol.Hash) ([]byte, error) {
	size := recordSize * recordCount
	records := bytes.NewBuffer(make([]byte, 0, size+bytes.MinRead))
	if err := sendRequest(ctx, e.client.httpClient, httpRequest{url: url, maxSize: int64(size)}, records); err != nil {
		return nil, err
	}
	return records.Bytes(), checkRecords(records.Bytes(), recordSize, recordCount, expectedRoot)
}

func checkRecords(records []byte, recordSize, recordCount int, expectedRoot protocol.Hash) error {
	if len(records) != recordSize*recordCount || roundrecord.ComputeRoot(records, recordSize) != expectedRoot {
		return newInvalidResponseError("the list does not match the Merkle root in the signed header")
	}
	return nil
}

// Lookup returns the state of id at this operator. The statuses published and
// expired are verified; unknown and pending are the operator's unsigned claim.
// Unlike Client.Lookup, it does not check an expiry for a fork.
func (e *Endpoint) Lookup(ctx context.Context, id protocol.SubmissionID) (wire.Lookup, error) {
	claim, err := fetchJSON[wire.Lookup](ctx, e, httpRequest{url: e.formatURL("/v1/submissions/%s", id), maxSize: maxQuerySize})
	if err != nil {
		return wire.Lookup{}, err
	}
	if claim.Status == wire.StatusUnknown || claim.Status == wire.StatusPending {
		return wire.Lookup{SubmissionID: id, Status: claim.Status}, nil
	}
	if claim.Proof == nil {
		return wire.Lookup{}, newInvalidResponseError("status %.20q has no proof", claim.Status)
	}
	// The result follows from the proof alone, whatever else the operator claims.
	lookup := wire.Lookup{SubmissionID: id, Status: wire.StatusExpired, Proof: claim.Proof}
	if lookup.Round, err = claim.Proof.Verify(e.client.network, e.client.verifier, id); err != nil {
		return wire.Lookup{}, newInvalidResponseError("%w", err)
	} else if lookup.Round != 0 {
		lookup.Status = wire.StatusPublished
	}
	for _, proof := range claim.Proof.Rounds {
		e.client.headers.addHeader(proof.Header)
	}
	return lookup, nil
}

// GetStatus returns the operator's unsigned view of the network.
func (e *Endpoint) GetStatus(ctx context.Context) (*wire.Status, error) {
	status, err := fetchJSON[wire.Status](ctx, e, httpRequest{url: e.formatURL("/v1/status"), maxSize: maxQuerySize})
	if err == nil && (status.NetworkID != e.client.network.ID || status.Operator != e.index) {
		return nil, newInvalidResponseError("the server is operator %d of network %s", status.Operator, status.NetworkID)
	}
	return status, err
}
