package main

import (
	"cmp"
	"context"
	"database/sql"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"

	"petrel.example/petrel/client"
	"petrel.example/petrel/client/payout"
	"petrel.example/petrel/client/payout/sqlstore"
)

// payoutWorker is the SQL store, and prints each settlement once it is committed.
type payoutWorker struct {
	*sqlstore.Store
	tokens tokenAuthority
	report []byte
}

func openPayoutWorker(ctx context.Context, db *database) (w *payoutWorker, err error) {
	w = &payoutWorker{}
	if w.tokens, err = loadTokenAuthority(ctx, db); err == nil {
		w.Store, err = sqlstore.Open(ctx, db.connections, sqlstore.SQLite, w.applySettlement)
	}
	return w, err
}

func runPayout(ctx context.Context, petrel *client.Client, db *database) error {
	worker, err := openPayoutWorker(ctx, db)
	if err != nil {
		return err
	}
	options := payoutOptions
	if worker.tokens != nil { // A token proves its own value, so no issuer can create coins.
		options.AllowAnyIssuer, options.AllowUnchargedInputs = true, true
	} else {
		options.Client.TrustedIssuers = append(addedIssuers, petrel.Network().Issuers...)
	}
	fmt.Println("following network", petrel.Network().ID)
	if err := payout.Run(ctx, petrel.Network(), worker.guardStore(), options); err != nil {
		return errors.New(optionToFlagReplacer.Replace(err.Error()))
	}
	return nil
}

// optionToFlagReplacer adapts the advice in the errors of payout.Run.
var optionToFlagReplacer = strings.NewReplacer("Options.SkipRounds", "-skip-rounds", "Options.PayUnchargedRounds", "-pay-uncharged-rounds", "Options.PayPrunedRounds", "-pay-pruned-rounds")

func runAbandonment(ctx context.Context, petrel *client.Client, db *database) error {
	worker, err := openPayoutWorker(ctx, db)
	if err != nil {
		return err
	}
	err = payout.AbandonNetwork(ctx, worker.guardStore(), petrel, payout.AbandonOptions{Force: *isForced})
	if errors.Is(err, payout.ErrStillPublishing) {
		return fmt.Errorf("%w; to leave it anyway, pass -force", err)
	}
	return err
}

// guardStore stops the worker if wallet.db has gone back to an earlier state.
func (w *payoutWorker) guardStore() payout.Store {
	return payout.GuardAgainstRollback(w, cmp.Or(*checkpointPath, filepath.Join(*dataDirectory, "checkpoint.json")))
}

func (w *payoutWorker) Commit(ctx context.Context, settle payout.SettleFunc) error {
	err := w.Store.Commit(ctx, settle)
	if err == nil {
		_, err = os.Stdout.Write(w.report)
	}
	return err
}

// applySettlement runs in the transaction that also stores the checkpoint.
func (w *payoutWorker) applySettlement(_ context.Context, sqlTx *sql.Tx, settlement *payout.Settlement) error {
	tx, paidCoins, refundedCoins := &transaction{Tx: sqlTx}, 0, 0
	record := reconciliation{AuthorizedCount: len(settlement.Published), ExpiredCount: len(settlement.Expired)}
	if w.report = nil; settlement.Header != nil {
		record.Header = settlement.Header.Header
	}
	for index, amount := range w.computeAmounts(settlement.Outputs) {
		switch payment := decodePayload(settlement.Outputs[index].Payload); {
		case amount == 0:
			record.ForgedCount++
		case w.tokens != nil && tx.addToCounter(fmt.Sprintf("spent-token/%x", payment.Token), 1) > 1:
			record.RepeatedCount++
		default:
			tx.addToCounter("balance/"+payment.getRecipient(), amount)
			record.PaidCount, paidCoins = record.PaidCount+1, paidCoins+amount
			w.report = fmt.Appendf(w.report, "paid output %d:%d\n", record.Header.Round, index)
		}
	}
	if w.tokens == nil { // An issued token can still be spent, so it is never refunded.
		for _, charge := range settlement.Expired {
			tx.addToCounter(charge.Account, -1)
			refundedCoins++
		}
	}
	record.addToTotals(tx, paidCoins, refundedCoins)
	tx.writeValue(formatReconciliationKey(settlement.Checkpoint.Sequence), record)
	w.report = fmt.Appendln(w.report, record)
	return tx.err
}

// computeAmounts returns the value of each output, which is 0 if its token is invalid.
func (w *payoutWorker) computeAmounts(outputs []client.Output) []int {
	if w.tokens == nil {
		return slices.Repeat([]int{1}, len(outputs))
	}
	amounts, workerCount := make([]int, len(outputs)), runtime.GOMAXPROCS(0)
	var workers sync.WaitGroup
	for first := range workerCount {
		workers.Go(func() {
			for i := first; i < len(outputs); i += workerCount {
				if payment := decodePayload(outputs[i].Payload); w.tokens.isTokenValid(payment) {
					amounts[i] = int(payment.Amount)
				}
			}
		})
	}
	workers.Wait()
	return amounts
}
