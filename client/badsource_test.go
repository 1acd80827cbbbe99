package client_test

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"runtime"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"petrel.example/petrel/client"
	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/testing/testnet"
	"petrel.example/petrel/protocol"
)

func getError[T any](_ T, err error) error { return err }

// It is not parallel, because it measures the allocations of the process.
func TestResponseOfEmptyObjectsTakesLittleMemory(t *testing.T) {
	const maxAllocatedSize = 128 << 20
	ctx, network := t.Context(), testnet.New(3)
	submissions := network.GenerateSubmissions(1, 1)
	for prefix, sendRequest := range map[string]func(*client.Client) error{
		`{"amendments":[`: func(c *client.Client) error { return c.RefreshConfiguration(ctx) },
		`{"proof":{"rounds":[`: func(c *client.Client) error {
			return getError(c.GetOperator(1).Lookup(ctx, protocol.SubmissionID{Label: 1}))
		},
		`{"signatures":[`: func(c *client.Client) error { return getError(c.GetOperator(1).Submit(ctx, submissions[0])) },
		`{"results":[`:    func(c *client.Client) error { return getError(c.GetOperator(1).SubmitBatch(ctx, submissions)) },
		`{"timeline":[`:   func(c *client.Client) error { return getError(c.GetOperator(1).GetRound(ctx, 1)) },
		`{"peers":[`:      func(c *client.Client) error { return getError(c.GetOperator(1).GetStatus(ctx)) },
	} {
		for _, elementCount := range []int{300_000, 2_000_000} {
			body := prefix + strings.Repeat("{},", elementCount) + "{}]" + strings.Repeat("}", strings.Count(prefix, "{"))
			c := client.New(network.Network, client.Options{Transport: roundTripFunc(func(request *http.Request) (*http.Response, error) {
				if !strings.HasPrefix(request.URL.String(), network.Operators[0].APIURL) {
					return nil, errors.New("connection refused")
				}
				return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader(body))}, nil
			})})
			var before, after runtime.MemStats
			runtime.ReadMemStats(&before)
			err := sendRequest(c)
			if runtime.ReadMemStats(&after); !errors.Is(err, client.ErrInvalidResponse) || after.TotalAlloc-before.TotalAlloc > maxAllocatedSize {
				t.Fatalf("%d elements after %s: %d bytes allocated and error %v", elementCount, prefix, after.TotalAlloc-before.TotalAlloc, err)
			}
		}
	}
}

func TestTricklingOperatorDoesNotDefeatTheTimeout(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1)) // As in TestBusyClientLeavesAFaultyEntry.
	network := testnet.New(3)
	submissions, refusal := network.GenerateSubmissions(1, 200), requireValue(json.Marshal(wire.NewAwaitingSubmissionsProblem(1, 1, 1000)))
	for name, sendRequest := range map[string]func(context.Context, *client.Client) error{
		"Submit":         func(ctx context.Context, c *client.Client) error { return getError(c.Submit(ctx, submissions[0])) },
		"SubmitAll":      func(ctx context.Context, c *client.Client) error { return c.SubmitAll(ctx, submissions)[0].Err },
		"FetchOpenRound": func(ctx context.Context, c *client.Client) error { return getError(c.FetchOpenRound(ctx)) },
	} {
		synctest.Test(t, func(t *testing.T) {
			start := time.Now()
			err := sendRequest(t.Context(), client.New(network.Network, client.Options{RetryTimeout: 5 * time.Second, Transport: roundTripFunc(func(request *http.Request) (*http.Response, error) {
				if strings.HasPrefix(request.URL.String(), network.Operators[0].APIURL) {
					return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(trickleReader{request.Context()})}, nil
				}
				return &http.Response{StatusCode: http.StatusTooManyRequests, Header: http.Header{"Content-Type": {wire.ProblemContentType}}, Body: io.NopCloser(bytes.NewReader(refusal))}, nil
			})}))
			if err == nil || time.Since(start) > 26*time.Second {
				t.Errorf("%s: error %v after %v, expected one within 26 s", name, err, time.Since(start))
			}
		})
	}
}
