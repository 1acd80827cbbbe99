package main

import (
	"cmp"
	"context"
	"fmt"
	"log"
	"slices"
	"time"

	"petrel.example/petrel/client"
	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/protocol"
)

const pollInterval = 500 * time.Millisecond

// The database keys of the back end's running totals.
const (
	chargedCoinsKey  = "total/charged"
	paidCoinsKey     = "total/paid"
	refundedCoinsKey = "total/refunded"
	settledCountKey  = "total/rounds"
)

// formatPendingPrefix precedes the ID of each authorized submission without an outcome.
func formatPendingPrefix(networkID protocol.Hash) string {
	return fmt.Sprintf("pending/%s/", networkID)
}

// reconciliation is the back end's record of one round.
type reconciliation struct {
	paidRound
	AuthorizedCount int // The round's inputs that this back end authorized.
	ExpiredCount    int // The authorized submissions whose last possible round this was.
	// The totals of all rounds so far. Outstanding coins are charged, and neither paid nor refunded.
	TotalCharged, TotalPaid, TotalRefunded, TotalOutstanding int
}

func (r reconciliation) String() string {
	return fmt.Sprintf("round %d: %d inputs, %d authorized, %d paid, %d forged, %d repeated, %d expired; coins: %d charged = %d paid + %d refunded + %d outstanding",
		r.Header.Round, r.Header.InputCount, r.AuthorizedCount, r.PaidCount, r.ForgedCount, r.RepeatedCount, r.ExpiredCount,
		r.TotalCharged, r.TotalPaid, r.TotalRefunded, r.TotalOutstanding)
}

// followPayoutWorker settles each round that the worker has consumed. It takes no
// header from the operators, so even a fork cannot get a submission both paid and refunded.
func (b *backend) followPayoutWorker(ctx context.Context, worker service) error {
	index, isWorkerUp := 0, true
	if err := b.db.readValue(settledCountKey, &index); err != nil {
		return err
	}
	for {
		var round *paidRound
		err := worker.postJSON(ctx, "/round", index, &round)
		if err != nil && isWorkerUp {
			log.Print("settlement waits for the payout worker: ", err)
		}
		if isWorkerUp = err == nil; !isWorkerUp || round == nil {
			time.Sleep(pollInterval)
			continue
		}
		if err := b.petrel.RetryDuringOutage(ctx, func() error { return b.reconcileRound(ctx, *round) }); err != nil {
			return err
		}
		index++
	}
}

func (b *backend) reconcileRound(ctx context.Context, round paidRound) error {
	source, err := b.petrel.FindNetwork(ctx, round.Header.NetworkID)
	if err != nil {
		return err
	}
	// No later round settles a charge, so Authorize must know the final round first.
	if round.IsLast && source.Configuration().LatestSettings().FinalRound == 0 {
		return cmp.Or(source.RefreshConfiguration(ctx), fmt.Errorf("%w: fetching the closing amendment", client.ErrUnreachable))
	}
	inputIDs, err := source.GetInputIDs(ctx, round.Header.Header)
	if err != nil {
		return err
	}
	result := reconciliation{paidRound: round}
	err = b.db.runTransaction(func(tx *transaction) error {
		b.settleCharges(tx, inputIDs, &result)
		tx.readValue(chargedCoinsKey, &result.TotalCharged)
		tx.readValue(refundedCoinsKey, &result.TotalRefunded)
		result.TotalPaid = tx.addToCounter(paidCoinsKey, round.PaidCoins)
		result.TotalOutstanding = result.TotalCharged - result.TotalPaid - result.TotalRefunded
		tx.writeValue(formatRoundKey(tx.addToCounter(settledCountKey, 1)-1), result)
		return nil
	})
	if err != nil {
		return err
	}
	if result.AuthorizedCount != len(inputIDs) || result.TotalOutstanding < 0 {
		log.Printf("ALERT: round %d has inputs or payments that nobody was charged for; an issuer or token key may be stolen", round.Header.Round)
	}
	_, err = fmt.Println(result)
	return err
}

// settleCharges decides the pending submissions by the sorted inputIDs of a round.
// All earlier rounds of the same chain are settled.
func (b *backend) settleCharges(tx *transaction, inputIDs []protocol.SubmissionID, result *reconciliation) {
	prefix := formatPendingPrefix(result.Header.NetworkID)
	for _, idText := range tx.listSuffixes(prefix) {
		var chargeKey string
		var current charge
		tx.readValue(prefix+idText, &chargeKey)
		tx.readValue(chargeKey, &current)
		switch _, isInput := slices.BinarySearchFunc(inputIDs, current.SubmissionID, protocol.SubmissionID.Compare); {
		case isInput:
			current.Status = wire.StatusPublished
			result.AuthorizedCount++
		case current.SubmissionID.Label < result.Header.Round || result.IsLast:
			current.Status = wire.StatusExpired
			result.ExpiredCount++
			if b.tokens == nil { // An issued token can still be spent, so it is never refunded.
				tx.addToCounter(current.AccountKey, -current.Amount)
				tx.addToCounter(refundedCoinsKey, current.Amount)
			}
		default:
			continue
		}
		tx.writeValue(chargeKey, current)
		tx.deleteValue(prefix + idText)
	}
}
