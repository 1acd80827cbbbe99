package sqlstore

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"petrel.example/petrel/client/payout"
	"petrel.example/petrel/client/token"
	"petrel.example/petrel/protocol"
)

var (
	// ErrMissingTokenKeys means that the store has sold tokens under keys that this process lacks.
	ErrMissingTokenKeys = errors.New("the token keys lack an epoch that has sold tokens")
	// ErrEpochRetired means that the tokens of an epoch are no longer sold or paid.
	ErrEpochRetired = errors.New("the epoch of the token keys is retired")
	// ErrTokensOutstanding is the refusal of RetireEpoch.
	ErrTokensOutstanding = errors.New("the epoch has unspent tokens")
	// ErrUnfinishedWithdrawals refuses a store with withdrawals of one denomination, which WrapPayFunc would drop.
	ErrUnfinishedWithdrawals = errors.New(
		"the store has withdrawals without tokens; stop charging, and first let the earlier worker pay or refund them all",
	)
)

// findUnfinishedWithdrawals relies on the order of events: no token has a charge before the first sale.
const findUnfinishedWithdrawals = `SELECT CASE WHEN EXISTS (SELECT 1 FROM petrel_token_epochs) THEN 0
	WHEN EXISTS (SELECT 1 FROM petrel_charges WHERE status = 'pending' OR (network_id, round) IN
		(SELECT network_id, round FROM petrel_outbox UNION SELECT network_id, round FROM petrel_outbox_ranges))
	THEN 1 ELSE 0 END AS is_found`

// totalShardCount is the number of rows over which an epoch's totals are spread, so that transactions seldom wait for
// one.
const totalShardCount = 64

// tokenSchema is described in journal/tokens.md.
var tokenSchema = []relation{
	{
		"TABLE",
		"petrel_token_epochs",
		"(epoch BIGINT PRIMARY KEY, id TEXT NOT NULL UNIQUE, is_retired INTEGER NOT NULL)",
		"",
	},
	{"TABLE", "petrel_token_totals", `(epoch BIGINT NOT NULL, shard INTEGER NOT NULL, sold BIGINT NOT NULL,
		paid BIGINT NOT NULL, PRIMARY KEY (epoch, shard))`, ""},
	{"TABLE", "petrel_token_purchases", `(blinded TEXT PRIMARY KEY, account TEXT NOT NULL, epoch BIGINT NOT NULL,
		amount BIGINT NOT NULL, backup BYTEA)`, ""},
	{"INDEX", "petrel_token_accounts", "ON petrel_token_purchases (account)", ""},
	{"INDEX", "petrel_token_purchase_epochs", "ON petrel_token_purchases (epoch, blinded) WHERE backup IS NOT NULL", ""},
	{"TABLE", "petrel_spent_tokens", "(epoch BIGINT NOT NULL, token BYTEA NOT NULL, PRIMARY KEY (epoch, token))", ""},
}

// TokenStore keeps the sales and the spent tokens of a wallet. It is safe for concurrent use, also by several
// processes. A back end calls NewBackend. A worker runs payout.Run with Options.UsesTokens, and pays through
// WrapPayFunc.
type TokenStore struct {
	store *Store
	keys  *token.PrivateKeys
}

// OpenTokenStore creates the tables of the tokens, unless they exist. It fails with ErrMissingTokenKeys for the wrong
// keys, and before the first sale with ErrUnfinishedWithdrawals.
func OpenTokenStore(ctx context.Context, outbox *Outbox, keys *token.PrivateKeys) (*TokenStore, error) {
	t := &TokenStore{outbox.Store, keys}
	if len(keys.ListEpochs()) == 0 {
		return nil, errors.New("keys has no epoch")
	} else if err := outbox.createSchema(ctx, tokenSchema); err != nil {
		return nil, err
	}
	return t, outbox.runLocked(ctx, "", func(tx *sql.Tx) error {
		var isFound bool
		if err := tx.QueryRowContext(ctx, findUnfinishedWithdrawals).Scan(&isFound); err != nil {
			return err
		} else if isFound {
			return ErrUnfinishedWithdrawals
		}
		_, err := t.readValidEpochs(ctx, tx)
		return err
	})
}

// EpochTotals are the books of an epoch. Their difference is in tokens that are on their way, or that nobody has spent.
type EpochTotals struct {
	Number                 uint32
	IsRetired              bool
	SoldAmount, PaidAmount int64
	id                     string
}

// ListTotals returns the epochs that have sold tokens, the latest first.
func (t *TokenStore) ListTotals(ctx context.Context) (totals []EpochTotals, err error) {
	err = t.store.runLocked(ctx, "", func(tx *sql.Tx) error {
		totals, err = readTotals(ctx, tx, "true")
		return err
	})
	return totals, err
}

// readTotals also excludes RetireEpoch until tx ends.
func readTotals(ctx context.Context, tx *sql.Tx, condition string, arguments ...any) ([]EpochTotals, error) {
	return queryRows(ctx, tx, func(rows *sql.Rows) (totals EpochTotals, err error) {
		err = rows.Scan(&totals.Number, &totals.id, &totals.IsRetired, &totals.SoldAmount, &totals.PaidAmount)
		return totals, err
	}, `SELECT epoch, id, is_retired <> 0, CAST(coalesce(sum(sold), 0) AS BIGINT), CAST(coalesce(sum(paid), 0) AS BIGINT)
		FROM petrel_token_epochs LEFT JOIN petrel_token_totals USING (epoch) WHERE `+condition+`
		GROUP BY epoch, id, is_retired ORDER BY epoch DESC`, arguments...)
}

// readValidEpochs returns the epochs that have sold tokens and are not retired. No other token is ever paid.
func (t *TokenStore) readValidEpochs(ctx context.Context, tx *sql.Tx) ([]EpochTotals, error) {
	epochs, err := readTotals(ctx, tx, "is_retired = 0")
	for _, stored := range epochs {
		if epoch, _ := t.keys.FindEpoch(stored.Number); epoch.ID.String() != stored.id {
			return nil, fmt.Errorf("%w: epoch %d, with ID %s; restart with the wallet's latest private keys",
				ErrMissingTokenKeys, stored.Number, stored.id)
		}
	}
	return epochs, err
}

// addToTotals must be the last statement of tx, because it locks rows that other transactions can need.
func addToTotals(ctx context.Context, tx *sql.Tx, column string, amountsByEpoch map[uint32]int64) error {
	for _, epoch := range slices.Sorted(maps.Keys(amountsByEpoch)) {
		amounts := map[string]int64{column: amountsByEpoch[epoch]}
		_, err := tx.ExecContext(ctx, `INSERT INTO petrel_token_totals VALUES ($1, $2, $3, $4) ON CONFLICT (epoch, shard)
			DO UPDATE SET sold = petrel_token_totals.sold + excluded.sold, paid = petrel_token_totals.paid + excluded.paid`,
			epoch, rand.IntN(totalShardCount), amounts["sold"], amounts["paid"])
		if err != nil {
			return err
		}
	}
	return nil
}

// RetireEpoch makes the tokens of an earlier epoch worthless, and deletes its spent tokens and backups. A short
// row of each purchase stays, so that a device that resumes it gets ErrEpochRetired instead of a second debit.
// It fails with ErrTokensOutstanding if more than maxForfeitedAmount is sold and not paid. Call it again after any
// other error.
func (t *TokenStore) RetireEpoch(ctx context.Context, number uint32, maxForfeitedAmount int64) error {
	if current := t.keys.GetCurrentEpoch(time.Now()).Number; number >= current {
		return fmt.Errorf("number is %d, expected less than that of the current epoch, %d", number, current)
	}
	hasSold := false
	err := t.store.runLocked(ctx, t.store.dialect.lockTokenEpochs, func(tx *sql.Tx) error {
		totals, err := readTotals(ctx, tx, "epoch = $1", number)
		if hasSold = len(totals) > 0; err != nil || !hasSold || totals[0].IsRetired {
			return err
		} else if amount := totals[0].SoldAmount - totals[0].PaidAmount; amount > maxForfeitedAmount {
			return fmt.Errorf("%w: they are worth %d, expected at most %d", ErrTokensOutstanding, amount, maxForfeitedAmount)
		}
		_, err = tx.ExecContext(ctx, "UPDATE petrel_token_epochs SET is_retired = 1 WHERE epoch = $1", number)
		return err
	})
	if err != nil || !hasSold { // An epoch without a sale is not retired, and can have its first now.
		return err
	} else if err := t.store.purgeSpentTokens(ctx, number); err != nil {
		return err
	}
	return t.store.purgePurchases(ctx, number)
}

// purgeSpentTokens continues after the last token of each batch, because the index keeps deleted entries for a while.
func (s *Store) purgeSpentTokens(ctx context.Context, epochNumber uint32) (err error) {
	for batch := []protocol.HexBytes{{}}; len(batch) > 0 && err == nil; {
		err = s.runBulkUpdate(ctx, func(tx *sql.Tx) (err error) {
			const remaining = " FROM petrel_spent_tokens WHERE epoch = $1 AND token > $2"
			previous := []byte(batch[len(batch)-1])
			batch, err = queryRows(ctx, tx, scanBytes, "SELECT token"+remaining+" ORDER BY token LIMIT $3",
				epochNumber, previous, payout.RangeSize)
			if err == nil && len(batch) > 0 {
				_, err = tx.ExecContext(ctx, "DELETE"+remaining+" AND token <= $3",
					epochNumber, previous, []byte(batch[len(batch)-1]))
			}
			return err
		})
	}
	return err
}

// purgePurchases deletes the backups and the withdrawal keys of an epoch's purchases.
func (s *Store) purgePurchases(ctx context.Context, epochNumber uint32) (err error) {
	for batch := []string{""}; len(batch) > 0 && err == nil; {
		err = s.runBulkUpdate(ctx, func(tx *sql.Tx) (err error) {
			batch, err = queryRows(ctx, tx, scanText, `SELECT blinded FROM petrel_token_purchases
				WHERE epoch = $1 AND blinded > $2 AND backup IS NOT NULL ORDER BY blinded LIMIT $3`,
				epochNumber, batch[len(batch)-1], payout.RangeSize)
			for _, statement := range []string{
				"DELETE FROM petrel_withdrawals WHERE (account, withdrawal_key) IN (SELECT account, '" + tokenKeyPrefix +
					"' || blinded FROM petrel_token_purchases WHERE blinded " + s.dialect.isListed + ")",
				"UPDATE petrel_token_purchases SET backup = NULL WHERE blinded " + s.dialect.isListed,
			} {
				if err == nil {
					_, err = tx.ExecContext(ctx, statement, encodeTexts(batch))
				}
			}
			return err
		})
	}
	return err
}
