package main

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"petrel.example/petrel/internal/tool/localcluster"
	"petrel.example/petrel/protocol"
)

const (
	repositoryDirectory = "../.."
	waitTimeout         = 5 * time.Minute
)

func requireValue[T any](value T, err error) T {
	requireSuccess(err)
	return value
}

func requireSuccess(err error) {
	if err != nil {
		panic(err)
	}
}

func buildProgram(t *testing.T, directory string, flags ...string) string {
	path := filepath.Join(t.TempDir(), "program")
	command := exec.Command("go", append([]string{"build", "-C", directory, "-o", path}, flags...)...)
	if output, err := command.CombinedOutput(); err != nil {
		t.Fatalf("go build in %s: %v\n%s", directory, err, output)
	}
	return path
}

// buildWalletOutsideCheckout builds a copy of this package in a module of its
// own, where the compiler refuses any import of an internal package.
func buildWalletOutsideCheckout(t *testing.T) string {
	directory, repository := t.TempDir(), requireValue(filepath.Abs(repositoryDirectory))
	requireSuccess(os.CopyFS(directory, os.DirFS(".")))
	module := fmt.Appendf(nil, "module wallet.example/wallet\ngo 1.26.0\nrequire petrel.example/petrel v0.0.0\nreplace petrel.example/petrel => %q\n", repository)
	requireSuccess(os.WriteFile(filepath.Join(directory, "go.mod"), module, 0o644))
	requireSuccess(os.WriteFile(filepath.Join(directory, "go.sum"), requireValue(os.ReadFile(filepath.Join(repository, "go.sum"))), 0o644))
	return buildProgram(t, directory, "-mod=mod")
}

// testWallet runs the wallet's programs against nine operator processes.
type testWallet struct {
	*localcluster.Cluster
	executable string
	directory  string // The working directory of the programs.
}

func startWallet(t *testing.T) *testWallet {
	w := &testWallet{executable: buildWalletOutsideCheckout(t), directory: t.TempDir()}
	options := localcluster.Options{Directory: t.TempDir(), OperatorCount: 9, Parameters: protocol.NewDefaultParameters(),
		Executable: buildProgram(t, filepath.Join(repositoryDirectory, "cmd/petrel"))}
	options.Parameters.RoundDuration, options.Parameters.MinRoundSize = 10*time.Second, 1
	w.Cluster = requireValue(localcluster.Open(t.Context(), options))
	t.Cleanup(func() { w.Close() })
	requireSuccess(w.StartAll(t.Context()))
	return w
}

type walletProcess struct {
	*localcluster.Process
	t       *testing.T
	logPath string
}

func (w *testWallet) startProcess(t *testing.T, arguments string) *walletProcess {
	command := exec.Command(w.executable, strings.Fields(arguments)...)
	command.Dir = w.directory
	command.Env = append(os.Environ(), "PETREL_NETWORK="+w.GetNetworkPath(), "PETREL_ISSUER_KEY="+w.GetIssuerKeyPath())
	logPath := filepath.Join(t.TempDir(), "log")
	process := requireValue(localcluster.StartProcess(command, logPath))
	t.Cleanup(process.Kill)
	return &walletProcess{process, t, logPath}
}

// waitForOutput returns the first match of pattern in the output of the process.
func (p *walletProcess) waitForOutput(pattern string) string {
	p.t.Helper()
	expression, deadline := regexp.MustCompile(pattern), time.Now().Add(waitTimeout)
	for poll := time.Tick(time.Millisecond); ; <-poll {
		hasExited, output := p.HasExited(), p.readOutput()
		if match := expression.FindString(output); match != "" {
			return match
		} else if hasExited || time.Now().After(deadline) {
			p.t.Fatalf("output %q, expected a match of %q", output, pattern)
		}
	}
}

func (p *walletProcess) readOutput() string { return string(requireValue(os.ReadFile(p.logPath))) }

// useDatabase calls use with the database of a program that has exited.
func (w *testWallet) useDatabase(name string, use func(*database)) {
	db := requireValue(openDatabase(filepath.Join(w.directory, name)))
	defer db.store.Close()
	use(db)
}
