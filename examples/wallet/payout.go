package main

import (
	"cmp"
	"context"
	"database/sql"
	"errors"
	"fmt"
	"io"
	"log"
	"os"
	"path/filepath"
	"strings"

	"petrel.example/petrel/client"
	"petrel.example/petrel/client/payout"
	"petrel.example/petrel/client/payout/sqlstore"
	"petrel.example/petrel/client/token"
	"petrel.example/petrel/protocol"
)

// payoutWorker pays from the outbox, and reconciles each round.
type payoutWorker struct {
	db     *database
	store  payout.Store         // It stops the worker if wallet.db has gone back to an earlier state.
	tokens *sqlstore.TokenStore // Nil in a wallet without tokens.
	output io.Writer
}

func openPayoutWorker(ctx context.Context, db *database) (*payoutWorker, error) {
	store := payout.GuardAgainstRollback(db.Outbox, cmp.Or(*checkpointPath, filepath.Join(*dataDirectory, "checkpoint.json")))
	tokens, err := openTokenStore(ctx, db)
	if err != nil {
		return nil, err
	}
	w := &payoutWorker{db, store, tokens, os.Stdout}
	return w, w.reconcileLastRound(ctx)
}

func runPayout(ctx context.Context, petrel *client.Client, db *database) error {
	worker, err := openPayoutWorker(ctx, db)
	if err != nil {
		return err
	}
	go db.RunPayments(ctx, worker.makePayments, func(err error) { log.Print(err) })
	options := payoutOptions
	options.OnSettlement = func(header protocol.Header, sequence uint64) error {
		return worker.reconcileRound(ctx, sequence, header)
	}
	if options.UsesTokens = worker.tokens != nil; !options.UsesTokens {
		options.Client.TrustedIssuers = append(addedIssuers, petrel.Network().Issuers...)
	}
	fmt.Println("following network", petrel.Network().ID)
	if err := payout.Run(ctx, petrel.Network(), worker.store, options); err != nil {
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
	err = payout.AbandonNetwork(ctx, worker.store, petrel, payout.AbandonOptions{Force: *isForced})
	if errors.Is(err, payout.ErrStillPublishing) {
		return fmt.Errorf("%w; to leave it anyway, pass -force", err)
	} else if err != nil {
		return err
	}
	checkpoint, err := worker.store.LoadCheckpoint(ctx)
	if err != nil {
		return err
	}
	return worker.reconcileRound(ctx, checkpoint.Sequence, protocol.Header{})
}

// reconcileRound first empties the outbox, so that the record covers the whole round. A refused payment is in a later one.
func (w *payoutWorker) reconcileRound(ctx context.Context, sequence uint64, header protocol.Header) error {
	if err := w.db.PayDue(ctx, w.makePayments); errors.Is(err, sqlstore.ErrPaymentRefused) {
		log.Print(err)
	} else if err != nil {
		return err
	}
	return w.writeReconciliation(ctx, sequence, header)
}

// reconcileLastRound writes the record that is missing if a worker has ended just after a round's commit.
func (w *payoutWorker) reconcileLastRound(ctx context.Context) error {
	checkpoint, err := w.store.LoadCheckpoint(ctx)
	if err != nil || checkpoint.Header == nil {
		return err
	}
	hasRecord := false
	err = w.db.updateRecords(ctx, func(tx *transaction) error {
		hasRecord = tx.readValue(formatReconciliationKey(checkpoint.Sequence), &reconciliation{})
		return nil
	})
	if err != nil || hasRecord {
		return err
	} else if err := w.db.RecordInputs(ctx); err != nil {
		return err
	}
	return w.reconcileRound(ctx, checkpoint.Sequence, checkpoint.Header.Header)
}

// makePayments runs in the transaction that takes payments out of the outbox.
func (w *payoutWorker) makePayments(ctx context.Context, sqlTx *sql.Tx, payments sqlstore.Payments) error {
	if w.tokens != nil {
		return w.tokens.WrapPayFunc(creditRecipients)(ctx, sqlTx, payments)
	}
	tx, batch := &transaction{Tx: sqlTx}, sqlstore.TokenPayments{ExpiredCount: len(payments.Refunds)}
	for _, output := range payments.Outputs {
		payment := sqlstore.TokenPayment{OutputID: output.OutputID, Recipient: token.Recipient(output.Payload), Amount: 1}
		batch.Payments = append(batch.Payments, payment)
	}
	for _, charge := range payments.Refunds {
		tx.addToCounter(charge.Account, -1)
	}
	tx.addToCounter(refundedCoinsKey, len(payments.Refunds))
	return cmp.Or(tx.err, creditRecipients(ctx, sqlTx, batch))
}

func creditRecipients(_ context.Context, sqlTx *sql.Tx, batch sqlstore.TokenPayments) error {
	tx, paidCoins := &transaction{Tx: sqlTx}, 0
	record := batchRecord{ForgedCount: batch.InvalidCount, RepeatedCount: batch.RepeatedCount, ExpiredCount: batch.ExpiredCount}
	for _, payment := range batch.Payments {
		tx.addToCounter("balance/"+formatRecipient(payment.Recipient), int(payment.Amount))
		paidCoins += int(payment.Amount)
		record.PaidOutputs = append(record.PaidOutputs, fmt.Sprint(payment.Round, ":", payment.Index))
	}
	tx.addToCounter(paidCoinsKey, paidCoins)
	tx.writeValue(fmt.Sprintf("%s%020d", batchRecordPrefix, tx.addToCounter("total/batches", 1)), record)
	return tx.err
}
