package main

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"petrel.example/petrel/internal/testing/clustertest"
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
