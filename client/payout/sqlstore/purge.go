package sqlstore

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"petrel.example/petrel/client/payout"
	"petrel.example/petrel/client/wire"
)

// ErrPurged means that PurgeCharges has deleted the charges of the submission's label,
// so the store no longer knows whether it was paid. It can get no new charge.
var ErrPurged = errors.New("the charges of the submission's label are purged")

// purgedSubmissionID names a permanent, published row of petrel_charges. It holds the withdrawal keys
// of the published charges that are purged. No submission has the label 0.
var purgedSubmissionID = "0-" + strings.Repeat("0", 64)

// networkLabel is a row of petrel_decided_labels or petrel_purged_labels.
type networkLabel struct {
	networkID string
	label     uint64
}

func scanNetworkLabel(rows *sql.Rows) (row networkLabel, err error) {
	err = rows.Scan(&row.networkID, &row.label)
	return row, err
}

// purgedLabels holds the highest label of each network whose charges can be deleted.
type purgedLabels map[string]uint64

// readPurgedLabels must follow the statement that has found no charge, because a purge can commit between the two.
func readPurgedLabels(ctx context.Context, tx *sql.Tx) (purgedLabels, error) {
	rows, err := queryRows(ctx, tx, scanNetworkLabel, "SELECT network_id, label FROM petrel_purged_labels")
	labels := purgedLabels{}
	for _, row := range rows {
		labels[row.networkID] = row.label
	}
	return labels, err
}

func (l purgedLabels) checkCharge(charge payout.Charge) error {
	if label, exists := l[charge.NetworkID.String()]; exists && charge.SubmissionID.Label <= label {
		return ErrPurged
	}
	return nil
}

// PurgeCharges deletes the settled charges whose labels an earlier call found decided at least retention ago,
// and returns their number. Call it regularly, such as each hour, and only once no back end of release 0.4.0 runs.
//
// GetOutcome and AddCharge then fail with ErrPurged for those labels. The withdrawal keys of published charges
// stay, so their withdrawals still cannot be repeated. It uses short transactions, and can be cancelled at any time.
func (s *Store) PurgeCharges(ctx context.Context, retention time.Duration) (deletedCount int, err error) {
	if retention < 0 {
		return 0, fmt.Errorf("retention is %s, expected 0 or more", retention)
	}
	var due []networkLabel
	var purged purgedLabels
	err = s.runBulkUpdate(ctx, func(tx *sql.Tx) (err error) {
		now := time.Now()
		if err := noteDecidedLabels(ctx, tx, now); err != nil {
			return err
		}
		due, err = queryRows(ctx, tx, scanNetworkLabel,
			"SELECT network_id, max(label) FROM petrel_decided_labels WHERE decided_at <= $1 GROUP BY network_id",
			now.Add(-retention).UnixMilli())
		if err == nil {
			purged, err = readPurgedLabels(ctx, tx)
		}
		return err
	})
	for index := 0; index < len(due) && err == nil; index++ {
		var count int
		count, err = s.purgeNetwork(ctx, due[index], purged[due[index].networkID])
		deletedCount += count
	}
	return deletedCount, err
}

// noteDecidedLabels stores the time at which each network's highest decided label was first seen.
func noteDecidedLabels(ctx context.Context, tx *sql.Tx, now time.Time) error {
	checkpoint, err := readCheckpoint(ctx, tx)
	var labels []networkLabel
	if header := checkpoint.Header; header != nil {
		labels = append(labels, networkLabel{header.NetworkID.String(), header.Round - 1})
	}
	for networkID, closure := range checkpoint.Closed {
		labels = append(labels, networkLabel{networkID.String(), closure.LastRound + 1})
	}
	slices.SortFunc(labels, func(a, b networkLabel) int { return strings.Compare(a.networkID, b.networkID) })
	for index := 0; index < len(labels) && err == nil; index++ {
		_, err = tx.ExecContext(ctx, "INSERT INTO petrel_decided_labels VALUES ($1, $2, $3) ON CONFLICT DO NOTHING",
			labels[index].networkID, labels[index].label, now.UnixMilli())
	}
	return err
}

// purgeNetwork purges the labels up to last. It repeats purgedLabel, whose purge can have been interrupted.
func (s *Store) purgeNetwork(ctx context.Context, last networkLabel, purgedLabel uint64) (deletedCount int, err error) {
	for next := (networkLabel{last.networkID, max(purgedLabel, 1)}); next.label <= last.label; next.label++ {
		previousID := fmt.Sprint(next.label, "-")
		for count := payout.RangeSize; count == payout.RangeSize; deletedCount += count {
			err := s.runBulkUpdate(ctx, func(tx *sql.Tx) (err error) {
				previousID, count, err = s.purgeBatch(ctx, tx, next, previousID)
				return err
			})
			if err != nil {
				return deletedCount, err
			}
		}
	}
	return deletedCount, s.runBulkUpdate(ctx, func(tx *sql.Tx) error {
		_, err := tx.ExecContext(
			ctx,
			"DELETE FROM petrel_decided_labels WHERE network_id = $1 AND label <= $2",
			last.networkID,
			last.label,
		)
		return err
	})
}

// purgeBatch deletes up to payout.RangeSize settled charges of one label that follow previousID.
func (s *Store) purgeBatch(
	ctx context.Context,
	tx *sql.Tx,
	target networkLabel,
	previousID string,
) (lastID string, count int, err error) {
	// This row's lock also excludes other purges of the network.
	_, err = tx.ExecContext(ctx, `INSERT INTO petrel_purged_labels VALUES ($1, $2) ON CONFLICT (network_id)
		DO UPDATE SET label = excluded.label WHERE petrel_purged_labels.label < excluded.label`,
		target.networkID, target.label)
	if err != nil {
		return "", 0, err
	}
	// The bounds select the index's range. The pattern is needed for a collation that ignores the hyphen.
	prefix := fmt.Sprint(target.label, "-")
	charges, err := queryRows(ctx, tx, scanStoredCharge, `SELECT submission_id, account, status FROM petrel_charges
		WHERE submission_id > $1 AND submission_id < $2 AND submission_id LIKE $3 AND network_id = $4 AND status <> 'pending'
		ORDER BY submission_id LIMIT $5`, previousID, prefix+"z", prefix+"%", target.networkID, payout.RangeSize)
	if err != nil || len(charges) == 0 {
		return "", 0, err
	}
	if err := s.detachWithdrawalKeys(ctx, tx, charges); err != nil {
		return "", 0, err
	}
	_, err = tx.ExecContext(ctx, "DELETE FROM petrel_charges WHERE submission_id "+s.dialect.isListed,
		encodeList(charges, func(charge storedCharge) string { return charge.id }))
	return charges[len(charges)-1].id, len(charges), err
}

// detachWithdrawalKeys deletes the keys of the expired charges, and moves those of the published ones to
// purgedSubmissionID.
func (s *Store) detachWithdrawalKeys(ctx context.Context, tx *sql.Tx, charges []storedCharge) error {
	_, err := tx.ExecContext(
		ctx,
		"INSERT INTO petrel_charges VALUES ($1, '', '', 'published', 0) ON CONFLICT DO NOTHING",
		purgedSubmissionID,
	)
	if err != nil {
		return err
	}
	chargesByStatus := map[wire.SubmissionStatus][]storedCharge{}
	for _, charge := range charges {
		chargesByStatus[charge.status] = append(chargesByStatus[charge.status], charge)
	}
	encodeHolders := func(holders []storedCharge) string {
		return encodeList(
			holders,
			func(holder storedCharge) []string { return []string{encodeText(holder.account), holder.id} },
		)
	}
	// This reads the keys of each account once. IS TRUE makes the second list a hashed filter instead of a join.
	isHeld := "account IN (SELECT " + s.dialect.formatTextColumn(0) + " FROM " + s.dialect.listedRows +
		") AND (submission_id IN (SELECT value->>1 FROM " + s.dialect.listedRows + ")) IS TRUE"
	err = executeInBatches(
		ctx,
		tx,
		"DELETE FROM petrel_withdrawals WHERE "+isHeld,
		chargesByStatus[wire.StatusExpired],
		encodeHolders,
	)
	if err != nil {
		return err
	}
	return executeInBatches(ctx, tx, "UPDATE petrel_withdrawals SET submission_id = $2 WHERE "+isHeld,
		chargesByStatus[wire.StatusPublished], encodeHolders, purgedSubmissionID)
}
