// Package inputrows keeps the submissions of pending rounds in the memory of a pool's workers, and arranges
// them as the rows of an input list. It is only a cache of the stored batches.
//
// Rows are sorted by ID, and IDs are uniform. So an ID tells which worker will probably own its row, whatever
// the size of the round. A Distributor sends each submission to that worker, its holder, during intake. After the
// cutoff it sends only the position of each row, and a Worker reads the few mispredicted ones from their holders.
package inputrows

import (
	"encoding/binary"

	"petrel.example/petrel/internal/pool"
	"petrel.example/petrel/internal/service/batchstore"
	"petrel.example/petrel/protocol"
)

const (
	updateMethod pool.Method[update, pool.Empty]         = "inputrows.update"
	flushMethod  pool.Method[pool.Empty, pool.Empty]     = "inputrows.flush"
	pinMethod    pool.Method[pinRequest, []pool.Weights] = "inputrows.pin"
	stageMethod  pool.Method[stageRequest, pool.Empty]   = "inputrows.stage"
	relayMethod  pool.Method[relayRequest, pool.Empty]   = "inputrows.relay"
	orderMethod  pool.Method[orderRequest, pool.Empty]   = "inputrows.order"
	readMethod   pool.Method[readRequest, rows]          = "inputrows.read"
	closeMethod  pool.Method[ListID, pool.Empty]         = "inputrows.close"
)

// ListID names an open list. It is unique in the coordinator's process, so no other layout has it.
type ListID struct {
	_      struct{} `cbor:",toarray"`
	Round  uint64
	Number uint64
}

// rows is some submissions with their encoded IDs. They are never modified.
type rows struct {
	_         struct{} `cbor:",toarray"`
	IDs, Body []byte
}

func newRows(capacity int) rows {
	return rows{IDs: make([]byte, 0, capacity*protocol.SubmissionIDSize), Body: make([]byte, 0, capacity*protocol.SubmissionSize)}
}

func (r rows) countRows() int { return len(r.IDs) / protocol.SubmissionIDSize }

func (r rows) getID(index int) []byte {
	return r.IDs[index*protocol.SubmissionIDSize:][:protocol.SubmissionIDSize]
}

// getKey returns the ID at index without its label.
func (r rows) getKey(index int) protocol.Hash {
	return protocol.Hash(r.IDs[(index+1)*protocol.SubmissionIDSize-len(protocol.Hash{}):])
}

func (r rows) getSubmission(index int) *protocol.Submission {
	return (*protocol.Submission)(r.Body[index*protocol.SubmissionSize:])
}

func (r *rows) appendRow(source rows, index int) {
	r.IDs, r.Body = append(r.IDs, source.getID(index)...), append(r.Body, source.getSubmission(index)[:]...)
}

// chunkID determines the rows that a worker has of a batch.
type chunkID struct {
	_        struct{}      `cbor:",toarray"`
	BodyHash protocol.Hash // Of the whole batch.
	Weights  pool.Weights  // Those that predicted its holders.
}

// chunk is the submissions of one batch that one worker holds, in the order of the batch.
type chunk struct {
	_     struct{} `cbor:",toarray"`
	ID    chunkID
	Label uint64
	Rows  rows
}

// update changes a worker's cache, which may refuse or evict any chunk.
type update struct {
	Chunks         []chunk
	EvictedHashes  []protocol.Hash
	PublishedRound uint64
	MaxRoundSize   int
}

// pinRequest opens a list, which keeps its cached chunks until it is closed. The
// response has the weights of the chunk of each batch, or none if the worker lacks it.
type pinRequest struct {
	List       ListID
	BodyHashes []protocol.Hash // Of each batch of the input set, or zero.
}

// stageRequest gives a list the rows of batches that a process has read from its disk.
type stageRequest struct {
	List    ListID
	Batches []int32 // Indexes in pinRequest.BodyHashes.
	Rows    []rows  // Parallel to Batches.
}

// relayRequest has a worker stage batches of its own disk.
type relayRequest struct {
	List      ListID
	NetworkID protocol.Hash
	Batches   []relayedBatch
}

type relayedBatch struct {
	_      struct{} `cbor:",toarray"`
	Batch  int      // An index in pinRequest.BodyHashes.
	Key    batchstore.Key
	Owners []byte // Of each submission.
}

// orderRequest completes a list.
type orderRequest struct {
	List     ListID
	RowCount int
	Weights  pool.Weights
	// Locations has an encoded location for each row of the worker's range, in order.
	Locations []byte
}

// readRequest asks a holder for the rows at some encoded locations.
type readRequest struct {
	List      ListID
	Locations []byte
}

// location is the position of a submission in the chunk that holder has of a batch.
type location struct {
	batch         uint32
	index, holder uint16
}

const locationSize = 8

// A batch's indexes fit a location.
const _ = uint16(protocol.MaxBatchSize)

func (l location) encodeAt(locations []byte, position int) {
	binary.LittleEndian.PutUint64(locations[position*locationSize:], uint64(l.batch)|uint64(l.index)<<32|uint64(l.holder)<<48)
}

func decodeLocation(locations []byte, position int) location {
	value := binary.LittleEndian.Uint64(locations[position*locationSize:])
	return location{uint32(value), uint16(value >> 32), uint16(value >> 48)}
}
