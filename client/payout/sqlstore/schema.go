package sqlstore

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"slices"
)

// relation is a table or an index. packedColumn, if it is set, holds a whole range, and is not compressed.
type relation struct{ kind, name, definition, packedColumn string }

// rangeColumns and rangeKey are shared by the two tables of staged ranges.
const (
	rangeColumns = "round BIGINT NOT NULL, header_hash TEXT NOT NULL, first_index BIGINT NOT NULL, " +
		"is_committed INTEGER NOT NULL"
	rangeKey = "round, header_hash, first_index"
)

// schema is described in journal/payout-outbox.md.
var schema = []relation{
	{"TABLE", "petrel_checkpoint", "(id INTEGER PRIMARY KEY, checkpoint TEXT NOT NULL)", ""},
	{"TABLE", "petrel_charges", `(submission_id TEXT PRIMARY KEY, network_id TEXT NOT NULL, account TEXT NOT NULL,
		status TEXT NOT NULL, round BIGINT NOT NULL)`, ""},
	{"INDEX", "petrel_pending_charges", "ON petrel_charges (status) WHERE status = 'pending'", ""},
	{"TABLE", "petrel_withdrawals", `(account TEXT NOT NULL, withdrawal_key TEXT NOT NULL, submission_id TEXT NOT NULL,
		PRIMARY KEY (account, withdrawal_key))`, ""},
	{"TABLE", "petrel_refused_outputs", `(network_id TEXT NOT NULL, round BIGINT NOT NULL, output_index BIGINT NOT NULL,
		payload TEXT NOT NULL, error TEXT NOT NULL, PRIMARY KEY (network_id, round, output_index))`, ""},
	{
		"TABLE",
		"petrel_staged_inputs",
		"(" + rangeColumns + ", submission_ids TEXT NOT NULL, PRIMARY KEY (" + rangeKey + "))",
		"submission_ids",
	},
	{"TABLE", "petrel_outbox_ranges", "(" + rangeColumns + `, network_id TEXT NOT NULL, output_count BIGINT NOT NULL,
		created_at BIGINT NOT NULL, payloads BYTEA NOT NULL, PRIMARY KEY (` + rangeKey + "))", "payloads"},
	{"TABLE", "petrel_outbox", `(id TEXT PRIMARY KEY, network_id TEXT NOT NULL, account TEXT NOT NULL,
		round BIGINT NOT NULL, header_hash TEXT NOT NULL, output_index BIGINT NOT NULL, payload TEXT NOT NULL,
		created_at BIGINT NOT NULL, due_at BIGINT NOT NULL, attempt_count BIGINT NOT NULL, error TEXT NOT NULL)`, ""},
	{"INDEX", "petrel_outbox_order", "ON petrel_outbox (attempt_count, due_at)", ""},
	{"TABLE", "petrel_decided_labels", `(network_id TEXT NOT NULL, label BIGINT NOT NULL, decided_at BIGINT NOT NULL,
		PRIMARY KEY (network_id, label))`, ""},
	{"TABLE", "petrel_purged_labels", "(network_id TEXT PRIMARY KEY, label BIGINT NOT NULL)", ""},
}

// createSchema uses one transaction for each relation. In SQLite, one that has found an existing
// relation has read the file, and would fail at once if it then had to wait for the write lock.
func (s *Store) createSchema(ctx context.Context, relations []relation) error {
	var missing []relation
	err := s.runLocked(ctx, "", func(tx *sql.Tx) (err error) {
		if err := s.checkTextEncoding(ctx, tx); err != nil {
			return err
		}
		missing, err = s.selectMissingRelations(ctx, tx, relations)
		return err
	})
	for index := 0; index < len(missing) && err == nil; index++ {
		err = s.runLocked(
			ctx,
			s.dialect.lockSchema,
			func(tx *sql.Tx) error { return s.createRelation(ctx, tx, missing[index]) },
		)
	}
	return err
}

// checkTextEncoding refuses a database that would change each listed account, as a SQLite file in UTF-16 does.
func (s *Store) checkTextEncoding(ctx context.Context, tx *sql.Tx) error {
	const expected = "petrel"
	texts, err := queryRows(ctx, tx, scanText, "SELECT "+s.dialect.formatTextColumn(0)+" FROM "+s.dialect.listedRows,
		`[["`+encodeText(expected)+`"]]`)
	if err == nil && texts[0] != expected {
		return errors.New(
			"the database does not store text as UTF-8; convert a SQLite file with `sqlite3 OLD .dump | sqlite3 NEW`",
		)
	}
	return err
}

// selectMissingRelations limits tx to the schema of an existing store, and returns those candidates that it lacks.
func (s *Store) selectMissingRelations(ctx context.Context, tx *sql.Tx, candidates []relation) ([]relation, error) {
	if err := executeUnlessEmpty(ctx, tx, s.dialect.selectSchema); err != nil || s.dialect.findRelations == "" {
		return candidates, err
	}
	names, err := queryRows(
		ctx,
		tx,
		scanText,
		s.dialect.findRelations,
		encodeList(candidates, func(r relation) string { return r.name }),
	)
	return slices.DeleteFunc(
		slices.Clone(candidates),
		func(r relation) bool { return slices.Contains(names, r.name) },
	), err
}

// createRelation creates a missing relation beside the existing ones. IF NOT EXISTS is not enough in
// PostgreSQL: it searches only the first schema of search_path, and locks the table of an existing index.
func (s *Store) createRelation(ctx context.Context, tx *sql.Tx, r relation) error {
	if missing, err := s.selectMissingRelations(ctx, tx, []relation{r}); err != nil || len(missing) == 0 {
		return err
	}
	_, err := tx.ExecContext(ctx, "CREATE "+r.kind+" IF NOT EXISTS "+r.name+" "+r.definition)
	if err == nil && r.packedColumn != "" && s.dialect.disableCompression != "" {
		_, err = tx.ExecContext(ctx, fmt.Sprintf(s.dialect.disableCompression, r.name, r.packedColumn))
	}
	return err
}
