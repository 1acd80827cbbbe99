package client_test

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"runtime"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/time/rate"

	"petrel.example/petrel/client"
	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/testing/testnet"
)

// All requests share one uplink, in virtual time. Each operator gives a body 20 s, as the real API does.
func TestSubmitAllAdaptsToASlowUplink(t *testing.T) {
	const submissionCount, lineSize, packetSize = 6000, 709, 4096
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1)) // As in TestBusyClientLeavesAFaultyEntry.
	network := testnet.New(3)
	submission := network.GenerateSubmissions(1, 1)
	result := []wire.SubmitResult{{Receipt: &network.NewReceipts(network.NewBatch(1, submission))[0]}}
	for _, bytesPerSecond := range []int{125_000, 32_000, 12_000} {
		synctest.Test(t, func(t *testing.T) {
			start, link := time.Now(), rate.NewLimiter(rate.Limit(bytesPerSecond), packetSize)
			var sentSize atomic.Int64
			c := client.New(network.Network, client.Options{Transport: roundTripFunc(func(request *http.Request) (*http.Response, error) {
				ctx, cancel := context.WithTimeout(request.Context(), 20*time.Second)
				defer cancel()
				for size := int64(packetSize); size == packetSize; sentSize.Add(size) {
					size, _ = io.CopyN(io.Discard, request.Body, packetSize)
					if err := link.WaitN(ctx, int(size)); err != nil {
						return nil, err
					}
				}
				body := wire.BatchResponse{Results: slices.Repeat(result, int(request.ContentLength/lineSize))}.AppendJSON(nil)
				return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(bytes.NewReader(body))}, nil
			})})
			failures := slices.DeleteFunc(c.SubmitAll(t.Context(), slices.Repeat(submission, submissionCount)), func(result client.Result) bool { return result.Err == nil })
			t.Logf("%d bytes a second: %d bytes sent in %v", bytesPerSecond, sentSize.Load(), time.Since(start))
			if maxSize := int64(submissionCount * lineSize * 3 / 2); len(failures) > 0 || sentSize.Load() > maxSize {
				t.Errorf("%d submissions failed, expected none and at most %d bytes", len(failures), maxSize)
			}
		})
	}
}
