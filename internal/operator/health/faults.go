package health

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/platform/durable"
	"petrel.example/petrel/internal/service/archive"
)

// Fault is a reason why the operator is not ready. The zero value is no fault.
type Fault struct {
	Reason wire.UnreadyReason
	Detail string
}

func newFault(reason wire.UnreadyReason, format string, arguments ...any) Fault {
	return Fault{reason, fmt.Sprintf(format, arguments...)}
}

// convertToFault describes the failure of action. The detail is public, so it has
// only the system's error text and no path.
func convertToFault(reason wire.UnreadyReason, action string, err error) Fault {
	errno, hasErrno := errors.AsType[syscall.Errno](err)
	switch {
	case err == nil:
		return Fault{}
	case errors.Is(err, archive.ErrNoSource) && !isFileError(err):
		return newFault(wire.UnreadyCatchingUp, "cannot %s until a peer supplies its files", action)
	case !hasErrno:
		return newFault(reason, "cannot %s; the operator's log has the cause", action)
	case durable.IsDiskFull(err):
		reason = wire.UnreadyDiskFull
	}
	return newFault(reason, "cannot %s: %v", action, errno)
}

// isFileError reports whether err includes the failure of an operation on a local file.
func isFileError(err error) bool {
	return errors.As(err, new(*os.PathError)) || errors.As(err, new(*os.LinkError))
}

// jobFaults holds the kinds of job whose last run has failed. It is safe for concurrent use.
type jobFaults struct {
	mutex      sync.Mutex
	faultByJob map[string]Fault
	// failureTime is that of the latest failed job or storage test.
	failureTime atomic.Pointer[time.Time]
}

// reportResult records the result of a job. job completes the phrase "cannot ...".
func (j *jobFaults) reportResult(job string, err error) {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	if err == nil {
		delete(j.faultByJob, job)
		return
	}
	j.failureTime.Store(new(time.Now()))
	if j.faultByJob == nil {
		j.faultByJob = make(map[string]Fault)
	}
	j.faultByJob[job] = convertToFault(wire.UnreadyJobFailed, job, err)
}

func (j *jobFaults) clearFaults() {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	clear(j.faultByJob)
}

// getFault returns one of the faults. It prefers a local failure to a wait for peers.
func (j *jobFaults) getFault() (result Fault) {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	for _, job := range slices.Sorted(maps.Keys(j.faultByJob)) {
		if result = j.faultByJob[job]; result.Reason != wire.UnreadyCatchingUp {
			break
		}
	}
	return result
}
