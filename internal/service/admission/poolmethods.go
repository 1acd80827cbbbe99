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
	reportMethod pool.Method[[]storedBatch, pool.Empty] = "admission.report"
	accuseMethod pool.Method[batchFrame, pool.Empty]    = "admission.accuse"

	// For the submissions of clients, in this order.
	screenMethod    pool.Method[screenRequest, screening]            = "admission.screen"
	appendMethod    pool.Method[storedParcel, appendResult]          = "admission.append"
	signatureMethod pool.Method[roundrecord.Tip, protocol.Signature] = "admission.signature"
	acksMethod      pool.Method[acksRequest, acksResult]             = "admission.acks"
	// forwardMethod takes whatever is not the usual case of a new submission.
	forwardMethod pool.Method[forwardedRequest, []wire.SubmitResult] = "admission.forward"
)

// windowUpdate is the part of an intake.Window that decides which batches are stored.
type windowUpdate struct {
	Amendments                      []protocol.AdoptedAmendment
	Keys                            protocol.KeySchedule
	ConfiguredLabel, PublishedRound uint64
}

// storedBody is a verified body. Unexported fields, here and below, do not cross the LAN.
type storedBody struct {
	_   struct{} `cbor:",toarray"`
	IDs compactIDs
	// Holders have synced data. Without any, the coordinator syncs it with the header.
	Holders batchstore.Holders
	// IssuerNumbers has an entry for each ID, if the label has shares.
	IssuerNumbers []uint16
	data          []byte
	digests       []protocol.Hash
}

// storedBatch is a verified batch. Sender and IsUnordered are those of intake.BatchVerified.
type storedBatch struct {
	_           struct{} `cbor:",toarray"`
	Sender      int
	IsUnordered bool
	Batch       roundrecord.SignedBatchHeader
	Body        storedBody
}

type screenRequest struct {
	Labels []uint64
	// IDs omits those that were screened before.
	IDs compactIDs
}

// screening answers a screenRequest. It reserves nothing.
type screening struct {
	Labels map[uint64]labelRoom
	// KnownIndexes has the IDs that a batch has already.
	KnownIndexes []int32
	// IsFiltered says that only the coordinator's Filter can answer.
	IsFiltered bool `cbor:",omitempty"`
}

type labelScreening struct {
	// Capacity is the number of new submissions that may be batched, and Problem the refusal for the rest.
	Capacity int
	Problem  *wire.Problem
}

// labelRoom limits the next batches of a label.
type labelRoom struct {
	labelScreening
	// Quota also counts copies. Submissions beyond TransitCapacity must wait for earlier batches.
	Quota, TransitCapacity int
	// ReservedCount is the unused part of the issuers' shares, which copies must leave of Quota.
	ReservedCount int `cbor:",omitempty"`
	// Issuers is indexed by issuer number. It is empty if the label has no shares.
	Issuers []issuerRoom `cbor:",omitempty"`
	// DeliveryDelay is how long the oldest batch of the label's lane has waited for a quorum of holders.
	DeliveryDelay time.Duration `cbor:",omitempty"`
}

// storedParcel asks for the header of a new batch.
type storedParcel struct {
	Key    batchstore.Key
	Body   storedBody
	IDRoot protocol.Hash
	tree   *roundrecord.Tree
	// copyCount is the number of submissions that another lane has, which only the coordinator batches.
	copyCount int
}

// appendResult has the header without its signature, which waits for the coordinator's disk.
type appendResult struct {
	Header  protocol.BatchHeader
	Problem *wire.Problem
	// IsPaced stands for problemPaced, which is recognized by its address.
	IsPaced bool `cbor:",omitempty"`
}

type acksRequest struct {
	Tip     roundrecord.Tip
	Timeout time.Duration
}

type acksResult struct {
	Acks    []protocol.Signature
	Problem *wire.Problem
}

// forwarding is what a worker knows about a request.
type forwarding struct {
	ClientKey string
	// IsVerified says that all of its submissions are valid.
	IsVerified bool
}

type forwardedRequest struct {
	Forwarding  forwarding
	Submissions [][]byte
	Timeout     time.Duration
}
