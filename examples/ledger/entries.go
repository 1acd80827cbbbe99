package main

import (
	"context"
	"database/sql"
	"encoding/hex"
	"encoding/json"

	"petrel.example/petrel/client/payout"
	"petrel.example/petrel/client/payout/sqlstore"
)

// debitAccounts refuses no account, because this ledger allows a negative balance.
func debitAccounts(ctx context.Context, tx *sql.Tx, charges []payout.Charge) (refusals map[string]error, err error) {
	return nil, addEntries(ctx, tx, listAccounts(charges), -1)
}

func makePayments(ctx context.Context, tx *sql.Tx, payments sqlstore.Payments) error {
	accounts := listAccounts(payments.Refunds)
	for _, output := range payments.Outputs { // The first 20 bytes of a payload are the recipient's address.
		accounts = append(accounts, hex.EncodeToString(output.Payload[:20]))
	}
	return addEntries(ctx, tx, accounts, 1)
}

func listAccounts(charges []payout.Charge) (accounts []string) {
	for _, charge := range charges {
		accounts = append(accounts, charge.Account)
	}
	return accounts
}

// addEntries uses one statement, because each costs a round trip in a database on another machine.
func addEntries(ctx context.Context, tx *sql.Tx, accounts []string, coins int) error {
	list := string(requireValue(json.Marshal(accounts)))
	_, err := tx.ExecContext(ctx, "INSERT INTO entries SELECT value, $2 FROM json_each($1)", list, coins)
	return err
}
