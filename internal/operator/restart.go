package operator

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"syscall"

	"petrel.example/petrel/internal/operator/health"
	"petrel.example/petrel/internal/platform/retry"
)

// ErrNeedsRestart means that only a new process can go on: the roster has changed, or the store has
// failed and the disk has space again. A failed database cannot be closed.
var ErrNeedsRestart = errors.New("the operator must restart")

// waitForFreeSpace returns ErrNeedsRestart once health.MinFreeBytes are free and a write can
// be synced. Meanwhile the archive of the stopped node goes on serving published rounds.
func (o *Operator) waitForFreeSpace(ctx context.Context, stopped *node) error {
	if o.options.Directory.Config.Retention.Duration > 0 {
		defer o.resumePruning(stopped)()
	}
	for {
		if retry.Sleep(ctx, housekeepingInterval) != nil {
			return context.Cause(ctx)
		}
		disk := stopped.checkDisks()
		if disk.FreeBytes >= health.MinFreeBytes && stopped.disks.ProbeSync() == nil {
			return ErrNeedsRestart
		}
	}
}

// RunProcess is Run for a process that does nothing else. Instead of returning
// ErrNeedsRestart, it executes the command line again under the same process ID.
func (o *Operator) RunProcess(ctx context.Context) error {
	o.apiListener.canExec = true
	if err := o.Run(ctx); !errors.Is(err, ErrNeedsRestart) || ctx.Err() != nil {
		return err
	}
	spentFlags := listSpentFlags(o.node.Load())
	arguments := slices.DeleteFunc(slices.Clone(os.Args), func(argument string) bool {
		name, _, _ := strings.Cut(argument, "=")
		return slices.Contains(spentFlags, name)
	})
	executable, err := os.Executable()
	keysEntry, keysErr := o.writeRestartKeys()
	if err = errors.Join(err, keysErr); err == nil {
		err = syscall.Exec(executable, arguments, slices.Concat(os.Environ(), []string{keysEntry}, o.apiListener.restartEntries))
	}
	return fmt.Errorf("%w: %w", ErrNeedsRestart, err)
}

// listSpentFlags returns the flags that must not apply to whatever the next start finds in place of the store
// of stopped, which is nil for a joining operator.
func listSpentFlags(stopped *node) []string {
	switch {
	case stopped == nil:
	case stopped.store.IsReplaced():
		// The administrator has not vouched for the other directory, and that has not recorded a declared rollback.
		return []string{"--trust-data", "--accept-data-loss"}
	case stopped.store.IsReadableAgain():
		return []string{"--restored"} // Only the next start can apply --trust-data.
	}
	return []string{"--restored", "--trust-data"}
}
