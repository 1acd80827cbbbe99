package sqlstore

import (
	"cmp"
	"context"
	"database/sql"
	"encoding/hex"
	"errors"
	"slices"

	"petrel.example/petrel/client"
	"petrel.example/petrel/client/payout"
)

// outputFilter finds the outputs of one settlement that an ApplyFunc refuses.
type outputFilter struct {
	apply      ApplyFunc
	tx         *sql.Tx
	settlement payout.Settlement
	// omitsCharges keeps the probes small. Only the confirmation of a refusal then has the charges.
	omitsCharges bool
}

// errNeedsCharges ends a search without the charges.
var errNeedsCharges = errors.New("the function's result depends on the charges")

// setAsideRefusedOutputs moves the outputs that s.apply refuses from settlement to petrel_refused_outputs.
func (s *Store) setAsideRefusedOutputs(ctx context.Context, tx *sql.Tx, settlement *payout.Settlement) error {
	earlierCount := 0
	if s.dialect == SQLite { // Rows from a time without enforcement do not fail a commit.
		var err error
		if earlierCount, err = s.countDeferredViolations(ctx, tx); err != nil {
			return err
		}
	}
	applyAndCheck := func(ctx context.Context, tx *sql.Tx, settlement *payout.Settlement) error {
		if err := s.apply(ctx, tx, settlement); err != nil {
			return err
		} else if count, err := s.countDeferredViolations(ctx, tx); err != nil || count <= earlierCount {
			return err
		}
		return errors.New("a deferred FOREIGN KEY constraint failed")
	}
	filter := outputFilter{apply: s.apply, tx: tx, settlement: *settlement}
	refusal, err := filter.probeOutputs(ctx, nil)
	if err := cmp.Or(err, refusal); err != nil {
		return err // It depends on no output.
	}
	if settlement.Outputs, err = filter.filterOutputs(ctx, settlement.Outputs); err != nil {
		return err
	}
	// A deferred constraint can depend on outputs that a probe omits, so it counts only if the whole settlement violates it.
	filter.apply = applyAndCheck
	if refusal, err = filter.probeSettlement(ctx, settlement); err != nil || refusal == nil {
		return err
	}
	accepted, err := filter.filterOutputs(ctx, settlement.Outputs)
	if len(accepted) == 0 && len(settlement.Outputs) > 1 {
		return cmp.Or(err, refusal)
	}
	settlement.Outputs = accepted
	return err
}

// countDeferredViolations runs the checks that would otherwise fail only the commit.
func (s *Store) countDeferredViolations(ctx context.Context, tx *sql.Tx) (count int, err error) {
	rows, err := tx.QueryContext(ctx, s.dialect.checkDeferred)
	if err != nil {
		return 0, err
	}
	defer rows.Close()
	for rows.Next() {
		count++
	}
	return count, rows.Err()
}

// filterOutputs is selectAccepted without the charges. If a probe with the charges contradicts that search, it undoes it and repeats it with them.
func (f outputFilter) filterOutputs(ctx context.Context, candidates []client.Output) ([]client.Output, error) {
	if _, err := f.tx.ExecContext(ctx, "SAVEPOINT petrel_filter"); err != nil {
		return nil, err
	}
	f.omitsCharges = true
	accepted, err := f.selectAccepted(ctx, nil, candidates)
	f.omitsCharges = false
	var refusal error
	if err == nil {
		refusal, err = f.probeOutputs(ctx, accepted)
	}
	if refusal != nil || err == errNeedsCharges {
		if _, err = f.tx.ExecContext(ctx, "ROLLBACK TO petrel_filter"); err == nil {
			accepted, err = f.selectAccepted(ctx, nil, candidates)
		}
	}
	if err == nil {
		_, err = f.tx.ExecContext(ctx, "RELEASE petrel_filter")
	}
	return accepted, err
}

// selectAccepted returns the candidates that f.apply accepts after the outputs of accepted, and records the others.
// Without accepted, it filters each half alone before it joins them, so that most probes are small.
func (f outputFilter) selectAccepted(ctx context.Context, accepted, candidates []client.Output) ([]client.Output, error) {
	if len(candidates) == 0 {
		return nil, nil
	} else if refusal, err := f.probeOutputs(ctx, slices.Concat(accepted, candidates)); err != nil || refusal == nil {
		return candidates, err
	} else if len(candidates) == 1 {
		if f.omitsCharges {
			f.omitsCharges = false // f is a copy.
			if refusal, err = f.probeOutputs(ctx, slices.Concat(accepted, candidates)); refusal == nil || err != nil {
				return nil, cmp.Or(err, errNeedsCharges)
			}
		}
		return nil, f.recordRefusal(ctx, candidates[0], refusal)
	}
	first, err := f.selectAccepted(ctx, accepted, candidates[:len(candidates)/2])
	second := candidates[len(candidates)/2:]
	if err == nil && len(accepted) == 0 && len(first) > 0 {
		second, err = f.selectAccepted(ctx, nil, second)
	}
	if err == nil { // Two outputs can conflict only with each other, as equal payloads do under a unique key.
		second, err = f.selectAccepted(ctx, slices.Concat(accepted, first), second)
	}
	return slices.Concat(first, second), err
}

func (f outputFilter) recordRefusal(ctx context.Context, output client.Output, refusal error) error {
	_, err := f.tx.ExecContext(ctx, "INSERT INTO petrel_refused_outputs VALUES ($1, $2, $3, $4, $5)",
		output.NetworkID.String(), output.Round, output.Index, hex.EncodeToString(output.Payload), formatRefusal(refusal))
	return err
}

// probeOutputs calls f.apply with outputs, and undoes its writes. err is a failure that no payload has caused.
func (f outputFilter) probeOutputs(ctx context.Context, outputs []client.Output) (refusal, err error) {
	settlement := f.settlement
	if settlement.Outputs = outputs; f.omitsCharges {
		settlement.Published, settlement.Expired, settlement.OtherPublications = nil, nil, nil
	}
	return f.probeSettlement(ctx, &settlement)
}

func (f outputFilter) probeSettlement(ctx context.Context, settlement *payout.Settlement) (refusal, err error) {
	tx := f.tx
	if _, err := tx.ExecContext(ctx, "SAVEPOINT petrel_probe"); err != nil {
		return nil, err
	} else if refusal = f.apply(ctx, tx, settlement.Clone()); isServerFault(refusal) || isInterruption(refusal) {
		return nil, refusal
	} else if _, err := tx.ExecContext(ctx, "ROLLBACK TO petrel_probe"); err != nil {
		return nil, err
	}
	_, err = tx.ExecContext(ctx, "RELEASE petrel_probe")
	return refusal, err
}
