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

// auditLog tracks the audits until they have finished, across restarts.
type auditLog struct {
	env        *machine.Env
	unfinished map[uint64]auditRecord // By label.
	// interrupted has the jobs that this process must still start.
	interrupted map[uint64]AuditLabel
}

func (job AuditLabel) addBatch(hash protocol.Hash, record headerRecord) {
	if record.IsAcked || record.Acks != nil {
		job.Acks[hash] = record.Acks
	}
}

func (a *auditLog) startAudit(label uint64, batches map[protocol.Hash]*batch) {
	job := AuditLabel{label, map[protocol.Hash][]protocol.Signature{}}
	for hash, stored := range batches {
		job.addBatch(hash, stored.headerRecord)
	}
	if len(job.Acks) > 0 {
		a.storeAudit(auditRecord{Label: label})
		a.env.Start(job)
	}
}

func (a *auditLog) storeAudit(record auditRecord) {
	a.unfinished[record.Label] = record
	a.env.Put(machine.FormatRoundKey(auditPrefix, record.Label), record)
}

func (a *auditLog) restoreAudit(value []byte) error {
	var record auditRecord
	err := machine.Decode(value, &record)
	a.unfinished[record.Label], a.interrupted[record.Label] = record, AuditLabel{record.Label, map[protocol.Hash][]protocol.Signature{}}
	return err
}

func (a *auditLog) repeatInterruptedAudits() {
	if len(a.interrupted) == 0 {
		return
	}
	for _, label := range slices.Sorted(maps.Keys(a.interrupted)) {
		a.env.Start(a.interrupted[label])
	}
	clear(a.interrupted)
}

func (a *auditLog) finishAudit(label uint64) {
	record := a.unfinished[label]
	delete(a.unfinished, label)
	if a.env.DeletePrefix(machine.FormatRoundKey(auditPrefix, label)); record.IsLabelDeleted {
		a.deleteLabelRecords(label)
	}
}

// deleteLabelRecords leaves the records of an unfinished audit to finishAudit.
func (a *auditLog) deleteLabelRecords(label uint64) {
	prefixes := []string{bodyPrefix, lanePrefix}
	if _, isUnfinished := a.unfinished[label]; isUnfinished {
		a.storeAudit(auditRecord{Label: label, IsLabelDeleted: true})
	} else {
		prefixes = append(prefixes, headerPrefix, idsPrefix)
	}
	for _, prefix := range prefixes {
		a.env.DeletePrefix(machine.FormatRoundKey(prefix, label))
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
