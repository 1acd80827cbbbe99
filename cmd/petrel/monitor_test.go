package main

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/operator/api/apitest"
	"petrel.example/petrel/internal/testing/testnet"
	"petrel.example/petrel/internal/tool/monitor"
	"petrel.example/petrel/protocol"
)

const monitorOnce = "monitor --once --json STATE "

// expectEvents compares the JSON lines in output with expected, such as "verified 1, fork 2".
func expectEvents(t *testing.T, output, expected string) []monitor.Event {
	t.Helper()
	var actual []string
	events := decodeJSONLines[monitor.Event](t, output)
	for _, event := range events {
		actual = append(actual, fmt.Sprintf("%s %d", event.Kind, event.Round))
	}
	if strings.Join(actual, ", ") != expected {
		t.Fatalf("events %q, expected %q", actual, expected)
	}
	return events
}

func refuseTranscriptsAsPruned(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
	if !strings.Contains(request.URL.Path, "/transcript/") {
		honest.ServeHTTP(writer, request)
		return
	}
	writer.Header().Set("Content-Type", wire.ProblemContentType)
	writer.WriteHeader(http.StatusGone)
	io.WriteString(writer, formatJSONLine(wire.NewProblem(wire.CodePruned, "deleted")))
}

func TestMonitorResumesAndReportsOverdueRoundsAndIssuers(t *testing.T) {
	cluster, s := startMockNetwork(t, apitest.WithOpenRound(4))
	expectEvents(t, s.runCommand("", monitorOnce+"--overdue-after 9h").expectExit(0), "")
	cluster.AddSubmissions(cluster.GenerateSubmissions(1, 2))
	cluster.PublishRound()
	expectEvents(t, s.runCommand("", monitorOnce).expectExit(exitOverdue, `"input_count":2`), "overdue 2, verified 1")
	cluster.SetFaults(apitest.Faults{Intercept: apitest.DropConnection})
	expectEvents(t, s.runCommand("", monitorOnce).expectExit(exitUnreachable, "0 of 3 operators answer"), "overdue 2")

	cluster.SetFaults(apitest.Faults{})
	issuer, _ := testnet.GenerateSigningKey()
	cluster.PublishRound(protocol.Amendment{AddIssuers: []protocol.PublicKey{issuer}})
	cluster.PublishRound(protocol.Amendment{RevokeIssuers: []protocol.PublicKey{issuer}})
	cluster.PublishRound()
	expectEvents(t, s.runCommand("", monitorOnce).expectExit(0, `"added_issuers":["`+issuer.String()), "amendment 2, amendment 3, verified 2, verified 3, verified 4")
	expectEvents(t, s.runCommand("", monitorOnce).expectExit(0), "")
	s.runCommand("", "monitor --once --from 4 --state", t.TempDir()).expectExit(0, "add issuer "+issuer.String(), "Round 4 verified")

	_, other := startMockNetwork(t)
	other.runCommand("", "monitor --once --state", s.statePath).expectExit(exitUsage, "wrong network")
	s.runCommand("", monitorOnce+"--overdue-after 0s").expectExit(exitUsage, "positive duration")
	for _, damaged := range []string{"", "{}", `{"version":1,"networks":[null]}`} {
		os.WriteFile(filepath.Join(s.statePath, "monitor.json"), []byte(damaged), 0o644)
		s.runCommand("", monitorOnce).expectExit(exitUsage, "monitor.json")
	}
}

func TestMonitorFindsARoundThatWasRewrittenWhileItWasStopped(t *testing.T) {
	// The other history is shorter, as long, or longer than the saved one.
	for _, forkLength := range []int{1, 2, 4} {
		cluster, s := startMockNetwork(t)
		cluster.AddSubmissions(cluster.GenerateSubmissions(1, 1))
		cluster.PublishRound()
		cluster.PublishRound()
		expectEvents(t, s.runCommand("", monitorOnce).expectExit(0), "verified 1, verified 2")
		fork := cluster.Fork(1, 2, 3)
		for range forkLength {
			fork.PublishRound()
		}
		expectEvents(t, s.runCommand("", monitorOnce).expectExit(exitFailure), "fork 1")
		cluster.SetFaults(apitest.Faults{})
		expectEvents(t, s.runCommand("", monitorOnce).expectExit(exitFailure), "fork 1")
		reportPath := filepath.Join(s.statePath, "fork.json")
		s.runCommand("", "verify --evidence", reportPath).expectExit(0, "Valid evidence: fork in round 1.")
		os.Remove(reportPath)
		cluster.PublishRound()
		expectEvents(t, s.runCommand("", monitorOnce).expectExit(0), "verified 3")
	}
}

func TestVerifyChecksTheForkReportOfEachCommand(t *testing.T) {
	cluster, s := startMockNetwork(t)
	cluster.AddSubmissions(cluster.GenerateSubmissions(1, 1))
	first, second := cluster.PublishRound().Header, cluster.PublishRound().Header
	other := cluster.Fork(2).PublishRound().Header
	for _, commandLine := range []string{monitorOnce, "monitor --once STATE", "verify --from 1", "verify --from 1 --json", "outputs --round 1", "mirror --out " + t.TempDir()} {
		result := s.runCommand("", commandLine)
		result.expectExit(exitFailure, "fork")
		if output := s.runCommand("", "verify --evidence", s.writeFile(result.stdout+result.stderr)).expectExit(0, "Valid evidence: fork in round"); strings.Count(output, "\n") != 1 {
			t.Errorf("the report of %s gives %q", commandLine, output)
		}
	}
	verifyHeaders := func(headers ...protocol.SignedHeader) commandResult {
		return s.runCommand("", "verify --evidence", s.writeFile(formatJSONLine(failureLine{Headers: headers})))
	}
	verifyHeaders(second, other).expectExit(0, "fork in round 2")
	verifyHeaders(first, first).expectExit(exitFailure, "can be in one chain")
	verifyHeaders(second, first).expectExit(exitFailure, "can be in one chain")
	verifyHeaders(other, cluster.PublishRound().Header).expectExit(exitFailure, "can be in one chain")
	verifyHeaders(other).expectExit(exitUsage, "incomplete")
	s.runCommand("", "verify --evidence", s.writeFile(strings.Repeat("{", 1<<20))).expectExit(exitUsage, "more than 100000 JSON objects")
	other.Signatures = other.Signatures[:1]
	verifyHeaders(first, other).expectExit(exitFailure, "header 2")
	foreign, _ := startMockNetwork(t)
	foreignHeader := foreign.PublishRound().Header
	verifyHeaders(first, foreignHeader).expectExit(exitFailure, "two networks")
	verifyHeaders(foreignHeader, first).expectExit(exitFailure, "another network")
}

func TestMonitorContinuesAfterAnInvalidTranscript(t *testing.T) {
	cluster, s := startMockNetwork(t)
	cluster.AddSubmissions(cluster.GenerateSubmissions(1, 2))
	cluster.SetFaults(apitest.Faults{Transcript: cluster.ForgeShuffle(cluster.PublishRound())})
	expectEvents(t, s.runCommand("", monitorOnce).expectExit(exitFailure, `"class":"shuffle_proof"`, `"operator":3`), "invalid 1")
	cluster.PublishRound()
	cluster.SetFaults(apitest.Faults{Intercept: apitest.RewriteBody("/v1/rounds/1/transcript/outputs.bin", func(body []byte) []byte { return make([]byte, len(body)) })})
	expectEvents(t, s.runCommand("", monitorOnce).expectExit(exitFailure, `"class":"file_content"`), "verified 2, invalid 1")
	cluster.SetFaults(apitest.Faults{}, 2)
	expectEvents(t, s.runCommand("", monitorOnce).expectExit(0), "verified 1")
}

func TestOneLyingOperatorNeitherSilencesNorStopsTheMonitor(t *testing.T) {
	for _, lie := range []string{"frozen", "garbage", "no rounds", "no amendments", "pruned", "forged header", "later marker"} {
		t.Run(lie, func(t *testing.T) {
			t.Parallel()
			cluster, s := startMockNetwork(t, apitest.WithOpenRound(5))
			issuer, _ := testnet.GenerateSigningKey()
			cluster.AddSubmissions(cluster.GenerateSubmissions(1, 2))
			cluster.PublishRound(protocol.Amendment{AddIssuers: []protocol.PublicKey{issuer}})
			latest := cluster.PublishRound()
			later := cluster.NewTranscript(testnet.RoundPlan{Previous: latest, Amendments: []protocol.Amendment{cluster.ApproveAmendment((protocol.LastKnownMarker + 1).Amendment())}})
			forgedHeader := latest.Header
			forgedHeader.Round = 4
			replaceBody := func(pattern string, document any) apitest.Faults {
				return apitest.Faults{Intercept: apitest.RewriteBody(pattern, func([]byte) []byte { return []byte(formatJSONLine(document)) })}
			}
			cluster.SetFaults(map[string]apitest.Faults{
				"frozen":        {Intercept: apitest.HoldRequest},
				"garbage":       {Intercept: func(writer http.ResponseWriter, _ *http.Request, _ http.Handler) { io.WriteString(writer, "{}") }},
				"no amendments": replaceBody("/v1/amendments", wire.Amendments{Header: &latest.Header}),
				"pruned":        {Intercept: refuseTranscriptsAsPruned},
				"forged header": replaceBody("/v1/rounds/latest", forgedHeader),
				"later marker":  {Transcript: later.Publish()},
			}[lie], 1)
			if lie == "no rounds" {
				cluster.Fork(1)
			}
			expectEvents(t, s.runCommand("", monitorOnce+"--prefer 1").expectExit(exitOverdue), "overdue 3, amendment 1, verified 1, verified 2")
		})
	}
}

func TestMonitorKeepsPrunedRoundsUntilTheyAreVerifiedOrSkipped(t *testing.T) {
	cluster, s := startMockNetwork(t)
	cluster.PublishRound()
	cluster.PublishRound()
	mirror := t.TempDir()
	s.runCommand("", "mirror --from 2 --to 2 --out", mirror).expectExit(0)
	cluster.SetFaults(apitest.Faults{Intercept: refuseTranscriptsAsPruned})
	expectEvents(t, s.runCommand("", monitorOnce).expectExit(exitUnchecked, "pass --mirror"), "")
	expectEvents(t, s.runCommand("", monitorOnce+"--mirror", mirror).expectExit(exitUnchecked, "round 1 is not verified"), "verified 2")
	expectEvents(t, s.runCommand("", monitorOnce+"--from 2").expectExit(0), "")
}

func TestMirrorOutlastsOneFalseClaimOfPruningDuringAnOutage(t *testing.T) {
	cluster, s := startMockNetwork(t)
	cluster.PublishRound()
	cluster.SetFaults(apitest.Faults{Intercept: apitest.DropConnection})
	var attemptCount atomic.Int64
	cluster.SetFaults(apitest.Faults{Intercept: func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
		if strings.HasSuffix(request.URL.Path, protocol.ManifestFile) && attemptCount.Add(1) == 2 {
			cluster.SetFaults(apitest.Faults{}, 2, 3)
		}
		refuseTranscriptsAsPruned(writer, request, honest)
	}}, 1)
	s.runCommand("", "mirror --to 1 --out", t.TempDir()).expectExit(0, "Mirrored round 1")
}

func TestMonitorBlamesNoOperatorForALocalFailure(t *testing.T) {
	cluster, s := startMockNetwork(t)
	cluster.PublishRound()
	temporaryDirectory := filepath.Join(t.TempDir(), "absent")
	t.Setenv("TMPDIR", temporaryDirectory)
	expectEvents(t, s.runCommand("", monitorOnce).expectExit(exitUnchecked, "local failure", "TMPDIR"), "")
	os.Mkdir(temporaryDirectory, 0o700)
	expectEvents(t, s.runCommand("", monitorOnce).expectExit(0), "verified 1")

	headerPath := filepath.Join(s.statePath, cluster.ID.String(), "1.json")
	text, _ := os.ReadFile(headerPath)
	os.WriteFile(headerPath, bytes.Replace(text, []byte("0000"), []byte("0001"), 1), 0o644)
	expectEvents(t, s.runCommand("", monitorOnce).expectExit(exitUnchecked, "local failure", "1.json"), "")
}

func TestUnknownMarkerAsksForAnUpgradeOnlyFromItsRound(t *testing.T) {
	cluster, s := startMockNetwork(t)
	cluster.AddSubmissions(cluster.GenerateSubmissions(1, 1))
	cluster.PublishRound()
	later := cluster.PublishRound((protocol.LastKnownMarker + 1).Amendment()).Publish()
	expectEvents(t, s.runCommand("", monitorOnce).expectExit(exitUnchecked, "upgrade Petrel"), "amendment 2, verified 1")
	issuer, _ := testnet.GenerateSigningKey()
	cluster.PublishRound(protocol.Amendment{AddIssuers: []protocol.PublicKey{issuer}})
	expectEvents(t, s.runCommand("", monitorOnce).expectExit(exitUnchecked, "upgrade Petrel"), "amendment 3")
	s.runCommand("", "verify --round 2 --json").expectExit(exitFailure, `"class":"unknown_marker"`)

	// Two operators and a mirror serve round 2 in place of round 1.
	mirror := t.TempDir()
	os.CopyFS(wire.FormatRoundLocation(mirror, 1), later)
	cluster.SetFaults(apitest.Faults{Transcript: later}, 1, 2)
	s.runCommand("", "outputs --round 1 --prefer 1,2 --mirror", mirror).expectExit(0, `"round":1`)
	s.runCommand("", "verify --round 1 --json --mirror", mirror).expectExit(exitFailure, `"class":"wrong_round"`)
}

func TestMonitorFollowsTheSuccessor(t *testing.T) {
	cluster, s := startMockNetwork(t)
	successor, mirror := cluster.StartSuccessor(t, apitest.WithOpenRound(4)), t.TempDir()
	successor.AddSubmissions(successor.GenerateSubmissions(1, 2))
	successor.PublishRound()
	const allEvents = "amendment 1, amendment 1, overdue 2, verified 1, verified 2, verified 3, verified 4, verified 5, verified 1"
	events := expectEvents(t, s.runCommand("", monitorOnce).expectExit(exitOverdue, `"added_issuers":["`+successor.Issuers[0].String()), allEvents)
	if id := events[len(events)-1].NetworkID; id != successor.ID {
		t.Errorf("the last event is of network %s, expected %s", id, successor.ID)
	}
	s.runCommand("", "mirror --to 5 --out", mirror).expectExit(0)
	cluster.SetFaults(apitest.Faults{Intercept: apitest.DropConnection})
	expectEvents(t, s.runCommand("", "monitor --once --json --mirror", mirror, "--state", t.TempDir()).expectExit(exitOverdue), allEvents)
	successor.PublishRound()
	successor.PublishRound()
	successor.PublishRound()
	expectEvents(t, s.runCommand("", monitorOnce).expectExit(0), "verified 2, verified 3, verified 4")

	successor.Fork(3).PublishRound()
	oldPath, newPath := s.networkPath, s.writeFile(string(successor.Encode()))
	s.networkPath = newPath
	report := s.runCommand("", monitorOnce).expectExit(exitFailure, `"event":"fork"`)
	s.networkPath = oldPath
	s.runCommand("", "verify --evidence", s.writeFile(report), "--successor", newPath).expectExit(0, "fork in round 1")
}

func TestMonitorReportsAnUnavailableSuccessorAsOverdue(t *testing.T) {
	cluster, s := startMockNetwork(t, apitest.WithOpenRound(7))
	cluster.StartSuccessor(t)
	cluster.SetFaults(apitest.Faults{Intercept: apitest.RewriteBody("/v1/successor", func([]byte) []byte { return nil })})
	expectEvents(t, s.runCommand("", monitorOnce+"--from 5").expectExit(exitUnchecked, "file is unavailable"), "amendment 1, overdue 1, verified 5")
}

// BenchmarkCatchUp times a first run over empty rounds. Nine operators delay each response as a distant one would.
func BenchmarkCatchUp(b *testing.B) {
	for _, test := range []struct {
		roundCount int
		delay      time.Duration
	}{{100, 80 * time.Millisecond}, {500, 0}, {5000, 0}} {
		b.Run(fmt.Sprintf("%d rounds, %v", test.roundCount, test.delay), func(b *testing.B) {
			cluster, networkPath := apitest.Start(b, 9), filepath.Join(b.TempDir(), "network.json")
			os.WriteFile(networkPath, cluster.Encode(), 0o644)
			for range test.roundCount {
				cluster.PublishRound()
			}
			cluster.SetFaults(apitest.Faults{Intercept: func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
				time.Sleep(test.delay)
				honest.ServeHTTP(writer, request)
			}})
			for _, commandLine := range []string{"monitor --once --state state", "verify --from 1"} {
				b.Run(strings.Fields(commandLine)[0], func(b *testing.B) {
					for b.Loop() {
						b.Chdir(b.TempDir())
						root, output := newRootCommand(), new(strings.Builder)
						root.SetOut(output)
						code := executeCommand(b.Context(), root, append(strings.Fields(commandLine), "--network", networkPath))
						if count := strings.Count(output.String(), " verified in "); code != 0 || count != test.roundCount {
							b.Fatalf("exit code %d after %d rounds, expected 0 after %d", code, count, test.roundCount)
						}
					}
				})
			}
		})
	}
}
