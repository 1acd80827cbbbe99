package sqlstore

import (
	"cmp"
	"context"
	"database/sql"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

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
	// ErrRepeatedWithdrawal means that another submission with the same account and withdrawal key is pending or published.
	ErrRepeatedWithdrawal = errors.New("the withdrawal has another submission")
)

// ErrBeforeStart means that the store cannot know the outcome of a submission: it has no
// charge, and a round up to payout.Options.After can have published it.
var ErrBeforeStart = errors.New("the submission is older than the store's first round, so only the earlier program knows its outcome")

// ErrUnrecordedRound means that the store does not know the outcome of a submission yet: it has no charge, and a round that
// release 0.3.0 consumed can have published it. Each settlement of a later round in that network records some of those rounds.
var ErrUnrecordedRound = errors.New("the store has not yet recorded the inputs of the submission's rounds, which an earlier release has paid")

// updateBatchSize is the number of charges in one statement.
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
	var expiry error
	err := s.RunTransaction(ctx, func(tx *sql.Tx) error {
		if isNew, err := s.AddChargeTx(ctx, tx, charge); errors.Is(err, ErrExpired) {
			expiry = err // The commit makes this answer durable.
			return nil
		} else if err != nil || !isNew {
			return err
		}
		return debit(tx)
	})
	return cmp.Or(err, expiry)
}

// AddChargeTx is AddCharge inside a transaction of RunTransaction. The caller debits the account if isNew is true.
func (s *Store) AddChargeTx(ctx context.Context, tx *sql.Tx, charge payout.Charge) (isNew bool, err error) {
	if !utf8.ValidString(charge.Account) { // A TypeScript worker would read another text from SQLite.
		return false, errors.New("the account of the charge is not valid UTF-8")
	}
	// The row precedes the read of the checkpoint, so that GetOutcomeTx waits for this transaction.
	if isNew, err = insertCharge(ctx, tx, charge); err != nil {
		return false, err
	} else if !isNew {
		return false, s.checkRepeatedCharge(ctx, tx, charge)
	}
	checkpoint, err := readCheckpoint(ctx, tx)
	if err != nil {
		return false, err
	}
	otherID, otherStatus, err := claimWithdrawalKey(ctx, tx, charge)
	switch {
	case err != nil:
		return false, err
	case otherID != "":
		err = fmt.Errorf("%w: %s is %s", ErrRepeatedWithdrawal, otherID, otherStatus)
	case isLabelClosed(checkpoint, charge.NetworkID, charge.SubmissionID.Label):
		err = cmp.Or(checkRoundsKnown(checkpoint, charge.NetworkID, charge.SubmissionID.Label), ErrExpired)
	default:
		err = checkpoint.CheckReachable(charge.NetworkID, time.Now())
	}
	if err != nil {
		return false, cmp.Or(deleteCharge(ctx, tx, charge.SubmissionID), err)
	}
	return true, nil
}

// isLabelClosed reports whether label takes no new charge. That of the round payout.Options.After is not decided, but that round can have published it.
func isLabelClosed(checkpoint payout.Checkpoint, networkID protocol.Hash, label uint64) bool {
	return checkpoint.IsDecided(networkID, label) || checkpoint.IsBeforeStart(networkID, label)
}

// checkRoundsKnown returns nil if petrel_charges has a row for every paid submission with label.
func checkRoundsKnown(checkpoint payout.Checkpoint, networkID protocol.Hash, label uint64) error {
	if checkpoint.IsBeforeStart(networkID, label) {
		return ErrBeforeStart
	} else if checkpoint.IsUnrecorded(networkID, label) {
		return ErrUnrecordedRound
	}
	return nil
}

// insertCharge waits for any other transaction that has inserted the same submission.
func insertCharge(ctx context.Context, tx *sql.Tx, charge payout.Charge) (isNew bool, err error) {
	result, err := tx.ExecContext(ctx, "INSERT INTO petrel_charges VALUES ($1, $2, $3, 'pending', 0) ON CONFLICT DO NOTHING",
		charge.SubmissionID.String(), charge.NetworkID.String(), charge.Account)
	if err != nil {
		return false, err
	}
	rowCount, err := result.RowsAffected()
	return rowCount > 0, err
}

func deleteCharge(ctx context.Context, tx *sql.Tx, id protocol.SubmissionID) error {
	_, err := tx.ExecContext(ctx, "DELETE FROM petrel_charges WHERE submission_id = $1", id.String())
	return err
}

func (s *Store) checkRepeatedCharge(ctx context.Context, tx *sql.Tx, charge payout.Charge) error {
	var account string
	var status wire.SubmissionStatus
	id := charge.SubmissionID.String()
	if err := executeUnlessEmpty(ctx, tx, s.dialect.rewriteCharge); err != nil {
		return err
	} else if err := executeUnlessEmpty(ctx, tx, s.dialect.forceSync); err != nil {
		return err
	} else if err := tx.QueryRowContext(ctx, "SELECT account, status FROM petrel_charges WHERE submission_id = $1", id).Scan(&account, &status); err != nil {
		return err
	} else if status == wire.StatusExpired {
		return ErrExpired
	} else if account != charge.Account {
		return ErrOtherAccount
	}
	return nil
}

// claimWithdrawalKey assigns the key of charge to its submission, or returns the unexpired submission that has it.
func claimWithdrawalKey(ctx context.Context, tx *sql.Tx, charge payout.Charge) (otherID, otherStatus string, err error) {
	if charge.WithdrawalKey == "" {
		return "", "", nil
	}
	id, holderID := charge.SubmissionID.String(), ""
	err = tx.QueryRowContext(ctx, `INSERT INTO petrel_withdrawals VALUES ($1, $2, $3)
		ON CONFLICT (account, withdrawal_key) DO UPDATE SET account = excluded.account RETURNING submission_id`, charge.Account, charge.WithdrawalKey, id).Scan(&holderID)
	if err != nil || holderID == id {
		return "", "", err
	}
	err = tx.QueryRowContext(ctx, "SELECT submission_id, status FROM petrel_charges WHERE submission_id = $1 AND status <> 'expired'", holderID).Scan(&otherID, &otherStatus)
	if errors.Is(err, sql.ErrNoRows) {
		_, err = tx.ExecContext(ctx, "UPDATE petrel_withdrawals SET submission_id = $1 WHERE account = $2 AND withdrawal_key = $3", id, charge.Account, charge.WithdrawalKey)
	}
	return otherID, otherStatus, err
}

// GetOutcome returns the state of a submission. A device may encrypt its payload
// again once the status is wire.StatusExpired. It fails with ErrBeforeStart or ErrUnrecordedRound if the store cannot know.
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
	outcome, err = readOutcome(ctx, tx, id)
	if err == nil && outcome.Status == wire.StatusUnknown && isLabelClosed(checkpoint, networkID, id.Label) {
		if err := checkRoundsKnown(checkpoint, networkID, id.Label); err != nil {
			return Outcome{}, err
		}
		outcome, err = s.confirmUnchargedExpiry(ctx, tx, networkID, id)
	}
	if err == nil && outcome.Status == wire.StatusExpired {
		err = executeUnlessEmpty(ctx, tx, s.dialect.rewriteCharge)
	}
	return outcome, err
}

func readOutcome(ctx context.Context, tx *sql.Tx, id protocol.SubmissionID) (outcome Outcome, err error) {
	err = tx.QueryRowContext(ctx, "SELECT status, round FROM petrel_charges WHERE submission_id = $1", id.String()).Scan(&outcome.Status, &outcome.Round)
	if errors.Is(err, sql.ErrNoRows) {
		return Outcome{Status: wire.StatusUnknown}, nil
	}
	return outcome, err
}

// confirmUnchargedExpiry returns the outcome of a submission with a decided label and no visible
// charge. An open transaction may have added one under an earlier checkpoint, so it waits for that.
func (s *Store) confirmUnchargedExpiry(ctx context.Context, tx *sql.Tx, networkID protocol.Hash, id protocol.SubmissionID) (Outcome, error) {
	if s.dialect.hasSingleWriter {
		return Outcome{Status: wire.StatusExpired}, nil
	} else if isNew, err := insertCharge(ctx, tx, payout.Charge{NetworkID: networkID, SubmissionID: id}); err != nil {
		return Outcome{}, err
	} else if !isNew {
		return readOutcome(ctx, tx, id)
	}
	return Outcome{Status: wire.StatusExpired}, deleteCharge(ctx, tx, id)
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

// writePublications gives a submission without a charge a row with an empty account.
func writePublications(ctx context.Context, tx *sql.Tx, publications []payout.Publication) error {
	for batch := range slices.Chunk(publications, updateBatchSize/3) {
		var arguments []any
		var rows []string
		for index, publication := range batch {
			arguments = append(arguments, publication.SubmissionID.String(), publication.NetworkID.String(), publication.Round)
			rows = append(rows, fmt.Sprintf("($%d, $%d, '', 'published', $%d)", 3*index+1, 3*index+2, 3*index+3))
		}
		statement := "INSERT INTO petrel_charges VALUES " + strings.Join(rows, ", ") + " ON CONFLICT (submission_id) DO UPDATE SET status = excluded.status, round = excluded.round WHERE petrel_charges.status = 'pending'"
		if _, err := tx.ExecContext(ctx, statement, arguments...); err != nil {
			return err
		}
	}
	return nil
}

// writeSkippedInputs leaves a charge that was added meanwhile pending, so that a later settlement refunds it.
func writeSkippedInputs(ctx context.Context, tx *sql.Tx, networkID protocol.Hash, ids []protocol.SubmissionID) error {
	for batch := range slices.Chunk(ids, updateBatchSize/2) {
		var arguments []any
		var rows []string
		for _, id := range batch {
			arguments = append(arguments, id.String(), networkID.String())
			rows = append(rows, fmt.Sprintf("($%d, $%d, '', 'expired', 0)", len(arguments)-1, len(arguments)))
		}
		if _, err := tx.ExecContext(ctx, "INSERT INTO petrel_charges VALUES "+strings.Join(rows, ", ")+" ON CONFLICT DO NOTHING", arguments...); err != nil {
			return err
		}
	}
	return nil
}
