package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"log"

	"petrel.example/petrel/protocol"
)

// The database keys of the running totals.
const (
	chargedCoinsKey  = "total/charged"
	paidCoinsKey     = "total/paid"
	refundedCoinsKey = "total/refunded"
)

// batchRecordPrefix starts the keys of the batches that no reconciliation has covered yet.
const batchRecordPrefix = "batch/"

func formatReconciliationKey(sequence uint64) string { return fmt.Sprint("reconciliation/", sequence) }

// batchRecord is the result of one batch of the outbox.
type batchRecord struct {
	PaidOutputs                              []string // ROUND:INDEX
	ForgedCount, RepeatedCount, ExpiredCount int
}

// reconciliation is the record of one settlement.
type reconciliation struct {
	Header          protocol.Header // Zero for an abandonment.
	AuthorizedCount int             // The round's inputs that the back end authorized.
	PaidCount       int
	// The outputs that were not paid, by the fault of their token.
	ForgedCount, RepeatedCount int
	ExpiredCount               int
	// The totals of all rounds so far. Outstanding coins are charged, and neither paid nor refunded.
	TotalCharged, TotalPaid, TotalRefunded, TotalOutstanding int
}

// writeReconciliation stores the record of the batches since the last one, and prints it once it is committed.
func (w *payoutWorker) writeReconciliation(ctx context.Context, sequence uint64, header protocol.Header) error {
	record, report := reconciliation{Header: header}, ""
	err := w.db.updateRecords(ctx, func(tx *transaction) error {
		var lines []byte
		for _, key := range tx.listKeys(batchRecordPrefix) {
			var batch batchRecord
			tx.readValue(key, &batch)
			tx.deleteValue(key)
			record.addBatch(batch)
			for _, output := range batch.PaidOutputs {
				lines = fmt.Appendln(lines, "paid output", output)
			}
		}
		record.readTotals(tx)
		tx.writeValue(formatReconciliationKey(sequence), record)
		report = fmt.Sprintln(string(lines) + record.String())
		return nil
	})
	if err != nil {
		return err
	} else if record.AuthorizedCount != header.InputCount && !*sharesNetwork || record.TotalOutstanding < 0 {
		log.Printf("ALERT: round %d has inputs or payments that nobody was charged for; an issuer or token key may be stolen", header.Round)
	}
	_, err = io.WriteString(w.output, report)
	return err
}

func (r *reconciliation) addBatch(batch batchRecord) {
	r.PaidCount += len(batch.PaidOutputs)
	r.ForgedCount += batch.ForgedCount
	r.RepeatedCount += batch.RepeatedCount
	r.ExpiredCount += batch.ExpiredCount
}

// readTotals reads only the charges of the round's two labels. An input without a charge has an empty account.
func (r *reconciliation) readTotals(tx *transaction) {
	for _, label := range []uint64{r.Header.Round - 1, r.Header.Round} {
		var count int
		err := tx.QueryRow(`SELECT count(*) FROM petrel_charges WHERE submission_id > $1 AND submission_id < $1 || 'z'
			AND network_id = $2 AND round = $3 AND account <> ''`, fmt.Sprint(label, "-"), r.Header.NetworkID.String(), r.Header.Round).Scan(&count)
		r.AuthorizedCount, tx.err = r.AuthorizedCount+count, cmp.Or(tx.err, err)
	}
	tx.readValue(chargedCoinsKey, &r.TotalCharged)
	tx.readValue(paidCoinsKey, &r.TotalPaid)
	tx.readValue(refundedCoinsKey, &r.TotalRefunded)
	r.TotalOutstanding = r.TotalCharged - r.TotalPaid - r.TotalRefunded
}

func (r reconciliation) String() string {
	event := "network abandoned:"
	if r.Header.Round != 0 {
		invalidKind := "forged"
		if *sharesNetwork {
			invalidKind = "foreign or forged"
		}
		event = fmt.Sprintf("round %d: %d inputs, %d authorized, %d paid, %d %s, %d repeated,",
			r.Header.Round, r.Header.InputCount, r.AuthorizedCount, r.PaidCount, r.ForgedCount, invalidKind, r.RepeatedCount)
	}
	return fmt.Sprintf("%s %d expired; coins: %d charged = %d paid + %d refunded + %d outstanding",
		event, r.ExpiredCount, r.TotalCharged, r.TotalPaid, r.TotalRefunded, r.TotalOutstanding)
}
