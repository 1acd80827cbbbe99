package clustertest

import (
	"errors"
	"os"
	"os/exec"
	"regexp"
	"testing"
	"time"

	"petrel.example/petrel/internal/tool/localcluster"
)

// processPollInterval is short, so that a test can kill a process just after a line of its output.
const processPollInterval = time.Millisecond

// ReservePorts returns the first of localcluster.PortCount loopback ports that belong to t.
func ReservePorts(t *testing.T) (basePort int) {
	t.Helper()
	basePort, reservation, err := localcluster.ReservePorts()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { reservation.Close() })
	return basePort
}

// Process is a program that belongs to one test. Its methods fail that test.
type Process struct {
	*localcluster.Process
	T       *testing.T
	logPath string
}

// StartProcess starts command, appends its output to logPath, and stops it when the test ends.
func StartProcess(t *testing.T, command *exec.Cmd, logPath string) *Process {
	t.Helper()
	process, err := localcluster.StartProcess(command, logPath)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { process.Stop() })
	return &Process{process, t, logPath}
}

// ReadLog returns the standard output and standard error so far.
func (p *Process) ReadLog() string {
	log, _ := os.ReadFile(p.logPath)
	return string(log)
}

// WaitUntil calls isDone until it returns true. After Timeout, the test ends with description and the log.
func (p *Process) WaitUntil(description string, isDone func() bool) {
	p.T.Helper()
	if !pollUntil(processPollInterval, isDone) {
		p.T.Fatalf("timeout after %v waiting for %s\n%s", Timeout, description, p.ReadLog())
	}
}

// WaitForMatch returns the first match of the regular expression pattern in the output.
func (p *Process) WaitForMatch(pattern string) string {
	p.T.Helper()
	expression := regexp.MustCompile(pattern)
	p.WaitUntil(pattern, func() bool { return p.HasExited() || expression.MatchString(p.ReadLog()) })
	match := expression.FindString(p.ReadLog())
	if match == "" {
		p.T.Fatalf("the process exited without printing %q\n%s", pattern, p.ReadLog())
	}
	return match
}

// WaitForOutput waits until the output contains text.
func (p *Process) WaitForOutput(text string) {
	p.T.Helper()
	p.WaitForMatch(regexp.QuoteMeta(text))
}

// WaitForExit waits until the process has exited with expectedCode.
func (p *Process) WaitForExit(expectedCode int) {
	p.T.Helper()
	p.WaitUntil("the exit", p.HasExited)
	code := 0
	if exit, ok := errors.AsType[*exec.ExitError](p.Wait(p.T.Context())); ok {
		code = exit.ExitCode()
	}
	if code != expectedCode {
		p.T.Fatalf("exit code %d, expected %d\n%s", code, expectedCode, p.ReadLog())
	}
}
