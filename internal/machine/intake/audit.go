package intake

import (
	"maps"
	"slices"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/protocol"
)

// AuditLabel is the job that checks that the two published rounds of Label hold what
// this operator promised. Its result is LabelAudited. It precedes the SetWindow of the second round,
// or the first SetWindow of a process that repeats an interrupted audit.
type AuditLabel struct {
	Label uint64
	// Acks has an entry for each batch that this operator acked or issued receipts for.
	// In the second case the value is the quorum of acks, and otherwise nil.
	Acks map[protocol.Hash][]protocol.Signature
}

// LabelAudited is the result of AuditLabel, once any evidence is stored.
type LabelAudited struct{ Label uint64 }

// auditRecord marks an unfinished audit, for which the label's headers and IDs stay in the store.
type auditRecord struct {
	Label uint64
	// IsLabelDeleted says that only the audit still uses those records.
	IsLabelDeleted bool
}

func (job AuditLabel) addBatch(hash protocol.Hash, record headerRecord) {
	if record.IsAcked || record.Acks != nil {
		job.Acks[hash] = record.Acks
	}
}

func (m *Machine) startAudit(label uint64) {
	job := AuditLabel{label, map[protocol.Hash][]protocol.Signature{}}
	for hash, stored := range m.labels[label].batches {
		job.addBatch(hash, stored.headerRecord)
	}
	if len(job.Acks) > 0 {
		m.storeAudit(auditRecord{Label: label})
		m.env.Start(job)
	}
}

func (m *Machine) storeAudit(record auditRecord) {
	m.audits[record.Label] = record
	m.env.Put(machine.FormatRoundKey(auditPrefix, record.Label), record)
}

func (m *Machine) restoreAudit(value []byte) error {
	var record auditRecord
	err := machine.Decode(value, &record)
	m.audits[record.Label], m.interruptedAudits[record.Label] = record, AuditLabel{record.Label, map[protocol.Hash][]protocol.Signature{}}
	return err
}

func (m *Machine) repeatInterruptedAudits() {
	if len(m.interruptedAudits) == 0 {
		return
	}
	for _, label := range slices.Sorted(maps.Keys(m.interruptedAudits)) {
		m.env.Start(m.interruptedAudits[label])
	}
	clear(m.interruptedAudits)
}

func (m *Machine) finishAudit(label uint64) {
	record := m.audits[label]
	delete(m.audits, label)
	if m.env.DeletePrefix(machine.FormatRoundKey(auditPrefix, label)); record.IsLabelDeleted {
		m.deleteLabelRecords(label)
	}
}

// deleteLabelRecords leaves the records of an unfinished audit to finishAudit.
func (m *Machine) deleteLabelRecords(label uint64) {
	prefixes := []string{bodyPrefix, lanePrefix}
	if _, isUnfinished := m.audits[label]; isUnfinished {
		m.storeAudit(auditRecord{Label: label, IsLabelDeleted: true})
	} else {
		prefixes = append(prefixes, headerPrefix, idsPrefix)
	}
	for _, prefix := range prefixes {
		m.env.DeletePrefix(machine.FormatRoundKey(prefix, label))
	}
}

// storeAuditRecords writes the records whose IsAcked has changed. Only the audit's
// warning depends on it, so no ack waits for this write.
func (m *Machine) storeAuditRecords() {
	for _, held := range m.unstoredAudits {
		if m.labels[held.tip.Label] != nil {
			m.storeHeader(held)
		}
	}
	m.unstoredAudits = nil
}
