package intake

import "petrel.example/petrel/protocol"

// AuditLabel is the job that checks that the two published rounds of Label hold what
// this operator promised. It has no result, and precedes the SetWindow of the second round.
type AuditLabel struct {
	Label uint64
	// Acks has an entry for each batch that this operator acked or issued receipts for.
	// In the second case the value is the quorum of acks, and otherwise nil.
	Acks map[protocol.Hash][]protocol.Signature
}

func (m *Machine) startAudit(label uint64) {
	job := AuditLabel{label, map[protocol.Hash][]protocol.Signature{}}
	for hash, stored := range m.labels[label].batches {
		if stored.IsAcked || stored.Acks != nil {
			job.Acks[hash] = stored.Acks
		}
	}
	if len(job.Acks) > 0 {
		m.env.Start(job)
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
