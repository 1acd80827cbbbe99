package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"syscall"

	"github.com/spf13/cobra"

	"petrel.example/petrel/client"
	"petrel.example/petrel/internal/crypto/field"
)

// The exit codes other than 0.
const (
	exitFailure     = 1 // A check failed or a request was refused.
	exitUsage       = 2 // Bad usage or a bad input file.
	exitUnreachable = 3 // The network is unreachable, or a timeout expired.
	exitUnchecked   = 4 // The monitor found no fault, but could not check every round.
)

// systemFailures are the errors that say nothing about the arguments or the configuration.
var systemFailures = []syscall.Errno{
	syscall.EIO, syscall.ENOSPC, syscall.EDQUOT, syscall.ENOMEM, syscall.EMFILE, syscall.ENFILE,
	syscall.EAGAIN, syscall.ESTALE, syscall.ETIMEDOUT, syscall.ENOTCONN,
}

// exitError is an error that selects its exit code.
type exitError struct {
	error
	code int
}

func (e *exitError) Unwrap() error { return e.error }

// markUsageError gives err the exit code for bad usage or a bad input file. It
// leaves nil as it is, and also a failure of the system, which a retry can overcome.
func markUsageError(err error) error {
	errno, _ := errors.AsType[syscall.Errno](err)
	if err == nil || slices.Contains(systemFailures, errno) {
		return err
	}
	return &exitError{err, exitUsage}
}

// newUsageError is markUsageError for a formatted message.
func newUsageError(format string, arguments ...any) error {
	return markUsageError(fmt.Errorf(format, arguments...))
}

func getExitCode(err error) int {
	if marked, ok := errors.AsType[*exitError](err); ok {
		return marked.code
	}
	if errors.Is(err, client.ErrUnreachable) || errors.Is(err, context.DeadlineExceeded) {
		return exitUnreachable
	}
	return exitFailure
}

// isInterrupt reports whether a signal caused err. That is the regular end of a
// command that follows rounds, where exit code 1 would report a failed check.
func isInterrupt(ctx context.Context, err error) bool {
	return ctx.Err() != nil && errors.Is(err, context.Canceled)
}

// executeCommand runs root with arguments, prints any error and returns the exit code.
func executeCommand(ctx context.Context, root *cobra.Command, arguments []string) int {
	// Cobra's own errors have no type. They all occur before this hook returns.
	isUsageValid := false
	root.PersistentPreRunE = func(command *cobra.Command, _ []string) error {
		err := errors.Join(command.ValidateRequiredFlags(), command.ValidateFlagGroups(), checkEmptyFlags(command), field.CheckKernelSetting())
		if isUsageValid = err == nil; isUsageValid {
			reportMissingKernel(command)
		}
		return err
	}
	command, err := executeGuarded(ctx, root, arguments)
	if err == nil {
		return 0
	}
	if isInterrupt(ctx, err) {
		err = errors.New("interrupted")
	}
	if failure, ok := errors.AsType[*os.PathError](err); ok && failure.Path == os.Stdout.Name() && failure.Err == syscall.EPIPE {
		return exitFailure // A reader such as head has had enough, which needs no message.
	}
	root.PrintErrln("petrel:", err)
	if _, hasExitCode := errors.AsType[*exitError](err); !isUsageValid && !hasExitCode {
		if printFlagFailure(command, arguments, err); !command.HasSubCommands() {
			root.PrintErrln("Usage:", command.UseLine())
		}
		root.PrintErrf("Run \"%s --help\" for usage.\n", command.CommandPath())
		return exitUsage
	}
	return getExitCode(err)
}
