package membership

import "slices"

const (
	// A worker with less than minRoundFreeBytes is about to fail its writes, so it leaves even a running round.
	minRoundFreeBytes = 32 << 20
	// minFreeBytes stay free beside a worker's share of the next round. It exceeds what a ready operator needs.
	minFreeBytes = 160 << 20
	// A full worker needs returnFreeBytes more, so that the layout does not change with every file.
	returnFreeBytes = 64 << 20
)

// SetRoundDiskBytes sets the disk space that the next round is expected to take on all workers together.
func (c *Coordinator) SetRoundDiskBytes(size uint64) { c.roundDiskBytes.Store(size) }

// removeFullWorkers returns the candidates whose disks have room for the next round. If none has, it returns
// all, since the operator is unready either way. Only maintainLayouts calls it.
func (c *Coordinator) removeFullWorkers(candidates []*session) []*session {
	coreCount := 0
	for _, s := range candidates {
		coreCount += s.report.Load().CoreCount
	}
	// A running round's own files take the space that it needs.
	isBetweenRounds := c.config.CanResize()
	for _, s := range candidates {
		report, wasFull := s.report.Load(), s.isFull.Load()
		requiredBytes := minFreeBytes + c.roundDiskBytes.Load()*uint64(report.CoreCount)/uint64(max(coreCount, 1))
		if wasFull {
			requiredBytes += returnFreeBytes
		} else if !isBetweenRounds {
			requiredBytes = minRoundFreeBytes
		}
		isFull := report.FreeDiskBytes < requiredBytes
		if s.isFull.Store(isFull); isFull && !wasFull {
			c.config.Logger.Warn("a worker's disk is full", "worker", s.name,
				"free_bytes", report.FreeDiskBytes, "required_bytes", requiredBytes)
		}
	}
	if others := slices.DeleteFunc(slices.Clone(candidates), (*session).hasFullDisk); len(others) > 0 {
		return others
	}
	return candidates
}

func (s *session) hasFullDisk() bool { return s.isFull.Load() }

// hasFailingWorker reports whether a worker of l, which may be nil, has no space left and is not among candidates.
func (l *formedLayout) hasFailingWorker(candidates []*session) bool {
	return l != nil && slices.ContainsFunc(l.workers, func(s *session) bool {
		return s.hasFullDisk() && s.report.Load().FreeDiskBytes < minRoundFreeBytes && !slices.Contains(candidates, s)
	})
}
