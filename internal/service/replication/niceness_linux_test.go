package replication

import (
	"fmt"
	"syscall"
	"testing"

	"petrel.example/petrel/internal/platform/parallel"
)

func TestVerificationHasBackgroundPriorityAndOneWorkerDuringARound(t *testing.T) {
	const expected = 20 - parallel.BackgroundNiceness // The system call returns 20 minus the nice value.
	if priority, _ := syscall.Getpriority(syscall.PRIO_PROCESS, 0); priority < expected {
		t.Skipf("the process has priority %d, which a thread cannot raise to %d", priority, expected)
	}
	s := &fetcher{ctx: t.Context(), config: Config{Niceness: parallel.BackgroundNiceness, IsBusy: func() bool { return true }}}
	err := parallel.For(s.newVerificationContext(), 1000, func(worker, _ int) error {
		if priority, _ := syscall.Getpriority(syscall.PRIO_PROCESS, 0); priority != expected || worker != 0 {
			return fmt.Errorf("worker %d has priority %d, expected worker 0 with %d", worker, priority, expected)
		}
		return nil
	})
	if err != nil {
		t.Error(err)
	}
}
