package main

import (
	"cmp"
	"context"
	"crypto"
	"crypto/sha256"
	"database/sql"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"

	"petrel.example/petrel/client"
	"petrel.example/petrel/client/payout"
	"petrel.example/petrel/client/payout/sqlstore"
	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/protocol"
)

type backend struct {
	petrel    *client.Client
	db        *database
	charger   *sqlstore.Charger
	issuerKey crypto.Signer  // A production back end keeps it in an HSM or KMS.
	deposits  map[string]int // Coins by account. A real wallet has its own accounts.
}

func parseDeposits(text []byte) (map[string]int, error) {
	var depositsByLogin map[string]int
	err, deposits := json.Unmarshal(text, &depositsByLogin), map[string]int{}
	for login, coins := range depositsByLogin {
		deposits[formatAccountKey(login)] = coins
	}
	return deposits, err
}

func runBackend(ctx context.Context, petrel *client.Client, db *database) error {
	issuerKey, keyErr := client.LoadIssuerKey(cmp.Or(*issuerKeyPath, os.Getenv("PETREL_ISSUER_KEY")))
	tokens, tokenErr := openTokenStore(ctx, db)
	deposits, depositsErr := readSecretFile("-deposits", *depositsPath, parseDeposits)
	if err := errors.Join(keyErr, tokenErr, depositsErr); err != nil {
		return err
	}
	b, mux := &backend{petrel: petrel, db: db, issuerKey: issuerKey, deposits: deposits}, http.NewServeMux()
	if tokens != nil {
		mux.Handle("POST /tokens", newJSONHandler(deposits, tokens.NewBackend(petrel, issuerKey, b.debitPurchase).HandleRequest))
	} else {
		b.charger = db.NewCharger(b.debitCharges)
		mux.Handle("POST /authorize", newJSONHandler(deposits, b.authorizeSubmission))
		mux.Handle("POST /outcome", newJSONHandler(deposits, b.getOutcome))
	}
	return serveRequests(mux)
}

// formatAccountKey returns the database key of the number of coins that an account has spent.
func formatAccountKey(login string) string {
	return fmt.Sprintf("spent/%x", sha256.Sum256([]byte(login)))
}

// debitAccount changes nothing if it refuses, so that the other debits of tx can be committed.
func (b *backend) debitAccount(tx *transaction, account string, amount int) error {
	spent := 0
	tx.readValue(account, &spent)
	if spent+amount > b.deposits[account] {
		return errors.New("insufficient funds")
	}
	tx.writeValue(account, spent+amount)
	tx.addToCounter(chargedCoinsKey, amount)
	return nil
}

// debitPurchase is all that a back end with tokens adds to package sqlstore. The rest of this file is for single coins.
func (b *backend) debitPurchase(_ context.Context, sqlTx *sql.Tx, account string, amount int64) error {
	tx := &transaction{Tx: sqlTx}
	refusal := b.debitAccount(tx, account, int(amount))
	return cmp.Or(tx.err, refusal)
}

// authorizeSubmission releases the signature only after the charge is on disk.
func (b *backend) authorizeSubmission(ctx context.Context, account string, request attempt) ([]byte, error) {
	petrel, submission, err := request.parseSubmission(ctx, b.petrel)
	if err != nil {
		return nil, err
	}
	if err := petrel.Authorize(petrel.GetOpenRound(), []*protocol.Submission{submission}, b.issuerKey); err != nil {
		return nil, err
	}
	return submission[:], b.charger.AddCharge(ctx, payout.Charge{
		NetworkID: request.NetworkID, SubmissionID: submission.ID(request.NetworkID), Account: account,
		WithdrawalKey: request.WithdrawalKey,
	})
}

// debitCharges runs in the transaction that the new charges of concurrent requests share.
func (b *backend) debitCharges(_ context.Context, sqlTx *sql.Tx, charges []payout.Charge) (map[string]error, error) {
	tx, refusals := &transaction{Tx: sqlTx}, map[string]error{}
	for _, charge := range charges {
		refusals[charge.Account] = b.debitAccount(tx, charge.Account, 1)
	}
	return refusals, tx.err
}

func (b *backend) getOutcome(ctx context.Context, account string, request attempt) (outcome sqlstore.Outcome, err error) {
	submission, err := protocol.ParseSubmission(request.Submission)
	if err != nil {
		return outcome, err
	}
	err = b.db.updateRecords(ctx, func(tx *transaction) (err error) {
		outcome, err = b.db.GetOutcomeTx(ctx, tx.Tx, request.NetworkID, submission.ID(request.NetworkID))
		if errors.Is(err, sqlstore.ErrUnrecordedRound) { // Only this back end signs for its devices, and it has charged for each signature.
			outcome, err = sqlstore.Outcome{Status: wire.StatusExpired}, nil
		}
		if err == nil && outcome.Status == wire.StatusExpired && request.WithdrawalKey != "" {
			err = checkWithdrawalUncharged(ctx, tx, account, request.WithdrawalKey)
		} else if err == nil && outcome.Status != wire.StatusExpired {
			err = checkAccount(ctx, tx, account, submission.ID(request.NetworkID))
		}
		return err
	})
	return outcome, err
}

// checkAccount returns sqlstore.ErrOtherAccount if another account has paid for id. An input without a charge has an empty account.
func checkAccount(ctx context.Context, tx *transaction, account string, id protocol.SubmissionID) error {
	var isOther bool
	err := tx.QueryRowContext(ctx, "SELECT EXISTS (SELECT 1 FROM petrel_charges WHERE submission_id = $1 AND account NOT IN ($2, ''))", id.String(), account).Scan(&isOther)
	if isOther {
		return sqlstore.ErrOtherAccount
	}
	return err
}

// checkWithdrawalUncharged returns sqlstore.ErrRepeatedWithdrawal if a pending or published
// submission has withdrawalKey. The expiry of another submission is then not the withdrawal's outcome.
func checkWithdrawalUncharged(ctx context.Context, tx *transaction, account, withdrawalKey string) error {
	var isCharged bool
	err := tx.QueryRowContext(ctx, `SELECT EXISTS (SELECT 1 FROM petrel_withdrawals JOIN petrel_charges USING (submission_id, account)
		WHERE account = $1 AND withdrawal_key = $2 AND status <> 'expired')`, account, withdrawalKey).Scan(&isCharged)
	if isCharged {
		return sqlstore.ErrRepeatedWithdrawal
	}
	return err
}
