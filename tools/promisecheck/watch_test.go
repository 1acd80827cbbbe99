package main

import (
	"compress/gzip"
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"
)

func TestProbesContinueWhileAnotherRequestHangs(t *testing.T) {
	var probeCount atomic.Int64
	concurrentProbeCounts := make(chan int64, 100)
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/readyz" {
			probeCount.Add(1)
			return
		}
		initialCount := probeCount.Load()
		for request.Context().Err() == nil && probeCount.Load() < initialCount+2 {
			time.Sleep(time.Millisecond)
		}
		concurrentProbeCounts <- probeCount.Load() - initialCount
	}))
	defer server.Close()
	r := &recorder{record: newValidRecord(), requestLog: gzip.NewWriter(io.Discard), outcomeCounts: map[string]int{}}
	go r.pollReadiness(newEndpoint(1, server.URL))
	if count := <-concurrentProbeCounts; count < 2 {
		t.Errorf("%d probes while a request hung until its timeout, expected 2", count)
	}
}
