package main

import (
	"io"
	"path/filepath"
	"testing"

	"petrel.example/petrel/client"
	"petrel.example/petrel/client/payout"
	"petrel.example/petrel/client/payout/sqlstore"
	"petrel.example/petrel/internal/operator/api/apitest"
	"petrel.example/petrel/internal/testing/sqlfault"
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
	worker := &payoutWorker{}
	worker.Store = requireValue(sqlstore.Open(ctx, injector.DB, sqlstore.SQLite, worker.applySettlement))
	petrel, db := client.New(cluster.Network.Network, client.Options{}), &database{worker.Store, injector.DB}
	d := device{petrel: petrel, db: db, progress: io.Discard}
	b := backend{petrel: petrel, db: db, issuerKey: cluster.IssuerKey, deposits: map[string]int{"alice": 3}}

	for index, name := range []string{"carol", "dave", "unsent"} {
		var saved withdrawal
		prepareWithdrawal := func() (err error) {
			saved, err = buyToken(t, d, name, name, 1)
			return err
		}
		failEachStatement(prepareWithdrawal)
		failEachStatement(func() error { return d.startAttempt(ctx, new(saved)) })
		failEachStatement(prepareWithdrawal)
		signed := attempt{NetworkID: cluster.ID}
		failEachStatement(func() (err error) {
			signed.Submission, err = b.authorizeSubmission(ctx, "alice", saved.attempt)
			return err
		})
		if index < 2 {
			requireSuccess(d.sendAttempt(ctx, signed))
		}
	}
	cluster.PublishRound()
	failEachStatement(func() error { return payout.Run(ctx, petrel.Network(), worker, payout.Options{StopAtLatest: true}) })
	failEachStatement(func() error { return payout.Abandon(ctx, worker, cluster.ID) })
	if expected := "network abandoned: 1 expired; coins: 3 charged = 2 paid + 1 refunded + 0 outstanding\n"; string(worker.report) != expected {
		t.Errorf("report %q, expected %q", worker.report, expected)
	}
}
