// Package localcluster runs a whole network on one machine. Every operator is a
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
	"sync"
	"time"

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
	reservation    io.Closer // Nil if the caller chose the ports.

	mutex     sync.Mutex
	processes map[int]*Process
}

// GetNetworkPath returns the path of the cluster's network file.
func (c *Cluster) GetNetworkPath() string { return filepath.Join(c.Directory, operatordir.NetworkName) }

// GetIssuerKeyPath returns the path of the cluster's issuer key.
func (c *Cluster) GetIssuerKeyPath() string { return filepath.Join(c.Directory, "issuer.key") }

// GetOperatorDirectory returns the directory of operator.
func (c *Cluster) GetOperatorDirectory(operator int) string {
	return filepath.Join(c.Directory, formatName(operator))
}

// GetLogPath returns the file that holds the output of all of operator's processes.
func (c *Cluster) GetLogPath(operator int) string {
	return filepath.Join(c.Directory, "logs", formatName(operator)+".log")
}

func formatName(operator int) string { return fmt.Sprintf("operator-%d", operator) }

// GetProcess returns the last process started for operator, which may have exited, or nil.
func (c *Cluster) GetProcess(operator int) *Process {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.processes[operator]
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
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if previous := c.processes[operator]; previous != nil && !previous.HasExited() {
		return fmt.Errorf("operator %d is already running", operator)
	}
	process, err := StartProcess(command, c.GetLogPath(operator))
	if err != nil {
		return fmt.Errorf("start operator %d: %w", operator, err)
	}
	c.processes[operator] = process
	return nil
}

// StartAll starts every operator and waits until all are ready.
func (c *Cluster) StartAll(ctx context.Context) error {
	for _, operator := range c.Network.Operators {
		if err := c.StartOperator(operator.Index); err != nil {
			return err
		}
	}
	return runForOperators(ctx, c.Network.OperatorCount(), c.WaitUntilReady)
}

// WaitUntilReady waits until operator is caught up and in a quorum. It fails if
// the operator's process exits first.
func (c *Cluster) WaitUntilReady(ctx context.Context, operator int) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, c.Network.Operators[operator-1].APIURL+"/readyz", nil)
	if err != nil {
		return err
	}
	request.Close = true
	client := http.Client{Timeout: 5 * time.Second}
	for process := c.GetProcess(operator); ; {
		if response, err := client.Do(request); err == nil {
			if response.Body.Close(); response.StatusCode == http.StatusOK {
				return nil
			}
		}
		select {
		case <-time.After(25 * time.Millisecond):
		case <-process.Done():
			return errors.Join(fmt.Errorf("operator %d exited before it was ready", operator), process.Wait(ctx))
		case <-ctx.Done():
			return fmt.Errorf("operator %d is not ready: %w", operator, context.Cause(ctx))
		}
	}
}

// Supervise calls reportExit for each operator that exits, and leaves the others
// running. It returns nil when ctx ends, and an error when no operator is left.
func (c *Cluster) Supervise(ctx context.Context, reportExit func(operator int, err error)) error {
	var reporting sync.Mutex
	runForOperators(ctx, c.Network.OperatorCount(), func(ctx context.Context, operator int) error {
		if err := c.GetProcess(operator).Wait(ctx); ctx.Err() == nil {
			reporting.Lock()
			defer reporting.Unlock()
			reportExit(operator, err)
		}
		return nil
	})
	if ctx.Err() == nil {
		return errors.New("all operators have exited")
	}
	return nil
}

// Close stops all processes and releases the ports. It leaves the directory. The
// error names each operator that was running and did not exit cleanly.
func (c *Cluster) Close() error {
	c.mutex.Lock()
	processes := maps.Clone(c.processes)
	c.mutex.Unlock()
	var stopping sync.WaitGroup
	stopErrors := make([]error, MaxOperatorCount)
	for operator, process := range processes {
		if !process.HasExited() {
			stopping.Go(func() {
				if err := process.Stop(); err != nil {
					stopErrors[operator-1] = fmt.Errorf("stop operator %d: %w", operator, err)
				}
			})
		}
	}
	stopping.Wait()
	if c.reservation != nil {
		c.reservation.Close()
	}
	return errors.Join(stopErrors...)
}
