package operator

import (
	"crypto/rand"
	"errors"
	"io"
	"os"
	"path/filepath"
	"strconv"

	"petrel.example/petrel/internal/platform/durable"
	"petrel.example/petrel/internal/service/archive"
	"petrel.example/petrel/protocol"
)

const storageTestName = ".storage-test"

// retestFailedJobs forgets the failed jobs if the storage operations of a round succeed now.
func (n *node) retestFailedJobs() {
	if n.jobFaults.getFault() == (fault{}) {
		return
	}
	if err := n.testStorage(); err != nil {
		n.logger.Warn("storage test failed", "error", err)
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
	if err := durable.WriteStream(source, io.LimitReader(rand.Reader, max(1, n.latestInputCount.Load())*protocol.CiphertextSize), 0o600); err != nil {
		return err
	}
	return errors.Join(durable.LinkOrCopy(source, target), os.Remove(target), durable.SyncDirectory(directory))
}
