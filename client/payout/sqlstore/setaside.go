package sqlstore

import (
	"context"
	"database/sql"
	"fmt"
	"slices"
	"strings"

	"petrel.example/petrel/client"
	"petrel.example/petrel/client/payout"
)

// outputRefusal is the error that an ApplyFunc returns for one output alone.
type outputRefusal struct {
	output client.Output
	err    error
}

// setAsideRefusedOutputs moves the outputs that s.apply refuses from settlement to petrel_refused_outputs.
func (s *Store) setAsideRefusedOutputs(ctx context.Context, tx *sql.Tx, settlement *payout.Settlement) error {
	if refusal, err := s.probeOutputs(ctx, tx, *settlement, nil); err != nil {
		return err
	} else if refusal != nil {
		return refusal // It depends on no output.
	}
	refusals, err := s.findRefusedOutputs(ctx, tx, *settlement, settlement.Outputs)
	if err != nil {
		return err
	}
	isRefused := map[int]bool{}
	for _, refusal := range refusals {
		output := refusal.output
		isRefused[output.Index] = true
		text := strings.ReplaceAll(strings.ToValidUTF8(refusal.err.Error(), "\ufffd"), "\x00", "\ufffd") // It can quote the payload.
		_, err := tx.ExecContext(ctx, "INSERT INTO petrel_refused_outputs VALUES ($1, $2, $3, $4, $5)",
			output.NetworkID.String(), output.Round, output.Index, fmt.Sprintf("%x", []byte(output.Payload)), text)
		if err != nil {
			return err
		}
	}
	settlement.Outputs = slices.DeleteFunc(slices.Clone(settlement.Outputs), func(output client.Output) bool { return isRefused[output.Index] })
	return nil
}

// findRefusedOutputs bisects outputs, which must not be empty.
func (s *Store) findRefusedOutputs(ctx context.Context, tx *sql.Tx, settlement payout.Settlement, outputs []client.Output) (refusals []outputRefusal, err error) {
	if refusal, err := s.probeOutputs(ctx, tx, settlement, outputs); err != nil || refusal == nil {
		return nil, err
	} else if len(outputs) == 1 {
		return []outputRefusal{{outputs[0], refusal}}, nil
	}
	for half := range slices.Chunk(outputs, (len(outputs)+1)/2) {
		found, err := s.findRefusedOutputs(ctx, tx, settlement, half)
		if err != nil {
			return nil, err
		}
		refusals = append(refusals, found...)
	}
	return refusals, nil
}

// probeOutputs calls s.apply with outputs and no charges, and undoes its writes. err is a failure that no payload has caused.
func (s *Store) probeOutputs(ctx context.Context, tx *sql.Tx, settlement payout.Settlement, outputs []client.Output) (refusal, err error) {
	settlement.Outputs, settlement.Published, settlement.Expired, settlement.OtherPublications = slices.Clone(outputs), nil, nil, nil
	if _, err := tx.ExecContext(ctx, "SAVEPOINT petrel_probe"); err != nil {
		return nil, err
	} else if refusal = s.apply(ctx, tx, &settlement); isLockConflict(refusal) {
		return nil, refusal
	} else if _, err := tx.ExecContext(ctx, "ROLLBACK TO petrel_probe"); err != nil {
		return nil, err
	}
	_, err = tx.ExecContext(ctx, "RELEASE petrel_probe")
	return refusal, err
}
