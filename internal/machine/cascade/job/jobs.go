// Package job defines the jobs that package cascade starts and package mixer runs, the files
// that they read and write, and their results.
package job

import (
	"time"

	"petrel.example/petrel/internal/crypto/decrypt"
	"petrel.example/petrel/internal/machine/cascade/gate"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

// Job is a job that package mixer runs.
type Job interface{ isCascadeJob() }

// Task identifies a running job. The job ends with Done, Rejected or Failed,
// unless it is cancelled first. A job reads its input files while they arrive, and
// peers read its output files while they are written.
type Task struct {
	Round uint64
	ID    uint64
}

// GetTask returns the task of the job or result that embeds t.
func (t Task) GetTask() Task { return t }

// OpenInput writes the ciphertexts of the input set with root Output.Scope.
type OpenInput struct {
	Task
	Output File
}

// Fetch downloads what is missing of File. Rejected means that Source failed, and names it if it has sent wrong bytes.
type Fetch struct {
	Task
	File   File
	Source int
	// Hash, unless it is zero, is the signed hash. Source must then hold the whole file, and each chunk
	// is verified before it is stored. The bytes that File already has are checked only with its own hash.
	Hash protocol.Hash
	// IsFirstColumnOnly stops the download after column A. The job then runs until it is cancelled.
	IsFirstColumnOnly bool
}

// Preload decodes a list or a column in the background, ahead of its use.
type Preload struct {
	Task
	File File
}

// Shuffle replaces the round's shuffle secrets by fresh ones, and shuffles Input
// column by column. Rejected means that Input does not decode.
type Shuffle struct {
	Task
	Input, Output, ColumnA File
}

// Prove proves the stage at Position of the chain Stages. It fails unless the round's
// shuffle secrets produced that stage. ColumnB is zero at the last position.
type Prove struct {
	Task
	Stages         []roundrecord.Stage
	Position       int
	Proof, ColumnB File
	Hint           File // Optional at position 1, and otherwise zero.
}

// VerifyChain verifies the proofs that AddProof supplies, and ends after the last one.
type VerifyChain struct {
	Task
	Last                roundrecord.Stage
	FirstList, LastList File
	// Hint is optional. It saves work if it is complete in time, and is ignored if it is wrong.
	Hint File
}

// AddProof gives a running VerifyChain one proof. It has no result. The mixer
// skips a proof that its own Prove made for that chain.
type AddProof struct {
	Task
	Record                  roundrecord.ShuffleProof
	Proof, ColumnA, ColumnB File // The columns are zero at the last position.
}

// CheckEvidence stores Evidence and reports Rejected if it holds.
type CheckEvidence struct {
	Task
	Evidence roundrecord.Evidence
	Files    []File // Parallel to Evidence.Files().
}

// CheckFiles looks for damaged files, which it reports with Failed.
type CheckFiles struct{ Task }

// PrepareShare computes most of a later CreateShare, and keeps it in memory.
type PrepareShare struct {
	Task
	List  File
	Slice roundrecord.Slice
}

// EncryptShare writes this operator's share of a slice of List, which is the output of Last,
// under a fresh key. It needs no GatedList, because it returns the key as Done.LockedKey.
// Rejected means that List does not decode, and so its chain will never pass the gate.
type EncryptShare struct {
	Task
	Last   roundrecord.Stage
	List   File
	Slice  roundrecord.Slice
	Output File
	// IsUrgent is set if a combiner may be waiting for the share.
	IsUrgent bool
}

// GatedList is a list that has passed the gate, with the name of its file.
type GatedList struct {
	gate.List
	file File
}

// NewGatedList gives list the name of its file. For the zero list, which has not passed
// the gate, it returns the zero GatedList, which names no file.
func NewGatedList(list gate.List, file File) GatedList {
	if list == (gate.List{}) {
		return GatedList{}
	}
	return GatedList{list, file}
}

// GetFile returns the name of the list.
func (l GatedList) GetFile() File { return l.file }

// CreateShare writes this operator's share of a slice.
type CreateShare struct {
	Task
	List   GatedList
	Slice  roundrecord.Slice
	Output File
}

// CombineSlice verifies a quorum of shares and writes the plaintexts of a slice of List, which
// is the output of Last. It does not use the key share, and so needs no GatedList.
type CombineSlice struct {
	Task
	Last   roundrecord.Stage
	List   File
	Slice  roundrecord.Slice
	Shares []File
	Keys   map[int]decrypt.TransferKey // By operator, for each EncryptedShareFile in Shares.
	Output File
	// SkipsProofs leaves the shares' proofs unchecked. If the plaintexts then fail their
	// check row, a CombineSlice without it names the author of the wrong share.
	SkipsProofs bool
}

// Plaintexts is a claimed decryption of a slice.
type Plaintexts struct {
	List  GatedList
	Slice roundrecord.Slice
	File  File
	Hash  protocol.Hash
}

// CreateCheckShare computes this operator's share of a check row, as Done.CheckShare.
type CreateCheckShare struct {
	Task
	Plaintexts
}

// CheckSlice verifies that a quorum of Shares decrypts the check row to the
// identity. Without Shares, it only computes that row for a later CheckSlice.
// Rejected names the operator of an invalid share, or none for wrong plaintexts.
type CheckSlice struct {
	Task
	Plaintexts
	Shares []roundrecord.CheckShare
}

// SortOutputs computes the outputs of Plaintexts, and their root as Done.OutputRoot.
// They stay private until SetMix.
type SortOutputs struct {
	Task
	Plaintexts []File
}

// SetMix fixes the round's transcript, which keeps the content of Files even after a DropFile. It has no result.
type SetMix struct {
	Round      uint64
	Mix        roundrecord.Mix
	Files      []File // Parallel to Mix.ListFiles().
	OutputRoot protocol.Hash
}

// Cancel stops a job.
type Cancel struct{ Task }

// DropFile deletes a file. A later job that names it starts with an empty one.
type DropFile struct {
	Round uint64
	File  File
}

// Precompute prepares shuffle secrets for RowCount rows. It has no result.
type Precompute struct {
	RowCount int
	// IsDuringRound says that the rows are those of a decided round, which waits for the running one.
	IsDuringRound bool
}

// WarmUp prepares the connections for lists from each of Peers in turn. It has no result.
type WarmUp struct{ Peers []int }

// Probe downloads Size bytes of padding from Peer, then uploads UploadSize bytes
// to it, and reports ProbeEnded by Timeout.
type Probe struct {
	Peer int
	// LinkShare, unless it is 0, paces the download at this fraction of the rate that intake leaves.
	LinkShare  float64
	Size       int64
	Timeout    time.Duration
	UploadSize int64
	// DiagnosedRound, which the result repeats, is 0 unless the job belongs to a Diagnosis.
	DiagnosedRound uint64
}

// ProbeEnded is the result of a Probe.
type ProbeEnded struct {
	Peer           int
	IsComplete     bool
	ReceivedSize   int64 // The bytes of padding that have arrived.
	DiagnosedRound uint64
}

// MeasureSpeed decodes as many points as a list of RowCount rows has, on all cores, and reports SpeedMeasured.
type MeasureSpeed struct {
	RowCount       int
	DiagnosedRound uint64 // As in Probe.
	// UsesAllWorkers divides the rows as those of a large round, however few they are.
	UsesAllWorkers bool
}

// SpeedMeasured is the result of MeasureSpeed: its duration, divided by its rows.
type SpeedMeasured struct {
	RowDecodeTime  time.Duration
	DiagnosedRound uint64
	// HasFailed says that the pool has no layout, or has lost it meanwhile. RowDecodeTime is then 0.
	HasFailed bool
}

// Discard cancels the jobs and releases the files of all rounds up to LastRound.
type Discard struct{ LastRound uint64 }

func (Task) isCascadeJob()         {}
func (SetMix) isCascadeJob()       {}
func (DropFile) isCascadeJob()     {}
func (Precompute) isCascadeJob()   {}
func (WarmUp) isCascadeJob()       {}
func (Probe) isCascadeJob()        {}
func (MeasureSpeed) isCascadeJob() {}
func (Discard) isCascadeJob()      {}

// Done reports that a job succeeded.
type Done struct {
	Task
	// Hashes are the content hashes of the job's output files, in the order of its fields.
	Hashes []protocol.Hash
	// DecodeTime, from OpenInput, is how long this machine needs to decode one list.
	DecodeTime time.Duration
	// Input and Output, from Prove, are the hashes of the two projections.
	Input, Output roundrecord.Projection
	Verdict       gate.Verdict   // From VerifyChain.
	LockedKey     gate.LockedKey // From EncryptShare.
	CheckShare    []byte
	OutputRoot    protocol.Hash
}

// Rejected reports that a peer's data is invalid. Operator is its author, if known.
type Rejected struct {
	Task
	Operator int
}

// Failed reports a local error, such as a full disk. The job is tried again later.
type Failed struct {
	Task
	DamagedFiles []File // They no longer have the hash that was reported.
}
