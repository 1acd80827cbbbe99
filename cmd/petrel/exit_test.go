package main

import (
	"io/fs"
	"syscall"
	"testing"
)

// systemd does not restart an operator that exits with exitUsage.
func TestSystemFailureIsNoUsageError(t *testing.T) {
	for errno, expected := range map[syscall.Errno]int{
		syscall.ENOENT: exitUsage, syscall.EACCES: exitUsage, syscall.EIO: exitFailure, syscall.EMFILE: exitFailure,
	} {
		if code := getExitCode(markUsageError(&fs.PathError{Op: "open", Path: "config.toml", Err: errno})); code != expected {
			t.Errorf("exit code %d after %q, expected %d", code, errno, expected)
		}
	}
}
