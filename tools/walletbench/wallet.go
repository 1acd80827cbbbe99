//go:build linux

package main

import (
	"context"
	"crypto/md5"
	"database/sql"
	"encoding/hex"
	"errors"
	"fmt"
	"log"
	"os"
	"time"

	_ "github.com/jackc/pgx/v5/stdlib"

	"petrel.example/petrel/client"
	"petrel.example/petrel/client/payout"
	"petrel.example/petrel/client/payout/sqlstore"
	"petrel.example/petrel/client/transcript"
	"petrel.example/petrel/protocol"
)

// walletSchema formats the wallet's own tables for a number of accounts. A worker adds one entry for each output.
const walletSchema = `CREATE TABLE balances (account TEXT PRIMARY KEY, coins INTEGER NOT NULL);
	INSERT INTO balances SELECT md5(number::text), 1 FROM generate_series(1, %d) AS number ORDER BY 1;
	ANALYZE balances;
	CREATE TABLE entries (account TEXT, coins INTEGER)`

// maxIdleConnections exceeds the connections that the store uses at once, so that none is opened twice.
const maxIdleConnections = 30

var errInsufficientFunds = errors.New("insufficient funds")

// formatAccount returns the name that walletSchema gives an account. Consecutive numbers are far apart in an index.
func formatAccount(number int) string { return fmt.Sprintf("%x", md5.Sum(fmt.Append(nil, number))) }

func openDatabase(url string) (*sql.DB, error) {
	db, err := sql.Open("pgx", url)
	if err == nil {
		db.SetMaxIdleConns(maxIdleConnections)
	}
	return db, err
}

func debitAccounts(ctx context.Context, tx *sql.Tx, charges []payout.Charge) (map[string]error, error) {
	accounts, refusals := make([]string, len(charges)), map[string]error{}
	for index, charge := range charges {
		accounts[index], refusals[charge.Account] = charge.Account, errInsufficientFunds
	}
	rows, err := tx.QueryContext(ctx,
		"UPDATE balances SET coins = coins - 1 WHERE account = ANY($1) AND coins >= 1 RETURNING account", accounts)
	if err != nil {
		return nil, err
	}
	defer rows.Close()
	for rows.Next() {
		var account string
		if err := rows.Scan(&account); err != nil {
			return nil, err
		}
		delete(refusals, account)
	}
	return refusals, rows.Err()
}

// listPayees returns the accounts to credit. The first 20 bytes of a payload are the recipient's address.
func listPayees(payments sqlstore.Payments) (accounts []string) {
	for _, output := range payments.Outputs {
		accounts = append(accounts, hex.EncodeToString(output.Payload[:20]))
	}
	for _, charge := range payments.Refunds {
		accounts = append(accounts, charge.Account)
	}
	return accounts
}

func creditAccounts(ctx context.Context, tx *sql.Tx, payments sqlstore.Payments) error {
	_, err := tx.ExecContext(ctx, "INSERT INTO entries SELECT unnest($1::text[]), 1", listPayees(payments))
	return err
}

// applySettlement is the callback of the guide of release 0.4.0.
func applySettlement(ctx context.Context, tx *sql.Tx, settlement *payout.Settlement) error {
	for _, account := range listPayees(sqlstore.Payments{Outputs: settlement.Outputs, Refunds: settlement.Expired}) {
		if _, err := tx.ExecContext(ctx, "INSERT INTO entries VALUES ($1, $2)", account, 1); err != nil {
			return err
		}
	}
	return nil
}

// runChild is one of the programs that timeProgram starts.
func runChild(ctx context.Context, role string) error {
	network, err := protocol.LoadNetwork(os.Getenv("PETREL_NETWORK"))
	if err != nil {
		return err
	}
	logError := func(err error) { log.Print(err) }
	options := payout.Options{Client: client.Options{OnRetry: logError}}
	if len(*verifyWorkers) > 0 {
		if options.Client.VerifierPool, err = transcript.NewPool(*workerSecretPath, *verifyWorkers...); err != nil {
			return err
		}
	}
	if role == verifierName {
		printStartTime()
		return verifyRound(ctx, client.New(network, options.Client), options.Client.VerifierPool)
	}
	options.OnSettlement = func(protocol.Header, uint64) error { // A later round can have inputs without a charge.
		<-ctx.Done()
		return ctx.Err()
	}
	db, err := openDatabase(os.Getenv("DATABASE_URL"))
	if err != nil {
		return err
	}
	if role == "callback" {
		store, err := sqlstore.Open(ctx, db, sqlstore.PostgreSQL, applySettlement)
		if err != nil {
			return err
		}
		printStartTime()
		return payout.Run(ctx, network, store, options)
	}
	outbox, err := sqlstore.OpenOutbox(ctx, db, sqlstore.PostgreSQL)
	if err != nil {
		return err
	}
	pay := creditAccounts
	if options.UsesTokens = role == "go"+tokenSuffix; options.UsesTokens {
		if pay, err = openTokenPayer(ctx, outbox); err != nil {
			return err
		}
	}
	printStartTime()
	go outbox.RunPayments(ctx, pay, logError)
	return payout.Run(ctx, network, outbox, options)
}

// printStartTime marks how far a program that follows the rounds has come before a publication.
func printStartTime() { fmt.Println(time.Now().UnixMilli()) }

func verifyRound(ctx context.Context, petrel *client.Client, pool *transcript.Pool) error {
	round, err := petrel.GetRound(ctx, *roundNumber)
	if err == nil {
		_, err = petrel.Transcripts().VerifyRound(ctx, round.Header, client.ExportOptions{Pool: pool})
	}
	return err
}
