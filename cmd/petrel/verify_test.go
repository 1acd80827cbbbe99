package main

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"petrel.example/petrel/client"
	"petrel.example/petrel/internal/crypto/cryptotest"
	"petrel.example/petrel/internal/operator/api/apitest"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/internal/testing/testnet"
	"petrel.example/petrel/internal/tool/audit"
	"petrel.example/petrel/protocol"
)

// serveDirectory returns the URL of a file server whose requests pass through intercept.
func serveDirectory(t *testing.T, directory string, intercept apitest.Interceptor) string {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		intercept(writer, request, http.FileServer(http.Dir(directory)))
	}))
	t.Cleanup(server.Close)
	return server.URL
}

func replaceWithZeros(body []byte) []byte { return make([]byte, len(body)) }

func TestVerdictOnADirectoryIgnoresLaterWrites(t *testing.T) {
	t.Parallel()
	cluster, _ := startMockNetwork(t)
	directory, lostIDs := t.TempDir(), []protocol.SubmissionID{{Label: 1}}
	os.CopyFS(directory, cluster.PublishRound().Publish())
	auditor := audit.Auditor{Client: client.New(cluster.Network.Network, client.Options{}), Receipts: audit.NewReceiptSet(lostIDs), HandleRound: func(audit.RoundResult) error {
		return os.WriteFile(directory+"/"+protocol.InputsFile, roundrecord.EncodeIDs(lostIDs), 0o644)
	}}
	if err := auditor.VerifyTranscript(t.Context(), directory); err != nil {
		t.Fatal(err)
	}
	if err := auditor.Receipts.CheckRemainder(); !errors.Is(err, audit.ErrReceiptUndecided) {
		t.Errorf("error %v, expected that an empty round honours no receipt", err)
	}
}

func TestChangedFileAtTheOperatorsGetsAVerdictAndHonoursNoReceipt(t *testing.T) {
	t.Parallel()
	cluster, s := startMockNetwork(t)
	cluster.PublishRound()
	receipts := s.writeFile(formatJSONLine(cluster.AddSubmissions(cluster.GenerateSubmissions(1, 1))[0]))
	cluster.PublishRound()
	s.runCommand("", "verify --round 1 --receipts", receipts).expectExit(0, "Round 2 verified", "honoured: 1 of 1")
	for name, class := range map[string]string{"proof-1.bin": `"file_content","round":2,"stage":"shuffle"`, "header.json": `"file_content"`, "manifest.json": `"manifest"`} {
		cluster.SetFaults(apitest.Faults{Intercept: apitest.RewriteBody("/v1/rounds/2/transcript/"+name, replaceWithZeros)})
		for _, selection := range []string{"--round 1 --receipts " + receipts, "--round 2", "--round 2 --operator 2", "--follow"} {
			s.runCommand("", "verify --json "+selection).expectExit(exitFailure, `"class":`+class)
		}
	}
}

func TestReceiptThatShowsAnotherIDIsInvalid(t *testing.T) {
	t.Parallel()
	cluster, s := startMockNetwork(t)
	receipt := formatJSONLine(cluster.AddSubmissions(cluster.GenerateSubmissions(1, 1))[0])
	cluster.PublishRound()
	falseID := fmt.Sprintf(`{"submission_id":"%s",`, protocol.SubmissionID{Label: 1})
	forgeries := []string{falseID + `"receipt":` + receipt + "}"}
	for _, name := range []string{"submission_id", "Submission_ID", "ſubmission_id", `\u0073ubmission_id`} {
		forgeries = append(forgeries, falseID+strings.Replace(receipt[1:], "submission_id", name, 1))
	}
	for _, commandLine := range []string{"receipt verify", "verify --round 1 --receipts"} {
		for _, forged := range forgeries {
			s.runCommand("", commandLine, s.writeFile(forged)).expectExit(exitFailure, "line 1: invalid receipt")
		}
		s.runCommand("", commandLine, s.writeFile(`{"orderId":1e999,`+receipt[1:])).expectExit(0)
	}
}

func TestMirrorIsJudgedAtTheTimeOfItsLatestHeader(t *testing.T) {
	t.Parallel()
	cluster, s := startMockNetwork(t)
	directory := t.TempDir()
	cluster.PublishRound()
	s.runCommand("", "mirror --to 1 --out", directory).expectExit(0)
	// The mirror becomes stale during the verification: its deadline moves to the instant of HandleRound.
	network := *cluster.Network.Network
	auditor := audit.Auditor{Client: client.New(&network, client.Options{}), Mirror: directory, HandleRound: func(audit.RoundResult) error {
		network.GenesisTime = time.Now().Add(-3*network.RoundDuration - 5*time.Minute)
		return nil
	}}
	if err := auditor.VerifyMirror(t.Context(), 1); err != nil {
		t.Error(err)
	}
	auditor.HandleRound = func(audit.RoundResult) error { return nil }
	if err := auditor.VerifyMirror(t.Context(), 1); !errors.Is(err, audit.ErrStaleMirror) {
		t.Errorf("error %v after the deadline, expected %v", err, audit.ErrStaleMirror)
	}

	other := cluster.NewTranscript(testnet.RoundPlan{Batches: []testnet.Batch{cluster.NewBatch(1, cluster.GenerateSubmissions(1, 1))}})
	for class, text := range map[string][]byte{"fork": other.Header.Encode(), "header": nil} {
		os.WriteFile(directory+"/latest.json", text, 0o644)
		s.runCommand("", "verify --json --from 1 --mirror", directory).expectExit(exitFailure, `"class":"`+class)
	}
}

func TestErrorsOmitThePasswordOfAMirror(t *testing.T) {
	t.Parallel()
	_, s := startMockNetwork(t)
	url := serveDirectory(t, t.TempDir(), apitest.RewriteBody("", nil))
	for _, password := range []string{"hunter2", "%zzhunter2", "a/hunter2"} {
		for _, commandLine := range []string{"verify --json --round 1 --mirror", "verify --json --from 1 --mirror", "verify --json --transcript"} {
			result := s.runCommand("", commandLine, strings.Replace(url, "://", "://auditor:"+password+"@", 1))
			if output := result.stdout + result.stderr; result.code == 0 || strings.Contains(output, "hunter2") || strings.Contains(output, "private key") {
				t.Errorf("%s: exit code %d: %s", commandLine, result.code, output)
			}
		}
	}
}

func TestOneStaleOperatorMakesNoAuditSucceed(t *testing.T) {
	t.Parallel()
	cluster, s := startMockNetwork(t, apitest.WithOpenRound(3))
	cluster.PublishRound()
	cluster.SetFaults(apitest.Faults{Intercept: apitest.DropConnection}, 1, 2)
	s.runCommand("", "verify --from 1").expectExit(exitUnreachable, "Round 1 verified", "round 2 may be published")
	s.runCommand("", "verify --from 2").expectExit(exitUnreachable, "round 2 may be published")
	s.runCommand("", "verify --from 1 --to 1").expectExit(0)
	expectEvents(t, s.runCommand("", monitorOnce+"--overdue-after 1h").expectExit(exitUnreachable, "round 2 may be published"), "verified 1")
	cluster.PublishRound()
	s.runCommand("", "verify --from 1").expectExit(0, "Round 2 verified")
	expectEvents(t, s.runCommand("", monitorOnce).expectExit(0), "verified 2")
}

func TestVerifyFollowWaitsOutAnOutageAtItsStart(t *testing.T) {
	t.Parallel()
	cluster, s := startMockNetwork(t)
	cluster.PublishRound(protocol.Amendment{FinalRound: 4})
	publishEmptyRounds(cluster, 4)
	for _, commandLine := range []string{"verify --follow", "verify --follow --from 5"} {
		var requestCount atomic.Int64
		cluster.SetFaults(apitest.Faults{Intercept: func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
			if requestCount.Add(1) <= 3 {
				apitest.DropConnection(writer, request, honest)
			}
			honest.ServeHTTP(writer, request)
		}})
		s.runCommand("", commandLine).expectExit(0, "Round 5 verified")
	}
}

func TestFollowerRetriesTheMirrorForAPrunedRound(t *testing.T) {
	t.Parallel()
	cluster, s := startMockNetwork(t)
	cluster.AddSubmissions(cluster.GenerateSubmissions(1, 1))
	cluster.PublishRound(protocol.Amendment{FinalRound: 4})
	publishEmptyRounds(cluster, 4)
	directory := t.TempDir()
	s.runCommand("", "mirror --out", directory).expectExit(0)
	pruneRoundsBefore(cluster, 2)
	var hasFailed atomic.Bool
	url := serveDirectory(t, directory, func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
		if request.URL.Path == "/rounds/1/manifest.json" && !hasFailed.Swap(true) {
			writer.WriteHeader(http.StatusServiceUnavailable)
		} else {
			honest.ServeHTTP(writer, request)
		}
	})
	s.runCommand("", "outputs --round 1 --follow --mirror", url).expectExit(0, `"round":1`)
	s.runCommand("", "outputs --round 1 --follow --mirror", t.TempDir()).expectExit(exitFailure, "pruned")
}

func TestFollowerRetriesTheNetworkFileAboveItsPartOfTheMirror(t *testing.T) {
	t.Parallel()
	cluster, oldFile := startMockNetwork(t)
	successor, directory := cluster.StartSuccessor(t), t.TempDir()
	successor.AddSubmissions(successor.GenerateSubmissions(1, 1))
	successor.PublishRound(protocol.Amendment{FinalRound: 4})
	publishEmptyRounds(successor, 4)
	oldFile.runCommand("", "mirror --out", directory).expectExit(0)
	pruneRoundsBefore(successor, 2)
	var hasOperatorRefused atomic.Bool
	url := serveDirectory(t, directory, func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
		if request.URL.Path == "/network.json" && !hasOperatorRefused.Load() {
			writer.WriteHeader(http.StatusServiceUnavailable)
		} else {
			honest.ServeHTTP(writer, request)
		}
	})
	network := cryptotest.Must(protocol.ParseNetwork(successor.Encode()))
	source := client.New(network, client.Options{Mirror: url, OnRetry: func(err error) {
		if strings.Contains(err.Error(), "pruned") {
			hasOperatorRefused.Store(true)
		}
	}})
	defer source.Close()
	outputCount := 0
	err := source.FollowOutputs(t.Context(), client.OutputID{NetworkID: network.ID}, func(outputs []client.Output) error { outputCount += len(outputs); return nil })
	if err != nil || outputCount != 1 {
		t.Errorf("%d outputs and error %v, expected 1 output", outputCount, err)
	}
}

func TestOneAnswerBreaksNeitherStatusNorTrace(t *testing.T) {
	t.Parallel()
	cluster, s := startMockNetwork(t)
	cluster.PublishRound()
	cluster.SetFaults(apitest.Faults{Intercept: apitest.RewriteBody("/v1/status", func(body []byte) []byte {
		return regexp.MustCompile(`"next_cutoff":"[^"]*"`).ReplaceAll(body, []byte(`"next_cutoff":"2030-01-01T00:00:00+24:00"`))
	})}, 1)
	s.runCommand("", "status --json").expectExit(0, "invalid response")
	cluster.SetFaults(apitest.Faults{Intercept: func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
		if strings.HasSuffix(request.URL.Path, "/trace") {
			fmt.Fprintf(writer, `{"spans":[%s{}]}`, bytes.Repeat([]byte(`{"name":"overlapping span"},`), 9000))
		} else {
			honest.ServeHTTP(writer, request)
		}
	}}, 1)
	s.runCommand("", "trace --round 1").expectExit(0, "No details from operator 1: invalid response")
}
