package api_test

import (
	"context"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"petrel.example/petrel/internal/operator/api"
	"petrel.example/petrel/internal/operator/api/apitest"
)

// FuzzRequest covers the parsers of path parameters, queries and request headers. It calls
// the handler directly, so no request reaches a socket.
func FuzzRequest(f *testing.F) {
	cluster := apitest.Start(f, 3)
	receipts := cluster.AddSubmissions(cluster.GenerateSubmissions(1, 3))
	cluster.PublishRound()
	evidence, _ := cluster.AddInvalidBatchEvidence()
	for _, target := range []string{"rounds/latest", "rounds/2?wait=1ms", "rounds/1/outputs", "rounds/1/transcript/manifest.json",
		"submissions/" + receipts[0].SubmissionID.String(), "evidence/files/" + evidence.Files()[0].String()} {
		f.Add(target, "bytes=1-600,-3", "192.0.2.1, 2001:db8::1")
	}
	f.Fuzz(func(t *testing.T, target, byteRange, forwardedFor string) {
		ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond) // Ends a long poll.
		defer cancel()
		request, err := http.NewRequestWithContext(ctx, http.MethodGet, "/v1/"+target, http.NoBody)
		if err != nil {
			return
		}
		request.RemoteAddr, request.Header = "127.0.0.1:1", http.Header{"Range": {byteRange}, "X-Forwarded-For": {forwardedFor}}
		recorder := httptest.NewRecorder()
		api.New(cluster.Servers[0].Config).ServeHTTP(recorder, request)
		isProblem := strings.HasPrefix(recorder.Header().Get("Content-Type"), "application/problem+json")
		if recorder.Code == http.StatusInternalServerError || isProblem && !json.Valid(recorder.Body.Bytes()) {
			t.Errorf("status %d with body %q", recorder.Code, recorder.Body)
		}
	})
}
