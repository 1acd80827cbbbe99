package replication

import (
	"fmt"
	"syscall"
	"testing"

	"petrel.example/petrel/internal/platform/parallel"
)

func TestVerificationYieldsByWorkersAndNotByPriority(t *testing.T) {
	expected, _ := syscall.Getpriority(syscall.PRIO_PROCESS, 0)
	s := &fetcher{ctx: t.Context(), config: Config{IsBusy: func() bool { return true }}}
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
