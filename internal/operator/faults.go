package operator

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"syscall"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/platform/durable"
)

// fault is a reason why the operator is not ready. The zero value is no fault.
type fault struct {
	reason wire.UnreadyReason
	detail string
}

func newFault(reason wire.UnreadyReason, format string, arguments ...any) fault {
	return fault{reason, fmt.Sprintf(format, arguments...)}
}

// convertToFault describes the failure of action. The detail is public, so it has
// only the system's error text and no path.
func convertToFault(reason wire.UnreadyReason, action string, err error) fault {
	errno, hasErrno := errors.AsType[syscall.Errno](err)
	switch {
	case err == nil:
		return fault{}
	case !hasErrno:
		return newFault(reason, "cannot %s; the operator's log has the cause", action)
	case durable.IsDiskFull(err):
		reason = wire.UnreadyDiskFull
	}
	return newFault(reason, "cannot %s: %v", action, errno)
}

// jobFaults holds the kinds of job whose last run has failed. It is safe for concurrent use.
type jobFaults struct {
	mutex      sync.Mutex
	faultByJob map[string]fault
}

// reportResult records the result of a job. job completes the phrase "cannot ...".
func (j *jobFaults) reportResult(job string, err error) {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	if err == nil {
		delete(j.faultByJob, job)
		return
	}
	if j.faultByJob == nil {
		j.faultByJob = make(map[string]fault)
	}
	j.faultByJob[job] = convertToFault(wire.UnreadyJobFailed, job, err)
}

func (j *jobFaults) clearFaults() {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	clear(j.faultByJob)
}

func (j *jobFaults) getFault() fault {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	if len(j.faultByJob) == 0 {
		return fault{}
	}
	return j.faultByJob[slices.Min(slices.Collect(maps.Keys(j.faultByJob)))]
}
