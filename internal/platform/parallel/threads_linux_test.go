package parallel

import (
	"fmt"
	"syscall"
	"testing"
)

func getNiceness() int {
	priority, _ := syscall.Getpriority(syscall.PRIO_PROCESS, 0) // The system call returns 20 minus the calling thread's nice value.
	return 20 - priority
}

func TestReusedThreadsHaveTheNicenessOfTheirLoop(t *testing.T) {
	if getNiceness() != 0 {
		t.Skip("the process has a nice value of its own")
	}
	for _, niceness := range []int{9, 3, 0, 9, 3, 0} {
		err := For(WithNiceness(t.Context(), niceness), 100, func(_, _ int) error {
			if actual := getNiceness(); actual != niceness {
				return fmt.Errorf("the nice value is %d, expected %d", actual, niceness)
			}
			return nil
		})
		if err != nil {
			t.Error(err)
		}
	}
}
