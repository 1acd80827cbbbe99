// Ledger is the smallest complete back end and payout worker. Each withdrawal is one
// coin. It uses network.json, issuer.key, ledger.db and checkpoint.json in the working directory.
//
//	ledger charge    reads lines of "ACCOUNT NETWORK_ID HEX_SUBMISSION", and prints each submission signed
//	ledger pay       pays the outputs of each round, and refunds the expired charges
//	ledger abandon   gives up the network of network.json, and refunds its pending charges
package main

import (
	"bufio"
	"context"
	"database/sql"
	"encoding/json"
	"flag"
	"fmt"
	"log"
	"os"
	"strings"

	_ "modernc.org/sqlite"

	"petrel.example/petrel/client"
	"petrel.example/petrel/client/payout"
	"petrel.example/petrel/client/payout/sqlstore"
	"petrel.example/petrel/protocol"
)

func main() {
	ctx, network := context.Background(), requireValue(protocol.LoadNetwork("network.json"))
	db := requireValue(sql.Open("sqlite", "ledger.db?_pragma=busy_timeout(60000)"))
	requireValue(db.Exec("CREATE TABLE IF NOT EXISTS entries (account TEXT, coins INTEGER)"))
	store := requireValue(sqlstore.OpenOutbox(ctx, db, sqlstore.SQLite))
	options := payout.Options{Client: client.Options{OnRetry: func(err error) { log.Print(err) }}, SkipRounds: []uint64{0}}
	flag.Uint64Var(&options.SkipRounds[0], "skip-round", 0, "the round of the network's trial, of which nothing is paid")
	isForced := flag.Bool("force", false, "abandon a network that still publishes")
	petrel, guarded := client.New(network, options.Client), payout.GuardAgainstRollback(store, "checkpoint.json")
	switch flag.Parse(); strings.Join(flag.Args(), " ") { // flag.Parse stops at the command, so nothing may follow it.
	case "charge":
		chargeSubmissions(ctx, petrel, store.NewCharger(debitAccounts))
	case "pay":
		go store.RunPayments(ctx, makePayments, options.Client.OnRetry)
		requireSuccess(payout.Run(ctx, network, guarded, options))
		requireSuccess(store.PayDue(ctx, makePayments))
	case "abandon":
		requireSuccess(payout.AbandonNetwork(ctx, guarded, petrel, payout.AbandonOptions{Force: *isForced}))
		requireSuccess(store.PayDue(ctx, makePayments))
	default:
		log.Fatal("usage: ledger [-skip-round NUMBER] [-force] charge|pay|abandon")
	}
}

func chargeSubmissions(ctx context.Context, petrel *client.Client, charger *sqlstore.Charger) {
	issuerKey, lines := requireValue(client.LoadIssuerKey("issuer.key")), bufio.NewScanner(os.Stdin)
	for lines.Scan() {
		if line := strings.Trim(lines.Text(), "\ufeff \t\r"); line != "" { // A file can start with a byte order mark.
			account, id, idText, data := "", protocol.Hash{}, []byte{}, []byte{}
			requireValue(fmt.Sscanf(line, "%s %s %x", &account, &idText, &data))
			requireSuccess(id.UnmarshalText(idText))
			source, submission := requireValue(petrel.FindNetwork(ctx, id)), requireValue(protocol.ParseSubmission(data))
			requireSuccess(source.Authorize(source.GetOpenRound(), []*protocol.Submission{submission}, issuerKey))
			charge := payout.Charge{NetworkID: id, SubmissionID: submission.ID(id), Account: account}
			requireSuccess(charger.AddCharge(ctx, charge))
			fmt.Printf("%x\n", submission[:])
		}
	}
	requireSuccess(lines.Err())
}

func debitAccounts(ctx context.Context, tx *sql.Tx, charges []payout.Charge) (refusals map[string]error, err error) {
	return nil, addEntries(ctx, tx, -1, charges, nil) // This ledger allows a negative balance.
}

func makePayments(ctx context.Context, tx *sql.Tx, payments sqlstore.Payments) error {
	return addEntries(ctx, tx, 1, payments.Refunds, payments.Outputs)
}

func addEntries(ctx context.Context, tx *sql.Tx, coins int, charges []payout.Charge, outputs []client.Output) error {
	var accounts []string
	for _, charge := range charges {
		accounts = append(accounts, charge.Account)
	}
	for _, output := range outputs { // The first 20 bytes of a payload are the recipient's address.
		accounts = append(accounts, fmt.Sprintf("%x", output.Payload[:20]))
	}
	list := string(requireValue(json.Marshal(accounts))) // One statement, because each costs a round trip.
	_, err := tx.ExecContext(ctx, "INSERT INTO entries SELECT value, $2 FROM json_each($1)", list, coins)
	return err
}

func requireValue[T any](value T, err error) T {
	requireSuccess(err)
	return value
}

func requireSuccess(err error) {
	if err != nil {
		log.Fatal(err)
	}
}
