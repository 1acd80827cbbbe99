package main

import (
	"bytes"
	"cmp"
	"context"
	"crypto"
	"crypto/sha256"
	"database/sql"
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
	issuerKey crypto.Signer // A production back end keeps it in an HSM or KMS.
	tokens    tokenAuthority
	deposits  map[string]int // Coins by login token. A real wallet has its own accounts.
}

// issuedToken records that an account has paid for a token.
type issuedToken struct {
	Backup []byte
	Latest *payout.Charge // The last submission that was authorized for the token.
}

func runBackend(ctx context.Context, petrel *client.Client, db *database) error {
	issuerKey, keyErr := client.LoadIssuerKey(cmp.Or(*issuerKeyPath, os.Getenv("PETREL_ISSUER_KEY")))
	tokens, tokenErr := loadTokenAuthority(ctx, db)
	b := &backend{petrel: petrel, db: db, issuerKey: issuerKey, tokens: tokens}
	if err := errors.Join(keyErr, tokenErr, readJSONFile("-deposits", *depositsPath, &b.deposits)); err != nil {
		return err
	}
	b.charger = db.NewCharger(b.debitCharges)
	mux := http.NewServeMux()
	mux.Handle("POST /token", newJSONHandler(b.deposits, b.issueToken))
	mux.Handle("POST /authorize", newJSONHandler(b.deposits, b.authorizeSubmission))
	mux.Handle("POST /outcome", newJSONHandler(b.deposits, b.getOutcome))
	mux.Handle("POST /backups", newJSONHandler(b.deposits, b.listBackups))
	return serveRequests(mux)
}

// formatAccountKey returns the database key of the number of coins that an account has spent.
func formatAccountKey(login string) string {
	return fmt.Sprintf("spent/%x", sha256.Sum256([]byte(login)))
}

func formatTokenPrefix(login string) string {
	return fmt.Sprintf("token/%x/", sha256.Sum256([]byte(login)))
}

func formatTokenKey(login string, request tokenRequest) string {
	return fmt.Sprintf("%s%d/%x", formatTokenPrefix(login), request.Amount, request.Blinded)
}

// debitAccount changes nothing if it refuses, so that the other debits of tx can be committed.
func (b *backend) debitAccount(tx *transaction, login string, amount int) error {
	spent := 0
	tx.readValue(formatAccountKey(login), &spent)
	if spent+amount > b.deposits[login] {
		return errors.New("insufficient funds")
	}
	tx.writeValue(formatAccountKey(login), spent+amount)
	tx.addToCounter(chargedCoinsKey, amount)
	return nil
}

// issueToken releases the token only after the debit is on disk. A repeated request is free.
func (b *backend) issueToken(ctx context.Context, login string, order tokenOrder) (tokenResponse, error) {
	response, err := b.tokens.evaluateRequest(order.tokenRequest)
	if err != nil {
		return tokenResponse{}, err
	} else if order.PinnedKey != nil && !bytes.Equal(order.PinnedKey, encodeBinary(b.tokens[order.Amount].PublicKey())) {
		return tokenResponse{}, fmt.Errorf("the back end and the device have different keys for denomination %d, so nothing was debited", order.Amount)
	}
	return response, b.db.updateRecords(ctx, func(tx *transaction) error {
		key := formatTokenKey(login, order.tokenRequest)
		if tx.readValue(key, &issuedToken{}) {
			return nil
		} else if tx.hasTokenRequest(key) { // The worker would pay only one of the two equal tokens.
			return errors.New("another account has bought the token of this seed, -id and -to; pass another -id")
		}
		tx.writeValue(key, issuedToken{Backup: order.Backup})
		b.tokens.recordIssuingKeys(tx)
		return b.debitAccount(tx, login, order.Amount)
	})
}

// authorizeSubmission releases the signature only after the charge is on disk.
func (b *backend) authorizeSubmission(ctx context.Context, login string, request attempt) ([]byte, error) {
	petrel, submission, err := request.parseSubmission(ctx, b.petrel)
	if err != nil {
		return nil, err
	}
	if err := petrel.Authorize(petrel.GetOpenRound(), []*protocol.Submission{submission}, b.issuerKey); err != nil {
		return nil, err
	}
	return submission[:], b.charger.AddCharge(ctx, payout.Charge{
		NetworkID: request.NetworkID, SubmissionID: submission.ID(request.NetworkID), Account: formatAccountKey(login),
		WithdrawalKey: request.WithdrawalKey, Details: chargeDetails{login, request.TokenRequest},
	})
}

// chargeDetails is what debitCharges needs beside the charge.
type chargeDetails struct {
	login string
	token tokenRequest
}

// debitCharges runs in the transaction that the new charges of concurrent requests share.
func (b *backend) debitCharges(ctx context.Context, sqlTx *sql.Tx, charges []payout.Charge) (map[string]error, error) {
	tx, refusals := &transaction{Tx: sqlTx}, map[string]error{}
	for _, charge := range charges {
		details := charge.Details.(chargeDetails)
		if b.tokens != nil {
			refusals[charge.Account] = b.assignToToken(ctx, tx, formatTokenKey(details.login, details.token), charge)
		} else {
			refusals[charge.Account] = b.debitAccount(tx, details.login, 1)
		}
	}
	return refusals, tx.err
}

// assignToToken allows a token one live submission at a time, so that nobody fills a round for free.
func (b *backend) assignToToken(ctx context.Context, tx *transaction, key string, charge payout.Charge) error {
	token, outcome, err := b.readToken(ctx, tx, key)
	switch {
	case err != nil:
		return err
	case token == nil:
		return errors.New("no token was issued for this request")
	case outcome.Status != wire.StatusExpired:
		return fmt.Errorf("%w: the token's previous submission is %s, expected expired", sqlstore.ErrRepeatedWithdrawal, outcome.Status)
	}
	charge.Details = nil
	tx.writeValue(key, issuedToken{token.Backup, &charge})
	return nil
}

// readToken also returns the outcome of the token's last submission. Without one, that is an expiry.
func (b *backend) readToken(ctx context.Context, tx *transaction, key string) (token *issuedToken, outcome sqlstore.Outcome, err error) {
	if !tx.readValue(key, &token) || tx.err != nil || token.Latest == nil {
		return token, sqlstore.Outcome{Status: wire.StatusExpired}, tx.err
	}
	outcome, err = b.db.GetOutcomeTx(ctx, tx.Tx, token.Latest.NetworkID, token.Latest.SubmissionID)
	return token, outcome, err
}

// getOutcome answers for the token's live submission, which can come from a lost
// device, and otherwise for the submission in request.
func (b *backend) getOutcome(ctx context.Context, login string, request attempt) (outcome sqlstore.Outcome, err error) {
	submission, err := protocol.ParseSubmission(request.Submission)
	if err != nil {
		return outcome, err
	}
	err = b.db.updateRecords(ctx, func(tx *transaction) (err error) {
		if _, outcome, err = b.readToken(ctx, tx, formatTokenKey(login, request.TokenRequest)); err == nil && outcome.Status == wire.StatusExpired {
			outcome, err = b.db.GetOutcomeTx(ctx, tx.Tx, request.NetworkID, submission.ID(request.NetworkID))
		}
		if errors.Is(err, sqlstore.ErrUnrecordedRound) { // Only this back end signs for its devices, and it has charged for each signature.
			outcome, err = sqlstore.Outcome{Status: wire.StatusExpired}, nil
		}
		if err == nil && outcome.Status == wire.StatusExpired && request.WithdrawalKey != "" {
			err = checkWithdrawalUncharged(ctx, tx, formatAccountKey(login), request.WithdrawalKey)
		} else if err == nil && outcome.Status != wire.StatusExpired {
			err = checkAccount(ctx, tx, formatAccountKey(login), submission.ID(request.NetworkID))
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

// listBackups returns the backup of each token of the account that no round has published.
func (b *backend) listBackups(ctx context.Context, login string, _ struct{}) (backups [][]byte, err error) {
	err = b.db.updateRecords(ctx, func(tx *transaction) error {
		for _, key := range tx.listKeys(formatTokenPrefix(login)) {
			if token, outcome, err := b.readToken(ctx, tx, key); err != nil {
				return err
			} else if outcome.Status != wire.StatusPublished {
				backups = append(backups, token.Backup)
			}
		}
		return nil
	})
	return backups, err
}
