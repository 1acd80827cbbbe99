package wire

import (
	"time"

	"petrel.example/petrel/protocol"
)

// State says whether an operator is in service.
type State string

// The states of an operator. This set is fixed: a new condition gets a Reason.
const (
	StateReady      State = "ready"      // Can vote, mix and sign now.
	StateRecovering State = "recovering" // Catching up after a start or a loss of data.
	StateNoQuorum   State = "no_quorum"  // Caught up, but reaches too few ready peers.
	StateHalted     State = "halted"     // Cannot finish a round.
)

// UnreadyReason is the machine-readable cause of a State other than StateReady.
// Later releases may add values.
type UnreadyReason string

// The reasons why an operator is not ready.
const (
	UnreadyCatchingUp    UnreadyReason = "catching_up"    // It is fetching what it missed.
	UnreadyDataLost      UnreadyReason = "data_lost"      // It waits for a quorum of peers with intact data.
	UnreadyAbstaining    UnreadyReason = "abstaining"     // It has caught up after a loss, but may not vote yet.
	UnreadyNoQuorum      UnreadyReason = "no_quorum"      // It reaches too few ready peers.
	UnreadyForked        UnreadyReason = "forked"         // It has seen two decisions or headers for one round.
	UnreadyDiskFull      UnreadyReason = "disk_full"      // A disk has no space for the next round.
	UnreadyStorageFailed UnreadyReason = "storage_failed" // A write fails or hangs.
	UnreadyJobFailed     UnreadyReason = "job_failed"     // Its last attempt to mix or to store a transcript failed.
	UnreadyRoundStalled  UnreadyReason = "round_stalled"  // A round has missed its deadline in spite of a quorum.
	UnreadyWrongClock    UnreadyReason = "wrong_clock"    // Its clock is over a minute from those of most peers.
	UnreadyNoWorkers     UnreadyReason = "no_workers"     // It has a pool, and none of its workers can work.
	UnreadyNoKeyShare    UnreadyReason = "no_key_share"   // It has lost its share, and still takes submissions.
	UnreadyRetired       UnreadyReason = "retired"        // It has left the roster, and serves only its archive.
	// UnreadyPartlyConnected occurs only in a PeerStatus: that peer lacks a link to another ready operator.
	UnreadyPartlyConnected UnreadyReason = "partly_connected"
)

// Status is one operator's view of the network, the body of GET /v1/status.
type Status struct {
	NetworkID protocol.Hash `json:"network_id"`
	// RosterID is the roster to which Operator and all other indexes refer, or zero for that of the network file.
	RosterID protocol.Hash `json:"roster_id,omitzero"`
	Operator int           `json:"operator"`
	Version  string        `json:"version"`
	Kernel   string        `json:"kernel"`
	State    State         `json:"state"`
	// Reason and Detail are set unless State is StateReady. Detail is untrusted text for people.
	Reason UnreadyReason `json:"reason,omitempty"`
	Detail string        `json:"detail,omitempty"`
	// FailureMargin is the number of ready operators that this one knows of, itself
	// included, minus the quorum: how many more may fail. Slow operators lower it, but not below 0.
	FailureMargin int `json:"failure_margin"`
	// ObservedSlow lists the peers whose links to this operator are slow or lossy, and
	// this operator if its own machine is slow.
	ObservedSlow []int `json:"observed_slow,omitempty"`
	// Time is the operator's clock when it answered.
	Time time.Time `json:"time"`

	OpenRound     uint64    `json:"open_round"`
	OpenRoundSize int       `json:"open_round_size"`
	NextCutoff    time.Time `json:"next_cutoff"`
	// LatestRound is the last round that this operator published, or 0.
	LatestRound uint64 `json:"latest_round"`
	// Rounds are the closed rounds that are not yet published, in ascending order.
	Rounds []RoundProgress `json:"rounds"`
	// Peers are the other operators, in roster order.
	Peers []PeerStatus `json:"peers"`

	EvidenceCount int    `json:"evidence_count"`
	DiskFreeBytes uint64 `json:"disk_free_bytes"`
	// DiskDaysLeft is when the disk fills at the recent growth rate, or nil without an estimate.
	DiskDaysLeft *float64 `json:"disk_days_left,omitempty"`
	// Transcripts is nil if the operator's release does not count copies.
	Transcripts *TranscriptStatus `json:"transcripts,omitempty"`
	// Key is nil unless the network has key epochs.
	Key *KeyStatus `json:"key,omitempty"`
	// Workers is empty unless the operator is a pool of machines.
	Workers []WorkerStatus `json:"workers,omitempty"`
}

// TranscriptStatus describes the copies of the transcripts within an operator's
// retention. It counts the operator's own, and those that reachable peers report.
type TranscriptStatus struct {
	// FirstRetainedRound is the first round that the operator has not pruned.
	FirstRetainedRound uint64 `json:"first_retained_round,omitempty"`
	// MissingCount is the number of transcripts that are missing or damaged at this operator.
	MissingCount uint64 `json:"missing_count"`
	// BackfillCount is the part of MissingCount that the operator is fetching. No
	// reachable peer has the rest. Neither count is below the number of rounds, pruned
	// ones included, whose header, input IDs or outputs are being fetched.
	BackfillCount uint64 `json:"backfill_count"`
	// SoleCopyCount is the number of transcripts that only this operator has.
	SoleCopyCount uint64 `json:"sole_copy_count"`
	// SoleEvidenceCount is the number of items of evidence that only this operator has.
	SoleEvidenceCount uint64 `json:"sole_evidence_count,omitempty"`
	// UnderReplicatedCount is the number of transcripts that have a copy, but fewer than
	// a quorum and fewer than the operators whose retention covers them.
	UnderReplicatedCount uint64 `json:"under_replicated_count"`
	// AwaitingPeersCount is the part of UnderReplicatedCount that only unreachable operators lack.
	AwaitingPeersCount uint64 `json:"awaiting_peers_count,omitempty"`
	// UnderReplicated lists the under-replicated rounds and the rounds without any copy, in ascending
	// order of copies and then of rounds. It is cut off after MaxUnderReplicatedRanges.
	UnderReplicated []RoundCopies `json:"under_replicated"`
}

// MaxUnderReplicatedRanges is the greatest length of TranscriptStatus.UnderReplicated.
const MaxUnderReplicatedRanges = 16

// RoundCopies says that each transcript from FirstRound to LastRound has CopyCount copies.
type RoundCopies struct {
	FirstRound uint64 `json:"first_round"`
	LastRound  uint64 `json:"last_round"`
	CopyCount  int    `json:"copy_count"`
}

// PeerStatus is one operator's view of another.
type PeerStatus struct {
	Operator     int  `json:"operator"`
	IsHeard      bool `json:"is_heard"`
	IsSuspected  bool `json:"is_suspected"`
	IsRecovering bool `json:"is_recovering"`
	// IsReady says that the peer is heard, is not suspected, and reports that it can vote, mix and sign.
	IsReady bool `json:"is_ready"`
	// Reason is the cause that the peer last gave for not being ready, if any.
	Reason UnreadyReason `json:"reason,omitempty"`
	// ClockOffsetSeconds is the peer's clock minus the reporting operator's clock.
	ClockOffsetSeconds float64 `json:"clock_offset_seconds"`
}

// Phase is the step that an unpublished round has reached.
type Phase string

// The phases of a round, in order.
const (
	PhaseAgreeing   Phase = "agreeing"
	PhaseShuffling  Phase = "shuffling"
	PhaseDecrypting Phase = "decrypting"
	PhaseSigning    Phase = "signing"
)

// RoundProgress describes a round between its cutoff and its publication.
type RoundProgress struct {
	Round uint64 `json:"round"`
	Phase Phase  `json:"phase"`
	// InputCount is 0 until the input set is known.
	InputCount int     `json:"input_count"`
	Timeline   []Event `json:"timeline"`
}

// Event is one point on a round's timeline, on the reporting operator's clock.
type Event struct {
	Name string `json:"name"`
	// Operator is the operator that the event concerns, or 0.
	Operator int       `json:"operator,omitempty"`
	Time     time.Time `json:"time"`
}
