package faulttest

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"
	"testing"

	"petrel.example/petrel/internal/testing/clustertest"
)

func TestStartOnAFullDisk(t *testing.T) {
	requireNamespaces(t)
	c := newSmallCluster(t)
	for index, freeKiB := range []int{0, 16, 1024} {
		const fillScript = `cat /dev/zero >"$0/filler" 2>/dev/null; truncate -s -%dK "$0/filler" && exec "$@"`
		path := c.getDataPath(index + 1)
		command := exec.Command("sh", append([]string{"-c", fmt.Sprintf(fillScript, freeKiB), path}, c.NewCommand(index+1, "--trust-data").Args...)...)
		c.RequireSuccess(c.StartCommand(index+1, wrapWithSmallDisk(path, command)))
		err := c.GetProcess(index + 1).Wait(c.NewContext())
		if exit, ok := errors.AsType[*exec.ExitError](err); !ok || exit.ExitCode() != 1 || !strings.Contains(err.Error(), "the disk is full") {
			t.Errorf("with %d KiB free: %v, expected exit code 1 and the cause", freeKiB, err)
		}
	}
}

// startWithClosedPipe starts command with its output on a pipe that has no reader.
func (c *Cluster) startWithClosedPipe(command *exec.Cmd) {
	reader, writer, err := os.Pipe()
	c.RequireSuccess(err)
	command.Stdout, command.Stderr = writer, writer
	c.RequireSuccess(errors.Join(reader.Close(), command.Start(), writer.Close()))
	c.T.Cleanup(func() {
		command.Process.Kill()
		command.Wait()
	})
}

// systemd restarts neither after SIGHUP and SIGPIPE nor, with the shipped unit, after exit code 2.
func TestNoAccidentLooksLikeACleanExit(t *testing.T) {
	c := newSmallCluster(t)
	operator := c.NewCommand(1)
	c.startWithClosedPipe(operator)
	c.StartOperators(2, 3)
	c.obtainReceipt(1)
	c.RequireSuccess(operator.Process.Signal(syscall.SIGHUP))
	c.VerifyTranscript(1, c.obtainReceipt(1).Label())

	for _, arguments := range [][]string{{"mirror", "--out", "mirror"}, {"verify", "--from", "1", "--follow"}, {"outputs", "--round", "1", "--follow"}} {
		newFollower := func() *exec.Cmd {
			command := exec.CommandContext(c.NewContext(), clustertest.GetExecutable(t), append(arguments, "--network", c.GetNetworkPath())...)
			command.Dir = t.TempDir()
			return command
		}
		follower := newFollower()
		c.startWithClosedPipe(follower)
		if err := follower.Wait(); follower.ProcessState.ExitCode() != 1 {
			t.Errorf("%s with a closed pipe: %v, expected exit code 1", arguments[0], err)
		}

		follower = newFollower()
		output, err := follower.StdoutPipe()
		c.RequireSuccess(errors.Join(err, follower.Start()))
		_, err = output.Read(make([]byte, 1))
		if err := errors.Join(err, follower.Process.Signal(syscall.SIGHUP), follower.Process.Signal(syscall.SIGTERM), follower.Wait()); err != nil {
			t.Errorf("%s after SIGHUP and SIGTERM: %v, expected exit code 0", arguments[0], err)
		}
	}

	// The runtime ends the process after SIGQUIT in the same way as after a panic.
	c.RequireSuccess(operator.Process.Signal(syscall.SIGQUIT))
	err := operator.Wait()
	if status := operator.ProcessState.Sys().(syscall.WaitStatus); status.Signal() != syscall.SIGABRT || status.CoreDump() {
		t.Errorf("a crash ends with %v, expected SIGABRT without a core dump", err)
	}
}

func TestCgroupLimitsAreRespected(t *testing.T) {
	requireNamespaces(t)
	c := newSmallCluster(t)
	// The process sees a mock of /proc that puts it into a mock cgroup with two CPUs and 1 GB.
	proc, cgroup := t.TempDir(), t.TempDir()
	c.RequireSuccess(os.Mkdir(filepath.Join(proc, "self"), 0o755))
	for path, content := range map[string]string{
		proc + "/self/cgroup":    "0::/\n",
		proc + "/self/mountinfo": "30 20 0:26 / " + cgroup + " rw - cgroup2 cgroup2 rw\n",
		cgroup + "/cpu.max":      "200000 100000\n",
		cgroup + "/memory.max":   "1000000000\n",
	} {
		c.RequireSuccess(os.WriteFile(path, []byte(content), 0o644))
	}
	c.RequireSuccess(c.StartCommand(1, wrapWithMounts(`mount --bind "$0" /proc && exec env -u GOMAXPROCS -u GOMEMLIMIT "$@"`, proc, c.NewCommand(1))))
	c.WaitForLog("msg=starting", 1)
	expected := " gomemlimit=900000000\n"
	if runtime.NumCPU() > 2 { // Otherwise two CPUs are no limit.
		expected = "gomaxprocs=2" + expected
	}
	if log := c.ReadLog(1); !bytes.Contains(log, []byte(expected)) {
		t.Errorf("the log lacks %q:\n%s", expected, log)
	}

	c.RequireSuccess(os.WriteFile(cgroup+"/memory.max", []byte("max\n"), 0o644))
	c.RequireSuccess(c.StartCommand(2, wrapWithMounts(`mount --bind "$0" /proc && exec env -u GOMEMLIMIT "$@"`, proc, c.NewCommand(2))))
	if c.WaitForLog("msg=starting", 2); bytes.Contains(c.ReadLog(2), []byte("gomemlimit=9223372036854775807")) {
		t.Error("without a cgroup limit there is no memory limit, expected that of the machine")
	}
}
