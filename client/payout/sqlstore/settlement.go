package sqlstore

import (
	"cmp"
	"context"
	"database/sql"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"petrel.example/petrel/client/payout"
	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/protocol"
)

// selectPendingCharges is a query for scanCharge.
const selectPendingCharges = "SELECT submission_id, network_id, account FROM petrel_charges WHERE status = 'pending'"

// chargeLister returns the pending charges that a payout.SettleFunc receives.
type chargeLister func(ctx context.Context, tx *sql.Tx, stored payout.Checkpoint) ([]payout.Charge, error)

func listPendingCharges(ctx context.Context, tx *sql.Tx, _ payout.Checkpoint) ([]payout.Charge, error) {
	return queryRows(ctx, tx, scanCharge, selectPendingCharges)
}

func (s *Store) commitSettlement(ctx context.Context, listCharges chargeLister, settle payout.SettleFunc) error {
	if s.writePayments == nil {
		return errors.New("the store was opened with a nil apply function, so it can neither pay nor refund")
	}
	var refusal error
	err := s.runLocked(ctx, s.dialect.lockCheckpoint, func(tx *sql.Tx) (err error) {
		// The inputs of a staged round are paid, but pending until they are recorded. None of them may expire.
		if err := s.recordRemainingInputs(ctx, tx); err != nil {
			return err
		}
		var settlement *payout.Settlement
		computeSettlement := func() error {
			checkpoint, err := readCheckpoint(ctx, tx)
			if err != nil {
				return err
			}
			pending, err := listCharges(ctx, tx, checkpoint)
			if err == nil {
				settlement, refusal = settle(checkpoint, pending)
			}
			return err
		}
		err = computeSettlement()
		if err == nil && refusal == nil && settlement.ClosesNetwork && s.dialect.lockCharges != "" {
			// No later round would refund a charge that is being added now, so wait for those.
			if err = executeUnlessEmpty(ctx, tx, s.dialect.lockCharges); err == nil {
				err = computeSettlement()
			}
		}
		if err != nil {
			return err
		} else if refusal != nil { // A repeated Abandon takes its refusal for a success.
			return executeUnlessEmpty(ctx, tx, cmp.Or(s.dialect.rewriteCheckpoint, s.dialect.forceSync))
		} else if err := s.writePayments(ctx, tx, settlement); err != nil {
			return err
		}
		return s.writeSettlement(ctx, tx, settlement)
	})
	return cmp.Or(markBusy(err), refusal)
}

func readCheckpoint(ctx context.Context, tx *sql.Tx) (checkpoint payout.Checkpoint, err error) {
	var text []byte
	err = tx.QueryRowContext(ctx, "SELECT checkpoint FROM petrel_checkpoint").Scan(&text)
	if errors.Is(err, sql.ErrNoRows) {
		return checkpoint, nil
	} else if err == nil {
		err = json.Unmarshal(text, &checkpoint)
	}
	return checkpoint, err
}

func (s *Store) writeSettlement(ctx context.Context, tx *sql.Tx, settlement *payout.Settlement) error {
	if header := settlement.Header; header != nil {
		if err := s.writeOutcomes(ctx, tx, settlement.Published, Outcome{wire.StatusPublished, header.Round}); err != nil {
			return err
		} else if err := s.writeSkippedInputs(ctx, tx, header.NetworkID, settlement.SkippedInputs); err != nil {
			return err
		}
	}
	if err := s.writeOutcomes(ctx, tx, settlement.Expired, Outcome{Status: wire.StatusExpired}); err != nil {
		return err
	}
	if err := s.writePublications(ctx, tx, settlement.OtherPublications); err != nil {
		return err
	}
	text, err := json.Marshal(settlement.Checkpoint)
	if err == nil {
		_, err = tx.ExecContext(ctx, `INSERT INTO petrel_checkpoint VALUES (1, $1)
			ON CONFLICT (id) DO UPDATE SET checkpoint = excluded.checkpoint`, string(text))
	}
	return err
}

// executeInBatches runs statement for each part of items, which encode turns into $1.
func executeInBatches[T any](ctx context.Context, tx *sql.Tx, statement string, items []T, encode func([]T) string,
	otherArguments ...any) error {
	for batch := range slices.Chunk(items, payout.RangeSize) {
		if _, err := tx.ExecContext(ctx, statement, append([]any{encode(batch)}, otherArguments...)...); err != nil {
			return err
		}
	}
	return nil
}

// formatOutcomeUpdate returns the statement that gives the pending charges of the list $1 the status $2 and the round
// $3.
func (s *Store) formatOutcomeUpdate() string {
	return "UPDATE petrel_charges SET status = $2, round = $3 WHERE submission_id " + s.dialect.isListed +
		" AND " + isUndecided
}

func (s *Store) writeOutcomes(ctx context.Context, tx *sql.Tx, charges []payout.Charge, outcome Outcome) error {
	return executeInBatches(
		ctx,
		tx,
		s.formatOutcomeUpdate(),
		charges,
		encodeChargeIDs,
		string(outcome.Status),
		outcome.Round,
	)
}

// writePublications gives a submission without a charge a row with an empty account.
func (s *Store) writePublications(ctx context.Context, tx *sql.Tx, publications []payout.Publication) error {
	statement := "INSERT INTO petrel_charges SELECT value->>0, value->>1, '', 'published', CAST(value->>2 AS BIGINT)" +
		" FROM " + s.dialect.listedRows + ` WHERE true ON CONFLICT (submission_id)
		DO UPDATE SET status = excluded.status, round = excluded.round WHERE petrel_charges.status = 'pending'`
	return executeInBatches(ctx, tx, statement, publications, func(batch []payout.Publication) string {
		return encodeList(batch, func(p payout.Publication) []string {
			return []string{p.SubmissionID.String(), p.NetworkID.String(), fmt.Sprint(p.Round)}
		})
	})
}

// writeSkippedInputs leaves a charge that was added meanwhile pending, so that a later settlement refunds it.
func (s *Store) writeSkippedInputs(
	ctx context.Context,
	tx *sql.Tx,
	networkID protocol.Hash,
	ids []protocol.SubmissionID,
) error {
	statement := "INSERT INTO petrel_charges SELECT value->>0, value->>1, '', 'expired', 0 FROM " + s.dialect.listedRows +
		" WHERE true ON CONFLICT DO NOTHING"
	return executeInBatches(ctx, tx, statement, ids, func(batch []protocol.SubmissionID) string {
		return encodeList(batch, func(id protocol.SubmissionID) []string { return []string{id.String(), networkID.String()} })
	})
}
