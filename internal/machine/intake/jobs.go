package intake

import (
	"slices"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

// DuplicatesReceived is the result that reports another megabyte of batches that
// were already stored. Requests are then timing out behind each other's replies.
type DuplicatesReceived struct{}

// BatchVerified is the result that hands the machine a batch. The shell has
// checked the header, the source's signature, both hashes and every submission.
type BatchVerified struct {
	// Sender is the peer that sent the batch, or this operator for a batch that
	// Lane.Append has just created.
	Sender int
	Batch  roundrecord.SignedBatchHeader
	// IDs holds the encoded IDs, and BodyRecord the machine.Encode of the concatenated
	// submissions. The machine stores both in the same commit as the header.
	IDs        []byte
	BodyRecord []byte
	// Digests and IssuerNumbers are passed on in IndexBatch, and Frame in the SendBatches of a new batch.
	Digests       []protocol.Hash
	IssuerNumbers []uint16
	Frame         []byte
	// IsOnWorkers says that the workers of a pool have synced the body, which replaces BodyRecord.
	IsOnWorkers bool
	// IsUnordered says that the batch may have overtaken its parent, on the way from or to a pool.
	IsUnordered bool
}

// ReceiptRequested is the result that asks for IssueReceipts for a held batch.
// A batch that this operator has just created needs no request.
type ReceiptRequested struct {
	Tip roundrecord.Tip
	// Nonce is a fresh random number. It identifies the collection if none is running.
	Nonce uint64
}

// SendBatches is the job that sends stored batches with their bodies, in order.
// Each one that arrives becomes a BatchVerified at the recipient.
type SendBatches struct {
	Recipient      int // A peer, or machine.AllPeers for a new batch.
	Label          uint64
	Hashes         []protocol.Hash
	Frame          []byte // The encoding of a new batch, which saves reading it from the store.
	AllowsAnyOrder bool   // That of the FetchRequest.
}

// IndexBatch is the job that tells the shell of a newly stored batch. It has no result.
type IndexBatch struct {
	Header        protocol.BatchHeader
	IDs           []byte
	Body          []byte
	Digests       []protocol.Hash
	IssuerNumbers []uint16
	MaxRoundSize  int // That of the batch's label.
}

// IndexExcessBatch replaces IndexBatch for a batch beyond the first quota of its source.
// This operator never acks it, so its submissions can stay on disk.
type IndexExcessBatch struct {
	Tip roundrecord.Tip
}

// MarkDelivered is the job that reports that a quorum holds a batch, whose acks may still
// wait for more holders. That wait is no backlog. It has no result.
type MarkDelivered struct {
	Tip roundrecord.Tip
}

// IssueReceipts is the job that delivers a quorum of verified acks. It has no result.
type IssueReceipts struct {
	Tip  roundrecord.Tip
	Acks []protocol.Signature
}

// SetWindow is the job that reports the Window on the first tick and after each
// change. It has no result.
type SetWindow struct {
	Window Window
}

// BuildInputSet is the job that computes the input set of a proposed or decided
// value. Its result is InputSetBuilt. Machine.NewBuildInputSet creates it.
type BuildInputSet struct {
	Round  uint64
	Digest protocol.Hash // The digest of the value, or zero for the tips that are expected in it.
	// PreviousRoot is the decided input root of Round-1. Round 1 ignores it.
	PreviousRoot protocol.Hash
	// Batches holds each batch under the value's candidate tips once.
	Batches       []protocol.BatchHeader
	Configuration *protocol.Configuration
}

// InputSetBuilt is the result of BuildInputSet.
type InputSetBuilt struct {
	Round  uint64
	Digest protocol.Hash
	Root   protocol.Hash
	Count  int
	// LastLabel is the highest label in the set, or Round if the set is empty.
	LastLabel uint64
}

// NewResult returns the result for the sorted input set ids with root.
func (j BuildInputSet) NewResult(ids []protocol.SubmissionID, root protocol.Hash) InputSetBuilt {
	built := InputSetBuilt{Round: j.Round, Digest: j.Digest, Root: root, Count: len(ids), LastLabel: j.Round}
	if len(ids) > 0 {
		built.LastLabel = ids[len(ids)-1].Label
	}
	return built
}

// SubtractInputSet is the job that removes the decided input set of Round, which has Root,
// from the encoded IDs of each of some batches. It must not modify them. Its result is
// InputSetSubtracted, unless Round+1 is published first.
type SubtractInputSet struct {
	Round    uint64
	Root     protocol.Hash
	BatchIDs [][]byte
}

// InputSetSubtracted is the result of SubtractInputSet.
type InputSetSubtracted struct {
	Round    uint64
	BatchIDs [][]byte // What remains of each batch.
}

// NewResult returns the result for the sorted input set inputIDs.
func (j SubtractInputSet) NewResult(inputIDs []protocol.SubmissionID) InputSetSubtracted {
	result := InputSetSubtracted{j.Round, make([][]byte, len(j.BatchIDs))}
	for index, encodedIDs := range j.BatchIDs {
		ids, _ := roundrecord.DecodeIDs(encodedIDs) // The shell encoded them.
		for _, id := range ids {
			if _, isFound := slices.BinarySearchFunc(inputIDs, id, protocol.SubmissionID.Compare); !isFound {
				result.BatchIDs[index] = id.AppendTo(result.BatchIDs[index])
			}
		}
	}
	return result
}

// Lane is the hash chain of the batches that one source creates for one label.
type Lane struct {
	next protocol.BatchHeader
}

// NewLane returns an empty lane. laneID must differ after each restart of source.
func NewLane(label uint64, source int, laneID uint64) *Lane {
	return &Lane{protocol.BatchHeader{Label: label, Source: source, Lane: laneID}}
}

// ResumeLane returns the lane of label that an earlier process has recorded for continuation.
// Without a readable record it returns NewLane, which is always safe.
func ResumeLane(records Records, label uint64, source int, laneID uint64) *Lane {
	var last protocol.BatchHeader
	if value, err := records.Get(machine.FormatRoundKey(lanePrefix, label)); err != nil || machine.Decode(value, &last) != nil {
		return NewLane(label, source, laneID)
	}
	return ContinueLane(last)
}

// ContinueLane returns the lane whose next batch is the child of last.
func ContinueLane(last protocol.BatchHeader) *Lane {
	return &Lane{protocol.BatchHeader{Label: last.Label, Source: last.Source, Lane: last.Lane, Sequence: last.Sequence + 1, Parent: last.Hash()}}
}

// GetID returns the lane ID of each batch of l.
func (l *Lane) GetID() uint64 { return l.next.Lane }

// Append signs the lane's next batch. The caller passes it to the machine in a
// BatchVerified and sends it nowhere else, so that it is on disk before it is sent.
func (l *Lane) Append(signer roundrecord.Signer, count int, idRoot, bodyHash protocol.Hash) roundrecord.SignedBatchHeader {
	header := l.next
	header.Count, header.Root, header.Body = count, idRoot, bodyHash
	l.next.Sequence++
	l.next.Parent = header.Hash()
	return roundrecord.SignedBatchHeader{Header: header, Signature: signer.Sign(header.Statement())}
}
