package sqlstore

import (
	"context"
	"database/sql"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"

	"petrel.example/petrel/client"
	"petrel.example/petrel/client/payout"
	"petrel.example/petrel/protocol"
)

// outputRange is a row of petrel_outbox_ranges.
type outputRange struct {
	rangeID
	createdAt int64
	outputs   []client.Output
}

// takeRange deletes the row that matches condition. The result has no outputs if there is none.
func takeRange(ctx context.Context, tx *sql.Tx, condition string, arguments ...any) (taken outputRange, err error) {
	var networkID, payloads []byte
	err = tx.QueryRowContext(ctx, "DELETE FROM petrel_outbox_ranges WHERE "+condition+
		" RETURNING "+rangeKey+", network_id, created_at, payloads", arguments...).
		Scan(&taken.round, &taken.headerHash, &taken.firstIndex, &networkID, &taken.createdAt, &payloads)
	if errors.Is(err, sql.ErrNoRows) {
		return taken, nil
	} else if err != nil {
		return taken, err
	}
	output := client.Output{OutputID: client.OutputID{Round: taken.round, Index: taken.firstIndex}}
	err = errors.Join(output.NetworkID.UnmarshalText(networkID), output.HeaderHash.UnmarshalText([]byte(taken.headerHash)))
	for output.Payload = range slices.Chunk(protocol.HexBytes(payloads), protocol.PayloadSize) {
		taken.outputs = append(taken.outputs, output)
		output.Index++
	}
	return taken, err
}

// singlePayment identifies a row of petrel_outbox.
type singlePayment struct {
	id           string
	attemptCount int
}

// takeSingles deletes the rows that match condition. A row with the round 0 is a refund.
func takeSingles(
	ctx context.Context,
	tx *sql.Tx,
	condition string,
	argument any,
) (singles []singlePayment, payments Payments, err error) {
	singles, err = queryRows(ctx, tx, func(rows *sql.Rows) (single singlePayment, err error) {
		var networkID, headerHash, payload []byte
		var output client.Output
		var refund payout.Charge
		err = rows.Scan(
			&single.id,
			&single.attemptCount,
			&networkID,
			&refund.Account,
			&output.Round,
			&headerHash,
			&output.Index,
			&payload,
		)
		if err != nil {
			return single, err
		} else if output.Round == 0 {
			err = errors.Join(refund.NetworkID.UnmarshalText(networkID), refund.SubmissionID.UnmarshalText([]byte(single.id)))
			payments.Refunds = append(payments.Refunds, refund)
			return single, err
		}
		err = errors.Join(output.NetworkID.UnmarshalText(networkID), output.HeaderHash.UnmarshalText(headerHash),
			output.Payload.UnmarshalText(payload))
		payments.Outputs = append(payments.Outputs, output)
		return single, err
	}, "DELETE FROM petrel_outbox WHERE "+condition+
		" RETURNING id, attempt_count, network_id, account, round, header_hash, output_index, payload", argument)
	return singles, payments, err
}

// insertPayments adds a row to petrel_outbox for each payment, which is due at once.
func (s *Store) insertPayments(ctx context.Context, tx *sql.Tx, payments Payments, createdAt int64) error {
	statement := "INSERT INTO petrel_outbox SELECT value->>0, value->>1, " + s.dialect.formatTextColumn(2) +
		", CAST(value->>3 AS BIGINT), value->>4, CAST(value->>5 AS BIGINT), value->>6, CAST($2 AS BIGINT), 0, 0, '' FROM " +
		s.dialect.listedRows
	if err := executeInBatches(ctx, tx, statement, payments.Outputs, encodeOutputRows, createdAt); err != nil {
		return err
	}
	return executeInBatches(ctx, tx, statement, payments.Refunds, encodeRefundRows, createdAt)
}

func encodeOutputRows(outputs []client.Output) string {
	return encodeList(outputs, func(output client.Output) []string {
		headerHash, index := output.HeaderHash.String(), fmt.Sprint(output.Index)
		return []string{headerHash + ":" + index, output.NetworkID.String(), "", fmt.Sprint(output.Round), headerHash, index,
			hex.EncodeToString(output.Payload)}
	})
}

func encodeRefundRows(charges []payout.Charge) string {
	return encodeList(charges, func(charge payout.Charge) []string {
		return []string{charge.SubmissionID.String(), charge.NetworkID.String(), encodeText(charge.Account), "0", "", "0", ""}
	})
}
