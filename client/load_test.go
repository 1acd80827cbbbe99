package client_test

import (
	"bufio"
	"context"
	"encoding/json"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"petrel.example/petrel/client"
	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/operator/api/apitest"
	"petrel.example/petrel/protocol"
)

func TestHedgingHasABudgetButLeavesAFrozenOperator(t *testing.T) {
	t.Parallel()
	const callCount, maxExtraCount = 200, 8 * 8
	cluster := apitest.Start(t, 9)
	submission := cluster.GenerateSubmissions(1, 1)[0]
	submitConcurrently := func(timeout time.Duration) (requestCount, receiptCount int64) {
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		defer cancel()
		c := newClient(t, cluster, client.Options{HedgeDelay: 10 * time.Millisecond})
		var calls sync.WaitGroup
		for range callCount {
			calls.Go(func() {
				if _, err := c.Submit(ctx, submission); err == nil {
					atomic.AddInt64(&receiptCount, 1)
				}
			})
		}
		calls.Wait()
		for _, server := range cluster.Servers {
			requestCount += server.RequestCount.Swap(0)
		}
		return requestCount, receiptCount
	}
	cluster.SetFaults(apitest.Faults{Intercept: apitest.HoldRequest})
	requestCount, _ := submitConcurrently(time.Second)
	if t.Logf("%d requests to slow operators for %d calls", requestCount, callCount); requestCount > callCount+maxExtraCount {
		t.Errorf("expected at most %d extra requests", maxExtraCount)
	}
	cluster.SetFaults(apitest.Faults{}, 5, 6, 7, 8, 9)
	// The timeout is below that of a stalled request, so only hedging can succeed.
	if _, receiptCount := submitConcurrently(19 * time.Second); receiptCount != callCount {
		t.Errorf("%d receipts with four frozen operators, expected %d", receiptCount, callCount)
	}
}

func TestSubmitAllSendsALargeMinimumWithoutWaitingForReceipts(t *testing.T) {
	t.Parallel()
	const minRoundSize = 12_000
	cluster := apitest.Start(t, 3, func(proposal *protocol.NetworkProposal) { proposal.MinRoundSize = minRoundSize })
	submissions := make([]*protocol.Submission, minRoundSize)
	for i := range submissions {
		submissions[i] = &protocol.Submission{20: byte(i), 21: byte(i >> 8)}
	}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var lines sync.Map
	var distinctCount atomic.Int64
	cluster.SetFaults(apitest.Faults{Intercept: func(writer http.ResponseWriter, request *http.Request, _ http.Handler) {
		for scanner := bufio.NewScanner(request.Body); scanner.Scan(); {
			if _, isKnown := lines.LoadOrStore(scanner.Text(), nil); !isKnown && distinctCount.Add(1) == minRoundSize {
				cancel()
			}
		}
		writer.Header().Set("Content-Type", wire.ProblemContentType)
		writer.WriteHeader(http.StatusTooManyRequests)
		json.NewEncoder(writer).Encode(wire.NewAwaitingSubmissionsProblem(1, int(distinctCount.Load()), minRoundSize))
	}})
	if newClient(t, cluster, client.Options{RetryTimeout: 20 * time.Second}).SubmitAll(ctx, submissions); distinctCount.Load() < minRoundSize {
		t.Errorf("%d submissions were sent, expected %d", distinctCount.Load(), minRoundSize)
	}
}
