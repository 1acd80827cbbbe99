package localcluster

import (
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"os/signal"
	"strings"
	"syscall"
)

// scratchOwnerVariable is set in the environment of the process that owns a ScratchDirectory.
const scratchOwnerVariable = "PETREL_OWN_SCRATCH_DIRECTORY"

// ScratchDirectory is a directory in os.TempDir that does not outlive its users, even after
// SIGKILL. A child process creates it, and deletes it once no process has Lease open.
type ScratchDirectory struct {
	Path string
	// Lease is the write end of the child's standard input. Pass it in Options.InheritedFiles.
	Lease *os.File

	owner  *exec.Cmd
	stderr strings.Builder
}

// CreateScratchDirectory starts the running executable, whose main function must call ExitWithParent.
func CreateScratchDirectory() (*ScratchDirectory, error) {
	executable, err := os.Executable()
	if err != nil {
		return nil, err
	}
	input, lease, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	defer input.Close()
	d := &ScratchDirectory{Lease: lease, owner: exec.Command(executable)}
	d.owner.Env = append(os.Environ(), scratchOwnerVariable+"=1")
	d.owner.Stdin, d.owner.Stderr, d.owner.SysProcAttr = input, &d.stderr, &syscall.SysProcAttr{Setpgid: true}
	output, err := d.owner.StdoutPipe()
	if err == nil {
		err = d.owner.Start()
	}
	if err != nil {
		return nil, errors.Join(err, lease.Close())
	}
	path, err := io.ReadAll(output)
	if d.Path = string(path); err != nil || d.Path == "" {
		return nil, errors.Join(errors.New("cannot create a directory in TMPDIR"), err, d.Remove())
	}
	return d, nil
}

// Remove returns once the directory is deleted, which is after every process that inherited Lease has exited.
func (d *ScratchDirectory) Remove() error {
	d.Lease.Close()
	if err := d.owner.Wait(); err != nil {
		return fmt.Errorf("%w: %s", err, &d.stderr)
	}
	return nil
}

// runScratchOwner is the child process of a ScratchDirectory. It takes no path, so it can delete only what it has created.
func runScratchOwner() {
	signal.Ignore(syscall.SIGPIPE, syscall.SIGHUP, syscall.SIGINT, syscall.SIGTERM)
	path, err := os.MkdirTemp("", "petrel-demo-")
	if err == nil {
		fmt.Print(path)
		os.Stdout.Close()
		io.Copy(io.Discard, os.Stdin)
		err = os.RemoveAll(path)
	}
	if err != nil {
		fmt.Fprint(os.Stderr, err)
		os.Exit(1)
	}
	os.Exit(0)
}
