package admission

import (
	"time"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/pool"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/internal/service/batchstore"
	"petrel.example/petrel/protocol"
)

// The coordinator calls windowMethod on each worker. Workers call the others on the coordinator.
const (
	windowMethod pool.Method[windowUpdate, pool.Empty] = "admission.window"

	// For the batches of peers.
	reportMethod pool.Method[storedBatches, pool.Empty] = "admission.report"
	accuseMethod pool.Method[batchFrame, pool.Empty]    = "admission.accuse"

	// For the submissions of clients, in this order.
	screenMethod    pool.Method[[]byte, screening]                   = "admission.screen"
	appendMethod    pool.Method[storedParcel, appendResult]          = "admission.append"
	signatureMethod pool.Method[roundrecord.Tip, protocol.Signature] = "admission.signature"
	acksMethod      pool.Method[acksRequest, acksResult]             = "admission.acks"
	// forwardMethod takes whatever is not the usual case of a new submission.
	forwardMethod pool.Method[forwardedRequest, []wire.SubmitResult] = "admission.forward"
)

// windowUpdate is the part of an intake.Window that decides which batches are stored.
type windowUpdate struct {
	Amendments                      []protocol.AdoptedAmendment
	ConfiguredLabel, PublishedRound uint64
}

// storedBatches is verified batches of peers, whose bodies Holders have synced.
type storedBatches struct {
	Holders batchstore.Holders
	Batches []storedBatch
}

type storedBatch struct {
	_     struct{} `cbor:",toarray"`
	Batch roundrecord.SignedBatchHeader
	IDs   []byte
}

// screening answers some encoded IDs. It reserves nothing.
type screening struct {
	Labels map[uint64]labelScreening
	// ForwardedIndexes has the IDs that only the coordinator can answer, such as those that it knows.
	ForwardedIndexes []int32
}

type labelScreening struct {
	// Capacity is the number of new submissions that may be batched, and Problem the refusal for the rest.
	Capacity int
	Problem  *wire.Problem
}

// storedParcel asks for the header of a new batch, whose body Holders have synced.
type storedParcel struct {
	Key     batchstore.Key
	Holders batchstore.Holders
	IDs     []byte
	IDRoot  protocol.Hash
}

// appendResult has the header without its signature, which waits for the coordinator's disk.
type appendResult struct {
	Header  protocol.BatchHeader
	Problem *wire.Problem
	// IsForwarded says that only some of the submissions may fit, which forwardMethod decides.
	IsForwarded bool
}

type acksRequest struct {
	Tip     roundrecord.Tip
	Timeout time.Duration
}

type acksResult struct {
	Acks    []protocol.Signature
	Problem *wire.Problem
}

type forwardedRequest struct {
	ClientKey   string
	Submissions [][]byte
	Timeout     time.Duration
}
