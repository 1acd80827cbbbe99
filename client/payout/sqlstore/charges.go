package sqlstore

import (
	"cmp"
	"context"
	"database/sql"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"
	"unicode/utf8"

	"petrel.example/petrel/client/payout"
	"petrel.example/petrel/client/wire"
)

// The refusals of a charge.
var (
	// ErrExpired means that the submission is never paid, and that its account owes nothing for it.
	ErrExpired = errors.New("the submission has expired")
	// ErrOtherAccount means that another account was charged for the submission.
	ErrOtherAccount = errors.New("the submission belongs to another account")
	// ErrRepeatedWithdrawal means that another submission with the same account and withdrawal key is pending or
	// published.
	ErrRepeatedWithdrawal = errors.New("the withdrawal has another submission")
)

// errInvalidAccount is needed because a TypeScript worker would read another text from SQLite.
var errInvalidAccount = errors.New("the account of the charge is not valid UTF-8")

// AddCharge records charge and calls debit in a transaction of its own. For a charge that is
// pending or published it does neither, so a device can repeat its request. Release
// the submission's signature only after AddCharge has returned nil. A Charger is much faster under load.
func (s *Store) AddCharge(ctx context.Context, charge payout.Charge, debit func(*sql.Tx) error) error {
	defer s.observeCharge(time.Now())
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
	refusals, err := s.addCharges(ctx, tx, []payout.Charge{charge},
		func(context.Context, *sql.Tx, []payout.Charge) (map[string]error, error) {
			isNew = true
			return nil, nil
		})
	return isNew, cmp.Or(err, refusals[charge.Account])
}

// addCharges records and debits those charges that are new and acceptable. Their accounts must be
// distinct, and so must their submissions. A refused charge leaves no row, so the caller can commit.
func (s *Store) addCharges(ctx context.Context, tx *sql.Tx, charges []payout.Charge,
	debit DebitFunc) (refusalsByAccount map[string]error, err error) {
	if slices.ContainsFunc(charges, func(charge payout.Charge) bool { return !utf8.ValidString(charge.Account) }) {
		return nil, errInvalidAccount
	}
	// The rows precede the read of the checkpoint, so that GetOutcomeTx waits for this transaction.
	inserted, repeated, err := s.insertCharges(ctx, tx, charges)
	if err != nil {
		return nil, err
	}
	refusals := refusalMap{}
	if err := s.checkRepeatedCharges(ctx, tx, repeated, refusals); err != nil || len(inserted) == 0 {
		return refusals, err
	}
	if err := checkLabels(ctx, tx, inserted, refusals); err != nil {
		return nil, err
	}
	if err := s.claimWithdrawalKeys(ctx, tx, inserted, refusals); err != nil {
		return nil, err
	}
	if accepted, _ := refusals.partitionCharges(inserted); len(accepted) > 0 {
		if err := debitCharges(ctx, tx, accepted, debit, refusals); err != nil {
			return nil, err
		}
	}
	_, refused := refusals.partitionCharges(inserted)
	return refusals, s.deleteCharges(ctx, tx, refused)
}

// debitCharges fails if debit refuses an account that charges lack. Ignoring
// that refusal would release a signature without a debit.
func debitCharges(
	ctx context.Context,
	tx *sql.Tx,
	charges []payout.Charge,
	debit DebitFunc,
	refusals refusalMap,
) error {
	result, err := debit(ctx, tx, slices.Clone(charges))
	if err != nil {
		return err
	}
	unmatched := maps.Clone(result)
	for _, charge := range charges {
		refusals[charge.Account] = result[charge.Account]
		delete(unmatched, charge.Account)
	}
	if err := errors.Join(slices.Collect(maps.Values(unmatched))...); err != nil {
		return fmt.Errorf("a key of the DebitFunc's refusals is not the Account of one of its charges: %w", err)
	}
	return nil
}

// refusalMap holds the refusals of one call of addCharges, by account. A nil value is no refusal.
type refusalMap map[string]error

func (m refusalMap) partitionCharges(charges []payout.Charge) (accepted, refused []payout.Charge) {
	return partitionCharges(charges, func(charge payout.Charge) bool { return m[charge.Account] == nil })
}

func partitionCharges(charges []payout.Charge, isMatch func(payout.Charge) bool) (matches, others []payout.Charge) {
	for _, charge := range charges {
		if isMatch(charge) {
			matches = append(matches, charge)
		} else {
			others = append(others, charge)
		}
	}
	return matches, others
}

// insertCharges waits for any other transaction that has inserted one of the submissions.
// All transactions insert in one order, so that those waits form no cycle.
func (s *Store) insertCharges(ctx context.Context, tx *sql.Tx,
	charges []payout.Charge) (inserted, repeated []payout.Charge, err error) {
	sorted := slices.SortedFunc(slices.Values(charges), func(a, b payout.Charge) int {
		return a.SubmissionID.Compare(b.SubmissionID)
	})
	rows := encodeList(sorted, func(charge payout.Charge) []string {
		return []string{charge.SubmissionID.String(), charge.NetworkID.String(), encodeText(charge.Account)}
	})
	accounts, err := queryRows(ctx, tx, scanText, "INSERT INTO petrel_charges SELECT value->>0, value->>1, "+
		s.dialect.formatTextColumn(2)+", 'pending', 0 FROM "+s.dialect.listedRows+
		" WHERE true ON CONFLICT DO NOTHING RETURNING account", rows)
	isInserted := make(map[string]bool, len(accounts))
	for _, account := range accounts {
		isInserted[account] = true
	}
	inserted, repeated = partitionCharges(charges, func(charge payout.Charge) bool { return isInserted[charge.Account] })
	return inserted, repeated, err
}

// deleteCharges undoes insertCharges and claimWithdrawalKeys.
func (s *Store) deleteCharges(ctx context.Context, tx *sql.Tx, charges []payout.Charge) error {
	if len(charges) == 0 {
		return nil
	}
	statement := "DELETE FROM petrel_charges WHERE submission_id " + s.dialect.isListed
	if _, err := tx.ExecContext(ctx, statement, encodeChargeIDs(charges)); err != nil {
		return err
	}
	return s.releaseWithdrawalKeys(ctx, tx, charges)
}

// storedCharge is a row of petrel_charges.
type storedCharge struct {
	id, account string
	status      wire.SubmissionStatus
}

func scanStoredCharge(rows *sql.Rows) (charge storedCharge, err error) {
	err = rows.Scan(&charge.id, &charge.account, &charge.status)
	return charge, err
}

// readCharges returns the rows of the encoded list ids, by ID.
func (s *Store) readCharges(ctx context.Context, tx *sql.Tx, ids string) (map[string]storedCharge, error) {
	charges, err := queryRows(ctx, tx, scanStoredCharge,
		"SELECT submission_id, account, status FROM petrel_charges WHERE submission_id "+s.dialect.isListed, ids)
	chargesByID := make(map[string]storedCharge, len(charges))
	for _, charge := range charges {
		chargesByID[charge.id] = charge
	}
	return chargesByID, err
}

func (s *Store) checkRepeatedCharges(
	ctx context.Context,
	tx *sql.Tx,
	charges []payout.Charge,
	refusals refusalMap,
) error {
	if len(charges) == 0 {
		return nil
	} else if err := executeUnlessEmpty(ctx, tx, cmp.Or(s.dialect.rewriteCharge, s.dialect.forceSync)); err != nil {
		return err
	}
	storedByID, err := s.readCharges(ctx, tx, encodeChargeIDs(charges))
	for _, charge := range charges {
		switch stored, exists := storedByID[charge.SubmissionID.String()]; {
		case !exists: // PurgeCharges has deleted the row since the insertion.
			refusals[charge.Account] = ErrPurged
		case stored.status == wire.StatusExpired:
			refusals[charge.Account] = ErrExpired
		case stored.account != charge.Account:
			refusals[charge.Account] = ErrOtherAccount
		}
	}
	return err
}

// checkLabels refuses the new charges that no later settlement can publish.
func checkLabels(ctx context.Context, tx *sql.Tx, charges []payout.Charge, refusals refusalMap) error {
	checkpoint, err := readCheckpoint(ctx, tx)
	if err != nil {
		return err
	}
	late, timely := partitionCharges(charges, func(charge payout.Charge) bool {
		return isLabelClosed(checkpoint, charge.NetworkID, charge.SubmissionID.Label)
	})
	now := time.Now()
	for _, charge := range timely {
		refusals[charge.Account] = checkpoint.CheckReachable(charge.NetworkID, now)
	}
	if len(late) == 0 {
		return nil
	}
	purged, err := readPurgedLabels(ctx, tx)
	for _, charge := range late {
		refusals[charge.Account] = cmp.Or(checkRoundsKnown(checkpoint, charge), purged.checkCharge(charge), ErrExpired)
	}
	return err
}
