package operator

import (
	"cmp"
	"errors"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"time"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/operator/operatordir"
	"petrel.example/petrel/internal/service/archive"
	"petrel.example/petrel/internal/store"
	"petrel.example/petrel/protocol"
)

const (
	// minReadyBytes is the free space that a ready operator has on each file system,
	// besides the space for the open or the next round. Admission refuses everything below it.
	minReadyBytes = 128 << 20
	// maxProbeTime is how long a small unsynced write may take before the disk counts as hung.
	maxProbeTime = 30 * time.Second
	probeName    = ".probe"
)

// probedNames are the entries of the data directory that a round writes to. Each
// may be on a file system of its own.
var probedNames = []string{".", workName, archive.RoundsName}

type diskStatus struct {
	freeBytes uint64   // On the fullest file system.
	daysLeft  *float64 // On the file system of the transcripts. Nil without an estimate.
	fault     fault
	// hasRoundsProbeFailed excepts a full disk, which loses no transcript.
	hasRoundsProbeFailed bool
	// unpublishedBytes is the result of measureUnpublishedFiles.
	unpublishedBytes map[string]uint64
}

func (o *Operator) getDataPath(names ...string) string {
	return filepath.Join(o.options.Directory.GetPath(operatordir.DataName), filepath.Join(names...))
}

// measureDisk updates the disk status and returns the free bytes, which are 0
// if a file system does not answer.
func (n *node) measureDisk() uint64 {
	n.probeStart.Store(new(time.Now()))
	defer n.probeStart.Store(nil)
	nextRound := n.archive.GetLatestRound() + 1
	nextBytes, openBytes := n.estimateMinBytes(nextRound), n.estimateMinBytes(n.network.OpenRound(n.options.GetTime()))
	disk := diskStatus{freeBytes: math.MaxUint64, unpublishedBytes: measureUnpublishedFiles(n.getDataPath(), nextRound)}
	for _, name := range probedNames {
		// The files that the next round has written count toward its space.
		requiredBytes := minReadyBytes + max(openBytes, nextBytes-min(nextBytes, disk.unpublishedBytes[name]))
		path, publicPath := n.getDataPath(name), filepath.Join(operatordir.DataName, name)
		probeErr := probeDirectory(path)
		freeBytes, err := store.GetFreeBytes(path)
		if err == nil && freeBytes < requiredBytes {
			disk.fault = cmp.Or(disk.fault, newFault(wire.UnreadyDiskFull,
				"the disk of %s has %d MiB free, expected at least %d MiB", publicPath, freeBytes>>20, requiredBytes>>20))
		}
		probeFault := convertToFault(wire.UnreadyStorageFailed, "write to "+publicPath, cmp.Or(probeErr, err))
		disk.fault = cmp.Or(disk.fault, probeFault)
		if name == archive.RoundsName {
			disk.hasRoundsProbeFailed = probeFault.reason == wire.UnreadyStorageFailed
		}
		disk.freeBytes = min(disk.freeBytes, freeBytes)
		if days, isKnown := n.archive.EstimateDaysLeft(freeBytes); isKnown && name == archive.RoundsName {
			disk.daysLeft = &days
		}
	}
	// A disk can be mounted at any time. The probes have reported any other error.
	if errors.Is(archive.RecordNetwork(n.getDataPath(), n.network.ID), protocol.ErrWrongNetwork) {
		disk.fault = newFault(wire.UnreadyStorageFailed, "%s holds files of another network", operatordir.DataName)
	}
	previous := n.disk.Swap(&disk)
	isRepaired := previous != nil && previous.fault != fault{} && disk.fault == fault{}
	if isRepaired || n.isRetestDue() {
		n.retestFailedJobs()
	}
	return disk.freeBytes
}

func (n *node) isDiskHung() bool {
	return n.hasExceeded(&n.syncStart, maxSyncTime) || n.hasExceeded(&n.probeStart, maxProbeTime)
}

// hasTranscriptDiskFailed does not rely on the archive's scan, which can hang or succeed from the page cache.
func (n *node) hasTranscriptDiskFailed() bool {
	return n.disk.Load().hasRoundsProbeFailed || n.isDiskHung()
}

// estimateMinBytes returns the size of five lists of the submissions of label. No transcript is smaller.
// An upper bound would take operators out of service whose disks admission has filled exactly to its limit.
func (n *node) estimateMinBytes(label uint64) uint64 {
	return uint64(n.admission.CountSubmissions(label) * 5 * protocol.CiphertextSize)
}

// probeDirectory creates the directory at path if it was deleted, and writes and removes a file in it.
func probeDirectory(path string) error {
	if err := os.Mkdir(path, 0o755); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	path = filepath.Join(path, probeName)
	return cmp.Or(os.WriteFile(path, make([]byte, 4096), 0o600), os.Remove(path))
}

// getBackfillBytes returns the space that old transcripts may use without making the operator unready.
func (o *Operator) getBackfillBytes() (uint64, error) {
	freeBytes, err := store.GetFreeBytes(o.getDataPath(archive.RoundsName))
	return max(freeBytes, minFreeBytes) - minFreeBytes, err
}

// getEvidenceBytes is getBackfillBytes for a peer's evidence, which is downloaded beside the transcripts and stored in the data directory.
func (o *Operator) getEvidenceBytes() (uint64, error) {
	backfillBytes, backfillErr := o.getBackfillBytes()
	freeBytes, err := store.GetFreeBytes(o.getDataPath())
	return min(backfillBytes, max(freeBytes, minFreeBytes)-minFreeBytes), cmp.Or(backfillErr, err)
}

// admissionStore reports the free space of the fullest file system to admission.
type admissionStore struct {
	*store.Store
	node *node
}

func (s admissionStore) GetFreeBytes(reservedBytes uint64) (uint64, error) {
	leastBytes := uint64(math.MaxUint64)
	for _, name := range probedNames {
		freeBytes, err := store.GetFreeBytes(s.node.getDataPath(name))
		if err != nil {
			return 0, err
		}
		leastBytes = min(leastBytes, freeBytes+min(s.node.disk.Load().unpublishedBytes[name], reservedBytes))
	}
	return leastBytes, nil
}
