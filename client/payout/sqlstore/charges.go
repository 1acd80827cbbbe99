package sqlstore

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"slices"
	"strings"

	"petrel.example/petrel/client/payout"
	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/protocol"
)

// The refusals of a charge.
var (
	// ErrExpired means that the submission is never paid, and that its account owes nothing for it.
	ErrExpired = errors.New("the submission has expired")
	// ErrOtherAccount means that another account was charged for the submission.
	ErrOtherAccount = errors.New("the submission belongs to another account")
)

// updateBatchSize is the number of charges in one UPDATE statement.
const updateBatchSize = 1000

// Outcome is the state of a submission by the rounds that the store has consumed.
type Outcome struct {
	// Status is wire.StatusUnknown for a submission that has no charge but can still get
	// one. wire.StatusPublished and wire.StatusExpired are final.
	Status wire.SubmissionStatus `json:"status"`
	// Round is the round that published the submission, or 0.
	Round uint64 `json:"round"`
}

// AddCharge records charge and calls debit in one transaction. For a charge that is
// pending or published it does neither, so a device can repeat its request. Release
// the submission's signature only after AddCharge has returned nil.
func (s *Store) AddCharge(ctx context.Context, charge payout.Charge, debit func(*sql.Tx) error) error {
	return s.RunTransaction(ctx, func(tx *sql.Tx) error {
		if isNew, err := s.AddChargeTx(ctx, tx, charge); err != nil || !isNew {
			return err
		}
		return debit(tx)
	})
}

// AddChargeTx is AddCharge inside a transaction of RunTransaction. The caller debits the account if isNew is true.
func (s *Store) AddChargeTx(ctx context.Context, tx *sql.Tx, charge payout.Charge) (isNew bool, err error) {
	id := charge.SubmissionID.String()
	if outcome, err := s.GetOutcomeTx(ctx, tx, charge.NetworkID, charge.SubmissionID); err != nil {
		return false, err
	} else if outcome.Status == wire.StatusExpired {
		return false, ErrExpired
	}
	var account string
	err = tx.QueryRowContext(ctx, "INSERT INTO petrel_charges VALUES ($1, $2, $3, 'pending', 0) ON CONFLICT DO NOTHING RETURNING account",
		id, charge.NetworkID.String(), charge.Account).Scan(&account)
	if !errors.Is(err, sql.ErrNoRows) {
		return err == nil, err
	}
	err = tx.QueryRowContext(ctx, "SELECT account FROM petrel_charges WHERE submission_id = $1", id).Scan(&account)
	if err == nil && account != charge.Account {
		err = ErrOtherAccount
	}
	return false, err
}

// GetOutcome returns the state of a submission. A device may encrypt its payload
// again once the status is wire.StatusExpired.
func (s *Store) GetOutcome(ctx context.Context, networkID protocol.Hash, id protocol.SubmissionID) (outcome Outcome, err error) {
	err = s.runLocked(ctx, "", func(tx *sql.Tx) error {
		outcome, err = s.GetOutcomeTx(ctx, tx, networkID, id)
		return err
	})
	return outcome, err
}

// GetOutcomeTx is GetOutcome inside a transaction of RunTransaction.
func (s *Store) GetOutcomeTx(ctx context.Context, tx *sql.Tx, networkID protocol.Hash, id protocol.SubmissionID) (outcome Outcome, err error) {
	// In the other order, a charge that is added and published between the two reads would appear expired.
	checkpoint, err := readCheckpoint(ctx, tx)
	if err != nil {
		return outcome, err
	}
	err = tx.QueryRowContext(ctx, "SELECT status, round FROM petrel_charges WHERE submission_id = $1", id.String()).Scan(&outcome.Status, &outcome.Round)
	if !errors.Is(err, sql.ErrNoRows) {
		return outcome, err
	} else if checkpoint.IsDecided(networkID, id.Label) {
		return Outcome{Status: wire.StatusExpired}, nil
	}
	return Outcome{Status: wire.StatusUnknown}, nil
}

func listPendingCharges(ctx context.Context, tx *sql.Tx) (charges []payout.Charge, err error) {
	rows, err := tx.QueryContext(ctx, "SELECT submission_id, network_id, account FROM petrel_charges WHERE status = 'pending'")
	if err != nil {
		return nil, err
	}
	defer rows.Close()
	for rows.Next() {
		var charge payout.Charge
		var id, networkID []byte
		if err := rows.Scan(&id, &networkID, &charge.Account); err != nil {
			return nil, err
		} else if err := errors.Join(charge.SubmissionID.UnmarshalText(id), charge.NetworkID.UnmarshalText(networkID)); err != nil {
			return nil, err
		}
		charges = append(charges, charge)
	}
	return charges, rows.Err()
}

func writeOutcome(ctx context.Context, tx *sql.Tx, charges []payout.Charge, outcome Outcome) error {
	for batch := range slices.Chunk(charges, updateBatchSize) {
		arguments, placeholders := []any{string(outcome.Status), outcome.Round}, []string{}
		for _, charge := range batch {
			arguments = append(arguments, charge.SubmissionID.String())
			placeholders = append(placeholders, fmt.Sprint("$", len(arguments)))
		}
		statement := "UPDATE petrel_charges SET status = $1, round = $2 WHERE submission_id IN (" + strings.Join(placeholders, ", ") + ")"
		if _, err := tx.ExecContext(ctx, statement, arguments...); err != nil {
			return err
		}
	}
	return nil
}
