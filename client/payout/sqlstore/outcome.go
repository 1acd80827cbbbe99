package sqlstore

import (
	"cmp"
	"context"
	"database/sql"
	"errors"

	"petrel.example/petrel/client/payout"
	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/protocol"
)

// ErrBeforeStart means that the store cannot know the outcome of a submission: it has no
// charge, and a round up to payout.Options.After can have published it.
var ErrBeforeStart = errors.New(
	"the submission is older than the store's first round, so only the earlier program knows its outcome",
)

// ErrUnrecordedRound means that the store does not know the outcome of a submission yet: it has no charge, and a round
// that release 0.3.0 consumed can have published it. Each settlement of a later round in that network records some of
// those rounds.
var ErrUnrecordedRound = errors.New(
	"the store has not yet recorded the inputs of the submission's rounds, which an earlier release has paid",
)

// Outcome is the state of a submission by the rounds that the store has consumed.
type Outcome struct {
	// Status is wire.StatusUnknown for a submission that has no charge but can still get
	// one. wire.StatusPublished and wire.StatusExpired are final.
	Status wire.SubmissionStatus `json:"status"`
	// Round is the round that published the submission, or 0.
	Round uint64 `json:"round"`
}

// GetOutcome returns the state of a submission. A device may encrypt its payload
// again once the status is wire.StatusExpired.
// It fails with ErrBeforeStart, ErrUnrecordedRound or ErrPurged if the store cannot know.
func (s *Store) GetOutcome(
	ctx context.Context,
	networkID protocol.Hash,
	id protocol.SubmissionID,
) (outcome Outcome, err error) {
	err = s.runLocked(ctx, "", func(tx *sql.Tx) error {
		outcome, err = s.GetOutcomeTx(ctx, tx, networkID, id)
		return err
	})
	return outcome, err
}

// GetOutcomeTx is GetOutcome inside a transaction of RunTransaction.
func (s *Store) GetOutcomeTx(
	ctx context.Context,
	tx *sql.Tx,
	networkID protocol.Hash,
	id protocol.SubmissionID,
) (outcome Outcome, err error) {
	// In the other order, a charge that is added and published between the two reads would appear expired.
	checkpoint, err := readCheckpoint(ctx, tx)
	if err != nil {
		return outcome, err
	}
	outcome, err = readOutcome(ctx, tx, id)
	if err == nil && outcome.Status == wire.StatusUnknown && isLabelClosed(checkpoint, networkID, id.Label) {
		outcome, err = s.confirmUnchargedExpiry(ctx, tx, checkpoint, payout.Charge{NetworkID: networkID, SubmissionID: id})
	}
	if err != nil || outcome.Status != wire.StatusExpired {
		return outcome, err
	}
	// A device that hears of an expiry asks for a new charge, so its account must have the refund by then.
	var isRefundQueued bool
	err = tx.QueryRowContext(ctx, "SELECT EXISTS (SELECT 1 FROM petrel_outbox WHERE id = $1)", id.String()).
		Scan(&isRefundQueued)
	if err != nil || isRefundQueued {
		return Outcome{Status: wire.StatusPending}, err
	}
	return outcome, executeUnlessEmpty(ctx, tx, s.dialect.rewriteCharge)
}

func readOutcome(ctx context.Context, tx *sql.Tx, id protocol.SubmissionID) (outcome Outcome, err error) {
	err = tx.QueryRowContext(ctx, "SELECT status, round FROM petrel_charges WHERE submission_id = $1", id.String()).
		Scan(&outcome.Status, &outcome.Round)
	if errors.Is(err, sql.ErrNoRows) {
		return Outcome{Status: wire.StatusUnknown}, nil
	}
	return outcome, err
}

// confirmUnchargedExpiry returns the outcome of a submission with a closed label and no visible
// charge. An open transaction may have added one under an earlier checkpoint, so it waits for that.
func (s *Store) confirmUnchargedExpiry(ctx context.Context, tx *sql.Tx, checkpoint payout.Checkpoint,
	charge payout.Charge) (Outcome, error) {
	if err := checkRoundsKnown(checkpoint, charge); err != nil {
		return Outcome{}, err
	}
	if !s.dialect.hasSingleWriter {
		inserted, _, err := s.insertCharges(ctx, tx, []payout.Charge{charge})
		if err != nil {
			return Outcome{}, err
		} else if len(inserted) == 0 {
			return readOutcome(ctx, tx, charge.SubmissionID)
		} else if err := s.deleteCharges(ctx, tx, inserted); err != nil {
			return Outcome{}, err
		}
	}
	purged, err := readPurgedLabels(ctx, tx)
	if err = cmp.Or(err, purged.checkCharge(charge)); err != nil {
		return Outcome{}, err
	}
	return Outcome{Status: wire.StatusExpired}, nil
}

// isLabelClosed reports whether label takes no new charge. That of the round payout.Options.After is not decided, but
// that round can have published it.
func isLabelClosed(checkpoint payout.Checkpoint, networkID protocol.Hash, label uint64) bool {
	return checkpoint.IsDecided(networkID, label) || checkpoint.IsBeforeStart(networkID, label)
}

// checkRoundsKnown returns nil if the store has recorded every paid submission with the label of charge.
func checkRoundsKnown(checkpoint payout.Checkpoint, charge payout.Charge) error {
	if checkpoint.IsBeforeStart(charge.NetworkID, charge.SubmissionID.Label) {
		return ErrBeforeStart
	} else if checkpoint.IsUnrecorded(charge.NetworkID, charge.SubmissionID.Label) {
		return ErrUnrecordedRound
	}
	return nil
}
