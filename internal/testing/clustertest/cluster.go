package clustertest

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"
	"time"

	"github.com/pelletier/go-toml/v2"

	"petrel.example/petrel/client"
	"petrel.example/petrel/internal/operator/operatordir"
	"petrel.example/petrel/internal/testing/sample"
	"petrel.example/petrel/internal/tool/localcluster"
	"petrel.example/petrel/protocol"
)

var crashPattern = regexp.MustCompile(`(?m)^(WARNING: DATA RACE|panic: |fatal error: )(.*\n){0,60}`)

// Cluster is a local cluster that belongs to one test. Its methods fail that test.
type Cluster struct {
	*localcluster.Cluster
	Client *client.Client
	T      *testing.T
	// Flags holds, by operator, the flags of every start.
	Flags map[int][]string
}

// NewParameters returns parameters for short rounds of any size.
func NewParameters() protocol.Parameters {
	parameters := protocol.NewDefaultParameters()
	parameters.RoundDuration, parameters.MinRoundSize = 2*time.Second, 1
	parameters.MaxMessageDelay, parameters.ReleaseDelay = 200*time.Millisecond, 500*time.Millisecond
	return parameters
}

// NewCluster runs key generation and starts no operator. It calls
// sample.SkipUnlessSelected. A panic or a race report in an operator's log fails the test, and
// "go test -artifacts" keeps the logs. workerCounts is as in localcluster.Options.
func NewCluster(t *testing.T, operatorCount int, parameters protocol.Parameters, workerCounts ...int) *Cluster {
	t.Helper()
	sample.SkipUnlessSelected(t)
	return OpenCluster(t, localcluster.Options{
		Directory: t.TempDir(), Executable: GetExecutable(t), OperatorCount: operatorCount, Parameters: parameters,
		WorkerCounts: workerCounts,
	})
}

// StartCluster is NewCluster with all operators ready.
func StartCluster(t *testing.T, operatorCount int, parameters protocol.Parameters, workerCounts ...int) *Cluster {
	t.Helper()
	c := NewCluster(t, operatorCount, parameters, workerCounts...)
	c.RequireSuccess(c.StartAll(c.NewContext()))
	return c
}

// OpenCluster is the part of NewCluster that also suits an initialized directory.
func OpenCluster(t *testing.T, options localcluster.Options) *Cluster {
	t.Helper()
	c := &Cluster{T: t, Flags: map[int][]string{}}
	logDirectory, err := os.MkdirTemp(t.ArtifactDir(), "logs-") // A test can have several clusters.
	c.RequireSuccess(err)
	c.RequireSuccess(os.Symlink(logDirectory, filepath.Join(options.Directory, "logs")))
	c.Cluster, err = localcluster.Open(c.NewContext(), options)
	c.RequireSuccess(err)
	c.Client = client.New(c.Network, client.Options{})
	t.Cleanup(c.stopAndCheckLogs)
	return c
}

func (c *Cluster) stopAndCheckLogs() {
	if c.T.Failed() {
		for _, id := range c.ListProcesses() {
			lines := bytes.SplitAfter(c.ReadProcessLog(id), []byte("\n"))
			c.T.Logf("the log of %s ends with:\n%s", id.Describe(), bytes.Join(lines[max(0, len(lines)-5):], nil))
		}
	}
	c.Client.Close()
	if err := c.Close(); err != nil {
		c.T.Error(err)
	}
	for _, id := range c.ListProcesses() {
		if report := crashPattern.Find(c.ReadProcessLog(id)); report != nil {
			c.T.Errorf("%s:\n%s", id.Describe(), report)
		}
	}
}

// RequireSuccess ends the test unless err is nil.
func (c *Cluster) RequireSuccess(err error) {
	c.T.Helper()
	if err != nil {
		c.T.Fatal(err)
	}
}

// NewContext returns a context that ends after Timeout, or with the test.
func (c *Cluster) NewContext() context.Context {
	ctx, cancel := context.WithTimeout(c.T.Context(), Timeout)
	c.T.Cleanup(cancel)
	return ctx
}

// WaitUntil calls check until it returns nil. After Timeout, its error ends the test.
func (c *Cluster) WaitUntil(check func() error) {
	c.T.Helper()
	WaitUntil(c.T, PollInterval, check)
}

// ReadLog returns the output of all of operator's processes.
func (c *Cluster) ReadLog(operator int) []byte {
	return c.ReadProcessLog(localcluster.ProcessID{Operator: operator})
}

// ReadProcessLog is ReadLog for an operator or a worker.
func (c *Cluster) ReadProcessLog(id localcluster.ProcessID) []byte {
	log, err := os.ReadFile(c.GetProcessLogPath(id))
	if !errors.Is(err, fs.ErrNotExist) {
		c.RequireSuccess(err)
	}
	return log
}

// WaitForLog waits until the log of one of operators contains text.
func (c *Cluster) WaitForLog(text string, operators ...int) {
	c.T.Helper()
	c.WaitUntil(func() error {
		for _, operator := range operators {
			if bytes.Contains(c.ReadLog(operator), []byte(text)) {
				return nil
			}
		}
		return fmt.Errorf("the logs of operators %v lack %q", operators, text)
	})
}

// EditConfig applies edit to config.toml in an operator's directory.
func (c *Cluster) EditConfig(directory string, edit func(*operatordir.Config)) {
	opened, err := operatordir.Open(directory)
	c.RequireSuccess(err)
	edit(&opened.Config)
	text, err := toml.Marshal(opened.Config)
	c.RequireSuccess(err)
	c.RequireSuccess(os.WriteFile(opened.GetPath(operatordir.ConfigName), text, 0o644))
}

// NewCommand returns "petrel operator run" for operator, on two cores and with round events in its log.
func (c *Cluster) NewCommand(operator int, flags ...string) *exec.Cmd {
	directory := c.GetOperatorDirectory(operator)
	c.EditConfig(directory, func(config *operatordir.Config) { config.LogLevel = slog.LevelDebug })
	command := exec.Command(GetExecutable(c.T), "operator", "run", "--dir", directory)
	command.Args = append(append(command.Args, c.Flags[operator]...), flags...)
	command.Env = append(os.Environ(), "GOMAXPROCS=2")
	return command
}

// StartOperators starts operators and waits until they are ready.
func (c *Cluster) StartOperators(operators ...int) {
	c.T.Helper()
	for _, operator := range operators {
		c.RequireSuccess(c.StartCommand(operator, c.NewCommand(operator)))
	}
	c.WaitForReadiness(operators...)
}

// StartWorkers starts workers on two cores each, and does not wait for them.
func (c *Cluster) StartWorkers(workers ...localcluster.ProcessID) {
	c.T.Helper()
	for _, id := range workers {
		c.RequireSuccess(c.StartWorker(id, "GOMAXPROCS=2"))
	}
}

// WaitForWorkers waits until each of workers has been active.
func (c *Cluster) WaitForWorkers(workers ...localcluster.ProcessID) {
	c.T.Helper()
	for _, id := range workers {
		c.RequireSuccess(c.WaitUntilActive(c.NewContext(), id))
	}
}

// WaitForReadiness waits until each of operators has been ready.
func (c *Cluster) WaitForReadiness(operators ...int) {
	c.T.Helper()
	for _, operator := range operators {
		c.RequireSuccess(c.WaitUntilReady(c.NewContext(), operator))
	}
}

// KillOperators ends operators with SIGKILL. All of them stop running before the first exits.
func (c *Cluster) KillOperators(operators ...int) {
	c.T.Helper()
	for _, operator := range operators {
		c.RequireSuccess(c.GetProcess(operator).Pause())
	}
	for _, operator := range operators {
		c.GetProcess(operator).Kill()
	}
}
