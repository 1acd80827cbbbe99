package main

import (
	"encoding/json"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"petrel.example/petrel/client"
	"petrel.example/petrel/internal/crypto/cryptotest"
	"petrel.example/petrel/internal/operator/api/apitest"
)

func expectOutputIDs(t *testing.T, output string, expected ...string) {
	t.Helper()
	var actual []string
	for _, line := range decodeJSONLines[client.Output](t, output) {
		actual = append(actual, fmt.Sprint(line.Round, ":", line.Index))
	}
	if !slices.Equal(actual, expected) {
		t.Errorf("outputs %v, expected %v", actual, expected)
	}
}

func TestOutputsStateResumesAndFindsAFork(t *testing.T) {
	cluster, s := startMockNetwork(t)
	directory := filepath.Join(t.TempDir(), "state")
	commandLine := "outputs --state " + directory
	expectOutputIDs(t, s.runCommand("", commandLine).expectExit(0))
	paid := cluster.GenerateSubmissions(1, 2)
	cluster.AddSubmissions(paid)
	cluster.PublishRound()
	expectOutputIDs(t, s.runCommand("", commandLine).expectExit(0), "1:0", "1:1")
	expectOutputIDs(t, s.runCommand("", commandLine).expectExit(0))

	fork := cluster.Fork(1, 2, 3)
	for range 2 { // The fork is found before and after it publishes the paid submissions in round 2.
		fork.PublishRound()
		fork.AddSubmissions(paid)
		expectOutputIDs(t, s.runCommand("", commandLine).expectExit(exitFailure, "fork: header"))
	}
	cluster.SetFaults(apitest.Faults{Intercept: apitest.DropConnection})
	s.runCommand("", commandLine).expectExit(exitUnreachable)

	cluster.SetFaults(apitest.Faults{})
	cluster.AddSubmissions(cluster.GenerateSubmissions(2, 2))
	successor := cluster.StartSuccessor(t)
	successor.AddSubmissions(successor.GenerateSubmissions(1, 2))
	successor.PublishRound()
	issuerFlags := fmt.Sprint(" --trusted-issuer ", cluster.Issuers[0], " --trusted-issuer ", successor.Issuers[0])
	commandLine += issuerFlags
	expectOutputIDs(t, s.runCommand("", commandLine).expectExit(0), "2:0", "2:1", "1:0", "1:1")
	expectOutputIDs(t, s.runCommand("", commandLine).expectExit(0))

	for flags, expected := range map[string][]string{
		"--after 2:0": {"2:1", "1:0", "1:1"},
		"--round 3":   {"1:0", "1:1"},
		"--after " + successor.ID.String() + ":1:0": {"1:1"},
	} {
		commandLine := "outputs --allow-missing-header-hash " + flags + issuerFlags + " --state " + t.TempDir()
		expectOutputIDs(t, s.runCommand("", commandLine).expectExit(0), expected...)
		expectOutputIDs(t, s.runCommand("", commandLine).expectExit(0))
	}

	_, other := startMockNetwork(t)
	other.runCommand("", commandLine).expectExit(exitFailure, "wrong network")
	for _, damaged := range []string{"", "{}", `{"start":`} {
		os.WriteFile(filepath.Join(directory, outputsStateFile), []byte(damaged), 0o600)
		expectOutputIDs(t, s.runCommand("", commandLine).expectExit(exitUsage, outputsStateFile))
	}
}

func TestOutputsStateRepeatsAnInterruptedRoundOnlyWithItsHeader(t *testing.T) {
	cluster, s := startMockNetwork(t)
	submissions, directory := cluster.GenerateSubmissions(1, 1), t.TempDir()
	cluster.AddSubmissions(submissions)
	cluster.PublishRound()
	reader, closedOutput := io.Pipe()
	reader.Close()
	root := newRootCommand()
	root.SetOut(closedOutput)
	root.SetErr(io.Discard)
	if code := executeCommand(t.Context(), root, []string{"outputs", "--state", directory, "--network", s.writeFile(string(cluster.Encode()))}); code != exitFailure {
		t.Fatalf("exit code %d with a closed output, expected %d", code, exitFailure)
	}
	fork := cluster.Fork(1, 2, 3)
	fork.PublishRound()
	fork.AddSubmissions(submissions)
	fork.PublishRound()
	expectOutputIDs(t, s.runCommand("", "outputs --state", directory).expectExit(exitFailure, "fork: header"))
	cluster.SetFaults(apitest.Faults{})
	expectOutputIDs(t, s.runCommand("", "outputs --state", directory).expectExit(0, "follows again"), "1:0")
}

// Releases 0.3.0 and 0.4.0 stored only these members.
func TestStoredOutputsStateResumes(t *testing.T) {
	cluster, s := startMockNetwork(t)
	cluster.AddSubmissions(cluster.GenerateSubmissions(1, 1))
	cluster.PublishRound()
	directory := t.TempDir()
	expectOutputIDs(t, s.runCommand("", "outputs --state", directory).expectExit(0), "1:0")
	var state struct {
		Start      json.RawMessage `json:"start"`
		Checkpoint struct {
			Version   json.RawMessage `json:"version"`
			Sequence  json.RawMessage `json:"sequence"`
			NetworkID json.RawMessage `json:"network_id"`
			Header    json.RawMessage `json:"header"`
		} `json:"checkpoint"`
	}
	path := filepath.Join(directory, outputsStateFile)
	if err := json.Unmarshal(cryptotest.Must(os.ReadFile(path)), &state); err != nil {
		t.Fatal(err)
	} else if err := os.WriteFile(path, cryptotest.Must(json.Marshal(state)), 0o600); err != nil {
		t.Fatal(err)
	}
	cluster.AddSubmissions(cluster.GenerateSubmissions(2, 1))
	cluster.PublishRound()
	expectOutputIDs(t, s.runCommand("", "outputs --state", directory).expectExit(0), "2:0")
}
