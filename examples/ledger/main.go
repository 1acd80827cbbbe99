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
	options := payout.Options{Client: client.Options{OnRetry: logError}, SkipRounds: []uint64{0}}
	flag.Uint64Var(&options.SkipRounds[0], "skip-round", 0, "the round of the network's trial, of which nothing is paid")
	isForced := flag.Bool("force", false, "abandon a network that still publishes")
	guarded := payout.GuardAgainstRollback(store, "checkpoint.json")
	switch flag.Parse(); strings.Join(flag.Args(), " ") { // flag.Parse stops at the command, so nothing may follow it.
	case "charge":
		chargeSubmissions(ctx, client.New(network, client.Options{}), store.NewCharger(debitAccounts))
		return
	case "pay":
		go store.RunPayments(ctx, makePayments, logError)
		requireSuccess(payout.Run(ctx, network, guarded, options))
	case "abandon":
		requireSuccess(payout.AbandonNetwork(ctx, guarded, client.New(network, options.Client), payout.AbandonOptions{Force: *isForced}))
	default:
		log.Fatal("usage: ledger [-skip-round NUMBER] [-force] charge|pay|abandon")
	}
	requireSuccess(store.PayDue(ctx, makePayments))
}

func chargeSubmissions(ctx context.Context, petrel *client.Client, charger *sqlstore.Charger) {
	issuerKey, lines := requireValue(client.LoadIssuerKey("issuer.key")), bufio.NewScanner(os.Stdin)
	for lines.Scan() {
		line := strings.TrimSpace(strings.TrimPrefix(lines.Text(), "\ufeff")) // A file can start with a byte order mark.
		if line == "" {
			continue
		}
		var account, networkText, encoded = "", []byte{}, []byte{}
		var networkID protocol.Hash
		requireValue(fmt.Sscanf(line, "%s %s %x", &account, &networkText, &encoded))
		requireSuccess(networkID.UnmarshalText(networkText))
		source, submission := requireValue(petrel.FindNetwork(ctx, networkID)), requireValue(protocol.ParseSubmission(encoded))
		requireSuccess(source.Authorize(source.GetOpenRound(), []*protocol.Submission{submission}, issuerKey))
		charge := payout.Charge{NetworkID: networkID, SubmissionID: submission.ID(networkID), Account: account}
		requireSuccess(charger.AddCharge(ctx, charge))
		fmt.Printf("%x\n", submission[:])
	}
	requireSuccess(lines.Err())
}

func logError(err error) { log.Print(err) }

func requireValue[T any](value T, err error) T {
	requireSuccess(err)
	return value
}

func requireSuccess(err error) {
	if err != nil {
		log.Fatal(err)
	}
}
