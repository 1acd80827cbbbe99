package localcluster

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"time"
)

// supervisedVariable is set in the environment of every child process.
const supervisedVariable = "PETREL_EXIT_WITH_PARENT"

// stopTimeout is how long a process may take to exit after SIGTERM.
const stopTimeout = 10 * time.Second

// ExitWithParent makes a process that StartProcess started exit when its parent
// does, even by SIGKILL. The main function of a child must call it. In the child of
// a ScratchDirectory it does not return. It does nothing in any other process.
func ExitWithParent() {
	if os.Getenv(scratchOwnerVariable) != "" {
		runScratchOwner()
	} else if os.Getenv(supervisedVariable) == "" {
		return
	}
	go func() {
		// Standard input is a pipe whose write end only the parent holds.
		io.Copy(io.Discard, os.Stdin)
		os.Exit(1)
	}()
}

// Process is a child process whose output is appended to a log file.
type Process struct {
	command *exec.Cmd
	logPath string
	done    chan struct{}
	exitErr error // Set before done is closed.
}

// StartProcess starts command in its own process group, so that an interrupt from
// the terminal reaches only the parent, which then stops its children in order.
func StartProcess(command *exec.Cmd, logPath string) (*Process, error) {
	if err := os.MkdirAll(filepath.Dir(logPath), 0o755); err != nil {
		return nil, err
	}
	log, err := os.OpenFile(logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	command.Env = append(command.Environ(), supervisedVariable+"=1")
	command.Stdout, command.Stderr = log, log
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	// command keeps the write end open until Wait returns.
	if _, err := command.StdinPipe(); err != nil {
		return nil, err
	}
	if err := command.Start(); err != nil {
		return nil, err
	}
	p := &Process{command: command, logPath: logPath, done: make(chan struct{})}
	go func() {
		p.exitErr = command.Wait()
		close(p.done)
	}()
	return p, nil
}

// GetPID returns the process ID.
func (p *Process) GetPID() int { return p.command.Process.Pid }

// Done returns a channel that is closed when the process has exited.
func (p *Process) Done() <-chan struct{} { return p.done }

// HasExited reports whether the process has exited.
func (p *Process) HasExited() bool {
	select {
	case <-p.done:
		return true
	default:
		return false
	}
}

// Wait waits for the process to exit. The error of a failed process wraps an
// *exec.ExitError and quotes the end of its log.
func (p *Process) Wait(ctx context.Context) error {
	select {
	case <-ctx.Done():
		return context.Cause(ctx)
	case <-p.done:
	}
	if p.exitErr != nil {
		return fmt.Errorf("%w; %s ends with:\n%s", p.exitErr, p.logPath, p.readLogTail())
	}
	return nil
}

func (p *Process) readLogTail() []byte {
	const tailSize = 1000
	log, err := os.Open(p.logPath)
	if err != nil {
		return []byte(err.Error())
	}
	defer log.Close()
	log.Seek(-tailSize, io.SeekEnd) // A shorter log is read from its start.
	tail, _ := io.ReadAll(log)
	return bytes.TrimSpace(tail)
}

// Kill ends the process with SIGKILL and waits for it to exit.
func (p *Process) Kill() {
	p.command.Process.Kill()
	<-p.done
}

// Pause freezes the process with SIGSTOP.
func (p *Process) Pause() error { return p.command.Process.Signal(syscall.SIGSTOP) }

// Resume continues a paused process.
func (p *Process) Resume() error { return p.command.Process.Signal(syscall.SIGCONT) }

// Stop ends the process with SIGTERM, or with SIGKILL after stopTimeout, and
// returns the result of Wait.
func (p *Process) Stop() error {
	p.command.Process.Signal(syscall.SIGTERM)
	p.Resume()
	defer time.AfterFunc(stopTimeout, p.Kill).Stop()
	return p.Wait(context.Background())
}
