package congestion

import "time"

// Report is what an operator tells its peers about its link, in bytes a second. Only the
// receiver can tell a slow link from a fast one that other senders fill.
type Report struct {
	Capacity     uint64 // Of the outgoing link.
	ReceivedRate uint64 // The recent peak, from all peers together. It is at least 1.
	// StolenPercent is the part of the operator's CPU time that its host has recently taken.
	StolenPercent uint8
}

// Measurement is what the transport knows about the link.
type Measurement struct {
	// These count the bytes from all peers since the last measurement.
	ReceivedSize, ReceivedBatchSize int64
	// AcknowledgedSize counts the bytes that peers have acknowledged in that time.
	AcknowledgedSize int64
	// Deliveries has an entry for each connected peer, and the other maps for each whose value is known.
	Deliveries map[int]Delivery
	Delays     map[int]Delay
	Reports    map[int]Report
	// DisconnectedCount counts the peers that are known to be faulty because they cannot be reached.
	DisconnectedCount int
	// StolenTime is how long the host has suspended an average core since the last measurement.
	StolenTime time.Duration `json:",omitempty"`
}

// Delivery describes all connections to one peer. Sizes are in bytes.
type Delivery struct {
	// Both count since the last measurement.
	AcknowledgedSize, RetransmittedSize int64
	// BacklogSize has been written to TCP, and is not yet acknowledged.
	BacklogSize int64
	// BatchBacklogSize counts the unacknowledged batches, written or not.
	BatchBacklogSize int64
	// HasRestarted says that a new process of the peer has connected since the last measurement.
	HasRestarted bool
	// IsClockStalled says that the readings of the peer's clock are overdue.
	IsClockStalled bool
}

// Demand is what the operator has tried to send since the last measurement. Sizes are in bytes.
type Demand struct {
	// IsLimited says that a write has waited for Rates.Total.
	IsLimited bool
	// PublicSize was admitted for clients, and ReplySize was sent to them without admission.
	PublicSize, ReplySize int64
	Peers                 map[int]PeerDemand
}

// PeerDemand covers the writes to which PeerRate.Limit applies.
type PeerDemand struct {
	AdmittedSize    int64
	HasDelayedWrite bool
}
