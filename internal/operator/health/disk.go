package health

import (
	"cmp"
	"errors"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/operator/operatordir"
	"petrel.example/petrel/internal/platform/runclock"
	"petrel.example/petrel/internal/service/archive"
	"petrel.example/petrel/internal/store"
	"petrel.example/petrel/protocol"
)

const (
	// WorkName is the entry of the data directory for the files of unpublished rounds.
	WorkName = "work"
	// MinFreeBytes is enough for the store to flush the longest log that it can replay.
	MinFreeBytes = 160 << 20
	// WorkerBytesPerCoordinatorByte is how much more of a round a pool's workers store than its coordinator, at least.
	WorkerBytesPerCoordinatorByte = 8
	// minReadyBytes is the free space that a ready operator has on each file system,
	// besides the space for the open or the next round. Admission refuses everything below it.
	minReadyBytes = 128 << 20
	// maxProbeTime is how long a small unsynced write may take before the disk counts as hung.
	maxProbeTime = 30 * time.Second
	probeName    = ".probe"
)

// probedNames are the entries of the data directory that a round writes to. Each
// may be on a file system of its own.
var probedNames = []string{".", WorkName, archive.RoundsName}

// DiskStatus is the result of one measurement.
type DiskStatus struct {
	FreeBytes uint64   // On the fullest file system, or 0 if one does not answer.
	DaysLeft  *float64 // On the file system of the transcripts. Nil without an estimate.
	fault     Fault
	// hasRoundsProbeFailed excepts a full disk, which loses no transcript.
	hasRoundsProbeFailed bool
	// unpublishedBytes is the result of measureUnpublishedFiles.
	unpublishedBytes map[string]uint64
}

// Workload describes the rounds that the disks must hold.
type Workload struct {
	NextRound uint64 // The first unpublished round.
	// NextCount and OpenCount are the submissions with the labels of NextRound and of the open round.
	NextCount, OpenCount int
	// PoolFreeBytes is what the workers can store before the disk of one is full. It is nil without worker processes.
	PoolFreeBytes    *uint64
	EstimateDaysLeft func(freeBytes uint64) (days float64, isKnown bool)
	CreateWorkFile   func(path string, size int64) (*os.File, error)
}

// Disks watches the file systems of a data directory. It is safe for concurrent use.
type Disks struct {
	dataPath  string
	networkID protocol.Hash
	probeTime *runclock.Stopwatch // It runs during measure.
	status    atomic.Pointer[DiskStatus]
}

// NewDisks returns the disks of dataPath, which Monitor.CheckDisks measures.
func NewDisks(dataPath string, networkID protocol.Hash, clock *runclock.Clock) *Disks {
	d := &Disks{dataPath: dataPath, networkID: networkID, probeTime: clock.NewStopwatch()}
	d.status.Store(&DiskStatus{})
	return d
}

// GetStatus returns the last measurement.
func (d *Disks) GetStatus() *DiskStatus { return d.status.Load() }

func (d *Disks) getPath(names ...string) string {
	return filepath.Join(d.dataPath, filepath.Join(names...))
}

func (d *Disks) measure(workload Workload) *DiskStatus {
	d.probeTime.Restart()
	defer d.probeTime.Stop()
	nextBytes, openBytes := estimateMinBytes(workload.NextCount), estimateMinBytes(workload.OpenCount)
	disk := DiskStatus{FreeBytes: math.MaxUint64, unpublishedBytes: measureUnpublishedFiles(d.dataPath, workload.NextRound)}
	for _, name := range probedNames {
		// The files that the next round has written count toward its space.
		roundBytes := max(openBytes, nextBytes-min(nextBytes, disk.unpublishedBytes[name]))
		if workload.PoolFreeBytes != nil {
			roundBytes /= WorkerBytesPerCoordinatorByte
		}
		requiredBytes := minReadyBytes + roundBytes
		path, publicPath := d.getPath(name), filepath.Join(operatordir.DataName, name)
		probeErr := probeDirectory(path)
		freeBytes, err := store.GetFreeBytes(path)
		if err == nil && freeBytes < requiredBytes {
			disk.fault = cmp.Or(disk.fault, newFault(wire.UnreadyDiskFull,
				"the disk of %s has %d MiB free, expected at least %d MiB", publicPath, freeBytes>>20, requiredBytes>>20))
		}
		probeFault := convertToFault(wire.UnreadyStorageFailed, "write to "+publicPath, cmp.Or(probeErr, err))
		disk.fault = cmp.Or(disk.fault, probeFault)
		if name == archive.RoundsName {
			disk.hasRoundsProbeFailed = probeFault.Reason == wire.UnreadyStorageFailed
		}
		disk.FreeBytes = min(disk.FreeBytes, freeBytes)
		if days, isKnown := workload.EstimateDaysLeft(freeBytes); isKnown && name == archive.RoundsName {
			disk.DaysLeft = &days
		}
	}
	// The files that the workers have written for the next round are unknown here, so only the open one counts.
	if freeBytes := workload.PoolFreeBytes; freeBytes != nil && *freeBytes < minReadyBytes+openBytes {
		disk.fault = cmp.Or(disk.fault, newFault(wire.UnreadyDiskFull,
			"the disks of the workers can take %d MiB, expected at least %d MiB", *freeBytes>>20, (minReadyBytes+openBytes)>>20))
	}
	// A disk can be mounted at any time. The probes have reported any other error.
	if errors.Is(archive.RecordNetwork(d.getPath(), d.networkID), protocol.ErrWrongNetwork) {
		disk.fault = newFault(wire.UnreadyStorageFailed, "%s holds files of another network", operatordir.DataName)
	}
	d.status.Store(&disk)
	return &disk
}

func (d *Disks) isProbeHung() bool { return d.probeTime.GetElapsed() > maxProbeTime }

// ProbeSync returns nil if a write to the data directory can be synced.
func (d *Disks) ProbeSync() error { return store.ProbeSync(d.getPath(probeName)) }

// estimateMinBytes returns the size of five lists of submissionCount rows. No transcript is smaller.
// An upper bound would take operators out of service whose disks admission has filled exactly to its limit.
func estimateMinBytes(submissionCount int) uint64 {
	return uint64(submissionCount * 5 * protocol.CiphertextSize)
}

// probeDirectory creates the directory at path if it was deleted, and writes and removes a file in it.
func probeDirectory(path string) error {
	if err := os.Mkdir(path, 0o755); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	path = filepath.Join(path, probeName)
	return cmp.Or(os.WriteFile(path, make([]byte, 4096), 0o600), os.Remove(path))
}

// GetBackfillBytes returns the space that old transcripts may use without making the operator unready.
func (d *Disks) GetBackfillBytes() (uint64, error) {
	freeBytes, err := store.GetFreeBytes(d.getPath(archive.RoundsName))
	return max(freeBytes, MinFreeBytes) - MinFreeBytes, err
}

// GetEvidenceBytes is GetBackfillBytes for a peer's evidence, which is downloaded beside the transcripts and stored in the data directory.
func (d *Disks) GetEvidenceBytes() (uint64, error) {
	backfillBytes, backfillErr := d.GetBackfillBytes()
	freeBytes, err := store.GetFreeBytes(d.getPath())
	return min(backfillBytes, max(freeBytes, MinFreeBytes)-MinFreeBytes), cmp.Or(backfillErr, err)
}

// GetFreeBytes returns the free space of the fullest file system. Of the files of the next
// round, up to reservedBytes count as free, since the caller has reserved space for them.
func (d *Disks) GetFreeBytes(reservedBytes uint64) (uint64, error) {
	leastBytes := uint64(math.MaxUint64)
	for _, name := range probedNames {
		freeBytes, err := store.GetFreeBytes(d.getPath(name))
		if err != nil {
			return 0, err
		}
		leastBytes = min(leastBytes, freeBytes+min(d.GetStatus().unpublishedBytes[name], reservedBytes))
	}
	return leastBytes, nil
}
