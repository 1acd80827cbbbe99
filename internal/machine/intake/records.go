package intake

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"strings"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

const (
	progressKey  = "intake/progress"
	headerPrefix = "intake/header/"
	idsPrefix    = "intake/ids/"
	bodyPrefix   = "intake/body/"
	// auditPrefix sorts before the other prefixes, so its records are restored first.
	auditPrefix = "intake/audit/"
	// lanePrefix holds, for each label, the last header of the lane that a later process continues.
	lanePrefix = "intake/lane/"
)

// progressRecord is the stored part of the Window.
type progressRecord struct {
	ClosedRound    uint64 `cbor:"SealedRound"`
	PublishedRound uint64
}

// headerRecord is a stored batch header and the quotas that the batch counts against.
type headerRecord struct {
	Batch roundrecord.SignedBatchHeader
	// StorageAccount is sourceAccount, an account of the peer that named the batch,
	// or this operator for a batch of a certified value.
	StorageAccount int
	// Endorser is the operator for whose ack the batch enters this operator's seals, or 0.
	Endorser int
	// IsAcked says that this operator has signed an ack, and Acks is the quorum in its receipts.
	IsAcked bool                 `cbor:",omitempty"`
	Acks    []protocol.Signature `cbor:",omitempty"`
	// IsOnWorkers says that the batch has no body record.
	IsOnWorkers bool `cbor:",omitempty"`
	// IsLate and IssuerNumbers are those of StoredBatch.
	IsLate        bool     `cbor:",omitempty"`
	IssuerNumbers []uint16 `cbor:",omitempty"`
}

// isExcess reports whether the batch is beyond the first quota of its source.
func (r headerRecord) isExcess() bool { return r.StorageAccount != sourceAccount }

func formatKey(prefix string, tip roundrecord.Tip) string {
	return machine.FormatRoundKey(prefix, tip.Label) + tip.Hash.String()
}

// Restore implements machine.Machine.
func (m *Machine) Restore(key string, value []byte) error {
	if key == progressKey {
		return machine.Decode(value, &m.progress)
	}
	if strings.HasPrefix(key, auditPrefix) {
		return m.audits.restoreAudit(value)
	}
	if strings.HasPrefix(key, idsPrefix) {
		return m.restoreIDs(key, value)
	}
	if !strings.HasPrefix(key, headerPrefix) {
		return nil
	}
	var record headerRecord
	if err := machine.Decode(value, &record); err != nil {
		return err
	}
	tip := roundrecord.NewTip(record.Batch.Header)
	if job, isInterrupted := m.audits.interrupted[tip.Label]; isInterrupted {
		if job.addBatch(tip.Hash, record); m.audits.unfinished[tip.Label].IsLabelDeleted {
			return nil
		}
	}
	label := m.getOrCreateLabel(tip.Label)
	for _, held := range label.insertBatch(&batch{headerRecord: record, tip: tip}) {
		if held.Endorser != 0 {
			label.addEndorsed(held, m.env.Self)
		}
		if held.Endorser == m.env.Self {
			label.addClosing(held) // The previous process may have acked or counted it.
		}
	}
	return nil
}

func (m *Machine) restoreIDs(key string, value []byte) error {
	hash, err := parseKeyHash(key)
	if ids := stripHead(value, protocol.SubmissionIDSize); err == nil && len(ids) > 0 {
		// Header keys sort first, so the batch is restored already.
		if label := m.labels[binary.BigEndian.Uint64(ids)]; label != nil && label.batches[hash] != nil && !label.batches[hash].isExcess() {
			label.batches[hash].encodedIDs = bytes.Clone(ids)
		}
	}
	return err
}

// parseKeyHash returns the batch hash in a result of formatKey.
func parseKeyHash(key string) (hash protocol.Hash, err error) {
	err = hash.UnmarshalText([]byte(key[strings.LastIndexByte(key, '/')+1:]))
	return hash, err
}

// stripHead returns the content of a CBOR byte string of whole records, whose head is
// shorter than recordSize. It saves the copy that decoding makes.
func stripHead(value []byte, recordSize int) []byte { return value[len(value)%recordSize:] }

// Records is read access to the store that holds the machine's writes.
type Records interface {
	Get(key string) ([]byte, error)
	Scan(prefix string, visit func(key string, value []byte) error) error
}

func readRecord[Record any](records Records, prefix string, tip roundrecord.Tip) (record Record, err error) {
	value, err := records.Get(formatKey(prefix, tip))
	if err == nil {
		err = machine.Decode(value, &record)
	}
	if err != nil {
		err = fmt.Errorf("read batch %s of label %d: %w", tip.Hash, tip.Label, err)
	}
	return record, err
}

// ReadHeader returns the signed header of the stored batch tip.
func ReadHeader(records Records, tip roundrecord.Tip) (roundrecord.SignedBatchHeader, error) {
	record, err := readRecord[headerRecord](records, headerPrefix, tip)
	return record.Batch, err
}

// ReadIDs returns the encoded submission IDs of the stored batch tip, in body order.
func ReadIDs(records Records, tip roundrecord.Tip) ([]byte, error) {
	return readRecord[[]byte](records, idsPrefix, tip)
}

// ReadBody returns the concatenated submissions of the stored batch tip.
func ReadBody(records Records, tip roundrecord.Tip) ([]byte, error) {
	return readRecord[[]byte](records, bodyPrefix, tip)
}

// ShardCount is the number of key ranges in which ScanBodies reads a label: one
// for each first hex digit of a batch hash.
const ShardCount = 16

// ScanBodies calls visit for each stored batch of label in shard. body is valid
// only during the call.
func ScanBodies(records Records, label uint64, shard int, visit func(tip roundrecord.Tip, body []byte) error) error {
	return scanShard(records, bodyPrefix, protocol.SubmissionSize, label, shard, visit)
}

// ScanIDs is ScanBodies for the encoded IDs.
func ScanIDs(records Records, label uint64, shard int, visit func(tip roundrecord.Tip, ids []byte) error) error {
	return scanShard(records, idsPrefix, protocol.SubmissionIDSize, label, shard, visit)
}

func scanShard(records Records, prefix string, recordSize int, label uint64, shard int, visit func(roundrecord.Tip, []byte) error) error {
	return records.Scan(fmt.Sprintf("%s%x", machine.FormatRoundKey(prefix, label), shard), func(key string, value []byte) error {
		hash, err := parseKeyHash(key)
		if err != nil {
			return err
		}
		return visit(roundrecord.Tip{Label: label, Hash: hash}, stripHead(value, recordSize))
	})
}

// StoredBatch is what a new process needs of a batch to count its submissions as the previous one did.
type StoredBatch struct {
	Header protocol.BatchHeader
	// IsExcess says that its job was IndexExcessBatch. IsLate says that it was stored after the close of its label's round.
	IsExcess, IsLate bool
	IssuerNumbers    []uint16 // Those of IndexBatch.
}

// ScanHeaders calls visit for every stored batch.
func ScanHeaders(records Records, visit func(StoredBatch)) error {
	return scanHeaderRecords(records, func(record headerRecord) error {
		visit(StoredBatch{record.Batch.Header, record.isExcess(), record.IsLate, record.IssuerNumbers})
		return nil
	})
}

func scanHeaderRecords(records Records, visit func(headerRecord) error) error {
	return records.Scan(headerPrefix, func(_ string, value []byte) error {
		var record headerRecord
		if err := machine.Decode(value, &record); err != nil {
			return err
		}
		return visit(record)
	})
}
