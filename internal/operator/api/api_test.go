package api_test

import (
	"bytes"
	"encoding/base64"
	"encoding/hex"
	"errors"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/operator/api"
	"petrel.example/petrel/internal/operator/api/apitest"
	"petrel.example/petrel/internal/testing/testnet"
	"petrel.example/petrel/protocol"
)

func startOperator(t *testing.T) (cluster *apitest.Cluster, url string) {
	cluster = apitest.Start(t, 3)
	return cluster, cluster.Servers[0].URL
}

func TestSubmitReturnsReceiptOrProblem(t *testing.T) {
	cluster, url := startOperator(t)
	submit := func(body []byte) response { return sendRequest(t, http.MethodPost, url+"/v1/submissions", body) }
	submission := cluster.GenerateSubmissions(1, 1)[0]
	receipt := decodeBody[protocol.Receipt](t, submit(submission[:]), http.StatusOK)
	if err := receipt.Verify(cluster); err != nil || receipt.SubmissionID != submission.ID(cluster.ID) {
		t.Errorf("receipt for %s: %v", receipt.SubmissionID, err)
	}

	for _, body := range [][]byte{nil, submission[1:], append(submission[:], 0)} {
		if problem := expectProblem(t, submit(body), 400, wire.CodeInvalidSubmission); problem.SubmissionID != "" {
			t.Errorf("submission_id %q for %d bytes that do not parse", problem.SubmissionID, len(body))
		}
	}
	expectProblem(t, submit(make([]byte, wire.MaxSubmissionBodySize+1)), 413, wire.CodeTooLarge)

	for code, status := range map[wire.Code]int{wire.CodeInvalidSubmission: 400, wire.CodeUnauthorized: 403, wire.CodeExpired: 410,
		wire.CodeTooEarly: 425, wire.CodeOverloaded: 429, wire.CodeRoundFull: 429, wire.CodeNoQuorum: 503, wire.CodeRecovering: 503} {
		refusal, expectedRetryAfter := wire.NewProblem(code, "refused"), ""
		if status > 413 {
			refusal, expectedRetryAfter = refusal.WithRetryAfter(2001*time.Millisecond), "3"
		}
		cluster.SetFaults(apitest.Faults{Refusal: refusal})
		result := submit(submission[:])
		problem := expectProblem(t, result, status, code)
		if retryAfter := result.Header.Get("Retry-After"); retryAfter != expectedRetryAfter || problem.SubmissionID != receipt.SubmissionID.String() {
			t.Errorf("%s: Retry-After %q, expected %q; submission_id %q", code, retryAfter, expectedRetryAfter, problem.SubmissionID)
		}
	}
}

func TestBatchReturnsResultForEachLine(t *testing.T) {
	cluster, url := startOperator(t)
	submit := func(body string) response {
		return sendRequest(t, http.MethodPost, url+"/v1/submissions/batch", []byte(body))
	}
	valid, unsigned := cluster.GenerateSubmissions(1, 1)[0], cluster.Encryptor.Encrypt(1, testnet.GeneratePayloads(1))[0]
	encode := base64.StdEncoding.EncodeToString
	results := decodeBody[wire.BatchResponse](t, submit("AAAA\r\n\r\n "+encode(unsigned[:])+"\n"+encode(valid[:])), http.StatusOK).Results
	if len(results) != 3 || results[0].Problem.Code != wire.CodeInvalidSubmission || results[1].Problem.Code != wire.CodeUnauthorized ||
		results[1].Problem.SubmissionID != unsigned.ID(cluster.ID).String() || results[2].Receipt.SubmissionID != valid.ID(cluster.ID) {
		t.Errorf("unexpected results %+v", results)
	}
	expectProblem(t, submit("\n"), 400, wire.CodeInvalidSubmission)
	results = decodeBody[wire.BatchResponse](t, submit("AAAA\n!\n"+encode(valid[:])), http.StatusOK).Results
	if len(results) != 3 || results[1].Problem.Code != wire.CodeInvalidSubmission || !strings.Contains(results[1].Problem.Detail, "not base64") || results[2].Receipt == nil {
		t.Errorf("results %+v, expected a problem for line 2 and a receipt for line 3", results)
	}
	expectProblem(t, submit(strings.Repeat("AAAA\n", wire.MaxBatchCount+1)), 413, wire.CodeTooLarge)
}

func TestBatchResponseIsCompressedOnlyOnRequest(t *testing.T) {
	cluster, url := startOperator(t)
	var body []byte
	for _, submission := range cluster.GenerateSubmissions(1, 50) {
		body = append(base64.StdEncoding.AppendEncode(body, submission[:]), '\n')
	}
	for accepted, expected := range map[string]string{"identity": "", "gzip": "gzip"} {
		result := sendRequest(t, http.MethodPost, url+"/v1/submissions/batch", body, "Accept-Encoding", accepted)
		if encoding := result.Header.Get("Content-Encoding"); encoding != expected {
			t.Errorf("Accept-Encoding %q gets Content-Encoding %q, expected %q", accepted, encoding, expected)
		}
		if results := decodeBody[wire.BatchResponse](t, result, http.StatusOK).Results; len(results) != 50 || results[49].Receipt.Verify(cluster) != nil {
			t.Errorf("results %+v, expected 50 receipts", results)
		}
	}
}

func TestRoundsAndDownloads(t *testing.T) {
	cluster, url := startOperator(t)
	for _, path := range []string{"1", "latest", "1?wait=10ms", "1/outputs", "1/inputs", "1/transcript/manifest.json"} {
		expectProblem(t, sendRequest(t, http.MethodGet, url+"/v1/rounds/"+path, nil), 404, wire.CodeNotFound)
	}
	cluster.AddSubmissions(cluster.GenerateSubmissions(1, 2))
	transcript := cluster.PublishRound()
	cluster.PublishRound()

	round := getDocument[wire.Round](t, url+"/v1/rounds/1")
	if round.Header != transcript.Header.Header || !slices.Equal(round.Shufflers, []int{1, 2}) || !slices.Equal(round.Skipped, []int{3}) || !round.Cutoff.Equal(cluster.Cutoff(1)) {
		t.Errorf("unexpected round %+v", round)
	}
	if latest := getDocument[wire.Round](t, url+"/v1/rounds/latest"); latest.Round != 2 || len(latest.Skipped) != 0 {
		t.Errorf("unexpected latest round %+v", latest)
	}

	outputs := transcript.Files[protocol.OutputsFile]
	evidence, evidenceFile := cluster.AddInvalidBatchEvidence()
	for path, expected := range map[string][]byte{
		"/v1/rounds/1/outputs":                               []byte(hex.EncodeToString(outputs[:256]) + "\n" + hex.EncodeToString(outputs[256:]) + "\n"),
		"/v1/rounds/1/outputs?encoding=binary":               outputs,
		"/v1/rounds/2/outputs":                               nil,
		"/v1/rounds/1/inputs":                                transcript.Files[protocol.InputsFile],
		"/v1/rounds/1/transcript/header.json":                transcript.Header.Encode(),
		"/v1/evidence/files/" + evidence.Files()[0].String(): evidenceFile,
	} {
		result := sendRequest(t, http.MethodGet, url+path, nil)
		if result.StatusCode != http.StatusOK || !bytes.Equal(result.body, expected) {
			t.Errorf("%s: status %d and %d bytes, expected %d bytes", path, result.StatusCode, len(result.body), len(expected))
		}
		if part := sendRequest(t, http.MethodGet, url+path, nil, "Range", "bytes=3-"); expected != nil && (part.StatusCode != 206 || !bytes.Equal(part.body, expected[3:])) {
			t.Errorf("%s: the range has status %d and %d bytes", path, part.StatusCode, len(part.body))
		}
		if tag := result.Header.Get("ETag"); tag != "" && sendRequest(t, http.MethodGet, url+path, nil, "If-None-Match", tag).StatusCode != 304 {
			t.Errorf("%s: expected status 304 for its own entity tag", path)
		}
	}
	if list := getDocument[wire.EvidenceList](t, url+"/v1/evidence"); len(list.Evidence) != 1 || list.Evidence[0].Operator != 2 {
		t.Errorf("unexpected evidence %+v", list)
	}
}

func TestBadRequestsGetProblems(t *testing.T) {
	cluster, url := startOperator(t)
	cluster.PublishRound()
	for _, path := range []string{"/v1/rounds/x", "/v1/rounds/-1", "/v1/rounds/99999999999999999999", "/v1/rounds/1?wait=soon", "/v1/rounds/1?wait=-1s",
		"/v1/rounds/1/outputs?encoding=x", "/v1/submissions/1-00", "/v1/evidence/files/00"} {
		expectProblem(t, sendRequest(t, http.MethodGet, url+path, nil), 400, wire.CodeInvalidRequest)
	}
	for _, path := range []string{"/absent", "/v1/absent", "/v1/rounds/0", "/v1/successor", "/v1/rounds/1/transcript/absent.bin",
		"/v1/rounds/1/transcript/..%2F..%2Fshare.key", "/v1/evidence/files/" + protocol.Hash{}.String()} {
		result := sendRequest(t, http.MethodGet, url+path, nil)
		if expectProblem(t, result, 404, wire.CodeNotFound); result.Header.Get("Cache-Control") != "no-store" {
			t.Errorf("%s: a cache may keep the 404", path)
		}
	}
	expectProblem(t, sendRequest(t, http.MethodGet, url+"/v1/submissions", nil), 405, wire.CodeMethodNotAllowed)

	manifestURL := url + "/v1/rounds/1/transcript/manifest.json"
	cluster.SetFaults(apitest.Faults{TranscriptError: api.ErrPruned})
	expectProblem(t, sendRequest(t, http.MethodGet, manifestURL, nil), 410, wire.CodePruned)
	cluster.SetFaults(apitest.Faults{TranscriptError: errors.New("/private/path")})
	if problem := expectProblem(t, sendRequest(t, http.MethodGet, manifestURL, nil), 500, wire.CodeInternal); strings.Contains(problem.Detail, "private") {
		t.Errorf("detail %q discloses the backend's error", problem.Detail)
	}
}

func TestLookupProvesEachFinalState(t *testing.T) {
	cluster, url := startOperator(t)
	expectLookup := func(id protocol.SubmissionID, expectedStatus wire.SubmissionStatus, expectedRound uint64) {
		t.Helper()
		lookup := getDocument[wire.Lookup](t, url+"/v1/submissions/"+id.String())
		if lookup.Status != expectedStatus || lookup.Round != expectedRound {
			t.Fatalf("%s in round %d, expected %s in round %d", lookup.Status, lookup.Round, expectedStatus, expectedRound)
		}
		if expectedStatus == wire.StatusPublished || expectedStatus == wire.StatusExpired {
			if round, err := lookup.Proof.Verify(cluster.Network.Network, cluster, id); err != nil || round != expectedRound {
				t.Fatalf("the proof shows round %d, expected %d: %v", round, expectedRound, err)
			}
		}
	}
	early, neverSent := cluster.AddSubmissions(cluster.GenerateSubmissions(1, 3))[0].SubmissionID, protocol.SubmissionID{Label: 1, Hash: protocol.Hash{0x80}}
	expectLookup(early, wire.StatusPending, 0)
	cluster.PublishRound()
	expectLookup(early, wire.StatusPublished, 1)
	expectLookup(neverSent, wire.StatusUnknown, 0)
	late := cluster.AddSubmissions(cluster.GenerateSubmissions(1, 1))[0].SubmissionID
	expectLookup(late, wire.StatusPending, 0)
	cluster.PublishRound(protocol.Amendment{FinalRound: 30})
	expectLookup(late, wire.StatusPublished, 2)
	expectLookup(neverSent, wire.StatusExpired, 0)
	expectLookup(protocol.SubmissionID{Label: 30}, wire.StatusUnknown, 0)
	expectLookup(protocol.SubmissionID{Label: 31}, wire.StatusExpired, 0)
	// These rounds evict the first ones from the index cache.
	for label := uint64(2); label < 25; label++ {
		cluster.PublishRound()
		expectLookup(protocol.SubmissionID{Label: label}, wire.StatusExpired, 0)
	}
	expectLookup(early, wire.StatusPublished, 1)
}

func TestNetworkAmendmentsAndSuccessor(t *testing.T) {
	cluster, url := startOperator(t)
	if document := getDocument[wire.Amendments](t, url+"/v1/amendments"); document.Header != nil || len(document.Amendments) != 0 {
		t.Errorf("unexpected amendments at genesis: %+v", document)
	}
	successor := cluster.StartSuccessor(t)
	document := getDocument[wire.Amendments](t, url+"/v1/amendments")
	configuration, err := protocol.VerifyConfiguration(cluster.Network.Network, document.Amendments, document.Header.Header)
	if err != nil || configuration.LatestSettings().Successor != successor.ID {
		t.Errorf("the amendments do not prove the successor: %v", err)
	}
	for path, expected := range map[string][]byte{"/v1/network": cluster.Encode(), "/v1/successor": successor.Encode()} {
		if body := sendRequest(t, http.MethodGet, url+path, nil).body; !bytes.Equal(bytes.TrimSpace(body), bytes.TrimSpace(expected)) {
			t.Errorf("%s differs from the network file", path)
		}
	}
}

func TestRecoveringOperatorGivesNoStaleAnswer(t *testing.T) {
	cluster, url := startOperator(t)
	cluster.PublishRound()
	if result := sendRequest(t, http.MethodGet, url+"/readyz", nil); result.StatusCode != http.StatusOK {
		t.Errorf("/readyz has status %d", result.StatusCode)
	}
	cluster.SetFaults(apitest.Faults{State: wire.StateRecovering, IsMixing: true})
	for _, path := range []string{"/readyz", "/v1/rounds/latest", "/v1/rounds/2", "/v1/amendments", "/v1/submissions/" + protocol.SubmissionID{Label: 1}.String()} {
		expectProblem(t, sendRequest(t, http.MethodGet, url+path, nil), 503, wire.CodeRecovering)
	}
	for _, path := range []string{"/healthz", "/v1/rounds/1"} {
		if result := sendRequest(t, http.MethodGet, url+path, nil); result.StatusCode != http.StatusOK {
			t.Errorf("%s has status %d", path, result.StatusCode)
		}
	}
	if status := getDocument[wire.Status](t, url+"/v1/status"); status.NetworkID != cluster.ID || status.OpenRound != 1 || !status.NextCutoff.Equal(cluster.Cutoff(1)) {
		t.Errorf("unexpected status %+v", status)
	}
	cluster.SetFaults(apitest.Faults{State: wire.StateNoQuorum})
	expectProblem(t, sendRequest(t, http.MethodGet, url+"/readyz", nil), 503, wire.CodeNoQuorum)
}

func TestCrossOriginRequestsAreAllowed(t *testing.T) {
	_, url := startOperator(t)
	preflight := sendRequest(t, http.MethodOptions, url+"/v1/submissions", nil, "Access-Control-Request-Method", "POST")
	if preflight.StatusCode != http.StatusNoContent || !strings.Contains(preflight.Header.Get("Access-Control-Allow-Headers"), "Content-Type") {
		t.Errorf("preflight has status %d and headers %v", preflight.StatusCode, preflight.Header)
	}
	for _, result := range []response{preflight, sendRequest(t, http.MethodPost, url+"/v1/submissions", nil)} {
		if result.Header.Get("Access-Control-Allow-Origin") != "*" || !strings.Contains(result.Header.Get("Access-Control-Expose-Headers"), "Retry-After") {
			t.Errorf("status %d has headers %v", result.StatusCode, result.Header)
		}
	}
}

func TestExplorerFilesHaveStrictPolicyAndRevalidate(t *testing.T) {
	_, url := startOperator(t)
	for path, expectedType := range map[string]string{"/": "text/html", "/explorer.js": "javascript", "/explorer.css": "text/css",
		"/icon.svg": "image/svg+xml", "/licenses.txt": "text/plain"} {
		header := sendRequest(t, http.MethodGet, url+path, nil).Header
		if policy := header.Get("Content-Security-Policy"); !strings.Contains(header.Get("Content-Type"), expectedType) ||
			!strings.HasPrefix(policy, "default-src 'none';") || strings.Contains(policy, "unsafe") || strings.ContainsAny(policy, "*:") {
			t.Errorf("%s has headers %v", path, header)
		}
		if status := sendRequest(t, http.MethodGet, url+path, nil, "If-None-Match", header.Get("ETag")).StatusCode; status != http.StatusNotModified {
			t.Errorf("%s: status %d for its own entity tag, expected 304", path, status)
		}
	}
}
