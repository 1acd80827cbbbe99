package membership

import (
	"slices"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/protocol"
)

// Capacity is what a worker or a layout can do.
type Capacity struct {
	CoreCount int
	// MaxRowCount is the number of rows that fit its memory. In a layout, every worker's range must fit.
	MaxRowCount int
}

// HasLayout reports whether the pool can run jobs.
func (c *Coordinator) HasLayout() bool { return c.getFormedLayout() != nil }

// CountWorkers returns the number of remote workers in the current layout.
func (c *Coordinator) CountWorkers() int {
	if current := c.getFormedLayout(); current != nil {
		return len(current.workers)
	}
	return 0
}

// GetCapacity returns the capacity of the current layout, which is zero without one.
func (c *Coordinator) GetCapacity() (capacity Capacity) {
	current := c.getFormedLayout()
	if current == nil {
		return Capacity{}
	} else if len(current.workers) == 0 {
		return c.config.LocalCapacity
	}
	totalWeight := 0
	for _, endpoint := range current.Endpoints {
		totalWeight += endpoint.Weight
	}
	capacity.MaxRowCount = protocol.MaxRoundSizeLimit
	for index, s := range current.workers {
		report := s.report.Load()
		capacity.CoreCount += report.CoreCount
		capacity.MaxRowCount = min(capacity.MaxRowCount, report.MaxRowCount*totalWeight/current.Endpoints[index].Weight)
	}
	return capacity
}

// WorkerStatus is a member, with its latest report if it is connected.
type WorkerStatus struct {
	Member
	State wire.WorkerState
	Report
}

// ListWorkers returns the status of each entry of the member list.
func (c *Coordinator) ListWorkers() (workers []WorkerStatus) {
	current := c.getFormedLayout()
	c.mutex.Lock()
	members := c.members
	c.mutex.Unlock()
	for _, member := range members {
		status, s := WorkerStatus{Member: member}, c.getSession(member.Key)
		switch {
		case !member.HasJoined():
			status.State = wire.WorkerInvited
		case s == nil || s.report.Load() == nil:
			status.State = wire.WorkerDisconnected
		case current != nil && slices.Contains(current.workers, s):
			status.State, status.Report = wire.WorkerActive, *s.report.Load()
		case member.IsLeaving:
			status.State, status.Report = wire.WorkerLeaving, *s.report.Load()
		case s.isExcluded() || s.hasFullDisk():
			status.State, status.Report = wire.WorkerExcluded, *s.report.Load()
		default:
			status.State, status.Report = wire.WorkerWaiting, *s.report.Load()
		}
		workers = append(workers, status)
	}
	return workers
}

// GetLANBytes returns the coordinator's own traffic with its workers.
func (c *Coordinator) GetLANBytes() (sentBytes, receivedBytes uint64) {
	return c.host.Traffic.SentBytes.Load(), c.host.Traffic.ReceivedBytes.Load()
}
