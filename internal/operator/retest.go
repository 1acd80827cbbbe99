package operator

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
func (n *node) isRetestDue() bool {
	status, failureTime := n.status.Load(), n.jobFaults.failureTime.Load()
	if failureTime == nil || len(status.Rounds) > 0 && status.Rounds[0].InputCount > 0 {
		return false
	}
	return time.Since(*failureTime) >= retestDelay || len(status.Rounds) == 0 && countReadyPeers(status) < n.network.Quorum()
}

// retestFailedJobs forgets the failed jobs if the storage operations of a round succeed now.
func (n *node) retestFailedJobs() {
	if n.jobFaults.getFault() == (fault{}) {
		return
	}
	if err := n.testStorage(); err != nil {
		n.logger.Warn("storage test failed", "error", err)
		n.jobFaults.failureTime.Store(new(time.Now()))
		return
	}
	n.jobFaults.clearFaults()
}

// testStorage writes and syncs a work file as large as a list of the latest non-empty
// round, and puts it into the directory of the next round.
func (n *node) testStorage() error {
	directory := n.getDataPath(archive.RoundsName, strconv.FormatUint(n.archive.GetLatestRound()+1, 10))
	source, target := n.getDataPath(workName, storageTestName), filepath.Join(directory, storageTestName)
	if err := errors.Join(durable.MakeDirectory(directory, 0o755), os.RemoveAll(target)); err != nil {
		return err
	}
	defer os.Remove(source)
	size := max(1, n.latestInputCount.Load()) * protocol.CiphertextSize
	file, err := n.mixer.Files.CreateFile(source, size)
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
