//go:build linux

package main

import (
	"context"
	"database/sql"
	"encoding/hex"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"petrel.example/petrel/client/payout/sqlstore"
	"petrel.example/petrel/client/token"
	"petrel.example/petrel/internal/crypto/batch"
	"petrel.example/petrel/internal/crypto/voprf"
	"petrel.example/petrel/protocol"
)

// tokenSuffix ends the name of a worker that pays through the token store.
const tokenSuffix = "-tokens"

var denominations = []uint32{1, 10, 100}

// getTokenKey returns a key that anybody knows, so that the benchmark can compute its tokens without a purchase.
func getTokenKey(denomination uint32) protocol.Hash {
	return voprf.DeriveBlind(fmt.Append(nil, denomination), "walletbench")
}

func formatTokenKeys() string {
	var entries []string
	for _, denomination := range denominations {
		entries = append(entries, fmt.Sprintf(`"%d": "%s"`, denomination, getTokenKey(denomination)))
	}
	return `{"epochs": [{"number": 0, "private": {` + strings.Join(entries, ", ") + `}}]}`
}

// addTokenWorkers follows each worker that can pay tokens with a run in which it does.
func addTokenWorkers(names []string) (allNames []string) {
	for _, name := range names {
		if allNames = append(allNames, name); name == "go" || name == typescriptName {
			allNames = append(allNames, name+tokenSuffix)
		}
	}
	return allNames
}

// convertToTokens keeps the random recipients and serial numbers of payloads.
func convertToTokens(ctx context.Context, payloads []protocol.Payload) error {
	blocks := slices.Collect(slices.Chunk(payloads, 100))
	return batch.ForEachTask(ctx, len(blocks), func(space *batch.Workspace, blockIndex int) error {
		amount := denominations[blockIndex%len(denominations)]
		key, err := voprf.ParsePrivateKey(getTokenKey(amount))
		if err != nil {
			return err
		}
		var tokens []token.Token
		var inputs [][]byte
		for _, payload := range blocks[blockIndex] {
			decoded := token.DecodePayload(payload)
			tokens, inputs = append(tokens, decoded), append(inputs, slices.Concat(decoded.Serial[:], decoded.Recipient[:]))
		}
		for index, output := range key.ComputeOutputs(space, inputs) {
			tokens[index].Amount, tokens[index].Authenticator = amount, output
			blocks[blockIndex][index] = tokens[index].EncodePayload()
		}
		return nil
	})
}

// recordTokenSales gives the charged database the epoch of the round's tokens, and --spent-tokens of earlier rounds.
func (b *bench) recordTokenSales(ctx context.Context) error {
	db, err := openDatabase(b.postgres.FormatURL(chargedDatabase))
	if err != nil {
		return err
	}
	defer db.Close()
	keys, keysErr := token.ParsePrivateKeys([]byte(formatTokenKeys()))
	outbox, err := sqlstore.OpenOutbox(ctx, db, sqlstore.PostgreSQL)
	if err = errors.Join(keysErr, err); err != nil {
		return err
	} else if _, err := sqlstore.OpenTokenStore(ctx, outbox, keys); err != nil &&
		!errors.Is(err, sqlstore.ErrUnfinishedWithdrawals) { // The charges precede the sales here. The tables now exist.
		return err
	}
	// Sorted rows load faster, and leave the index's pages fuller than a wallet's, so that more insertions split one.
	_, err = db.ExecContext(ctx, fmt.Sprintf(`TRUNCATE petrel_token_epochs, petrel_token_totals, petrel_spent_tokens;
		INSERT INTO petrel_token_epochs VALUES (0, '%s', 0); INSERT INTO petrel_token_totals VALUES (0, 0, 1e15, 0);
		INSERT INTO petrel_spent_tokens SELECT 0, decode(md5(number::text), 'hex') FROM generate_series(1, %d) AS number
		ORDER BY 2`, keys.ListEpochs()[0].ID, *spentTokenCount))
	return err
}

// openTokenPayer returns the function that pays tokens in place of creditAccounts.
func openTokenPayer(ctx context.Context, outbox *sqlstore.Outbox) (sqlstore.PayFunc, error) {
	keys, err := token.ParsePrivateKeys([]byte(os.Getenv("TOKEN_KEYS")))
	if err != nil {
		return nil, err
	}
	tokens, err := sqlstore.OpenTokenStore(ctx, outbox, keys)
	return tokens.WrapPayFunc(func(ctx context.Context, tx *sql.Tx, batch sqlstore.TokenPayments) error {
		accounts, amounts := make([]string, len(batch.Payments)), make([]uint32, len(batch.Payments))
		for index, payment := range batch.Payments {
			accounts[index], amounts[index] = hex.EncodeToString(payment.Recipient[:20]), payment.Amount
		}
		_, err := tx.ExecContext(
			ctx,
			"INSERT INTO entries SELECT * FROM unnest($1::text[], $2::integer[])",
			accounts,
			amounts,
		)
		return err
	}), err
}
