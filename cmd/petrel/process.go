package main

import (
	"context"
	"os"
	"os/signal"
	"runtime/debug"
	"syscall"

	"github.com/KimMachineGun/automemlimit/memlimit"
)

// configureProcess sets how every command crashes, uses memory and handles signals.
// The returned context is done once the command is asked to stop.
func configureProcess() context.Context {
	// A panic would exit with 2, which tells a supervisor not to restart. It raises
	// SIGABRT instead, without a core dump, since memory holds keys and permutations.
	if disableCoreDumps() == nil {
		debug.SetTraceback("crash")
	}
	// The runtime follows a cgroup's CPU limit by itself, but not its memory limit.
	// Without a limit, garbage doubles the heap. An error leaves the runtime's default.
	memlimit.Set(memlimit.WithProvider(memlimit.ApplyFallback(memlimit.FromCgroup, memlimit.FromSystem)))

	// systemd counts death by SIGPIPE or SIGHUP as a clean exit. A write to a closed
	// pipe returns an error instead, and SIGHUP only means something on a terminal.
	signal.Ignore(syscall.SIGPIPE, syscall.SIGHUP)
	stopSignals := []os.Signal{os.Interrupt, syscall.SIGTERM}
	if isTerminal(os.Stderr) {
		stopSignals = append(stopSignals, syscall.SIGHUP)
	}
	ctx, restoreSignals := signal.NotifyContext(context.Background(), stopSignals...)
	// The first signal asks the command to stop, and a second one ends the process.
	context.AfterFunc(ctx, restoreSignals)
	return ctx
}
