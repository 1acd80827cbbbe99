package admission

import (
	"bytes"
	"errors"
	"slices"
	"time"

	"petrel.example/petrel/internal/machine/intake"
	"petrel.example/petrel/internal/platform/retry"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

// auditRetryDelay is the time between attempts to read a round that is still being fetched.
const auditRetryDelay = time.Second

// PublishedRound is a certified header and its input set.
type PublishedRound struct {
	Header protocol.SignedHeader
	IDs    []protocol.SubmissionID
}

func (r PublishedRound) containsID(id protocol.SubmissionID) bool {
	_, isFound := slices.BinarySearchFunc(r.IDs, id, protocol.SubmissionID.Compare)
	return isFound
}

func (r PublishedRound) proveAbsence(id protocol.SubmissionID) (protocol.RoundProof, error) {
	index, err := roundrecord.NewInputIndex(bytes.NewReader(roundrecord.EncodeIDs(r.IDs)), len(r.IDs))
	if err != nil {
		return protocol.RoundProof{}, err
	}
	leaves, _, err := index.FindLeaves(id)
	return protocol.RoundProof{Header: r.Header, Leaves: leaves}, err
}

func (s *Service) startAudit(job intake.AuditLabel) {
	var batches []*indexedBatch
	for hash := range job.Acks {
		if batch := s.index.findBatch(roundrecord.Tip{Label: job.Label, Hash: hash}); batch != nil {
			batches = append(batches, batch)
		}
	}
	s.workers.Go(func() {
		runAudit := func() error { return s.auditBatches(job, batches) }
		if retry.RunUntilSuccess(s.ctx, auditRetryDelay, auditRetryDelay, runAudit) == nil {
			s.config.Deliver(intake.LabelAudited{Label: job.Label})
		}
	})
}

// auditBatches reports the submissions of batches that neither round of their label has.
// One with a receipt is evidence. One with only this operator's ack may never have had a quorum.
func (s *Service) auditBatches(job intake.AuditLabel, batches []*indexedBatch) error {
	first, firstErr := s.config.ReadRound(job.Label)
	second, secondErr := s.config.ReadRound(job.Label + 1)
	if err := errors.Join(firstErr, secondErr); err != nil {
		return err
	}
	var lostReceipt *protocol.Receipt
	receiptCount, ackedCount := 0, 0
	for _, batch := range batches {
		acks := job.Acks[batch.tip.Hash]
		for index, id := range batch.decodeIDs() {
			switch {
			case first.containsID(id) || second.containsID(id):
			case acks == nil:
				ackedCount++
			default:
				if receiptCount++; lostReceipt == nil {
					lostReceipt = new(roundrecord.NewReceipt(id, batch.header, batch.getTree(), index, acks))
				}
			}
		}
	}
	if ackedCount > 0 {
		s.config.Logger.Warn("submissions that this operator acked were not published", "label", job.Label, "count", ackedCount)
	}
	if lostReceipt == nil {
		return nil
	}
	s.config.Logger.Error("submissions with receipts were not published", "label", job.Label, "count", receiptCount)
	firstProof, firstErr := first.proveAbsence(lostReceipt.SubmissionID)
	secondProof, secondErr := second.proveAbsence(lostReceipt.SubmissionID)
	if err := errors.Join(firstErr, secondErr); err != nil {
		return err
	}
	s.config.ReportEvidence(roundrecord.NewLostReceiptEvidence(*lostReceipt, protocol.LookupProof{Rounds: []protocol.RoundProof{firstProof, secondProof}}), nil)
	return nil
}
