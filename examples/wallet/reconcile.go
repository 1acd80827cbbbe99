package main

import (
	"fmt"
	"log"

	"petrel.example/petrel/protocol"
)

// The database keys of the running totals.
const (
	chargedCoinsKey  = "total/charged"
	paidCoinsKey     = "total/paid"
	refundedCoinsKey = "total/refunded"
)

func formatReconciliationKey(sequence uint64) string { return fmt.Sprint("reconciliation/", sequence) }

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

func (r *reconciliation) addToTotals(tx *transaction, paidCoins, refundedCoins int) {
	tx.readValue(chargedCoinsKey, &r.TotalCharged)
	r.TotalPaid, r.TotalRefunded = tx.addToCounter(paidCoinsKey, paidCoins), tx.addToCounter(refundedCoinsKey, refundedCoins)
	r.TotalOutstanding = r.TotalCharged - r.TotalPaid - r.TotalRefunded
	if r.AuthorizedCount != r.Header.InputCount || r.TotalOutstanding < 0 {
		log.Printf("ALERT: round %d has inputs or payments that nobody was charged for; an issuer or token key may be stolen", r.Header.Round)
	}
}

func (r reconciliation) String() string {
	event := "network abandoned:"
	if r.Header.Round != 0 {
		event = fmt.Sprintf("round %d: %d inputs, %d authorized, %d paid, %d forged, %d repeated,",
			r.Header.Round, r.Header.InputCount, r.AuthorizedCount, r.PaidCount, r.ForgedCount, r.RepeatedCount)
	}
	return fmt.Sprintf("%s %d expired; coins: %d charged = %d paid + %d refunded + %d outstanding",
		event, r.ExpiredCount, r.TotalCharged, r.TotalPaid, r.TotalRefunded, r.TotalOutstanding)
}
