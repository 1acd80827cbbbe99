package sqlstore

import (
	"cmp"
	"context"
	"database/sql"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"petrel.example/petrel/client"
	"petrel.example/petrel/client/payout"
	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/protocol"
)

// isCommittedRange selects one row of a table of ranges by the arguments of rangeID.
const isCommittedRange = "round = $1 AND header_hash = $2 AND first_index = $3 AND is_committed = 1"

// Outbox is a Store whose settlements only queue the payments and refunds, which RunPayments then passes
// to the wallet in batches. payout.Run writes a round to it in ranges, while it verifies the proofs.
type Outbox struct{ *Store }

// OpenOutbox is Open without a callback. It also opens a store that has had one.
// Once it has settled a round, workers of release 0.4.0 and earlier refuse the store.
func OpenOutbox(ctx context.Context, db *sql.DB, dialect Dialect) (*Outbox, error) {
	store, err := Open(ctx, db, dialect, nil)
	if err != nil {
		return nil, err
	}
	store.writePayments = store.queuePayments
	return &Outbox{store}, nil
}

// StageRange implements payout.StagingStore.
func (o *Outbox) StageRange(ctx context.Context, staged payout.Range) ([]protocol.SubmissionID, error) {
	return o.guarded.StageRange(ctx, staged)
}

// RecordInputs implements payout.StagingStore.
func (o *Outbox) RecordInputs(ctx context.Context) error { return o.guarded.RecordInputs(ctx) }

// CommitBounded implements payout.StagingStore.
func (o *Outbox) CommitBounded(ctx context.Context, maxChargeCount int, settle payout.SettleFunc) error {
	return o.guarded.CommitBounded(ctx, maxChargeCount, settle)
}

// rangeID is the primary key of a range.
type rangeID struct {
	round      uint64
	headerHash string
	firstIndex int
}

func (s unguardedStore) StageRange(
	ctx context.Context,
	staged payout.Range,
) (unchargedIDs []protocol.SubmissionID, err error) {
	ids := encodeIDs(staged.InputIDs)
	err = s.runBulkUpdate(ctx, func(tx *sql.Tx) error {
		if len(staged.Payloads) > 0 {
			if err := insertOutputRange(ctx, tx, staged); err != nil {
				return err
			}
		}
		if len(staged.InputIDs) == 0 {
			return nil
		}
		_, err := tx.ExecContext(ctx,
			"INSERT INTO petrel_staged_inputs VALUES ($1, $2, $3, 0, $4), ($1, $5, $3, 0, '') ON CONFLICT DO NOTHING",
			staged.Header.Round, staged.Header.Hash().String(), staged.FirstIndex, ids,
			formatMarkerKey(staged.Header, staged.StagingID))
		if err != nil {
			return err
		}
		var chargedCount int
		query := "SELECT count(*) FROM petrel_charges WHERE submission_id " + s.dialect.isListed + " AND " + isUndecided
		if err := tx.QueryRowContext(ctx, query, ids).
			Scan(&chargedCount); err != nil ||
			chargedCount == len(staged.InputIDs) {
			return err
		}
		charges, err := s.readCharges(ctx, tx, ids)
		unchargedIDs = slices.DeleteFunc(slices.Clone(staged.InputIDs), func(id protocol.SubmissionID) bool {
			return charges[id.String()].status == wire.StatusPending
		})
		return err
	})
	return unchargedIDs, err
}

// formatMarkerKey returns the header_hash of the empty rows that StageRange adds to petrel_staged_inputs, one with
// each range. A database that still has them also has the charges that those calls saw. The ranges do not show that:
// after a restore, another loop can have staged them again, and found a charge missing.
func formatMarkerKey(header protocol.Header, stagingID string) string {
	return header.Hash().String() + ":" + stagingID
}

func checkMarkers(ctx context.Context, tx *sql.Tx, header protocol.Header, stagingID string) error {
	var count int64
	err := tx.QueryRowContext(ctx, "SELECT count(*) FROM petrel_staged_inputs WHERE round = $1 AND header_hash = $2",
		header.Round, formatMarkerKey(header, stagingID)).Scan(&count)
	return cmp.Or(err, checkRangeCount("this worker", count, header, header.InputCount))
}

// checkRangeCount returns payout.ErrRangesLost unless count ranges, which holder has, make rowCount rows.
func checkRangeCount(holder string, count int64, header protocol.Header, rowCount int) error {
	if expectedCount := int64(rowCount+payout.RangeSize-1) / payout.RangeSize; count != expectedCount {
		return fmt.Errorf("%w: %s has %d ranges of round %d, expected %d",
			payout.ErrRangesLost, holder, count, header.Round, expectedCount)
	}
	return nil
}

// insertOutputRange leaves the range uncommitted. An existing row has the same payloads, because its key names the
// header.
func insertOutputRange(ctx context.Context, tx *sql.Tx, staged payout.Range) error {
	header := staged.Header
	_, err := tx.ExecContext(
		ctx,
		"INSERT INTO petrel_outbox_ranges VALUES ($1, $2, $3, 0, $4, $5, $6, $7) ON CONFLICT DO NOTHING",
		header.Round,
		header.Hash().String(),
		staged.FirstIndex,
		header.NetworkID.String(),
		len(staged.Payloads)/protocol.PayloadSize,
		time.Now().UnixMilli(),
		staged.Payloads,
	)
	return err
}

func (s unguardedStore) CommitBounded(ctx context.Context, maxChargeCount int, settle payout.SettleFunc) error {
	return s.commitSettlement(
		ctx,
		func(ctx context.Context, tx *sql.Tx, stored payout.Checkpoint) ([]payout.Charge, error) {
			err := executeUnlessEmpty(ctx, tx, s.dialect.beginBulkUpdate)
			if err != nil || maxChargeCount == 0 || stored.Header == nil {
				return nil, err
			}
			networkID := stored.NetworkID.String()
			decided, err := queryRows(ctx, tx, scanCharge, selectPendingCharges+
				" AND network_id = $1"+
				" AND CAST(substr(submission_id, 1, length(submission_id) - 65) AS BIGINT) < $2 LIMIT $3",
				networkID, stored.Header.Round, maxChargeCount)
			if err != nil || len(decided) == maxChargeCount {
				return decided, err
			}
			foreign, err := queryRows(ctx, tx, scanCharge, selectPendingCharges+" AND network_id <> $1 LIMIT 1", networkID)
			return append(decided, foreign...), err
		},
		settle,
	)
}

// queuePayments adds the outputs and refunds of settlement to the outbox.
func (s *Store) queuePayments(ctx context.Context, tx *sql.Tx, settlement *payout.Settlement) error {
	if header := settlement.Header; header != nil {
		for outputs := range slices.Chunk(settlement.Outputs, payout.RangeSize) {
			if err := insertOutputRange(ctx, tx, packOutputs(header.Header, outputs)); err != nil {
				return err
			}
		}
		stagedCount := 0
		if settlement.IsStaged && header.InputCount > 0 {
			stagedCount = header.InputCount
			if err := checkMarkers(ctx, tx, header.Header, settlement.StagingID); err != nil {
				return err
			}
		}
		if err := commitRanges(ctx, tx, "petrel_staged_inputs", header.Header, stagedCount); err != nil {
			return err
		}
		if err := commitRanges(
			ctx,
			tx,
			"petrel_outbox_ranges",
			header.Header,
			stagedCount+len(settlement.Outputs),
		); err != nil {
			return err
		}
	}
	return s.insertPayments(ctx, tx, Payments{Refunds: settlement.Expired}, time.Now().UnixMilli())
}

func packOutputs(header protocol.Header, outputs []client.Output) payout.Range {
	packed := payout.Range{Header: header, FirstIndex: outputs[0].Index}
	for _, output := range outputs {
		packed.Payloads = append(packed.Payloads, output.Payload...)
	}
	return packed
}

// commitRanges makes the rowCount rows of header in table effective, and deletes every other staged range.
// Nothing else sets is_committed, so a range that a slower worker stages again after its payment is never paid.
func commitRanges(ctx context.Context, tx *sql.Tx, table string, header protocol.Header, rowCount int) error {
	if rowCount > 0 {
		result, err := tx.ExecContext(
			ctx,
			"UPDATE "+table+" SET is_committed = 1 WHERE round = $1 AND header_hash = $2 AND is_committed = 0",
			header.Round,
			header.Hash().String(),
		)
		if err != nil {
			return err
		}
		count, err := result.RowsAffected()
		if err := cmp.Or(err, checkRangeCount(table, count, header, rowCount)); err != nil {
			return err
		}
	}
	_, err := tx.ExecContext(ctx, "DELETE FROM "+table+" WHERE is_committed = 0")
	return err
}

func (s unguardedStore) RecordInputs(ctx context.Context) error {
	var ids []rangeID
	err := s.runLocked(ctx, "", func(tx *sql.Tx) (err error) {
		ids, err = listUnrecordedRanges(ctx, tx)
		return err
	})
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(s.dialect.concurrency)
	for _, id := range ids {
		group.Go(func() error {
			return s.runBulkUpdate(ctx, func(tx *sql.Tx) error { return s.recordRange(ctx, tx, id) })
		})
	}
	return group.Wait()
}

// recordRemainingInputs is RecordInputs inside tx.
func (s *Store) recordRemainingInputs(ctx context.Context, tx *sql.Tx) error {
	ids, err := listUnrecordedRanges(ctx, tx)
	for index := 0; index < len(ids) && err == nil; index++ {
		err = s.recordRange(ctx, tx, ids[index])
	}
	return err
}

func listUnrecordedRanges(ctx context.Context, tx *sql.Tx) ([]rangeID, error) {
	return queryRows(ctx, tx, func(rows *sql.Rows) (id rangeID, err error) {
		err = rows.Scan(&id.round, &id.headerHash, &id.firstIndex)
		return id, err
	}, "SELECT "+rangeKey+" FROM petrel_staged_inputs WHERE is_committed = 1 ORDER BY "+rangeKey)
}

// recordRange marks the charges of one range as published. It waits for another transaction that is doing so.
func (s *Store) recordRange(ctx context.Context, tx *sql.Tx, id rangeID) error {
	var submissionIDs string
	err := tx.QueryRowContext(ctx, "DELETE FROM petrel_staged_inputs WHERE "+isCommittedRange+" RETURNING submission_ids",
		id.round, id.headerHash, id.firstIndex).Scan(&submissionIDs)
	if errors.Is(err, sql.ErrNoRows) {
		return nil
	} else if err == nil {
		_, err = tx.ExecContext(ctx, s.formatOutcomeUpdate(), submissionIDs, string(wire.StatusPublished), id.round)
	}
	return err
}
