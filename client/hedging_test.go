package client_test

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"math/rand/v2"
	"net/http"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"petrel.example/petrel/client"
	"petrel.example/petrel/internal/testing/testnet"
)

type roundTripFunc func(*http.Request) (*http.Response, error)

func (f roundTripFunc) RoundTrip(request *http.Request) (*http.Response, error) { return f(request) }

// A client sends 500 submissions a second to operator 1, in virtual time. A receipt takes 170 to 200 ms until the fault.
func TestBusyClientLeavesAFaultyEntry(t *testing.T) {
	const interval, callCount, faultTime = 2 * time.Millisecond, 10_000, 12 * time.Second
	// With -race, all timers of a bubble share one detector context. Go 1.26.8 can crash if two threads fire due timers at once.
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	network := testnet.New(3)
	submissions := network.GenerateSubmissions(1, 1)
	receipt := requireValue(json.Marshal(network.NewReceipts(network.NewBatch(1, submissions))[0]))
	for _, fault := range []string{"none", "dead", "frozen", "throttled", "always throttled", "all slow"} {
		synctest.Test(t, func(t *testing.T) {
			start, random := time.Now(), rand.New(rand.NewPCG(1, 2))
			var mutex sync.Mutex
			var queueEnd time.Duration
			var requestCount atomic.Int64
			drawLatency := func(isEntry bool) time.Duration {
				mutex.Lock()
				defer mutex.Unlock()
				latency, now := 170*time.Millisecond+time.Duration(random.IntN(30))*time.Millisecond, time.Since(start)
				switch {
				case now+latency < faultTime && fault != "always throttled":
				case fault == "all slow":
					return 3 * latency
				case fault == "dead" && isEntry:
					return 0
				case fault == "frozen" && isEntry:
					return time.Hour
				case strings.HasSuffix(fault, "throttled") && isEntry:
					queueEnd = max(queueEnd, now) + 4*interval
					return queueEnd - now + latency
				}
				return latency
			}
			c := client.New(network.Network, client.Options{PreferredEntries: []int{1}, Transport: roundTripFunc(func(request *http.Request) (*http.Response, error) {
				requestCount.Add(1)
				latency := drawLatency(strings.HasPrefix(request.URL.String(), network.Operators[0].APIURL))
				if latency == 0 {
					return nil, errors.New("connection refused")
				}
				select {
				case <-request.Context().Done():
					return nil, request.Context().Err()
				case <-time.After(latency):
					return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(bytes.NewReader(receipt))}, nil
				}
			})})
			latencies := make([]time.Duration, callCount)
			var calls sync.WaitGroup
			for i := range latencies {
				calls.Go(func() {
					callStart := time.Now()
					requireValue(c.Submit(t.Context(), submissions[0]))
					latencies[i] = time.Since(callStart)
				})
				time.Sleep(interval)
			}
			calls.Wait()
			if fault == "always throttled" { // Nothing can show the fault before the first request is overdue.
				latencies = latencies[client.DefaultHedgeDelay/interval:]
			}
			slices.Sort(latencies)
			p99, extraCount := latencies[len(latencies)*99/100], requestCount.Load()-callCount
			if t.Logf("%s: p99 %v, %d extra requests", fault, p99, extraCount); (p99 > 450*time.Millisecond && fault != "all slow") || extraCount > callCount/8 {
				t.Errorf("%s: expected a p99 of at most 450 ms, and at most %d extra requests", fault, callCount/8)
			}
		})
	}
}

// trickleReader delivers spaces just above the client's minimum rate.
type trickleReader struct{ ctx context.Context }

func (r trickleReader) Read(buffer []byte) (int, error) {
	time.Sleep(100 * time.Millisecond)
	return copy(buffer, bytes.Repeat([]byte(" "), 500)), r.ctx.Err()
}

func TestTricklingOperatorDoesNotHoldAComparison(t *testing.T) {
	network := testnet.New(3)
	synctest.Test(t, func(t *testing.T) {
		start := time.Now()
		_, _, err := client.New(network.Network, client.Options{Transport: roundTripFunc(func(request *http.Request) (*http.Response, error) {
			if !strings.HasPrefix(request.URL.String(), network.Operators[0].APIURL) {
				return nil, errors.New("connection refused")
			}
			return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(trickleReader{request.Context()})}, nil
		})}).CompareRound(t.Context(), 1)
		if expectError(t, err, client.ErrUnreachable, "stalled"); time.Since(start) > 61*time.Second {
			t.Errorf("the request took %v, expected a minute", time.Since(start))
		}
	})
}
