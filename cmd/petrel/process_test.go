package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"petrel.example/petrel/internal/testing/clustertest"
)

// runMainVariable makes the test binary act as the petrel binary.
const runMainVariable = "PETREL_TEST_RUN_MAIN"

func TestMain(m *testing.M) {
	// A fuzz worker is also a child process of the test binary.
	if os.Getenv(runMainVariable) != "" && !slices.Contains(os.Args, "-test.fuzzworker") {
		main()
	}
	os.Setenv(runMainVariable, "1")
	os.Setenv("GORACE", "atexit_sleep_ms=0")
	os.Unsetenv("PETREL_NETWORK")
	os.Unsetenv("PETREL_ISSUER_KEY")
	clustertest.SetExecutable(os.Args[0])
	m.Run()
}

// runProcess runs petrel as a child process and checks its exit code.
func runProcess(t *testing.T, expectedCode int, arguments ...string) (stdout, stderr string) {
	t.Helper()
	var output, progress strings.Builder
	command := exec.CommandContext(t.Context(), os.Args[0], arguments...)
	command.Stdout, command.Stderr = &output, &progress
	if err := command.Run(); command.ProcessState.ExitCode() != expectedCode {
		t.Fatalf("petrel %v: %v, expected exit code %d\n%s", arguments, err, expectedCode, &progress)
	}
	return strings.TrimSpace(output.String()), progress.String()
}

// expectProcessFailure checks the exit code and the error message of a command.
func expectProcessFailure(t *testing.T, expectedCode int, expectedText string, arguments ...string) {
	t.Helper()
	if stdout, stderr := runProcess(t, expectedCode, arguments...); stdout != "" || !strings.Contains(stderr, expectedText) {
		t.Errorf("petrel %v: output %q and error %q, expected only the error %q", arguments, stdout, stderr, expectedText)
	}
}

// backgroundProcess is a petrel process that ends with the test.
type backgroundProcess struct {
	*clustertest.Process
	// temporaryDirectory is the process's TMPDIR.
	temporaryDirectory string
}

func startProcess(t *testing.T, arguments ...string) *backgroundProcess {
	t.Helper()
	command, temporaryDirectory := exec.Command(os.Args[0], arguments...), t.TempDir()
	command.Env = append(os.Environ(), "TMPDIR="+temporaryDirectory)
	return &backgroundProcess{clustertest.StartProcess(t, command, filepath.Join(t.TempDir(), "log")), temporaryDirectory}
}
