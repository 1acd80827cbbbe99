package main

import (
	"bytes"
	"context"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"strconv"
	"time"
)

const (
	maxSubmitConnections = 1500 // For each operator.
	maxResponseBytes     = 1 << 28
	probeTimeout         = 3 * time.Second
	requestTimeout       = 6 * time.Second // Longer than probeTimeout, so that a probe fails first when an operator hangs.
)

// endpoint is one operator's HTTP API.
type endpoint struct {
	operator     int
	url          string
	transport    *http.Transport
	submitSlots  chan struct{}
	downloadSlot chan struct{}
}

func newEndpoint(operator int, url string) *endpoint {
	const maxConnections = maxSubmitConnections + 200
	transport := &http.Transport{
		DialContext:     (&net.Dialer{Timeout: probeTimeout}).DialContext,
		MaxConnsPerHost: maxConnections, MaxIdleConnsPerHost: maxConnections, IdleConnTimeout: 50 * time.Second,
	}
	return &endpoint{operator, url, transport, make(chan struct{}, maxSubmitConnections), make(chan struct{}, 1)}
}

type response struct {
	attempt
	code string // Of a problem document.
	body []byte
}

// timerResetter extends a request's timeout whenever bytes arrive.
type timerResetter struct{ timer *time.Timer }

func (t timerResetter) Write(data []byte) (int, error) {
	t.timer.Reset(requestTimeout)
	return len(data), nil
}

// roundTrip makes one request, which fails after timeout without progress.
func (e *endpoint) roundTrip(method, path string, body []byte, timeout time.Duration) response {
	return e.sendRequest(method, e.url+path, body, timeout)
}

// postSubmissions sends bodies to one of workers at random, or to the operator if it has none.
// It returns a response for each of bodies, as if that had been sent alone.
func (e *endpoint) postSubmissions(bodies [][]byte, workers []string) []response {
	url, path, body := e.url, "/v1/submissions", bodies[0]
	if len(bodies) > 1 {
		path, body = "/v1/submissions/batch", nil
		for _, line := range bodies {
			body = append(base64.StdEncoding.AppendEncode(body, line), '\n')
		}
	}
	if len(workers) > 0 {
		url = "http://" + workers[rand.N(len(workers))]
	}
	result := e.sendRequest(http.MethodPost, url+path, body, requestTimeout)
	result.isAtWorker = len(workers) > 0
	results := slices.Repeat([]response{result}, len(bodies))
	var batch struct {
		Results []struct{ Receipt, Problem json.RawMessage }
	}
	// A malformed batch response stays in each of results, and is then reported as an invalid receipt.
	if len(bodies) == 1 || result.status != http.StatusOK || json.Unmarshal(result.body, &batch) != nil || len(batch.Results) != len(bodies) {
		return results
	}
	for index, item := range batch.Results {
		if results[index].body = item.Receipt; item.Problem != nil {
			refusal := results[index].parseProblem(item.Problem)
			results[index].status, results[index].hasRetryAfter = refusal.Status, refusal.RetryAfterSeconds >= 1
		}
	}
	return results
}

// parseProblem sets the code of result from the body of a refusal.
func (result *response) parseProblem(body []byte) problem {
	refusal := problem{Code: "no_code"}
	_ = json.Unmarshal(body, &refusal) // Errors of the HTTP layer are plain text.
	if result.code = refusal.Code; refusal.Reason == "awaiting_submissions" {
		result.code, result.awaiting = refusal.Reason, &refusal
	}
	return refusal
}

func (e *endpoint) sendRequest(method, url string, body []byte, timeout time.Duration) (result response) {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	timer := time.AfterFunc(timeout, cancel)
	defer timer.Stop()
	result.operator, result.start = e.operator, time.Now()
	var reply *http.Response
	request, err := http.NewRequestWithContext(ctx, method, url, bytes.NewReader(body))
	if err == nil {
		request.Header.Set("Content-Type", "application/octet-stream")
		reply, err = e.transport.RoundTrip(request)
	}
	if err == nil {
		defer reply.Body.Close()
		result.body, err = io.ReadAll(io.TeeReader(io.LimitReader(reply.Body, maxResponseBytes), timerResetter{timer}))
	}
	result.end = time.Now()
	switch {
	case err != nil && ctx.Err() != nil:
		result.status, result.code = statusTimeout, "timeout"
	case err != nil:
		result.status, result.code = statusConnectionError, "connection_error"
	case reply.StatusCode == http.StatusOK:
		result.status, result.code = http.StatusOK, "ok"
	default:
		result.parseProblem(result.body)
		seconds, _ := strconv.Atoi(reply.Header.Get("Retry-After"))
		result.status, result.hasRetryAfter = reply.StatusCode, seconds >= 1
	}
	return result
}

// logRequest appends a line to the request log: start time, milliseconds, operator, status, code and subject.
func (r *recorder) logRequest(result response, subject string) {
	r.logMutex.Lock()
	defer r.logMutex.Unlock()
	fmt.Fprintln(r.requestLog, result.start.UTC().Format("15:04:05.000"), result.end.Sub(result.start).Milliseconds(),
		result.operator, result.status, result.code, subject)
}

func (r *recorder) getBytes(e *endpoint, path string) ([]byte, error) {
	result := e.roundTrip(http.MethodGet, path, nil, requestTimeout)
	r.logRequest(result, path)
	if result.status != http.StatusOK {
		return nil, fmt.Errorf("GET %s: %s (status %d)", path, result.code, result.status)
	}
	return result.body, nil
}

func (r *recorder) getJSON(e *endpoint, path string, value any) error {
	body, err := r.getBytes(e, path)
	if err != nil {
		return err
	}
	if err = json.Unmarshal(body, value); err != nil {
		r.reportViolation("api", "operator %d: GET %s: %v", e.operator, path, err)
	}
	return err
}
