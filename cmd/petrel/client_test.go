package main

import (
	"cmp"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"petrel.example/petrel/client"
	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/operator/api/apitest"
	"petrel.example/petrel/internal/platform/keyfile"
	"petrel.example/petrel/internal/testing/testnet"
	"petrel.example/petrel/protocol"
)

// userSession runs the wallet and auditor commands in this process against one network.
type userSession struct {
	t                                     *testing.T
	networkPath, issuerKeyPath, statePath string
}

// startMockNetwork serves a network whose rounds the test publishes.
func startMockNetwork(t *testing.T, options ...func(*protocol.NetworkProposal)) (*apitest.Cluster, *userSession) {
	cluster, directory := apitest.Start(t, 3, options...), t.TempDir()
	s := &userSession{t: t, issuerKeyPath: filepath.Join(directory, "issuer.key"), statePath: filepath.Join(directory, "state")}
	s.networkPath = s.writeFile(string(cluster.Encode()))
	if err := keyfile.Create(s.issuerKeyPath, keyfile.Issuer, cluster.IssuerKey.Seed(), ""); err != nil {
		t.Fatal(err)
	}
	return cluster, s
}

func (s *userSession) writeFile(content string) string {
	path := filepath.Join(s.t.TempDir(), "file")
	if err := os.WriteFile(path, []byte(content), 0o644); err != nil {
		s.t.Fatal(err)
	}
	return path
}

// listArguments splits commandLine, replaces the words KEY and STATE with their flags, and adds --network.
func (s *userSession) listArguments(commandLine string, extraArguments ...string) []string {
	arguments, flags := strings.Fields(commandLine), map[string]string{"KEY": "--issuer-key=" + s.issuerKeyPath, "STATE": "--state=" + s.statePath}
	for i, word := range arguments {
		arguments[i] = cmp.Or(flags[word], word)
	}
	return append(append(arguments, extraArguments...), "--network", s.networkPath)
}

type commandResult struct {
	t              *testing.T
	commandLine    string
	code           int
	stdout, stderr string
}

func (s *userSession) runCommand(input, commandLine string, extraArguments ...string) commandResult {
	var stdout, stderr strings.Builder
	root := newRootCommand()
	root.SetIn(strings.NewReader(input))
	root.SetOut(&stdout)
	root.SetErr(&stderr)
	code := executeCommand(s.t.Context(), root, s.listArguments(commandLine, extraArguments...))
	return commandResult{s.t, commandLine, code, stdout.String(), stderr.String()}
}

// expectExit checks the exit code and that each text was printed, and returns standard output.
func (r commandResult) expectExit(expectedCode int, expectedTexts ...string) string {
	r.t.Helper()
	for _, text := range append(expectedTexts, "") {
		if r.code != expectedCode || !strings.Contains(r.stdout+r.stderr, text) {
			r.t.Fatalf("petrel %s: exit code %d, expected %d and the text %q\n%.600s\n%s", r.commandLine, r.code, expectedCode, text, r.stdout, r.stderr)
		}
	}
	return r.stdout
}

func generatePayloadLines(count int) (text string) {
	for _, payload := range testnet.GeneratePayloads(count) {
		text += hex.EncodeToString(payload[:]) + "\n"
	}
	return text
}

func decodeJSONLines[T any](t *testing.T, text string) (items []T) {
	t.Helper()
	for line := range strings.Lines(text) {
		items = append(items, *new(T))
		if err := json.Unmarshal([]byte(line), &items[len(items)-1]); err != nil {
			t.Fatal(err)
		}
	}
	return items
}

func TestUserCommandsRefuseBadInputBeforeSending(t *testing.T) {
	cluster, s := startMockNetwork(t)
	payload := generatePayloadLines(1)
	for _, test := range []struct{ input, commandLine, expectedText string }{
		{payload + "\nabcd\n", "submit KEY STATE", "line 3"},
		{"abcd", "encrypt", "256"},
		{"\r\n", "submit KEY STATE", "holds no payloads"},
		{payload, "submit STATE", "no issuer key"},
		{payload, "submit --encrypted STATE", fmt.Sprint("expected ", protocol.SubmissionSize)},
		{"", "submit --random 0 KEY STATE", "--random 0"},
		{"", "submit --random 1 --prefer 4 KEY STATE", "--prefer 4"},
		{"{\n", "receipt verify", "line 1"},
		{`{"code":"no_quorum"}`, "receipt verify", "not a receipt"},
		{"", "lookup 1-00", "argument 1: not a submission ID"},
		{"", "outputs --round 0", "expected a round number"},
		{"", "outputs --after 1", "ROUND:INDEX"},
		{"", "verify --from 2 --to 1", "before --from"},
		{"", "verify --round 1 --receipts=", "--receipts is empty"},
		{"", "verify --transcript absent", "no such file"},
	} {
		if stdout := s.runCommand(test.input, test.commandLine).expectExit(exitUsage, test.expectedText); stdout != "" {
			t.Errorf("petrel %s printed %q", test.commandLine, stdout)
		}
	}
	for _, server := range cluster.Servers {
		if count := server.RequestCount.Load(); count != 0 {
			t.Errorf("%d requests were sent", count)
		}
	}
}

func TestUserCommandsReportOutages(t *testing.T) {
	cluster, s := startMockNetwork(t)
	s.runCommand("", "status").expectExit(0, "3 of 3 operators are ready", "1 more may fail")
	s.runCommand("", "outputs --round 1").expectExit(exitFailure, "round 1 is not published")
	cluster.SetFaults(apitest.Faults{State: "\x1b[2J", Refusal: wire.NewProblem(wire.CodeNoQuorum, "too few peers")})
	s.runCommand("", "status").expectExit(exitFailure, `\x1b[2J`, "no quorum")
	s.runCommand("", "submit --random 1 --timeout 1ms KEY STATE").expectExit(exitUnreachable, "no_quorum", "again is safe")
	cluster.SetFaults(apitest.Faults{Intercept: apitest.DropConnection})
	for _, commandLine := range []string{"status", "submit --random 1 --again KEY STATE", "outputs --round 1", "verify --round 1", "lookup " + protocol.SubmissionID{Label: 1}.String()} {
		s.runCommand("", commandLine).expectExit(exitUnreachable, "unreachable")
	}
}

func TestEncryptAuthorizeSubmitAndCheckReceipts(t *testing.T) {
	cluster, s := startMockNetwork(t)
	payload := generatePayloadLines(1)
	unsigned := s.runCommand("\ufeff 0x"+strings.ToUpper(payload)+"\r\n"+payload, "encrypt").expectExit(0)
	s.runCommand(unsigned, "submit --encrypted --state", s.writeFile("")).expectExit(exitFailure, "unauthorized")
	s.runCommand(unsigned, "issuer authorize KEY --round 3").expectExit(exitFailure, "line 1: wrong label")
	signed := s.runCommand(unsigned, "issuer authorize KEY").expectExit(0)
	receipts := s.runCommand(signed, "submit --encrypted STATE").expectExit(0)
	s.runCommand(receipts, "receipt verify").expectExit(0, "2 valid, 0 invalid")
	s.runCommand(strings.Replace(receipts, `"index":1`, `"index":0`, 1), "receipt verify --json").expectExit(exitFailure, `"valid_count":1`, `"line":2`, "invalid Merkle path")

	id := decodeJSONLines[protocol.Receipt](t, receipts)[0].SubmissionID.String()
	s.runCommand("", "lookup", id).expectExit(0, id+" pending")
	header := cluster.PublishRound().Header
	cluster.PublishRound()
	s.runCommand(id, "lookup --json").expectExit(0, `"status":"published","round":1`)
	s.runCommand("", "lookup", id, protocol.SubmissionID{Label: 1}.String()).expectExit(0, id+" published in round 1\n", "0 expired\n")
	expected := fmt.Sprintf(`{"network_id":"%s","round":1,"index":1,"payload":"%s","header_hash":"%s"}`+"\n", cluster.ID, strings.TrimSpace(payload), header.HeaderHash)
	if outputs := s.runCommand("", "outputs --round 1 --after 1:0:"+header.HeaderHash.String()).expectExit(0); outputs != expected {
		t.Errorf("outputs %s, expected %s", outputs, expected)
	}
}

func TestKilledSubmitPublishesOnce(t *testing.T) {
	cluster, s := startMockNetwork(t)
	t.Setenv("XDG_STATE_HOME", t.TempDir())
	var isAccepted atomic.Bool
	cluster.SetFaults(apitest.Faults{Intercept: apitest.InterceptSubmissions(func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
		honest.ServeHTTP(httptest.NewRecorder(), request)
		isAccepted.Store(true)
		apitest.HoldRequest(writer, request, honest)
	})})
	resumed, late := generatePayloadLines(3), generatePayloadLines(2)
	for _, payloads := range []string{resumed, late} {
		isAccepted.Store(false)
		process := startProcess(t, s.listArguments("submit KEY", s.writeFile(payloads))...)
		process.WaitUntil("the submission", isAccepted.Load)
		process.Kill()
	}
	cluster.SetFaults(apitest.Faults{})
	receipts := s.runCommand(strings.ToUpper(resumed), "submit KEY").expectExit(0, "Resumed")
	if s.runCommand(resumed, "submit KEY").expectExit(0, "already submitted") != receipts {
		t.Error("the finished run printed other receipts")
	}
	if count := cluster.PublishRound().Header.InputCount + cluster.PublishRound().Header.InputCount; count != 5 {
		t.Errorf("%d outputs, expected 5", count)
	}
	s.runCommand(late, "submit KEY").expectExit(0, "2 of 2 submissions published in round 1")
}

func TestSubmitReportsExpiryAndKeepsForeignState(t *testing.T) {
	cluster, s := startMockNetwork(t)
	payloads := generatePayloadLines(1)
	cluster.SetFaults(apitest.Faults{Intercept: apitest.InterceptSubmissions(apitest.DropConnection)})
	s.runCommand(payloads, "submit KEY STATE").expectExit(exitUnreachable)
	cluster.SetFaults(apitest.Faults{})
	cluster.PublishRound()
	cluster.PublishRound()
	s.runCommand(generatePayloadLines(1), "submit KEY STATE").expectExit(exitUsage, "other payloads")
	s.runCommand(payloads, "submit KEY STATE").expectExit(exitFailure, "line 1", "verified expiry proof")
}

func TestOutputsResumeUnambiguouslyAfterSuccession(t *testing.T) {
	cluster, s := startMockNetwork(t, apitest.WithOpenRound(6))
	successor := cluster.StartSuccessor(t)
	successor.AddSubmissions(successor.GenerateSubmissions(1, 2))
	successor.PublishRound()
	s.runCommand("", "outputs --follow --after 1:0").expectExit(exitUsage, "ambiguous")
	s.runCommand("", "status").expectExit(0, "The successor is network "+successor.ID.String())
	outputs := decodeJSONLines[client.Output](t, s.runCommand("", "outputs --allow-missing-header-hash --trusted-issuer "+successor.Issuers[0].String()+" --after", successor.ID.String()+":1:0").expectExit(0))
	if len(outputs) != 1 || outputs[0].OutputID != (client.OutputID{NetworkID: successor.ID, Round: 1, Index: 1}) {
		t.Errorf("unexpected outputs %v", outputs)
	}
}

func TestFollowingCommandsEndCleanlyOnSIGTERM(t *testing.T) {
	cluster, s := startMockNetwork(t)
	cluster.AddSubmissions(cluster.GenerateSubmissions(1, 2))
	cluster.PublishRound()
	cluster.PublishRound()
	s.runCommand("", "outputs --round 2").expectExit(0, "Round 2 has no outputs")
	for commandLine, expected := range map[string]string{
		"outputs --follow --round 1":  `"index":1`,
		"verify --follow --from 1":    "Round 2 verified",
		"mirror --out " + t.TempDir(): "Mirrored round 2",
	} {
		process := startProcess(t, s.listArguments(commandLine)...)
		process.WaitForOutput(expected)
		syscall.Kill(process.GetPID(), syscall.SIGTERM)
		process.WaitForExit(0)
	}
}

func FuzzParseReceipt(f *testing.F) {
	network := testnet.New(3)
	valid := network.NewReceipts(network.NewBatch(1, network.GenerateSubmissions(1, 1)))[0]
	text, _ := json.Marshal(valid)
	for _, seed := range []string{string(text), "null", "[]", `{"submission_id":"1-"}`} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, line []byte) {
		var document receiptDocument
		json.Unmarshal(line, &document) // A partly decoded document must not verify either.
		for _, verdict := range document.verifyReceipts(network) {
			if verdict.err == nil && verdict.id != valid.SubmissionID {
				t.Fatalf("forged receipt for %s", verdict.id)
			}
		}
	})
}

func FuzzParseOutputID(f *testing.F) {
	for _, seed := range []string{"1:0", "0:0", "1:-1", "1:9223372036854775807", protocol.Hash{1}.String() + ":010:7", ":::"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		if id, err := parseOutputID(text); err == nil && (id.Round < 1 || id.Next().Index < 1) {
			t.Fatalf("accepted %q as %+v", text, id)
		}
	})
}
