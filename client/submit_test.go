package client_test

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"net/http/httptest"
	"net/http/httptrace"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"petrel.example/petrel/client"
	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/operator/api/apitest"
	"petrel.example/petrel/internal/testing/testnet"
	"petrel.example/petrel/protocol"
)

// newClient returns a client that tries the operators in roster order.
func newClient(t *testing.T, cluster *apitest.Cluster, options client.Options) *client.Client {
	options.PreferredEntries = testnet.ListOperators(cluster.OperatorCount())
	c := client.New(cluster.Network.Network, options)
	t.Cleanup(c.Close)
	return c
}

func requireValue[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func expectError(t *testing.T, err, expected error, expectedText string) {
	t.Helper()
	if !errors.Is(err, expected) || !strings.Contains(err.Error(), expectedText) {
		t.Fatalf("error %v, expected %v with the text %q", err, expected, expectedText)
	}
}

func expectCode(t *testing.T, err error, expected wire.Code) {
	t.Helper()
	if client.GetProblemCode(err) != expected {
		t.Fatalf("error %v, expected code %q", err, expected)
	}
}

// rewriteDocument returns an interceptor that alters the JSON responses for the paths that match pattern.
func rewriteDocument[T any](pattern string, alter func(*T)) apitest.Interceptor {
	return apitest.RewriteBody(pattern, func(body []byte) []byte {
		var document T
		json.Unmarshal(body, &document)
		alter(&document)
		return requireValue(json.Marshal(document))
	})
}

func TestSubmitRefusesFalseResponsesAndFailsOver(t *testing.T) {
	cluster, otherNetwork := apitest.Start(t, 3), testnet.New(3)
	submission := cluster.GenerateSubmissions(1, 1)[0]
	otherReceipt := cluster.AddSubmissions(cluster.GenerateSubmissions(1, 1))[0]
	redirectTarget := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { t.Error("the client followed a redirect") }))
	defer redirectTarget.Close()
	alterReceipt := func(alter func(*protocol.Receipt)) apitest.Interceptor {
		return rewriteDocument("/v1/submissions", alter)
	}
	replaceBody := func(body []byte) apitest.Interceptor {
		return apitest.RewriteBody("/v1/submissions", func([]byte) []byte { return body })
	}
	for expectedText, intercept := range map[string]apitest.Interceptor{
		"the receipt is for another submission": alterReceipt(func(r *protocol.Receipt) { *r = otherReceipt }),
		"invalid Merkle path":                   alterReceipt(func(r *protocol.Receipt) { r.Batch, r.Signatures = otherReceipt.Batch, otherReceipt.Signatures }),
		"too few signers":                       alterReceipt(func(r *protocol.Receipt) { r.Signatures = r.Signatures[:1] }),
		"invalid signature":                     alterReceipt(func(r *protocol.Receipt) { r.Signatures = otherNetwork.SignQuorum(r.Batch.AckStatement()) }),
		"unexpected end of JSON":                replaceBody(nil),
		"the body exceeds":                      replaceBody(bytes.Repeat([]byte(" "), 17<<20)),
		"redirects are not followed": func(writer http.ResponseWriter, request *http.Request, _ http.Handler) {
			http.Redirect(writer, request, redirectTarget.URL, http.StatusTemporaryRedirect)
		},
		"HTML page": func(writer http.ResponseWriter, _ *http.Request, _ http.Handler) {
			writer.Write([]byte("<!DOCTYPE html><title>Sign in</title>"))
		},
	} {
		t.Run(expectedText, func(t *testing.T) {
			c := newClient(t, cluster, client.Options{})
			cluster.SetFaults(apitest.Faults{Intercept: intercept})
			_, err := c.Submit(t.Context(), submission)
			expectError(t, err, client.ErrInvalidResponse, expectedText)
			cluster.SetFaults(apitest.Faults{}, 3)
			if receipt := requireValue(c.Submit(t.Context(), submission)); receipt.SubmissionID != submission.ID(cluster.ID) {
				t.Errorf("receipt for %s", receipt.SubmissionID)
			}
		})
	}
}

func TestSubmitSucceedsPastFourFaultyEntries(t *testing.T) {
	cluster := apitest.Start(t, 9)
	faultsByName := map[string]apitest.Faults{
		"dead":          {Intercept: apitest.DropConnection},
		"lost reply":    {Intercept: apitest.DropReply},
		"frozen":        {Intercept: apitest.HoldRequest},
		"false refusal": {Refusal: wire.NewProblem(wire.CodeExpired, "false detail")},
		"distant hint":  {Refusal: wire.NewProblem(wire.CodeOverloaded, "false detail").WithRetryAfter(24 * time.Hour)},
	}
	for name, faults := range faultsByName {
		cluster.SetFaults(faults, 1, 2, 3, 4)
		submissions, options := cluster.GenerateSubmissions(1, 2), client.Options{HedgeDelay: 10 * time.Millisecond}
		_, err := newClient(t, cluster, options).Submit(t.Context(), submissions[0])
		if err := errors.Join(err, newClient(t, cluster, options).SubmitAll(t.Context(), submissions[1:])[0].Err); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
	if count := cluster.PublishRound().Header.InputCount; count != 2*len(faultsByName) {
		t.Errorf("%d outputs, expected %d", count, 2*len(faultsByName))
	}
}

func TestFrozenEntryIsAvoidedAndLaterProbed(t *testing.T) {
	t.Parallel()
	cluster := apitest.Start(t, 3)
	c, submission := newClient(t, cluster, client.Options{}), cluster.GenerateSubmissions(1, 1)[0]
	entry, start := cluster.Servers[0], time.Now()
	entry.SetFaults(apitest.Faults{Intercept: apitest.HoldRequest})
	for range 50 {
		requireValue(c.Submit(t.Context(), submission))
	}
	if count, maxCount := entry.RequestCount.Load(), 1+int64(time.Since(start)/time.Second); count > maxCount {
		t.Errorf("the frozen entry got %d of 50 requests, expected at most %d", count, maxCount)
	}
	entry.SetFaults(apitest.Faults{})
	// Probes alone would take 200 s to reach this count.
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	for entry.RequestCount.Load() < 100 {
		requireValue(c.Submit(ctx, submission))
	}
}

func TestSubmitUsesOneConnectionToTheChosenEntry(t *testing.T) {
	cluster := apitest.Start(t, 3)
	c := newClient(t, cluster, client.Options{HedgeDelay: time.Hour})
	var dialCount atomic.Int64
	ctx := httptrace.WithClientTrace(t.Context(), &httptrace.ClientTrace{ConnectStart: func(string, string) { dialCount.Add(1) }})
	for _, submission := range cluster.GenerateSubmissions(1, 20) {
		requireValue(c.SubmitVia(ctx, 2, submission))
	}
	// net/http drops a connection whose writer goroutine is descheduled for 50 ms.
	if requestCount := cluster.Servers[1].RequestCount.Load(); dialCount.Load() > 5 || requestCount != 20 {
		t.Errorf("%d connections and %d requests to operator 2, expected few and 20", dialCount.Load(), requestCount)
	}
	_, err := c.SubmitVia(ctx, 4, nil)
	expectError(t, err, protocol.ErrUnknownOperator, "entry 4")
}

func TestSubmitRetriesAfterHintUntilTimeout(t *testing.T) {
	t.Parallel()
	cluster := apitest.Start(t, 3)
	submission, noQuorum := cluster.GenerateSubmissions(1, 1)[0], wire.NewProblem(wire.CodeNoQuorum, "too few peers")
	cluster.SetFaults(apitest.Faults{Refusal: noQuorum})
	_, err := newClient(t, cluster, client.Options{RetryTimeout: time.Millisecond}).Submit(t.Context(), submission)
	expectError(t, err, context.DeadlineExceeded, "no_quorum at operators [1 2 3]")
	expectCode(t, err, wire.CodeNoQuorum)

	cluster.SetFaults(apitest.Faults{Refusal: noQuorum, Intercept: func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
		honest.ServeHTTP(writer, request)
		cluster.SetFaults(apitest.Faults{}, 3)
	}}, 3)
	start := time.Now()
	if requireValue(newClient(t, cluster, client.Options{}).Submit(t.Context(), submission)); time.Since(start) < time.Second {
		t.Errorf("retried after %v, expected the hint of 1s", time.Since(start))
	}
}

func TestQuorumOfRefusalsEndsSubmit(t *testing.T) {
	cluster := apitest.Start(t, 9)
	cluster.SetFaults(apitest.Faults{Refusal: wire.NewProblem(wire.CodeExpired, "false detail\x1b[2J")}, 1)
	cluster.SetFaults(apitest.Faults{Refusal: wire.NewProblem(wire.CodeOverloaded, "false detail")}, 2)
	cluster.SetFaults(apitest.Faults{Intercept: apitest.HoldRequest}, 3)
	c := newClient(t, cluster, client.Options{HedgeDelay: 10 * time.Millisecond})
	unsigned := requireValue(c.Encrypt(1, testnet.GeneratePayloads(1), nil))[0]
	_, err := c.Submit(t.Context(), unsigned)
	if expectCode(t, err, wire.CodeUnauthorized); errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("the client retried until its timeout: %v", err)
	}
	if _, err := c.GetOperator(1).Submit(t.Context(), unsigned); strings.Contains(err.Error(), "\x1b") {
		t.Errorf("error %q passes on a control character", err)
	}
	cluster.SetFaults(apitest.Faults{Intercept: apitest.DropConnection})
	_, err = c.Submit(t.Context(), unsigned)
	expectError(t, err, client.ErrUnreachable, "unreachable at operators [1 2 3 4 5 6 7 8 9]")
}

func TestSubmitAllKeepsOrderAndResendsOnlyRefusedSubmissions(t *testing.T) {
	t.Parallel()
	testResendsAfterFalseRefusal(t, wire.CodeUnauthorized, 520+3)
	// The first two operators then give different codes, so the third gets the two invalid submissions too.
	testResendsAfterFalseRefusal(t, wire.CodeInvalidSubmission, 520+3+2)
}

func testResendsAfterFalseRefusal(t *testing.T, falseCode wire.Code, expectedCount int64) {
	cluster := apitest.Start(t, 3)
	c, submissions := newClient(t, cluster, client.Options{HedgeDelay: time.Hour}), cluster.GenerateSubmissions(1, 520)
	submissions[7][protocol.SubmissionSize-40] ^= 1
	copy(submissions[8].Ciphertext()[32:], submissions[9].Ciphertext()[32:])
	var resultCount atomic.Int64
	cluster.SetFaults(apitest.Faults{Intercept: rewriteDocument("/v1/submissions/batch", func(response *wire.BatchResponse) {
		if resultCount.Add(int64(len(response.Results))); len(response.Results) > 100 {
			response.Results[0] = wire.SubmitResult{Problem: wire.NewProblem(falseCode, "false detail")}
		}
	})})
	for i, result := range c.SubmitAll(t.Context(), submissions) {
		expectedCode := map[int]wire.Code{7: wire.CodeUnauthorized, 8: wire.CodeInvalidSubmission}[i]
		if expectCode(t, result.Err, expectedCode); expectedCode == "" && result.Receipt.SubmissionID != submissions[i].ID(cluster.ID) {
			t.Fatalf("result %d is for another submission", i)
		}
	}
	if resultCount.Load() != expectedCount {
		t.Errorf("false code %s: sent %d submissions, expected %d", falseCode, resultCount.Load(), expectedCount)
	}
}

func TestSubmitBatchRefusesFalseResults(t *testing.T) {
	cluster := apitest.Start(t, 3)
	for expectedText, alter := range map[string]func(*wire.BatchResponse){
		"1 results, expected 2":  func(r *wire.BatchResponse) { r.Results = r.Results[:1] },
		"for another submission": func(r *wire.BatchResponse) { r.Results[1] = r.Results[0] },
		"result 0 is neither":    func(r *wire.BatchResponse) { r.Results[0] = wire.SubmitResult{} },
		"result 1 is neither":    func(r *wire.BatchResponse) { r.Results[1] = wire.SubmitResult{Problem: &wire.Problem{Code: "\n"}} },
	} {
		cluster.SetFaults(apitest.Faults{Intercept: rewriteDocument("/v1/submissions/batch", alter)})
		for _, result := range newClient(t, cluster, client.Options{}).SubmitAll(t.Context(), cluster.GenerateSubmissions(1, 2)) {
			expectError(t, result.Err, client.ErrInvalidResponse, expectedText)
		}
	}
}

func TestAuthorizeChecksProofAndLabelBeforeSigningAny(t *testing.T) {
	network := apitest.Start(t, 3)
	c := newClient(t, network, client.Options{})
	submissions := requireValue(c.Encrypt(5, testnet.GeneratePayloads(2), nil))
	expectError(t, c.Authorize(3, submissions, network.IssuerKey), client.ErrWrongLabel, "index 0")
	expectError(t, c.Authorize(7, submissions, network.IssuerKey), client.ErrWrongLabel, "index 0")
	spliced := *submissions[1]
	copy(spliced.Ciphertext()[32:], submissions[0].Ciphertext()[32:])
	expectError(t, c.Authorize(5, []*protocol.Submission{submissions[0], &spliced}, network.IssuerKey), protocol.ErrInvalidSubmission, "index 1")
	if submissions[0].IsSigned() {
		t.Error("a failed call signed a submission")
	}
	if err := errors.Join(c.Authorize(6, submissions, network.IssuerKey), errors.Join(c.Configuration().VerifySubmissions(submissions)...)); err != nil {
		t.Error(err)
	}
	_, err := c.Encrypt(0, nil, nil)
	expectError(t, err, client.ErrWrongLabel, "expected 1 to")
}
