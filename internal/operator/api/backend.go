// Package api serves an operator's public HTTP API, which docs/openapi.yaml
// specifies. It owns every limit that applies to anonymous clients: connections,
// body sizes, timeouts and download bandwidth.
package api

import (
	"context"
	"errors"
	"io"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

// ErrPruned means that a transcript is past the operator's retention.
var ErrPruned = errors.New("transcript is pruned")

// File is an open immutable file whose reads fail if it is damaged.
type File interface {
	io.ReadSeekCloser
	io.ReaderAt
	Size() int64
	// GetHash returns the file's content hash.
	GetHash() protocol.Hash
}

// UncheckedFile is an open file that may be damaged. Opening it reads nothing.
type UncheckedFile interface {
	io.ReaderAt
	io.Closer
}

// RoundFiles is what downloads of a round's large files need, on an operator and on a worker.
type RoundFiles interface {
	// WaitForRound returns nil once round is published, or the error of ctx. Any other
	// error means that the operator has stopped publishing.
	WaitForRound(ctx context.Context, round uint64) error
	// OpenInputIDs opens a published round's sorted input IDs, as roundrecord.EncodeIDs writes them.
	OpenInputIDs(round uint64) (File, error)
	// OpenOutputs opens a published round's sorted payloads, protocol.PayloadSize bytes each.
	OpenOutputs(round uint64) (File, error)
	// OpenTranscriptFile opens one file of a published round's transcript. name
	// has only lower-case letters, digits, '.', '_' and '-', and no leading dot.
	OpenTranscriptFile(round uint64, name string) (File, error)
}

// Backend is the operator behind the API. All methods are called concurrently,
// and the server never modifies their results.
//
// An error that matches fs.ErrNotExist becomes 404, ErrPruned becomes 410, and
// a *wire.Problem is sent as it is. Any other error is logged and becomes 500.
type Backend interface {
	// Submit returns one result for each encoded submission, in order, once each
	// has a receipt or a refusal. When ctx is done it refuses the rest with a
	// retryable code. The server fills in the problems' submission IDs.
	Submit(ctx context.Context, submissions [][]byte) []wire.SubmitResult
	// IsPending reports whether the operator holds the unpublished submission id.
	IsPending(id protocol.SubmissionID) bool

	// GetStatus returns the operator's view. It is called for every 32 KiB of
	// a download, so it returns a snapshot without blocking.
	// The server fills in NetworkID, Time, OpenRound and NextCutoff.
	GetStatus() wire.Status

	// GetLatestRound returns the last published round, or 0.
	GetLatestRound() uint64
	// GetRound returns a published round. The server fills in Cutoff and Skipped.
	GetRound(round uint64) (*wire.Round, error)
	// GetTrace returns the trace of a published round, or nil if there is none.
	GetTrace(round uint64) *wire.Trace
	// OpenUncheckedInputIDs opens the same bytes as OpenInputIDs.
	OpenUncheckedInputIDs(round uint64) (UncheckedFile, error)
	// StoreInputIndex keeps the nodes of a published round's roundrecord.InputIndex, and may lose them.
	StoreInputIndex(round uint64, nodes []byte) error
	// OpenInputIndex opens what StoreInputIndex has kept.
	OpenInputIndex(round uint64) (UncheckedFile, error)
	RoundFiles

	// GetAmendments returns the adopted amendments in order, at least up to the latest round.
	GetAmendments() []protocol.AdoptedAmendment
	// GetRosters returns the network with the roster changes that the rounds up to at least the latest have adopted.
	GetRosters() *protocol.Network
	// GetJointKeys returns the known commitments of the latest keys but the first, by key ID.
	GetJointKeys() map[protocol.Hash]protocol.JointKey
	// GetEvidence returns the proofs of misbehaviour that the operator holds.
	GetEvidence() []roundrecord.Evidence
	// OpenEvidenceFile opens a file that roundrecord.Evidence.Files names.
	OpenEvidenceFile(hash protocol.Hash) (File, error)
}
