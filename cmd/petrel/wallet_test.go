package main

import (
	"encoding/base64"
	"encoding/json"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/crypto/cryptotest"
	"petrel.example/petrel/internal/operator/api"
	"petrel.example/petrel/internal/operator/api/apitest"
	"petrel.example/petrel/internal/platform/keyfile"
	"petrel.example/petrel/internal/testing/testnet"
	"petrel.example/petrel/protocol"
	"petrel.example/petrel/verify"
)

func TestRerunOfAFailedSubmitAgainPublishesOnce(t *testing.T) {
	cluster, s := startMockNetwork(t)
	const commandLine = "submit --again --timeout 1ms KEY STATE"
	payloads := generatePayloadLines(4)
	loseLastReceipt := apitest.Faults{Intercept: apitest.RewriteBody("/v1/submissions/batch", func(body []byte) []byte {
		var response wire.BatchResponse
		if json.Unmarshal(body, &response); len(response.Results) > 0 {
			response.Results[len(response.Results)-1] = wire.SubmitResult{Problem: wire.NewProblem(wire.CodeOverloaded, "busy")}
		}
		return []byte(formatJSONLine(response))
	})}
	cluster.SetFaults(loseLastReceipt)
	s.runCommand(payloads, commandLine).expectExit(exitUnreachable, "1 of 4 submissions have no receipt", "same command again is safe")
	cluster.SetFaults(apitest.Faults{})
	s.runCommand(payloads, commandLine).expectExit(0, "Resumed")
	// That run is finished, so this is a second one.
	cluster.SetFaults(loseLastReceipt)
	s.runCommand(payloads, commandLine).expectExit(exitUnreachable, "same command again is safe")
	cluster.SetFaults(apitest.Faults{})
	if count := cluster.PublishRound().Header.InputCount + cluster.PublishRound().Header.InputCount; count != 8 {
		t.Errorf("%d outputs, expected 8 from two runs", count)
	}
	s.runCommand(payloads, commandLine).expectExit(0, "Resumed", "published in round 1")
	// The third run encrypts anew, for the label that this network has already closed.
	s.runCommand(payloads, commandLine).expectExit(exitFailure, "only after your payout loop has reported it as expired")
}

func TestSubmitAgainThatFailsWhileItWaitsPublishesOnce(t *testing.T) {
	cluster, s := startMockNetwork(t)
	payloads := generatePayloadLines(2)
	cluster.SetFaults(apitest.Faults{Intercept: apitest.RewriteBody("/v1/submissions/1-*", func([]byte) []byte { return nil })})
	s.runCommand(payloads, "submit --again --wait --timeout 1ms KEY STATE").expectExit(exitFailure, "Waiting for round 1")
	s.runCommand(payloads, "submit --again KEY STATE").expectExit(0)
	if count := cluster.PublishRound().Header.InputCount; count != 2 {
		t.Errorf("%d outputs, expected 2", count)
	}
}

func TestSubmitExplainsAwaitingSubmissions(t *testing.T) {
	cluster, s := startMockNetwork(t)
	submissions := cluster.GenerateSubmissions(1, 1)
	cluster.AddSubmissions(submissions)
	cluster.SetFaults(apitest.Faults{Refusal: wire.NewAwaitingSubmissionsProblem(1, 7, 100)})
	input := base64.StdEncoding.EncodeToString(submissions[0][:])
	s.runCommand(input, "submit --encrypted --timeout 1ms STATE").expectExit(exitUnreachable, "awaiting_submissions: the round has 7 of the 100", "can still be published")
	cluster.PublishRound()
	s.runCommand(input, "submit --encrypted --timeout 1ms --wait STATE").expectExit(0, "1 of 1 submissions published in round 1")
}

func TestSubmitReportsTheCountsAtOnceAndAfterIntakeCloses(t *testing.T) {
	cluster, s := startMockNetwork(t)
	cluster.SetFaults(apitest.Faults{Refusal: wire.NewAwaitingSubmissionsProblem(1, 7, 100),
		Intercept: apitest.InterceptSubmissions(func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
			honest.ServeHTTP(writer, request)
			cluster.SetFaults(apitest.Faults{Refusal: wire.NewProblem(wire.CodeExpired, "intake has closed")})
		})})
	s.runCommand(base64.StdEncoding.EncodeToString(cluster.GenerateSubmissions(1, 1)[0][:]), "submit --encrypted STATE").expectExit(exitFailure,
		"Waiting for other users: the round has 7 of the 100", "intake has closed", "before that, awaiting_submissions: the round has 7 of the 100")
}

func TestSigningCommandsRefuseAKeyThatIsNoIssuer(t *testing.T) {
	cluster, s := startMockNetwork(t, apitest.WithOpenRound(4))
	publicKey, key := testnet.GenerateSigningKey()
	s.issuerKeyPath += ".added"
	keyfile.Create(s.issuerKeyPath, keyfile.Issuer, key.Seed(), "")
	payload := generatePayloadLines(1)
	inputsByCommand := map[string]string{"encrypt KEY": payload, "issuer authorize KEY": s.runCommand(payload, "encrypt").expectExit(0)}
	for commandLine, input := range inputsByCommand {
		if output := s.runCommand(input, commandLine).expectExit(exitFailure, publicKey.String()+" is not an issuer"); output != "" {
			t.Errorf("petrel %s printed %q", commandLine, output)
		}
	}
	transcript := cluster.PublishRound(protocol.Amendment{AddIssuers: []protocol.PublicKey{publicKey}})
	amendments := formatJSONLine(wire.Amendments{Amendments: transcript.Configuration.Amendments(1), Header: &transcript.Header})
	for commandLine, input := range inputsByCommand {
		cluster.SetFaults(apitest.Faults{})
		s.runCommand(input, commandLine).expectExit(0)
		cluster.SetFaults(apitest.Faults{Intercept: apitest.DropConnection})
		s.runCommand(input, commandLine).expectExit(exitFailure, "no operator could be asked")
		s.runCommand(input, commandLine+" --amendments", s.writeFile(amendments)).expectExit(0)
		s.runCommand(input, commandLine+" --amendments", s.writeFile(strings.Replace(amendments, publicKey.String(), cluster.Issuers[0].String(), 1))).expectExit(exitUsage, "do not match")
	}
}

func TestLookupReportsAContradictedExpiryAsAFork(t *testing.T) {
	cluster, s := startMockNetwork(t)
	id := cluster.AddSubmissions(cluster.GenerateSubmissions(1, 1))[0].SubmissionID
	header, fork := cluster.PublishRound().Header, cluster.Fork(1, 2)
	fork.PublishRound()
	fork.PublishRound()
	if output := s.runCommand(id.String(), "lookup --prefer 1,2").expectExit(exitFailure, "fork", string(header.Encode())); output != "" {
		t.Errorf("lookup printed %q", output)
	}
}

func TestOutputsNeedATranscriptByDefault(t *testing.T) {
	cluster, s := startMockNetwork(t)
	cluster.AddSubmissions(cluster.GenerateSubmissions(1, 2))
	cluster.PublishRound()
	expected, mirror := s.runCommand("", "outputs --round 1").expectExit(0, `"index":1`), t.TempDir()
	s.runCommand("", "mirror --to 1 --out", mirror).expectExit(0)
	cluster.SetFaults(apitest.Faults{TranscriptError: api.ErrPruned})
	for _, commandLine := range []string{"outputs --round 1", "outputs --round 1 --follow"} {
		if output := s.runCommand("", commandLine).expectExit(exitFailure, "no valid transcript", "--signatures-only"); output != "" {
			t.Errorf("petrel %s printed %q", commandLine, output)
		}
	}
	s.runCommand("", "outputs --round 1 --signatures-only").expectExit(0, expected)
	s.runCommand("", "outputs --round 1 --mirror", mirror).expectExit(0, expected)
}

func TestVerifyReportsFailuresAsJSONAndNamesAStaleMirror(t *testing.T) {
	cluster, s := startMockNetwork(t, apitest.WithOpenRound(5))
	expectFailure := func(code int, class verify.Class, input, commandLine string) failureLine {
		t.Helper()
		lines := decodeJSONLines[failureLine](t, s.runCommand(input, "verify --json "+commandLine).expectExit(code, `"valid":false`))
		if last := lines[len(lines)-1]; last.Class != class || last.Message == "" || lines[0].IsValid != (len(lines) > 1) {
			t.Errorf("verify %s: lines %+v, expected class %s", commandLine, lines, class)
		}
		return lines[len(lines)-1]
	}
	cluster.AddSubmissions(cluster.GenerateSubmissions(1, 1))
	for range 3 {
		cluster.PublishRound()
	}
	mirror := t.TempDir()
	s.runCommand("", "mirror --to 1 --out", mirror).expectExit(0)
	s.runCommand("", "verify --from 1 --mirror", mirror).expectExit(exitFailure, "Round 1 verified", "stale: it ends at round 1 of 4 closed rounds")
	s.runCommand("", "verify --from 1 --to 1 --mirror", mirror).expectExit(0)
	expectFailure(exitFailure, "stale_mirror", "", "--from 1 --mirror "+mirror)
	s.runCommand("", "mirror --to 3 --out", mirror).expectExit(0)
	s.runCommand("", "verify --from 1 --mirror", mirror).expectExit(0, "Round 3 verified")

	os.Remove(filepath.Join(wire.FormatRoundLocation(mirror, 1), protocol.OutputsFile))
	if line := expectFailure(exitFailure, verify.ClassFileContent, "", "--round 1 --mirror "+mirror); line.Round != 1 {
		t.Errorf("failure in round %d, expected 1", line.Round)
	}
	unpublished := formatJSONLine(cluster.NewReceipts(cluster.NewBatch(1, cluster.GenerateSubmissions(1, 1)))[0])
	expectFailure(exitFailure, "receipt_broken", unpublished, "--round 1 --receipts -")
	expectFailure(exitFailure, "unavailable", "", "--round 4")
	expectFailure(exitUsage, "usage", "", "--transcript absent")
	cluster.Fork(1).PublishRound()
	cluster.SetFaults(apitest.Faults{Intercept: apitest.DropConnection}, 3)
	if line := expectFailure(exitFailure, verify.ClassFork, "", "--round 1"); len(line.Headers) != 2 {
		t.Errorf("%d headers, expected 2", len(line.Headers))
	}
}

func TestReceiptsAreReadInEveryJSONLayout(t *testing.T) {
	cluster, s := startMockNetwork(t)
	receipts := cluster.AddSubmissions(cluster.GenerateSubmissions(1, 2))
	indent := func(value any) string { return string(cryptotest.Must(json.MarshalIndent(value, "", "  "))) + "\r\n" }
	results := []wire.SubmitResult{{Receipt: &receipts[0]}, {Receipt: &receipts[1]}}
	first, second := formatJSONLine(receipts[0]), formatJSONLine(receipts[1])
	for _, input := range []string{
		indent(receipts[0]) + indent(receipts[1]), formatJSONLine(receipts), "\ufeff" + indent(receipts), strings.TrimSpace(first) + second,
		indent(results), formatJSONLine(wire.BatchResponse{Results: results}),
	} {
		s.runCommand(input, "receipt verify").expectExit(0, "2 valid, 0 invalid")
	}
	results[1] = wire.SubmitResult{Problem: wire.NewProblem(wire.CodeExpired, "closed")}
	s.runCommand(indent(wire.BatchResponse{Results: results}), "receipt verify").expectExit(exitFailure, "a refusal instead of a receipt: expired", "1 valid, 1 invalid")
	for input, expectedText := range map[string]string{
		first + strings.Replace(second, `"version"`, "‘version’", 1): "line 2: invalid character '‘' (U+2018)",
		first + second[:100] + "\n" + first:                          "line 2",
		"[" + first + ",":                                            "truncated",
		"[]":                                                         "holds no receipts",
	} {
		s.runCommand(input, "receipt verify").expectExit(exitUsage, expectedText)
	}
}
