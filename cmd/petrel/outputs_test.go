package main

import (
	"fmt"
	"io"
	"os"
	"strings"
	"testing"

	"petrel.example/petrel/client"
	"petrel.example/petrel/internal/crypto/cryptotest"
	"petrel.example/petrel/internal/operator/api/apitest"
	"petrel.example/petrel/internal/testing/testnet"
	"petrel.example/petrel/protocol"
)

func TestOutputsAfterFindsAFork(t *testing.T) {
	cluster, s := startMockNetwork(t)
	cluster.AddSubmissions(cluster.GenerateSubmissions(1, 2))
	cluster.PublishRound()
	first := decodeJSONLines[client.Output](t, s.runCommand("", "outputs --round 1").expectExit(0))[0]
	commandLine := fmt.Sprintf("outputs --after %s:1:0:%s", first.NetworkID, first.HeaderHash)
	expectOutputIDs(t, s.runCommand("", commandLine).expectExit(0), "1:1")
	expectOutputIDs(t, s.runCommand("", "outputs --after 1:0:"+first.HeaderHash.String()+" --state", t.TempDir()).expectExit(0), "1:1")
	fork := cluster.Fork(1, 2, 3)
	fork.AddSubmissions(cluster.GenerateSubmissions(1, 2))
	fork.PublishRound()
	for _, flags := range []string{"", " --follow", " --state " + t.TempDir()} {
		expectOutputIDs(t, s.runCommand("", commandLine+flags).expectExit(exitFailure, "the network has forked"))
		expectOutputIDs(t, s.runCommand("", "outputs --allow-missing-header-hash --after 1:2"+flags).expectExit(exitFailure, "none with index 2"))
		expectOutputIDs(t, s.runCommand("", "outputs --after 1:0"+flags).expectExit(exitUsage, ":HEADER_HASH"))
	}
}

func TestOutputsStopAtAnAddedIssuerByDefault(t *testing.T) {
	cluster, s := startMockNetwork(t, apitest.WithOpenRound(5))
	added, _ := testnet.GenerateSigningKey()
	cluster.AddSubmissions(cluster.GenerateSubmissions(4, 1))
	cluster.PublishRound(protocol.Amendment{AddIssuers: []protocol.PublicKey{added}})
	for range protocol.AmendmentDelay {
		cluster.PublishRound()
	}
	for _, flags := range []string{"--round 4", "--state " + t.TempDir()} {
		expectOutputIDs(t, s.runCommand("", "outputs "+flags).expectExit(exitFailure, "untrusted issuer", "--trusted-issuer"))
		expectOutputIDs(t, s.runCommand("", "outputs --allow-any-issuer "+flags).expectExit(0), "4:0")
	}
	expectOutputIDs(t, s.runCommand("", fmt.Sprint("outputs --round 4 --trusted-issuer ", added, " --trusted-issuer ", cluster.Issuers[0])).expectExit(0), "4:0")
}

func TestOutputsStateStartsAfterAHandover(t *testing.T) {
	cluster, s := startMockNetwork(t, apitest.WithOpenRound(7))
	successor, mirror := cluster.StartSuccessor(t), t.TempDir()
	successor.AddSubmissions(successor.GenerateSubmissions(1, 2))
	cursor := fmt.Sprintf("%s:1:0:%s", successor.ID, successor.PublishRound().Header.HeaderHash)
	successorFlag := " --successor " + s.writeFile(string(successor.Encode()))
	expectOutputs := func(flags string, expected ...string) {
		t.Helper()
		expectOutputIDs(t, s.runCommand("", "outputs --allow-any-issuer --state "+t.TempDir()+flags).expectExit(0), expected...)
	}
	const lastRound = protocol.AmendmentDelay + 2
	expectOutputs(fmt.Sprint(" --round ", lastRound+1), "1:0", "1:1")
	expectOutputs(fmt.Sprint(" --round ", lastRound+9), "1:0", "1:1")
	expectOutputs(" --after "+cursor+successorFlag, "1:1")
	s.runCommand("", fmt.Sprint("mirror --to ", lastRound, " --out"), mirror).expectExit(0)
	cluster.SetFaults(apitest.Faults{Intercept: apitest.DropConnection})
	expectOutputs(" --after "+cursor+successorFlag, "1:1")
	expectOutputs(" --mirror "+mirror+successorFlag, "1:0", "1:1")
}

func TestOutputsStateRefusesAClosedStandardOutput(t *testing.T) {
	cluster, s := startMockNetwork(t)
	cluster.AddSubmissions(cluster.GenerateSubmissions(1, 1))
	cluster.PublishRound()
	// The first is what Go's runtime makes of a closed descriptor, and the second is a shell's ">/dev/null".
	for mode, expectedCode := range map[int]int{os.O_RDWR: exitFailure, os.O_WRONLY: 0} {
		output, root := cryptotest.Must(os.OpenFile(os.DevNull, mode, 0)), newRootCommand()
		defer output.Close()
		root.SetOut(output)
		root.SetErr(io.Discard)
		if code := executeCommand(t.Context(), root, s.listArguments("outputs --state", t.TempDir())); code != expectedCode {
			t.Errorf("exit code %d for mode %d, expected %d", code, mode, expectedCode)
		}
	}
}

func TestPayloadArgumentIsNotPrinted(t *testing.T) {
	_, s := startMockNetwork(t)
	payload := strings.TrimSpace(generatePayloadLines(1))
	for _, commandLine := range []string{"encrypt", "submit KEY STATE", "submit --encrypted STATE", "issuer authorize KEY", "receipt verify"} {
		for _, argument := range []string{payload, "0x" + payload, payload[:200]} {
			result := s.runCommand("", commandLine, argument)
			if result.expectExit(exitUsage, "standard input"); strings.Contains(result.stderr, payload[:16]) {
				t.Errorf("petrel %s printed the payload", commandLine)
			}
		}
	}
}
