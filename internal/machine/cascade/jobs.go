package cascade

import (
	"time"

	"petrel.example/petrel/protocol"
)

// Task identifies a running job. The job ends with Done, Rejected or Failed,
// unless it is cancelled first.
type Task struct {
	Round uint64
	ID    uint64
}

// OpenInput stores the ciphertexts of an input set as a list file. Done.Hash is
// the hash of that file.
type OpenInput struct {
	Task
	Root     protocol.Hash
	RowCount int
}

// FileKind determines the size of a file from its row count.
type FileKind uint8

// The kinds of files that operators exchange.
const (
	ListFile FileKind = iota
	ProofFile
	ShareFile
)

// File names a list, a proof or a share.
type File struct {
	Kind     FileKind
	RowCount int
	Hash     protocol.Hash
}

// Fetch downloads a file, and keeps trying until it is cancelled. A second Fetch
// with the same Task replaces Sources.
type Fetch struct {
	Task
	File File
	// Sources are the peers to ask, in order of preference. The first ones may
	// still be downloading the file themselves.
	Sources []int
}

// Shuffle shuffles Stage.InputList with fresh secrets while that file arrives,
// reports ListReady, and then proves the shuffle. Done.Hash is the hash of the
// proof. Rejected means that the input list does not decode.
type Shuffle struct {
	Task
	Stage protocol.StageV1 // Without OutputList.
}

// AbsorbProof does the part of verification that needs only Shuffle and its
// ancestors, which have been absorbed. Done is no verdict.
type AbsorbProof struct {
	Task
	Shuffle protocol.ShuffleV1
}

// VerifyChain gives the verdict on every proof of the absorbed chain that ends at Last.
type VerifyChain struct {
	Task
	Last protocol.ShuffleV1
}

// CreateShare applies the key share to a gated list. Done.Hash is the hash of the share.
type CreateShare struct {
	Task
	List GatedList
}

// Combine verifies and combines a quorum of shares of the last list of Chain
// while their files arrive. Done.Hash is the output root.
type Combine struct {
	Task
	Chain  []protocol.ShuffleV1
	Shares []protocol.ShareV1
}

// Cancel stops a job.
type Cancel struct{ Task }

// Precompute prepares shuffle secrets for RowCount rows. It has no result.
type Precompute struct{ RowCount int }

// WarmUp prepares connections for a large round. Lists and proofs will come from
// Peers[0], and one share from each peer. It has no result.
type WarmUp struct{ Peers []int }

// Discard releases the files of all rounds up to LastRound. It has no result.
type Discard struct{ LastRound uint64 }

// Done reports that a job succeeded.
type Done struct {
	Task
	Hash protocol.Hash
	// HopEstimate, if positive, is how long this machine and its link would need
	// to receive and shuffle one list of the round.
	HopEstimate time.Duration
}

// ListReady reports the output list of a Shuffle, which goes on to its proof.
type ListReady struct {
	Task
	Hash protocol.Hash
}

// Rejected reports that the stage or share of Operator, among those that the job
// was given, is invalid. A Shuffle leaves Operator unset.
type Rejected struct {
	Task
	Operator int
}

// Failed reports a local error, such as a full disk. The job is tried again later.
type Failed struct{ Task }

// Names of the timeline events. Each concerns the operator that made the file.
const (
	EventInputOpened    = "input_opened"
	EventShuffleStarted = "shuffle_started"
	EventShuffled       = "shuffled"
	EventListReceived   = "list_received"
	EventProved         = "proved"
	EventProofReceived  = "proof_received"
	EventProofAbsorbed  = "proof_absorbed"
	EventChainVerified  = "chain_verified"
	EventSkipped        = "skipped"
	EventGateOpened     = "gate_opened"
	EventShared         = "shared"
	EventShareReceived  = "share_received"
	EventDecrypted      = "decrypted"
)
