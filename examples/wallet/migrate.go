package main

import (
	"cmp"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"strings"

	"petrel.example/petrel/client/payout"
	"petrel.example/petrel/client/payout/sqlstore"
	"petrel.example/petrel/client/token"
)

// Up to release 0.4.0, this program kept its tokens in the table "records". They are the tokens of epoch 0.

// createMigrationTrigger stops a process of release 0.4.0 that is still running, and no longer finds the spent tokens.
const createMigrationTrigger = `CREATE TRIGGER IF NOT EXISTS migrated_tokens BEFORE INSERT ON records
	WHEN new.key GLOB 'token/*' OR new.key GLOB 'spent-token/*'
	BEGIN SELECT RAISE(ABORT, 'the tokens are migrated, so this ledger needs a later release'); END`

// migrateLedger moves the purchases and the spent tokens to the tables of sqlstore.TokenStore.
func migrateLedger(tx *transaction, keys *token.PrivateKeys) error {
	var publicKeys json.RawMessage
	hasKeys := tx.readValue("issuing-token-keys", &publicKeys) || tx.readValue("token-keys", &publicKeys)
	tx.writeValue("token-keys", struct{}{}) // Release 0.4.0 now refuses the ledger, in which it would pay tokens twice.
	execute := func(statement string, arguments ...any) {
		_, err := tx.Exec(statement, arguments...)
		tx.err = cmp.Or(tx.err, err)
	}
	execute(createMigrationTrigger)
	purchaseKeys := tx.listKeys("token/")
	if len(purchaseKeys) == 0 {
		return nil
	}
	epoch, isFound := keys.FindEpoch(0)
	if hasKeys {
		stored, err := token.ParsePublicKeys(fmt.Appendf(nil, `{"public": %s}`, publicKeys))
		isFound = err == nil && stored.ListEpochs()[0].ID == epoch.ID
	}
	if !isFound {
		return fmt.Errorf("-token-keys: %w: epoch 0", sqlstore.ErrMissingTokenKeys)
	}
	for _, key := range purchaseKeys {
		var purchase struct {
			Backup []byte
			Latest *payout.Charge
		}
		tx.readValue(key, &purchase)
		parts := strings.Split(key, "/") // token/ACCOUNT/AMOUNT/BLINDED
		account, blinded := "spent/"+parts[1], parts[3]
		execute(
			"INSERT OR IGNORE INTO petrel_token_purchases VALUES ($1, $2, 0, $3, $4)",
			blinded,
			account,
			parts[2],
			purchase.Backup,
		)
		if purchase.Latest != nil {
			execute(
				"INSERT OR IGNORE INTO petrel_withdrawals VALUES ($1, $2, $3)",
				account,
				"token/"+blinded,
				purchase.Latest.SubmissionID.String(),
			)
		}
	}
	execute("INSERT INTO petrel_token_epochs VALUES (0, $1, 0)", epoch.ID.String())
	execute(
		"INSERT INTO petrel_token_totals VALUES (0, 0, $1, $2)",
		tx.addToCounter(chargedCoinsKey, 0),
		tx.addToCounter(paidCoinsKey, 0),
	)
	execute(
		"INSERT INTO petrel_spent_tokens SELECT 0, unhex(substr(key, 13, 32)) FROM records WHERE key GLOB 'spent-token/*'",
	)
	execute(
		"DELETE FROM records WHERE key GLOB 'token/*' OR key GLOB 'spent-token/*'; DROP INDEX IF EXISTS token_requests",
	)
	return nil
}

// migrateDevice keeps the last attempt of each token.
func migrateDevice(tx *transaction) error {
	for _, key := range tx.listKeys("withdrawal/") {
		var saved struct {
			attempt
			Request struct{ Blinded []byte } `json:"token_request"`
		}
		if tx.readValue(key, &saved); saved.Request.Blinded != nil {
			attempt := token.Attempt{NetworkID: saved.NetworkID, Submission: saved.Submission}
			tx.writeValue(attemptKeyPrefix+hex.EncodeToString(saved.Request.Blinded), attempt)
			tx.deleteValue(key)
		}
	}
	return nil
}
