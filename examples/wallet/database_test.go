package main

import (
	"context"
	"database/sql"
	"io"
	"path/filepath"
	"strings"
	"testing"

	"petrel.example/petrel/client"
	"petrel.example/petrel/client/payout"
	"petrel.example/petrel/client/payout/sqlstore"
	"petrel.example/petrel/internal/operator/api/apitest"
	"petrel.example/petrel/internal/testing/sqlfault"
	"petrel.example/petrel/protocol"
)

func TestFailedStatementChangesNoRecord(t *testing.T) {
	t.Parallel()
	ctx, cluster, directory := t.Context(), apitest.Start(t, 3), t.TempDir()
	connections := openTestDatabase(t, directory).connections
	injector := sqlfault.Open(t, connections.Driver(), filepath.Join(directory, "wallet.db"), sqlfault.FailTransaction)
	dumpRecords := func() (records string) {
		requireSuccess(connections.QueryRow("SELECT json_group_object(key, value) FROM records").Scan(&records))
		return records
	}
	failEachStatement := func(operation func() error) {
		t.Helper()
		expected := dumpRecords()
		injector.FailEachStatement(t, operation, func() {
			if actual := dumpRecords(); actual != expected {
				t.Errorf("records %.300s, expected %.300s", actual, expected)
			}
		})
	}
	var report strings.Builder
	db := &database{requireValue(sqlstore.OpenOutbox(ctx, injector.DB, sqlstore.SQLite)), injector.DB}
	petrel, worker := client.New(cluster.Network.Network, client.Options{}), &payoutWorker{db: db, output: &report}
	d := device{petrel: petrel, db: db, progress: io.Discard}
	b := backend{petrel: petrel, db: db, issuerKey: cluster.IssuerKey, deposits: map[string]int{formatAccountKey("alice"): 3}}
	b.charger = db.NewCharger(b.debitCharges)

	for index, name := range []string{"carol", "dave", "unsent"} {
		var saved withdrawal
		prepareWithdrawal := func() (err error) {
			saved, err = d.loadWithdrawal(ctx, name, name)
			return err
		}
		failEachStatement(prepareWithdrawal)
		failEachStatement(func() error { return d.startAttempt(ctx, new(saved)) })
		failEachStatement(prepareWithdrawal)
		signed := attempt{NetworkID: cluster.ID}
		failEachStatement(func() (err error) {
			signed.Submission, err = b.authorizeSubmission(ctx, formatAccountKey("alice"), saved.attempt)
			return err
		})
		if index < 2 {
			requireSuccess(d.sendAttempt(ctx, signed))
		}
	}
	cluster.PublishRound()
	failEachStatement(func() error { return payout.Run(ctx, petrel.Network(), db.Outbox, payout.Options{StopAtLatest: true}) })
	failEachStatement(func() error { return payout.Abandon(ctx, db.Outbox, cluster.ID) })
	// The store would go on after a failed batch, so the test takes the batches and gives each its own transaction.
	var batches []sqlstore.Payments
	requireSuccess(db.PayDue(ctx, func(_ context.Context, _ *sql.Tx, payments sqlstore.Payments) error {
		batches = append(batches, payments)
		return nil
	}))
	for _, payments := range batches {
		failEachStatement(func() error {
			return db.RunTransaction(ctx, func(tx *sql.Tx) error { return worker.makePayments(ctx, tx, payments) })
		})
	}
	failEachStatement(func() error { return worker.writeReconciliation(ctx, 2, protocol.Header{}) })
	expected := "paid output 1:0\npaid output 1:1\nnetwork abandoned: 1 expired; coins: 3 charged = 2 paid + 1 refunded + 0 outstanding\n"
	if report.String() != expected {
		t.Errorf("report %q, expected %q", &report, expected)
	}
}
