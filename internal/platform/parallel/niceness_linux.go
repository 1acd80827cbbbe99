package parallel

import (
	"runtime"
	"syscall"
)

// setNiceness applies to the calling goroutine until it exits. Its thread exits
// with it, because an unprivileged process cannot raise a priority again.
func setNiceness(niceness int) {
	runtime.LockOSThread()
	syscall.Setpriority(syscall.PRIO_PROCESS, syscall.Gettid(), niceness) // A failure costs only time.
}
