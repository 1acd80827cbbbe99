// Package localcluster runs a whole network on one machine. Every operator and worker is a
// child process with its own directory and ports, in key generation too.
package localcluster

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"petrel.example/petrel/internal/operator/operatordir"
	"petrel.example/petrel/protocol"
)

// Cluster is an initialized cluster directory and its processes. Its methods are
// safe for concurrent use. Operator indexes start at 1.
type Cluster struct {
	Directory string
	Network   *protocol.Network
	IssuerKey ed25519.PrivateKey

	executable     string
	inheritedFiles []*os.File
	reservations   []io.Closer // Empty if the caller chose the ports.
	// operators are those of the network file, and then the newcomers.
	operators []protocol.Operator
	workers   []ProcessID

	mutex     sync.Mutex
	processes map[ProcessID]*Process
}

// GetNetworkPath returns the path of the cluster's network file.
func (c *Cluster) GetNetworkPath() string { return filepath.Join(c.Directory, operatordir.NetworkName) }

// GetIssuerKeyPath returns the path of the cluster's issuer key.
func (c *Cluster) GetIssuerKeyPath() string { return filepath.Join(c.Directory, "issuer.key") }

// GetOperatorDirectory returns the directory of operator.
func (c *Cluster) GetOperatorDirectory(operator int) string {
	return c.GetDirectory(ProcessID{Operator: operator})
}

// GetLogPath returns the file that holds the output of all of operator's processes.
func (c *Cluster) GetLogPath(operator int) string {
	return c.GetProcessLogPath(ProcessID{Operator: operator})
}

// GetProcess returns the last process started for operator, which may have exited, or nil.
func (c *Cluster) GetProcess(operator int) *Process {
	return c.FindProcess(ProcessID{Operator: operator})
}

// FindProcess is GetProcess for an operator or a worker.
func (c *Cluster) FindProcess(id ProcessID) *Process {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.processes[id]
}

// StartOperator starts "petrel operator run" with additional flags.
func (c *Cluster) StartOperator(operator int, flags ...string) error {
	return c.startSubcommand(operator, "run", flags...)
}

func (c *Cluster) startSubcommand(operator int, subcommand string, arguments ...string) error {
	arguments = append([]string{"operator", subcommand, "--dir", c.GetOperatorDirectory(operator)}, arguments...)
	command := exec.Command(c.executable, arguments...)
	command.ExtraFiles = c.inheritedFiles
	return c.StartCommand(operator, command)
}

// StartCommand starts command as the process of operator.
func (c *Cluster) StartCommand(operator int, command *exec.Cmd) error {
	return c.startProcess(ProcessID{Operator: operator}, command)
}

func (c *Cluster) startProcess(id ProcessID, command *exec.Cmd) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if previous := c.processes[id]; previous != nil && !previous.HasExited() {
		return fmt.Errorf("%s is already running", id.Describe())
	}
	process, err := StartProcess(command, c.GetProcessLogPath(id))
	if err != nil {
		return fmt.Errorf("start %s: %w", id.Describe(), err)
	}
	c.processes[id] = process
	return nil
}

// StartAll starts every operator and worker, and waits until all are ready.
func (c *Cluster) StartAll(ctx context.Context) error {
	for _, operator := range c.Network.Operators {
		if err := c.StartOperator(operator.Index); err != nil {
			return err
		}
	}
	for _, id := range c.workers {
		if err := c.StartWorker(id); err != nil {
			return err
		}
	}
	tasks, ctx := errgroup.WithContext(ctx)
	for _, id := range c.workers {
		tasks.Go(func() error { return c.WaitUntilActive(ctx, id) })
	}
	tasks.Go(func() error { return runForOperators(ctx, c.Network.OperatorCount(), c.WaitUntilReady) })
	return tasks.Wait()
}

// WaitUntilReady waits until operator is caught up and in a quorum. It fails if
// the operator's process exits first.
func (c *Cluster) WaitUntilReady(ctx context.Context, operator int) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, c.GetOperator(operator).APIURL+"/readyz", nil)
	if err != nil {
		return err
	}
	request.Close = true
	client := http.Client{Timeout: 5 * time.Second}
	return c.pollProcess(ctx, ProcessID{Operator: operator}, func() bool {
		response, err := client.Do(request)
		if err != nil {
			return false
		}
		response.Body.Close()
		return response.StatusCode == http.StatusOK
	})
}

func (c *Cluster) pollProcess(ctx context.Context, id ProcessID, isReady func() bool) error {
	for process := c.FindProcess(id); !isReady(); {
		select {
		case <-time.After(25 * time.Millisecond):
		case <-process.Done():
			return errors.Join(fmt.Errorf("%s exited before it was ready", id.Describe()), process.Wait(ctx))
		case <-ctx.Done():
			return fmt.Errorf("%s is not ready: %w", id.Describe(), context.Cause(ctx))
		}
	}
	return nil
}

// Supervise calls reportExit for each process that exits, and leaves the others
// running. It returns nil when ctx ends, and an error when no process is left.
func (c *Cluster) Supervise(ctx context.Context, reportExit func(id ProcessID, err error)) error {
	var reporting sync.Mutex
	var waiting sync.WaitGroup
	for _, id := range c.ListProcesses() {
		waiting.Go(func() {
			if err := c.FindProcess(id).Wait(ctx); ctx.Err() == nil {
				reporting.Lock()
				defer reporting.Unlock()
				reportExit(id, err)
			}
		})
	}
	waiting.Wait()
	if ctx.Err() == nil {
		return errors.New("all operators have exited")
	}
	return nil
}

// Close stops all processes and releases the ports. It leaves the directory. The
// error names each process that was running and did not exit cleanly.
func (c *Cluster) Close() error {
	c.mutex.Lock()
	processes := maps.Clone(c.processes)
	c.mutex.Unlock()
	// Workers stop last, because their operators finish the requests in flight.
	err := errors.Join(stopProcesses(processes, false), stopProcesses(processes, true))
	for _, reservation := range c.reservations {
		reservation.Close()
	}
	return err
}

func stopProcesses(processes map[ProcessID]*Process, shouldStopWorkers bool) error {
	var stopping sync.WaitGroup
	stopErrors := make([]error, len(processes))
	for index, id := range slices.Collect(maps.Keys(processes)) {
		if (id.Worker > 0) == shouldStopWorkers && !processes[id].HasExited() {
			stopping.Go(func() {
				if err := processes[id].Stop(); err != nil {
					stopErrors[index] = fmt.Errorf("stop %s: %w", id.Describe(), err)
				}
			})
		}
	}
	stopping.Wait()
	return errors.Join(stopErrors...)
}
