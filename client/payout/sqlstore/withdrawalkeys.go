package sqlstore

import (
	"context"
	"database/sql"
	"fmt"
	"maps"
	"slices"
	"strings"

	"petrel.example/petrel/client/payout"
	"petrel.example/petrel/client/wire"
)

// claimWithdrawalKeys assigns the key of each charge to its submission, and refuses
// the charge if an unexpired submission has the key. That refusal replaces any other.
func (s *Store) claimWithdrawalKeys(
	ctx context.Context,
	tx *sql.Tx,
	charges []payout.Charge,
	refusals refusalMap,
) error {
	charges = selectKeyedCharges(charges)
	if len(charges) == 0 {
		return nil
	}
	// The update changes nothing, but locks and returns an existing row.
	rows, err := queryRows(ctx, tx, scanKeyHolder,
		s.formatKeyUpsert("account = excluded.account RETURNING account, submission_id"), encodeKeys(charges))
	if err != nil {
		return err
	}
	holderIDs := make(map[string]string, len(rows))
	for _, row := range rows {
		holderIDs[row.account] = row.id
	}
	owners, contenders := partitionCharges(charges, func(charge payout.Charge) bool {
		return holderIDs[charge.Account] == charge.SubmissionID.String()
	})
	if len(contenders) == 0 {
		return nil
	}
	for _, charge := range owners {
		delete(holderIDs, charge.Account)
	}
	holders, err := s.readCharges(ctx, tx, encodeTexts(slices.Collect(maps.Values(holderIDs))))
	if err != nil {
		return err
	}
	var successors []payout.Charge
	for _, charge := range contenders {
		switch holder, exists := holders[holderIDs[charge.Account]]; {
		case !exists || holder.status == wire.StatusExpired:
			successors = append(successors, charge)
		case holder.id == purgedSubmissionID:
			refusals[charge.Account] = fmt.Errorf("%w, which is published and purged", ErrRepeatedWithdrawal)
		default:
			refusals[charge.Account] = fmt.Errorf("%w: %s is %s", ErrRepeatedWithdrawal, holder.id, holder.status)
		}
	}
	if len(successors) > 0 {
		_, err = tx.ExecContext(ctx, s.formatKeyUpsert("submission_id = excluded.submission_id"), encodeKeys(successors))
	}
	return err
}

// releaseWithdrawalKeys deletes the keys that charges hold.
func (s *Store) releaseWithdrawalKeys(ctx context.Context, tx *sql.Tx, charges []payout.Charge) (err error) {
	if charges = selectKeyedCharges(charges); len(charges) > 0 {
		_, err = tx.ExecContext(ctx, "DELETE FROM petrel_withdrawals WHERE (account, withdrawal_key, submission_id) IN ("+
			s.formatKeySelection()+")", encodeKeys(charges))
	}
	return err
}

// selectKeyedCharges returns the charges with a key, in the order in which all transactions lock keys.
func selectKeyedCharges(charges []payout.Charge) []payout.Charge {
	keyed, _ := partitionCharges(charges, func(charge payout.Charge) bool { return charge.WithdrawalKey != "" })
	slices.SortFunc(keyed, func(a, b payout.Charge) int { return strings.Compare(a.Account, b.Account) })
	return keyed
}

func encodeKeys(charges []payout.Charge) string {
	return encodeList(charges, func(charge payout.Charge) []string {
		return []string{encodeText(charge.Account), encodeText(charge.WithdrawalKey), charge.SubmissionID.String()}
	})
}

// formatKeySelection returns the query for the rows of petrel_withdrawals that encodeKeys has listed.
func (s *Store) formatKeySelection() string {
	return "SELECT " + s.dialect.formatTextColumn(0) + ", " + s.dialect.formatTextColumn(1) + ", value->>2 FROM " +
		s.dialect.listedRows
}

func (s *Store) formatKeyUpsert(assignment string) string {
	return "INSERT INTO petrel_withdrawals " + s.formatKeySelection() +
		" WHERE true ON CONFLICT (account, withdrawal_key) DO UPDATE SET " + assignment
}

func scanKeyHolder(rows *sql.Rows) (holder storedCharge, err error) {
	err = rows.Scan(&holder.account, &holder.id)
	return holder, err
}
