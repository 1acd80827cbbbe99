package sqlstore

import (
	"context"
	"database/sql"
	"encoding/hex"
	"encoding/json"
	"errors"

	"petrel.example/petrel/client/payout"
	"petrel.example/petrel/protocol"
)

// isUndecided selects the pending rows of petrel_charges without the use of their index, which
// a planner with outdated statistics would prefer to the primary key.
const isUndecided = "status <> 'published' AND status <> 'expired'"

func executeUnlessEmpty(ctx context.Context, tx *sql.Tx, statement string, arguments ...any) (err error) {
	if statement != "" {
		_, err = tx.ExecContext(ctx, statement, arguments...)
	}
	return err
}

// queryRows returns the result of scanRow for each row of a statement.
func queryRows[T any](ctx context.Context, tx *sql.Tx, scanRow func(*sql.Rows) (T, error), statement string,
	arguments ...any) (values []T, err error) {
	rows, err := tx.QueryContext(ctx, statement, arguments...)
	if err != nil {
		return nil, err
	}
	defer rows.Close()
	for rows.Next() {
		value, err := scanRow(rows)
		if err != nil {
			return nil, err
		}
		values = append(values, value)
	}
	return values, rows.Err()
}

func scanText(rows *sql.Rows) (text string, err error) {
	err = rows.Scan(&text)
	return text, err
}

// scanCharge reads the columns submission_id, network_id and account.
func scanCharge(rows *sql.Rows) (charge payout.Charge, err error) {
	var id, networkID []byte
	if err := rows.Scan(&id, &networkID, &charge.Account); err != nil {
		return charge, err
	}
	return charge, errors.Join(charge.SubmissionID.UnmarshalText(id), charge.NetworkID.UnmarshalText(networkID))
}

// encodeList returns the argument of Dialect.isListed or Dialect.listedRows.
func encodeList[T any, Element string | []string](items []T, encodeItem func(T) Element) string {
	elements := make([]Element, len(items))
	for index, item := range items {
		elements[index] = encodeItem(item)
	}
	text, _ := json.Marshal(elements) // Strings cannot fail.
	return string(text)
}

func encodeIDs(ids []protocol.SubmissionID) string {
	return encodeList(ids, protocol.SubmissionID.String)
}

func encodeChargeIDs(charges []payout.Charge) string {
	return encodeList(charges, func(charge payout.Charge) string { return charge.SubmissionID.String() })
}

func encodeTexts(texts []string) string {
	return encodeList(texts, func(text string) string { return text })
}

// encodeText protects the wallet's text from JSON, which would replace invalid UTF-8.
func encodeText(text string) string { return hex.EncodeToString([]byte(text)) }
