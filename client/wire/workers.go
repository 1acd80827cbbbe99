package wire

// WorkerState says whether a worker takes part in its operator's rounds.
type WorkerState string

// The states of a worker.
const (
	WorkerInvited      WorkerState = "invited"      // Its token is unused.
	WorkerDisconnected WorkerState = "disconnected" // It has joined, and has no connection to the coordinator.
	WorkerExcluded     WorkerState = "excluded"     // It cannot reach another worker, or cannot start its services.
	WorkerWaiting      WorkerState = "waiting"      // It becomes active between rounds.
	WorkerActive       WorkerState = "active"
	WorkerLeaving      WorkerState = "leaving" // It has been removed, and is handing over its data.
)

// WorkerStatus is one machine of an operator's pool. The numbers are 0 unless it is connected.
type WorkerStatus struct {
	Name             string      `json:"name"`
	State            WorkerState `json:"state"`
	CoreCount        int         `json:"core_count"`
	MemoryLimitBytes uint64      `json:"memory_limit_bytes"`
	DiskFreeBytes    uint64      `json:"disk_free_bytes"`
	// PeakRSSBytes and the LAN bytes cover the life of the worker's process.
	PeakRSSBytes     uint64 `json:"peak_rss_bytes"`
	LANBytesSent     uint64 `json:"lan_bytes_sent"`
	LANBytesReceived uint64 `json:"lan_bytes_received"`
}
