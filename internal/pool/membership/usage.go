package membership

import "time"

// WorkerUsage is what all worker processes have reported since the coordinator started. It never decreases.
// While a round runs, it lags by up to roundReportInterval.
type WorkerUsage struct {
	CPUTime time.Duration
	// BusyTime is the CPU time for each core of a layout's first worker, which has a range in every round.
	BusyTime time.Duration
	// BytesSent and BytesReceived are exchanged with other operators.
	BytesSent, BytesReceived uint64
}

// GetWorkerUsage returns the current totals.
func (c *Coordinator) GetWorkerUsage() WorkerUsage {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.usage
}

// addUsage counts what the worker of s has used between two of its reports.
func (c *Coordinator) addUsage(s *session, previous, report *Report) {
	current := c.getFormedLayout()
	cpuTime := time.Duration((report.Usage.CPUSeconds - previous.Usage.CPUSeconds) * float64(time.Second))
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.usage.CPUTime += cpuTime
	c.usage.BytesSent += report.Usage.BytesSent - previous.Usage.BytesSent
	c.usage.BytesReceived += report.Usage.BytesReceived - previous.Usage.BytesReceived
	if current != nil && len(current.workers) > 0 && current.workers[0] == s {
		c.usage.BusyTime += cpuTime / time.Duration(report.CoreCount)
	}
}
