package opstest

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"petrel.example/petrel/internal/testing/clustertest"
)

func TestMain(m *testing.M) { clustertest.RunTests(m) }

// shell runs commands in a temporary working directory.
type shell struct {
	*testing.T
	directory   string
	environment []string
}

func newShell(t *testing.T) *shell {
	return &shell{t, t.TempDir(), []string{"PETREL_NETWORK=network.json", "PETREL_ISSUER_KEY=issuer.key", "XDG_STATE_HOME=" + t.TempDir()}}
}

func (s *shell) checkError(err error) {
	s.Helper()
	if err != nil {
		s.Fatal(err)
	}
}

func (s *shell) getPath(format string, arguments ...any) string {
	return filepath.Join(s.directory, fmt.Sprintf(format, arguments...))
}

// readFile returns "" if the file does not exist.
func (s *shell) readFile(format string, arguments ...any) string {
	text, _ := os.ReadFile(s.getPath(format, arguments...))
	return string(text)
}

func (s *shell) writeFile(name, text string) {
	s.Helper()
	s.checkError(os.WriteFile(filepath.Join(s.directory, name), []byte(text), 0o644))
}

// newCommand splits format into words, and fills each verb with the next argument.
func (s *shell) newCommand(format string, arguments ...any) *exec.Cmd {
	words := strings.Fields(format)
	for index, word := range words {
		verbCount := strings.Count(word, "%")
		words[index], arguments = fmt.Sprintf(word, arguments[:verbCount]...), arguments[verbCount:]
	}
	if words[0] == "petrel" {
		words[0] = clustertest.GetExecutable(s.T)
	}
	command := exec.Command(words[0], words[1:]...)
	command.Dir, command.Env = s.directory, append(os.Environ(), s.environment...)
	return command
}

// runCommand returns the standard output of a command that must succeed.
func (s *shell) runCommand(format string, arguments ...any) string {
	s.Helper()
	command, progress := s.newCommand(format, arguments...), new(strings.Builder)
	command.Stderr = progress
	output, err := command.Output()
	if err != nil {
		s.Fatalf("%v: %v\n%s%s", command.Args, err, output, progress)
	}
	return strings.TrimSpace(string(output))
}

// expectOutput checks the exit code of a command, and that it prints expectedText.
func (s *shell) expectOutput(expectedCode int, expectedText, format string, arguments ...any) {
	s.Helper()
	command := s.newCommand(format, arguments...)
	if output, err := command.CombinedOutput(); command.ProcessState.ExitCode() != expectedCode || !strings.Contains(string(output), expectedText) {
		s.Errorf("%v: %v, expected exit code %d and %q\n%.4000s", command.Args, err, expectedCode, expectedText, output)
	}
}

// waitForOutput repeats a command until it prints expectedText.
func (s *shell) waitForOutput(expectedText, format string, arguments ...any) {
	s.Helper()
	s.waitForText(expectedText, func() string {
		output, _ := s.newCommand(format, arguments...).CombinedOutput()
		return string(output)
	})
}

// startCommand starts a process that writes to the file logName and ends with the test.
func (s *shell) startCommand(logName, format string, arguments ...any) *clustertest.Process {
	s.Helper()
	return clustertest.StartProcess(s.T, s.newCommand(format, arguments...), filepath.Join(s.directory, logName))
}

func (s *shell) waitForFileText(expectedText, format string, arguments ...any) {
	s.Helper()
	s.waitForText(expectedText, func() string { return s.readFile(format, arguments...) })
}

func (s *shell) waitForText(expectedText string, getText func() string) {
	s.Helper()
	clustertest.WaitUntil(s.T, 200*time.Millisecond, func() error {
		if text := getText(); !strings.Contains(text, expectedText) {
			return fmt.Errorf("expected %q in:\n%s", expectedText, text[max(0, len(text)-4000):])
		}
		return nil
	})
}

// requirePrograms skips the test unless all names are on PATH. In CI it fails instead.
func requirePrograms(t *testing.T, names ...string) {
	t.Helper()
	for _, name := range names {
		if _, err := exec.LookPath(name); err != nil && os.Getenv("CI") != "" {
			t.Fatal(err)
		} else if err != nil {
			t.Skipf("install %s to run this test", name)
		}
	}
}
