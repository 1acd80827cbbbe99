package faulttest

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"testing"
	"time"

	"github.com/pelletier/go-toml/v2"

	"petrel.example/petrel/client"
	"petrel.example/petrel/internal/operator/operatordir"
	"petrel.example/petrel/internal/tool/loadgen"
	"petrel.example/petrel/internal/tool/localcluster"
	"petrel.example/petrel/protocol"
)

const (
	// OperatorCount is the size of every cluster.
	OperatorCount = 9
	// Timeout limits each wait. It is the deadline of P4.
	Timeout      = loadgen.PublicationDeadline
	pollInterval = 20 * time.Millisecond
)

var (
	// clusterSlots allows one running cluster for every two cores.
	clusterSlots = make(chan struct{}, max(1, runtime.GOMAXPROCS(0)/2))
	crashPattern = regexp.MustCompile(`(?m)^(WARNING: DATA RACE|panic: |fatal error: )(.*\n){0,60}`)
)

// Cluster is a local cluster that belongs to one test. Its methods fail that test.
type Cluster struct {
	*localcluster.Cluster
	Client *client.Client
	t      *testing.T
	// flags holds, by operator, the flags of every start.
	flags map[int][]string
}

// NewParameters returns parameters for short rounds of any size.
func NewParameters() protocol.Parameters {
	parameters := protocol.NewDefaultParameters()
	parameters.RoundDuration, parameters.MinRoundSize = 2*time.Second, 1
	parameters.MaxMessageDelay, parameters.ReleaseDelay = 200*time.Millisecond, 500*time.Millisecond
	return parameters
}

// NewCluster runs key generation and starts no operator. It skips the test under
// -short. A panic or a race report in an operator's log fails the test, and
// "go test -artifacts" keeps the logs.
func NewCluster(t *testing.T, parameters protocol.Parameters) *Cluster {
	t.Helper()
	return newClusterOfSize(t, OperatorCount, parameters)
}

func newClusterOfSize(t *testing.T, operatorCount int, parameters protocol.Parameters) *Cluster {
	t.Helper()
	if testing.Short() {
		t.Skip("runs operator processes")
	}
	executable := GetExecutable(t)
	clusterSlots <- struct{}{}
	t.Cleanup(func() { <-clusterSlots })
	return OpenCluster(t, localcluster.Options{Directory: t.TempDir(), Executable: executable, OperatorCount: operatorCount, Parameters: parameters})
}

// OpenCluster is the part of NewCluster that also suits an initialized directory.
func OpenCluster(t *testing.T, options localcluster.Options) *Cluster {
	t.Helper()
	c := &Cluster{t: t, flags: map[int][]string{}}
	c.RequireSuccess(os.Symlink(t.ArtifactDir(), filepath.Join(options.Directory, "logs")))
	var err error
	c.Cluster, err = localcluster.Open(c.NewContext(), options)
	c.RequireSuccess(err)
	c.Client = client.New(c.Network, client.Options{})
	t.Cleanup(c.stopAndCheckLogs)
	return c
}

func (c *Cluster) stopAndCheckLogs() {
	if c.t.Failed() {
		for _, operator := range c.Network.Operators {
			lines := bytes.SplitAfter(c.ReadLog(operator.Index), []byte("\n"))
			c.t.Logf("the log of operator %d ends with:\n%s", operator.Index, bytes.Join(lines[max(0, len(lines)-5):], nil))
		}
	}
	c.Client.Close()
	if err := c.Close(); err != nil {
		c.t.Error(err)
	}
	for _, operator := range c.Network.Operators {
		if report := crashPattern.Find(c.ReadLog(operator.Index)); report != nil {
			c.t.Errorf("operator %d:\n%s", operator.Index, report)
		}
	}
}

// RequireSuccess ends the test unless err is nil.
func (c *Cluster) RequireSuccess(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}

// NewContext returns a context that ends after Timeout, or with the test.
func (c *Cluster) NewContext() context.Context {
	ctx, cancel := context.WithTimeout(c.t.Context(), Timeout)
	c.t.Cleanup(cancel)
	return ctx
}

// WaitUntil calls check until it returns nil. After Timeout, its error ends the test.
func (c *Cluster) WaitUntil(check func() error) {
	c.t.Helper()
	deadline := time.Now().Add(Timeout)
	for err := check(); err != nil; err = check() {
		if time.Now().After(deadline) {
			c.t.Fatalf("after %v: %v", Timeout, err)
		}
		time.Sleep(pollInterval)
	}
}

// ReadLog returns the output of all of operator's processes.
func (c *Cluster) ReadLog(operator int) []byte {
	log, err := os.ReadFile(c.GetLogPath(operator))
	c.RequireSuccess(err)
	return log
}

// WaitForLog waits until the log of one of operators contains text.
func (c *Cluster) WaitForLog(text string, operators ...int) {
	c.t.Helper()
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
	command := exec.Command(GetExecutable(c.t), "operator", "run", "--dir", directory)
	command.Args = append(append(command.Args, c.flags[operator]...), flags...)
	command.Env = append(os.Environ(), "GOMAXPROCS=2")
	return command
}

// StartOperators starts operators and waits until they are ready.
func (c *Cluster) StartOperators(operators ...int) {
	c.t.Helper()
	for _, operator := range operators {
		c.RequireSuccess(c.StartCommand(operator, c.NewCommand(operator)))
	}
	c.WaitForReadiness(operators...)
}

// WaitForReadiness waits until each of operators has been ready.
func (c *Cluster) WaitForReadiness(operators ...int) {
	c.t.Helper()
	for _, operator := range operators {
		c.RequireSuccess(c.WaitUntilReady(c.NewContext(), operator))
	}
}

// KillOperators ends operators with SIGKILL. All of them stop running before the first exits.
func (c *Cluster) KillOperators(operators ...int) {
	c.t.Helper()
	for _, operator := range operators {
		c.RequireSuccess(c.GetProcess(operator).Pause())
	}
	for _, operator := range operators {
		c.GetProcess(operator).Kill()
	}
}
