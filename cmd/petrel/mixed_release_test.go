package main

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"petrel.example/petrel/internal/testing/clustertest"
	"petrel.example/petrel/protocol"
)

// startPreviousRelease starts a command of release 0.4.0.
func startPreviousRelease(t *testing.T, arguments ...string) *clustertest.Process {
	executable := os.Getenv("PETREL_PREVIOUS_EXECUTABLE")
	if executable == "" {
		t.Skip("needs PETREL_PREVIOUS_EXECUTABLE")
	}
	return clustertest.StartProcess(t, exec.Command(executable, arguments...), filepath.Join(t.TempDir(), "output.log"))
}

func TestKeyGenerationNamesAnOutdatedRelease(t *testing.T) {
	t.Parallel()
	c := prepareCeremony(t, nil, "--key-epoch-duration", "0") // The previous release can read only such a proposal.
	// The previous release would refuse any later key of config.toml.
	config := fmt.Sprintf("version = 1\napi_listen = 'localhost:%d'\npeer_listen = 'localhost:%d'\nadmin_listen = 'localhost:%d'\n", c.basePort+13, c.basePort+3, c.basePort+23)
	if err := os.WriteFile(c.getPath(3, "config.toml"), []byte(config), 0o644); err != nil {
		t.Fatal(err)
	}
	outdated := startPreviousRelease(t, c.getArguments(3, c.getProposalPath())...)
	first, second := c.startOperator(1), c.startOperator(2)
	first.WaitForOutput("protocol version")
	outdated.Kill()
	c.finishCeremony(first, second)
}

// docs/upgrading.md promises this message. Round 2 adopts key epochs.
func TestPreviousReleaseFollowsRoundsUntilKeyEpochs(t *testing.T) {
	t.Parallel()
	cluster, s := startMockNetwork(t)
	cluster.AddSubmissions(cluster.GenerateSubmissions(1, 1))
	cluster.PublishRound()
	cluster.AddSubmissions(cluster.GenerateSubmissions(2, 1))
	cluster.PublishRound(protocol.KeyEpochMarker.Amendment())

	previous := startPreviousRelease(t, s.listArguments("outputs --follow --round 1")...)
	previous.WaitForExit(exitFailure)
	log := string(previous.ReadLog())
	if !strings.Contains(log, `"round":1,`) || strings.Contains(log, `"round":2,`) || !strings.Contains(log, "upgrade Petrel") {
		t.Errorf("expected the output of round 1 alone, and a request to upgrade, in:\n%s", log)
	}
}
