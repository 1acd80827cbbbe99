package main

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"petrel.example/petrel/internal/tool/localcluster"
)

// runMainVariable makes the test binary act as the petrel binary.
const runMainVariable = "PETREL_TEST_RUN_MAIN"

const processTimeout = 5 * time.Minute

func TestMain(m *testing.M) {
	// A fuzz worker is also a child process of the test binary.
	if os.Getenv(runMainVariable) != "" && !slices.Contains(os.Args, "-test.fuzzworker") {
		main()
	}
	os.Setenv(runMainVariable, "1")
	os.Setenv("GORACE", "atexit_sleep_ms=0")
	os.Unsetenv("PETREL_NETWORK")
	os.Unsetenv("PETREL_ISSUER_KEY")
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
	*localcluster.Process
	t       *testing.T
	logPath string
	// temporaryDirectory is the process's TMPDIR.
	temporaryDirectory string
}

func startProcess(t *testing.T, arguments ...string) *backgroundProcess {
	t.Helper()
	p := &backgroundProcess{t: t, logPath: filepath.Join(t.TempDir(), "log"), temporaryDirectory: t.TempDir()}
	command := exec.Command(os.Args[0], arguments...)
	command.Env = append(os.Environ(), "TMPDIR="+p.temporaryDirectory)
	var err error
	if p.Process, err = localcluster.StartProcess(command, p.logPath); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { p.Stop() })
	return p
}

func (p *backgroundProcess) readLog() string {
	log, _ := os.ReadFile(p.logPath)
	return string(log)
}

func (p *backgroundProcess) waitUntil(description string, isDone func() bool) {
	p.t.Helper()
	poll, timeout := time.Tick(2*time.Millisecond), time.After(processTimeout)
	for !isDone() {
		select {
		case <-poll:
		case <-timeout:
			p.t.Fatalf("timeout waiting for %s\n%s", description, p.readLog())
		}
	}
}

func (p *backgroundProcess) waitForOutput(text string) {
	p.t.Helper()
	p.waitUntil(text, func() bool { return p.HasExited() || strings.Contains(p.readLog(), text) })
	if !strings.Contains(p.readLog(), text) {
		p.t.Fatalf("process exited without printing %q\n%s", text, p.readLog())
	}
}

func (p *backgroundProcess) waitForExit(expectedCode int) {
	p.t.Helper()
	p.waitUntil("the exit", p.HasExited)
	code := 0
	if exit, ok := errors.AsType[*exec.ExitError](p.Wait(context.Background())); ok {
		code = exit.ExitCode()
	}
	if code != expectedCode {
		p.t.Fatalf("exit code %d, expected %d\n%s", code, expectedCode, p.readLog())
	}
}
