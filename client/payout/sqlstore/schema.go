package sqlstore

import (
	"context"
	"database/sql"
)

var schema = []struct{ kind, name, definition string }{
	{"TABLE", "petrel_checkpoint", "(id INTEGER PRIMARY KEY, checkpoint TEXT NOT NULL)"},
	{"TABLE", "petrel_charges", "(submission_id TEXT PRIMARY KEY, network_id TEXT NOT NULL, account TEXT NOT NULL, status TEXT NOT NULL, round BIGINT NOT NULL)"},
	{"INDEX", "petrel_pending_charges", "ON petrel_charges (status) WHERE status = 'pending'"},
	{"TABLE", "petrel_withdrawals", "(account TEXT NOT NULL, withdrawal_key TEXT NOT NULL, submission_id TEXT NOT NULL, PRIMARY KEY (account, withdrawal_key))"},
}

// createSchema creates the missing relations beside the existing ones. IF NOT EXISTS is not enough in
// PostgreSQL: it searches only the first schema of search_path, and locks the table of an existing index.
func (s *Store) createSchema(ctx context.Context, tx *sql.Tx) error {
	if err := executeUnlessEmpty(ctx, tx, s.dialect.selectSchema); err != nil {
		return err
	}
	for _, relation := range schema {
		var exists bool
		var err error
		if s.dialect.findRelation != "" {
			err = tx.QueryRowContext(ctx, s.dialect.findRelation, relation.name).Scan(&exists)
		}
		if err == nil && !exists {
			_, err = tx.ExecContext(ctx, "CREATE "+relation.kind+" IF NOT EXISTS "+relation.name+" "+relation.definition)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
