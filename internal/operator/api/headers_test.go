package api_test

import (
	"bytes"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/fstest"

	"petrel.example/petrel/internal/operator/api"
	"petrel.example/petrel/internal/operator/api/apitest"
)

func TestOnlyAURLWithTheContentHashIsImmutable(t *testing.T) {
	cluster, url := startOperator(t)
	cluster.PublishRound()
	evidence, _ := cluster.AddInvalidBatchEvidence()
	for path, expected := range map[string]string{
		"/v1/rounds/1":                                       "no-store",
		"/v1/rounds/1/outputs":                               "no-cache",
		"/v1/rounds/1/inputs":                                "no-cache",
		"/v1/rounds/1/transcript/manifest.json":              "no-cache",
		"/v1/evidence/files/" + evidence.Files()[0].String(): "public, max-age=31536000, immutable",
	} {
		if actual := sendRequest(t, http.MethodGet, url+path, nil).Header.Get("Cache-Control"); actual != expected {
			t.Errorf("%s: Cache-Control %q, expected %q", path, actual, expected)
		}
	}

	manifestURL, adopted := url+"/v1/rounds/1/transcript/manifest.json", []byte("{}")
	tag := sendRequest(t, http.MethodGet, manifestURL, nil).Header.Get("ETag")
	if status := sendRequest(t, http.MethodGet, manifestURL, nil, "If-None-Match", tag).StatusCode; status != http.StatusNotModified {
		t.Errorf("status %d for an unchanged transcript, expected 304", status)
	}
	cluster.SetFaults(apitest.Faults{Transcript: fstest.MapFS{"manifest.json": {Data: adopted}}})
	for _, headers := range [][]string{{"If-None-Match", tag}, {"If-Range", tag, "Range", "bytes=1-"}} {
		if result := sendRequest(t, http.MethodGet, manifestURL, nil, headers...); !bytes.Equal(result.body, adopted) {
			t.Errorf("%s: status %d and body %q, expected the whole adopted file", headers[0], result.StatusCode, result.body)
		}
	}
}

func TestRangeAndMethodHandling(t *testing.T) {
	cluster, _ := startOperator(t)
	evidence, _ := cluster.AddInvalidBatchEvidence()
	server := api.New(cluster.Servers[0].Config)
	for _, path := range []string{"/v1/evidence/files/" + evidence.Files()[0].String(), "/explorer.js"} {
		for _, test := range []struct {
			method, name, value string
			expectedStatus      int
			expectedAllow       string
		}{
			{http.MethodGet, "Range", "lines=0-1", 200, ""},
			{http.MethodGet, "Range", "bytes=0-1,4-5", 200, ""},
			{http.MethodGet, "Range", "Bytes=0-1", 206, ""},
			{http.MethodGet, "Range", "bytes=999999999-", 416, ""},
			{http.MethodGet, "If-Match", `"other"`, 412, ""},
			{http.MethodDelete, "Accept", "*/*", 405, "GET, HEAD, OPTIONS"},
		} {
			request, result := httptest.NewRequest(test.method, path, nil), httptest.NewRecorder()
			request.Header.Set(test.name, test.value)
			server.ServeHTTP(result, request)
			isCacheable := result.Header().Get("Cache-Control") != "no-store"
			if result.Code != test.expectedStatus || isCacheable != (result.Code < 400) || result.Header().Get("Allow") != test.expectedAllow {
				t.Errorf("%s with %+v: status %d and headers %v", path, test, result.Code, result.Header())
			}
		}
	}
}

func TestHeaderLimitIsExactAlsoOnAReusedConnection(t *testing.T) {
	runInVirtualTime(t, api.Config{}, false, func(t *testing.T, server *pipeServer) {
		for size, expectedStatus := range map[int]int{8192: 200, 8193: 431, 12000: 431} {
			padding := strings.Repeat("A", size-len(formatRequest("/healthz", "Padding: ")))
			replies := server.sendText(formatRequest("/healthz") + formatRequest("/healthz", "Padding: "+padding))
			first, _ := http.ReadResponse(replies, nil)
			first.Body.Close()
			if second, err := http.ReadResponse(replies, nil); err != nil || second.StatusCode != expectedStatus {
				t.Errorf("%d bytes of headers: response %v and error %v, expected status %d", size, second, err, expectedStatus)
			}
		}
	})
}
