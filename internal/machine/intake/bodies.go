package intake

import (
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

// The workers of a pool store the bodies that they have verified. If they lose one, the machine keeps its
// header and stores the body itself once it has it again. The replica abstains meanwhile.

// BodyOnWorkers is the job that reports a stored batch without a body record. It has no result.
type BodyOnWorkers struct {
	Header protocol.BatchHeader
}

// BodiesMissing is the result that asks peers for the bodies of some stored batches.
type BodiesMissing struct {
	Tips []roundrecord.Tip
}

// BodyRestored is the result that hands the machine the body of a stored batch, which matches its header.
// The machine starts it as a job, without BodyRecord, once it has the record.
type BodyRestored struct {
	Tip        roundrecord.Tip
	BodyRecord []byte // As in BatchVerified.
}

func (m *Machine) findOnWorkers(tip roundrecord.Tip) *batch {
	if label := m.labels[tip.Label]; label != nil && label.batches[tip.Hash] != nil && label.batches[tip.Hash].IsOnWorkers {
		return label.batches[tip.Hash]
	}
	return nil
}

// requestBodies asks the peers in turn, and starts with another one in each call.
func (m *Machine) requestBodies(tips []roundrecord.Tip) {
	m.bodyRequestCount++
	for offset, tip := range tips {
		if stored := m.findOnWorkers(tip); stored != nil {
			peer := (m.env.Self+(m.bodyRequestCount+offset)%(m.env.OperatorCount()-1))%m.env.OperatorCount() + 1
			m.env.Send(peer, FetchRequest{Tip: tip, Stored: []protocol.Hash{stored.Batch.Header.Parent}})
		}
	}
}

func (m *Machine) restoreBody(restored BodyRestored) {
	if stored := m.findOnWorkers(restored.Tip); stored != nil {
		stored.IsOnWorkers = false
		m.env.PutEncoded(formatKey(bodyPrefix, restored.Tip), restored.BodyRecord)
		m.storeHeader(stored)
	}
	m.env.Start(BodyRestored{Tip: restored.Tip})
}

// ScanHeadersOnWorkers calls visit for every stored batch whose job was BodyOnWorkers, unless its body has been restored.
func ScanHeadersOnWorkers(records Records, visit func(protocol.BatchHeader)) error {
	return scanHeaderRecords(records, func(record headerRecord) error {
		if record.IsOnWorkers {
			visit(record.Batch.Header)
		}
		return nil
	})
}
