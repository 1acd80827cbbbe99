package main

import (
	"bytes"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/operator/api/apitest"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/internal/testing/testnet"
	"petrel.example/petrel/protocol"
)

func formatJSONLine(value any) string {
	text, _ := json.Marshal(value)
	return string(text) + "\n"
}

func TestVerifyHoldsReceiptsAgainstRounds(t *testing.T) {
	cluster, s := startMockNetwork(t)
	early := formatJSONLine(cluster.AddSubmissions(cluster.GenerateSubmissions(1, 1))[0])
	cluster.PublishRound()
	late := formatJSONLine(cluster.AddSubmissions(cluster.GenerateSubmissions(1, 1))[0])
	honoured := s.writeFile(early + late)
	s.runCommand("", "verify --round 1 --receipts", honoured).expectExit(exitFailure, "1 receipts are undecided")
	cluster.PublishRound()
	broken := s.writeFile(early + formatJSONLine(cluster.NewReceipts(cluster.NewBatch(1, cluster.GenerateSubmissions(1, 1)))[0]))
	for _, selection := range []string{"--from 1 --to 2", "--from 1", "--round 1", "--round 2"} {
		s.runCommand("", "verify "+selection+" --receipts", honoured).expectExit(0, "Receipts honoured: 2 of 2")
		s.runCommand("", "verify "+selection+" --receipts", broken).expectExit(exitFailure, "in neither round 1 nor round 2")
	}
	s.runCommand("", "verify --follow --from 1 --receipts", broken).expectExit(exitFailure, "Round 2 verified", "not honoured")
	s.runCommand(strings.Replace(early, `"source":1`, `"source":2`, 1), "verify --round 1 --receipts -").expectExit(exitFailure, "line 1: invalid receipt")
}

func TestMirrorKeepsOnlyValidTranscriptsAndServesThem(t *testing.T) {
	cluster, s := startMockNetwork(t)
	cluster.AddSubmissions(cluster.GenerateSubmissions(1, 2))
	cluster.SetFaults(apitest.Faults{Transcript: cluster.ForgeShuffle(cluster.PublishRound())})
	directory := filepath.Join(t.TempDir(), "mirror")
	s.runCommand("", "verify --round 1").expectExit(exitFailure, "shuffle", "operator 3")
	s.runCommand("", "mirror --to 1 --out", directory).expectExit(exitFailure, "Rejected a transcript")
	cluster.SetFaults(apitest.Faults{}, 3)
	s.runCommand("", "verify --round 1 --operator 3 --json").expectExit(0, `"round":1,"input_count":2`)
	s.runCommand("", "mirror --to 1 --out", directory).expectExit(0, "Mirrored round 1: 2 inputs")

	cluster.SetFaults(apitest.Faults{})
	latest := cluster.PublishRound().Header
	if output := s.runCommand("", "mirror --to 2 --out", directory).expectExit(0); output != "Mirrored round 2: no inputs.\n" {
		t.Errorf("the resumed mirror printed %q", output)
	}
	if text, _ := os.ReadFile(filepath.Join(directory, "latest.json")); !bytes.Equal(text, latest.Encode()) {
		t.Errorf("latest.json holds %s", text)
	}
	_, otherNetwork := startMockNetwork(t)
	otherNetwork.runCommand("", "mirror --out", directory).expectExit(exitUsage, "wrong network")

	cluster.SetFaults(apitest.Faults{Intercept: func(http.ResponseWriter, *http.Request, http.Handler) { t.Error("a mirror's reader asked an operator") }})
	server := httptest.NewServer(http.FileServer(http.Dir(directory)))
	defer server.Close()
	for _, root := range []string{directory, server.URL} {
		s.runCommand("", "verify --transcript", root+"/rounds/1/").expectExit(0, "Round 1 verified")
		s.runCommand("", "verify --from 1 --to 2 --mirror", root).expectExit(0, "Round 1 verified", "Round 2 verified")
	}
	os.Rename(directory+"/rounds/1", directory+"/rounds/3")
	s.runCommand("", "verify --round 3 --mirror", server.URL).expectExit(exitFailure, "is of round 1, expected round 3")
	os.CopyFS(directory+"/rounds/1", cluster.NewTranscript(testnet.RoundPlan{}).Publish())
	report := s.runCommand("", "verify --from 1 --to 2 --json --mirror", server.URL).expectExit(exitFailure, "fork")
	s.runCommand("", "verify --evidence", s.writeFile(report)).expectExit(0, "Valid evidence: fork in round 2")
}

func TestMirrorAndAuditorFollowTheSuccessor(t *testing.T) {
	cluster, s := startMockNetwork(t)
	successor, directory := cluster.StartSuccessor(t), t.TempDir()
	receipts := successor.AddSubmissions(successor.GenerateSubmissions(1, 2))
	successor.PublishRound(protocol.Amendment{FinalRound: 4})
	for range 4 {
		successor.PublishRound()
	}
	for _, result := range []commandResult{s.runCommand("", "verify --follow --from 1"), s.runCommand("", "mirror --out", directory)} {
		if output := result.expectExit(0, "2 inputs"); strings.Count(output, "\n") != 10 {
			t.Errorf("expected five rounds of each network:\n%s", output)
		}
	}

	// The mirror replaces the operators of both networks.
	cluster.SetFaults(apitest.Faults{Intercept: apitest.DropConnection})
	successor.SetFaults(apitest.Faults{Intercept: apitest.DropConnection})
	server := httptest.NewServer(http.FileServer(http.Dir(directory)))
	defer server.Close()
	for _, location := range []string{directory, server.URL} {
		s.runCommand("", "verify --from 1 --mirror", location).expectExit(0, "Round 5 of successor network "+successor.ID.String())
		s.runCommand("", "outputs --round 1 --follow --allow-any-issuer --mirror", location).expectExit(0, successor.ID.String())
		s.runCommand("", "lookup", receipts[0].SubmissionID.String(), "--mirror", location).expectExit(0, "published in round 1 of successor")
	}
	s.runCommand("", "mirror --out", directory).expectExit(0)
	os.Rename(directory+"/successor", directory+"/hidden")
	s.runCommand("", "verify --from 1 --mirror", directory).expectExit(exitFailure, "lacks the successor")
	os.Rename(directory+"/hidden", directory+"/successor")

	s.networkPath = directory + "/successor/network.json"
	for _, location := range []string{directory + "/successor", directory, server.URL} {
		s.runCommand("", "verify --round 1 --mirror", location).expectExit(0, "2 inputs")
		s.runCommand("", "outputs --round 1 --mirror", location).expectExit(0, successor.ID.String())
	}
}

func TestCommandsStopOnFork(t *testing.T) {
	cluster, s := startMockNetwork(t)
	cluster.AddSubmissions(cluster.GenerateSubmissions(1, 1))
	cluster.PublishRound()
	other := cluster.NewTranscript(testnet.RoundPlan{}).Header
	cluster.SetFaults(apitest.Faults{Intercept: apitest.RewriteBody("/v1/rounds/1", func([]byte) []byte {
		return []byte(formatJSONLine(wire.Round{SignedHeader: other}))
	})}, 2)
	cluster.SetFaults(apitest.Faults{Intercept: apitest.DropConnection}, 3)
	for _, commandLine := range []string{"outputs --round 1", "outputs --round 1 --follow", "verify --from 1 --to 1"} {
		if output := s.runCommand("", commandLine).expectExit(exitFailure, "fork", string(other.Encode())); output != "" {
			t.Errorf("petrel %s printed %q", commandLine, output)
		}
	}
}

func TestVerifyChecksEvidenceFromURLAndFile(t *testing.T) {
	cluster, s := startMockNetwork(t)
	url := cluster.Servers[0].URL + "/v1/evidence"
	s.runCommand("", "verify --evidence", url).expectExit(0, "no evidence")
	evidence, body := cluster.AddInvalidBatchEvidence()
	path := s.writeFile(formatJSONLine(evidence))
	os.WriteFile(filepath.Join(filepath.Dir(path), evidence.Files()[0].String()), body, 0o644)
	for _, location := range []string{url, path} {
		s.runCommand("", "verify --evidence", location).expectExit(0, "Valid evidence: invalid_batch by operator 2 in round 1")
	}
	honest := cluster.NewBatch(3, cluster.GenerateSubmissions(1, 1))
	cluster.AddEvidence(roundrecord.NewInvalidBatchEvidence(honest.SignedBatchHeader), roundrecord.JoinSubmissions(honest.Submissions))
	s.runCommand("", "verify --evidence", url).expectExit(exitFailure, "item 2", protocol.ErrInvalidEvidence.Error())
	s.runCommand("", "verify --evidence", s.networkPath).expectExit(exitUsage, "bad evidence file")
}
