package client_test

import (
	"net/http"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"petrel.example/petrel/client"
	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/operator/api/apitest"
)

func TestBusyHolderOfAPrunedRoundIsAskedAgain(t *testing.T) {
	t.Parallel()
	cluster := apitest.Start(t, 3)
	header := publishSubmissions(cluster, 1, 1).Header.Header
	var remainingRefusalCount atomic.Int64
	cluster.SetFaults(apitest.Faults{Intercept: answerWithProblem(wire.CodePruned)}, 1, 2)
	cluster.SetFaults(apitest.Faults{Intercept: func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
		if strings.HasSuffix(request.URL.Path, "/manifest.json") && remainingRefusalCount.Add(-1) >= 0 {
			writeProblem(writer, wire.CodeOverloaded)
		} else {
			honest.ServeHTTP(writer, request)
		}
	}}, 3)
	remainingRefusalCount.Store(2)
	if outputs, err := newClient(t, cluster, client.Options{}).GetVerifiedOutputs(t.Context(), header); len(outputs) != 1 {
		t.Errorf("%d outputs and error %v, expected 1 output", len(outputs), err)
	}

	remainingRefusalCount.Store(1 << 30)
	c := newClient(t, cluster, client.Options{RetryTimeout: time.Millisecond})
	if err := getError(c.GetVerifiedOutputs(t.Context(), header)); !c.IsPruned(err) {
		t.Errorf("error %v after the retry timeout, expected the quorum's refusal", err)
	}
}

// The proxy of a stopped operator answers with wire.CodeRecovering.
func TestStoppedOperatorDelaysOnlyTheFirstPrunedRound(t *testing.T) {
	t.Parallel()
	cluster := apitest.Start(t, 3)
	header := publishSubmissions(cluster, 1, 1).Header.Header
	var requestCount, remainingRefusalCount atomic.Int64
	cluster.SetFaults(apitest.Faults{Intercept: answerWithProblem(wire.CodePruned)}, 1, 2)
	cluster.SetFaults(apitest.Faults{Intercept: func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
		if strings.HasSuffix(request.URL.Path, "/manifest.json") && remainingRefusalCount.Add(-1) >= 0 {
			requestCount.Add(1)
			writeProblem(writer, wire.CodeRecovering)
		} else {
			honest.ServeHTTP(writer, request)
		}
	}}, 3)
	remainingRefusalCount.Store(1 << 30)
	c := newClient(t, cluster, client.Options{RetryTimeout: time.Hour})
	for range 2 {
		requestCount.Store(0)
		if err := getError(c.GetVerifiedOutputs(newTimeoutContext(t), header)); !c.IsPruned(err) {
			t.Fatalf("error %v, expected the quorum's refusal", err)
		}
	}
	if count := requestCount.Load(); count > 1 {
		t.Errorf("%d requests for the manifest in the second call, expected no retry", count)
	}
	remainingRefusalCount.Store(0)
	requireValue(c.Transcripts().VerifyRound(t.Context(), header, client.ExportOptions{Operator: 3})).Close()
	remainingRefusalCount.Store(1)
	if err := getError(c.GetVerifiedOutputs(t.Context(), header)); err != nil {
		t.Errorf("error %v, expected a retry once the operator has served a manifest", err)
	}
}

func TestFollowerNeedsNoLongPoll(t *testing.T) {
	t.Parallel()
	cluster := apitest.Start(t, 3)
	publishSubmissions(cluster, 1, 1)
	cluster.SetFaults(apitest.Faults{Intercept: func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
		if request.URL.Query().Has("wait") {
			writeProblem(writer, wire.CodeOverloaded)
		} else {
			honest.ServeHTTP(writer, request)
		}
	}})
	if err := followToFirstOutput(t, newClient(t, cluster, client.Options{}), newOutputID(cluster, 1, 0)); err != nil {
		t.Error(err)
	}
}

func TestSlowHolderOfAPrunedRoundIsAwaited(t *testing.T) {
	t.Parallel()
	cluster := apitest.Start(t, 3)
	header := publishSubmissions(cluster, 1, 1).Header.Header
	c := newClient(t, cluster, client.Options{})
	cluster.SetFaults(apitest.Faults{Intercept: apitest.HoldRequest}, 3)
	c.RefreshConfiguration(t.Context()) // The client now counts operator 3 as failed.
	cluster.SetFaults(apitest.Faults{Intercept: answerWithProblem(wire.CodePruned)}, 1, 2)
	cluster.SetFaults(apitest.Faults{Intercept: apitest.RewriteBody("/v1/rounds/1/transcript/manifest.json", func(body []byte) []byte {
		time.Sleep(700 * time.Millisecond)
		return body
	})}, 3)
	if outputs, err := c.GetVerifiedOutputs(t.Context(), header); len(outputs) != 1 {
		t.Errorf("%d outputs and error %v, expected 1 output", len(outputs), err)
	}
}

func TestSlowHolderIsAwaitedAgainAfterATimeout(t *testing.T) {
	t.Parallel()
	cluster := apitest.Start(t, 3)
	header := publishSubmissions(cluster, 1, 1).Header.Header
	c := newClient(t, cluster, client.Options{RetryTimeout: time.Nanosecond})
	cluster.SetFaults(apitest.Faults{Intercept: answerWithProblem(wire.CodePruned)}, 1, 2)
	cluster.SetFaults(apitest.Faults{Intercept: apitest.HoldRequest}, 3)
	if err := getError(c.GetVerifiedOutputs(t.Context(), header)); !c.IsPruned(err) {
		t.Fatalf("error %v, expected the quorum's refusal", err)
	}
	cluster.SetFaults(apitest.Faults{Intercept: apitest.RewriteBody("/v1/rounds/1/transcript/manifest.json", func(body []byte) []byte {
		time.Sleep(700 * time.Millisecond)
		return body
	})}, 3)
	if outputs, err := c.GetVerifiedOutputs(t.Context(), header); len(outputs) != 1 {
		t.Errorf("%d outputs and error %v, expected 1 output", len(outputs), err)
	}
}

func TestFollowerWaitsForARestartingHolder(t *testing.T) {
	t.Parallel()
	for name, faults := range map[string]apitest.Faults{
		"direct":  {Intercept: apitest.DropConnection},
		"proxied": {Intercept: answerWithProblem(wire.CodeRecovering)},
		"silent":  {Intercept: apitest.HoldRequest},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := apitest.Start(t, 3)
			publishSubmissions(cluster, 1, 1)
			cluster.SetFaults(apitest.Faults{TranscriptError: wire.NewProblem(wire.CodePruned, "pruned")}, 1, 2)
			cluster.SetFaults(faults, 3)
			c := newClient(t, cluster, client.Options{OnRetry: func(error) { cluster.SetFaults(apitest.Faults{}, 3) }})
			if err := followToFirstOutput(t, c, newOutputID(cluster, 1, 0)); err != nil {
				t.Error(err)
			}
		})
	}
}

func TestFollowerWaitsOnceForAStoppedHolder(t *testing.T) {
	t.Parallel()
	cluster, retryCount := apitest.Start(t, 3), 0
	pruned := wire.NewProblem(wire.CodePruned, "pruned")
	refusal := &client.RequestError{Failures: []client.Failure{{Operator: 1, Err: pruned}, {Operator: 2, Err: pruned}, {Operator: 3, Err: client.ErrUnreachable}}}
	c := newClient(t, cluster, client.Options{RetryTimeout: 6 * time.Second, OnRetry: func(error) { retryCount++ }})
	for _, expectsRetry := range []bool{true, false} {
		retryCount = 0
		if err := c.RetryDuringOutage(t.Context(), func() error { return refusal }); !c.IsPruned(err) || (retryCount > 0) != expectsRetry {
			t.Errorf("error %v after %d retries, expected the quorum's refusal, with retries: %t", err, retryCount, expectsRetry)
		}
	}
}

func TestRequestTimeoutOfAMirrorEndsNoFollower(t *testing.T) {
	t.Parallel()
	cluster, directory := apitest.Start(t, 3), t.TempDir()
	os.CopyFS(wire.FormatRoundLocation(directory, 1), publishSubmissions(cluster, 1, 1).Publish())
	cluster.SetFaults(apitest.Faults{Intercept: func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
		if strings.Contains(request.URL.Path, "/transcript/") {
			writeProblem(writer, wire.CodePruned)
		} else {
			honest.ServeHTTP(writer, request)
		}
	}})
	var hasRetried atomic.Bool
	mirror := startServer(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if hasRetried.Load() {
			http.FileServer(http.Dir(directory)).ServeHTTP(writer, request)
		} else {
			writer.WriteHeader(http.StatusRequestTimeout)
		}
	}))
	c := newClient(t, cluster, client.Options{Mirror: mirror, OnRetry: func(error) { hasRetried.Store(true) }})
	if err := followToFirstOutput(t, c, newOutputID(cluster, 1, 0)); err != nil {
		t.Error(err)
	}
}
