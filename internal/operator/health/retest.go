package health

import (
	"crypto/rand"
	"errors"
	"io"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"petrel.example/petrel/internal/platform/durable"
	"petrel.example/petrel/internal/service/archive"
	"petrel.example/petrel/protocol"
)

const storageTestName = ".storage-test"

// retestDelay exceeds the interval at which a failed job is retried, so no test overrides a job that keeps failing.
const retestDelay = 10 * time.Second

// isRetestDue reports whether a test should take the place of the failed jobs. Those count until one of their kind
// succeeds, but an empty round runs none. A network that needs this operator for its quorum does not wait for retestDelay.
func (m *Monitor) isRetestDue() bool {
	status, failureTime := m.loop.GetStatus(), m.jobFaults.failureTime.Load()
	if failureTime == nil || len(status.Rounds) > 0 && status.Rounds[0].InputCount > 0 {
		return false
	}
	return time.Since(*failureTime) >= retestDelay || len(status.Rounds) == 0 && countReadyPeers(status) < m.quorum
}

// retestFailedJobs forgets the failed jobs if the storage operations of a round succeed now.
func (m *Monitor) retestFailedJobs(workload Workload) {
	if m.jobFaults.getFault() == (Fault{}) {
		return
	}
	if err := m.disks.testStorage(workload, m.latestInputCount.Load()); err != nil {
		m.logger.Warn("storage test failed", "error", err)
		m.jobFaults.failureTime.Store(new(time.Now()))
		return
	}
	m.jobFaults.clearFaults()
}

// testStorage writes and syncs a work file as large as a list of inputCount rows,
// and puts it into the directory of the next round.
func (d *Disks) testStorage(workload Workload, inputCount int64) error {
	directory := d.getPath(archive.RoundsName, strconv.FormatUint(workload.NextRound, 10))
	source, target := d.getPath(WorkName, storageTestName), filepath.Join(directory, storageTestName)
	if err := errors.Join(durable.MakeDirectory(directory, 0o755), os.RemoveAll(target)); err != nil {
		return err
	}
	defer os.Remove(source)
	size := max(1, inputCount) * protocol.CiphertextSize
	file, err := workload.CreateWorkFile(source, size)
	if err != nil {
		return err
	}
	if _, err = io.CopyN(file, rand.Reader, size); err == nil {
		err = file.Sync()
	}
	if err := errors.Join(err, file.Close()); err != nil {
		return err
	}
	return errors.Join(durable.LinkOrCopy(source, target), os.Remove(target), durable.SyncDirectory(directory))
}
