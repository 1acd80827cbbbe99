package sqlstore

import (
	"context"
	"database/sql"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"strings"

	"petrel.example/petrel/client"
	"petrel.example/petrel/client/token"
	"petrel.example/petrel/protocol"
)

// ErrEpochOverdrawn means that the valid tokens of an epoch are worth more than it has sold.
var ErrEpochOverdrawn = errors.New(
	"an epoch would pay more than it has sold, so its keys are stolen or the store has lost sales",
)

// spentIDSize is the number of bytes of an authenticator that identify a spent token. They are pseudorandom.
const spentIDSize = 16

// TokenPayment is a token of this wallet that has not been paid before.
type TokenPayment struct {
	client.OutputID
	// Recipient is any bytes that a user has chosen.
	Recipient token.Recipient
	Amount    uint32
	Epoch     uint32
	// ID is the token's idempotency key. Unlike the OutputID, it is the same for all copies of a token.
	ID string
}

// TokenPayments is one batch of the outbox. Only Payments needs an action.
type TokenPayments struct {
	Payments []TokenPayment
	// InvalidCount is the number of outputs that are another wallet's, forged, or of a retired epoch.
	InvalidCount int
	// RepeatedCount is the number of outputs whose token was already spent.
	RepeatedCount int
	// ExpiredCount is the number of expired submissions. Never refund one, because its token can still be spent.
	ExpiredCount int
}

// TokenPayFunc makes the payments of a batch, by the rules of a PayFunc.
type TokenPayFunc func(ctx context.Context, tx *sql.Tx, batch TokenPayments) error

// WrapPayFunc returns the function for RunPayments and PayDue. It verifies a batch's tokens, and marks them as spent in
// the transaction of pay. With ErrMissingTokenKeys and ErrEpochOverdrawn, the batch and all later ones stay in the
// outbox.
func (t *TokenStore) WrapPayFunc(pay TokenPayFunc) PayFunc {
	return func(ctx context.Context, tx *sql.Tx, payments Payments) error {
		epochs, err := t.readValidEpochs(ctx, tx)
		if err != nil {
			return fmt.Errorf("%w: %w", ErrPaymentsSuspended, err)
		}
		valid, err := t.verifyOutputs(ctx, epochs, payments.Outputs)
		if err != nil {
			return err
		}
		batch := TokenPayments{InvalidCount: len(payments.Outputs) - len(valid), ExpiredCount: len(payments.Refunds)}
		if batch.Payments, err = t.markSpent(ctx, tx, valid); err != nil {
			return err
		}
		batch.RepeatedCount = len(valid) - len(batch.Payments)
		amountsByEpoch := map[uint32]int64{}
		for _, payment := range batch.Payments {
			amountsByEpoch[payment.Epoch] += int64(payment.Amount)
		}
		// A sale precedes the publication of its token. Concurrent batches can each pass this check.
		for _, epoch := range epochs {
			if amount := amountsByEpoch[epoch.Number]; amount > 0 && epoch.PaidAmount+amount > epoch.SoldAmount {
				return fmt.Errorf("%w: %w: epoch %d has sold %d, and would pay %d",
					ErrPaymentsSuspended, ErrEpochOverdrawn, epoch.Number, epoch.SoldAmount, epoch.PaidAmount+amount)
			}
		}
		if err := pay(ctx, tx, batch); err != nil {
			return err
		}
		return addToTotals(ctx, tx, "paid", amountsByEpoch)
	}
}

// verifyOutputs returns the valid tokens, with their copies. A token names no epoch, so it tries each of epochs in
// turn.
func (t *TokenStore) verifyOutputs(
	ctx context.Context,
	epochs []EpochTotals,
	outputs []client.Output,
) (valid []TokenPayment, err error) {
	tokens, ids := make([]token.Token, len(outputs)), make([]client.OutputID, len(outputs))
	for index, output := range outputs {
		tokens[index], ids[index] = token.DecodePayload(protocol.Payload(output.Payload)), output.OutputID
	}
	for _, epoch := range epochs {
		isValid, err := t.keys.VerifyTokens(ctx, epoch.Number, tokens)
		if err != nil {
			return nil, err
		}
		invalidCount := 0
		for index, candidate := range tokens {
			if isValid[index] {
				id := hex.EncodeToString(candidate.Authenticator[:spentIDSize])
				valid = append(valid, TokenPayment{ids[index], candidate.Recipient, candidate.Amount, epoch.Number, id})
			} else {
				tokens[invalidCount], ids[invalidCount] = candidate, ids[index]
				invalidCount++
			}
		}
		tokens = tokens[:invalidCount]
	}
	return valid, nil
}

// markSpent returns the first copy of each token that was not spent. It waits for any other transaction that has marked
// one.
func (t *TokenStore) markSpent(
	ctx context.Context,
	tx *sql.Tx,
	valid []TokenPayment,
) (unspent []TokenPayment, err error) {
	if len(valid) == 0 {
		return nil, nil
	}
	// All transactions insert in one order, so that their waits form no cycle.
	sorted := slices.SortedFunc(slices.Values(valid), func(a, b TokenPayment) int { return strings.Compare(a.ID, b.ID) })
	rows := encodeList(
		sorted,
		func(payment TokenPayment) []string { return []string{fmt.Sprint(payment.Epoch), payment.ID} },
	)
	dialect, isNew := t.store.dialect, make(map[string]bool, len(valid))
	inserted, err := queryRows(ctx, tx, scanBytes, "INSERT INTO petrel_spent_tokens SELECT CAST(value->>0 AS BIGINT), "+
		dialect.formatBytesColumn(1)+" FROM "+dialect.listedRows+" WHERE true ON CONFLICT DO NOTHING RETURNING token", rows)
	for _, id := range inserted {
		isNew[hex.EncodeToString(id)] = true
	}
	for _, payment := range valid {
		if isNew[payment.ID] {
			unspent, isNew[payment.ID] = append(unspent, payment), false
		}
	}
	return unspent, err
}
