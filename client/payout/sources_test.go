package payout_test

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"petrel.example/petrel/client"
	"petrel.example/petrel/client/payout"
	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/operator/api/apitest"
	"petrel.example/petrel/internal/tool/audit"
	"petrel.example/petrel/protocol"
	"petrel.example/petrel/verify"
)

// workerTimeout is below the timeout of a stalled request, so a held request counts as one that trickles for ever.
const workerTimeout = 19 * time.Second

var errAllPaid = errors.New("every output is paid")

// handover is an ended network and its successor, with one output each, and a mirror of both.
type handover struct {
	t              *testing.T
	old, successor *apitest.Cluster
	mirror         http.Handler
	checkpoint     payout.Checkpoint
	paidCount      int
}

func startHandover(t *testing.T) *handover {
	t.Parallel()
	h := &handover{t: t, old: apitest.Start(t, 3, apitest.WithOpenRound(8))}
	h.old.AddSubmissions(h.old.GenerateSubmissions(1, 1))
	h.successor = h.old.StartSuccessor(t)
	h.publishInSuccessor(1)
	directory := t.TempDir()
	mirror := audit.Mirror{Network: h.old.Network.Network, Directory: directory, Metrics: new(audit.MirrorMetrics), HandleRound: func(report *verify.Report) error {
		if report.Header.NetworkID == h.successor.ID {
			return context.Canceled
		}
		return nil
	}}
	expectError(t, mirror.CopyRounds(t.Context()), context.Canceled)
	h.mirror = http.FileServer(http.Dir(directory))
	return h
}

func (h *handover) publishInSuccessor(round uint64) {
	h.successor.AddSubmissions(h.successor.GenerateSubmissions(round, 1))
	h.successor.PublishRound()
}

// serveMirror returns the mirror's URL.
func (h *handover) serveMirror(intercept apitest.Interceptor) string {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) { intercept(writer, request, h.mirror) }))
	h.t.Cleanup(server.Close)
	return server.URL
}

func (h *handover) LoadCheckpoint(context.Context) (payout.Checkpoint, error) {
	return h.checkpoint, nil
}

// Commit ends the worker after each round of the successor.
func (h *handover) Commit(_ context.Context, settle payout.SettleFunc) error {
	settlement, err := settle(h.checkpoint, nil)
	if err != nil {
		return err
	}
	h.checkpoint, h.paidCount = settlement.Checkpoint, h.paidCount+len(settlement.Outputs)
	if settlement.Header.NetworkID == h.successor.ID {
		return errAllPaid
	}
	return nil
}

// expectPayments runs a worker with the old network file. expectedCount includes the payments of earlier workers.
func (h *handover) expectPayments(expectedCount int, options client.Options) {
	h.t.Helper()
	ctx, cancel := context.WithTimeout(h.t.Context(), workerTimeout)
	defer cancel()
	options.HedgeDelay = 40 * time.Millisecond
	expectError(h.t, payout.Run(ctx, h.old.Network.Network, h, payout.Options{Client: options, AllowAnyIssuer: true, AllowUnchargedInputs: true}), errAllPaid)
	if h.paidCount != expectedCount {
		h.t.Errorf("%d payments, expected %d", h.paidCount, expectedCount)
	}
}

func serveHonestly(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
	honest.ServeHTTP(writer, request)
}

func refuseAsNotFound(writer http.ResponseWriter, _ *http.Request, honest http.Handler) {
	honest.ServeHTTP(writer, httptest.NewRequest(http.MethodGet, "/v1/rounds/1000", nil))
}

// hideAllRounds answers as an operator does before round 1.
func hideAllRounds(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
	if request.URL.Path == "/v1/amendments" {
		json.NewEncoder(writer).Encode(wire.Amendments{})
	} else {
		refuseAsNotFound(writer, request, honest)
	}
}

// interceptRequests applies intercept to the first count requests whose path contains pathPart.
func interceptRequests(count int64, pathPart string, intercept apitest.Interceptor) apitest.Interceptor {
	var requestCount atomic.Int64
	return func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
		if strings.Contains(request.URL.Path, pathPart) && requestCount.Add(1) <= count {
			intercept(writer, request, honest)
		} else {
			honest.ServeHTTP(writer, request)
		}
	}
}

func TestWorkerOutlivesTheOldOperators(t *testing.T) {
	h := startHandover(t)
	h.old.SetFaults(apitest.Faults{Intercept: apitest.DropConnection})
	mirrored := client.Options{Mirror: h.serveMirror(serveHonestly)}
	h.expectPayments(2, mirrored)
	h.old.SetFaults(apitest.Faults{Intercept: apitest.HoldRequest})
	for index, options := range []client.Options{mirrored, {Successors: []*protocol.Network{h.successor.Network.Network}}} {
		h.publishInSuccessor(uint64(2 + index))
		h.expectPayments(3+index, options)
	}
}

func TestStalledMirrorDoesNotHoldTheWorker(t *testing.T) {
	h := startHandover(t)
	h.expectPayments(2, client.Options{Mirror: h.serveMirror(apitest.HoldRequest)})
}

// The mirror is unavailable at the start, so the worker believes the last old operator and waits for round 1.
func TestLastOldOperatorCannotHideTheEnd(t *testing.T) {
	h := startHandover(t)
	h.old.SetFaults(apitest.Faults{Intercept: apitest.DropConnection})
	h.old.SetFaults(apitest.Faults{Intercept: hideAllRounds}, 1)
	h.expectPayments(2, client.Options{Mirror: h.serveMirror(interceptRequests(1, "amendments", refuseAsNotFound)), RetryTimeout: time.Second})
}

func TestLastOldOperatorCannotDenyAConsumedHandover(t *testing.T) {
	h := startHandover(t)
	h.expectPayments(2, client.Options{})
	h.publishInSuccessor(2)
	h.old.SetFaults(apitest.Faults{Intercept: apitest.DropConnection})
	h.old.SetFaults(apitest.Faults{Intercept: hideAllRounds}, 1)
	h.expectPayments(3, client.Options{Mirror: h.serveMirror(interceptRequests(1, "amendments", refuseAsNotFound))})
}

func TestLastOldOperatorCannotHoldAList(t *testing.T) {
	h := startHandover(t)
	h.old.SetFaults(apitest.Faults{Intercept: apitest.DropConnection})
	h.old.SetFaults(apitest.Faults{Intercept: interceptRequests(1, "/inputs", apitest.HoldRequest)}, 1)
	h.expectPayments(2, client.Options{Mirror: h.serveMirror(serveHonestly)})
}

// Operator 3 holds the request for the input IDs. The others have failed it before, or fail it beyond RetryTimeout.
func TestFailedOperatorsAreAskedAgainBesideAStalledOne(t *testing.T) {
	for name, test := range map[string]struct {
		failureCount int64
		failRequest  apitest.Interceptor
	}{"NotPublishedYet": {1, refuseAsNotFound}, "Outage": {3, func(writer http.ResponseWriter, _ *http.Request, _ http.Handler) {
		writer.WriteHeader(http.StatusBadGateway)
	}}} {
		t.Run(name, func(t *testing.T) {
			h := startHandover(t)
			for _, operator := range []int{1, 2} {
				h.old.SetFaults(apitest.Faults{Intercept: interceptRequests(test.failureCount, "/1/inputs", test.failRequest)}, operator)
			}
			h.old.SetFaults(apitest.Faults{Intercept: interceptRequests(1, "/1/inputs", apitest.HoldRequest)}, 3)
			h.expectPayments(2, client.Options{RetryTimeout: time.Second})
		})
	}
}

func TestLongPollReturnsToOperatorsAfterAnInvalidAnswer(t *testing.T) {
	h := startHandover(t)
	h.old.SetFaults(apitest.Faults{Intercept: interceptRequests(2, "/rounds/1", apitest.RewriteBody("/v1/rounds/1", func([]byte) []byte { return nil }))})
	h.old.SetFaults(apitest.Faults{Intercept: hideAllRounds}, 3)
	h.expectPayments(2, client.Options{RetryTimeout: time.Second})
}
