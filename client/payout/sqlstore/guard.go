package sqlstore

import (
	"cmp"
	"context"
	"database/sql"
	"database/sql/driver"
	"fmt"
	"io"
	"regexp"
)

var savepointRollbackPattern = regexp.MustCompile(`(?i)^(\s|--[^\n]*\n|/\*[^*]*\*+([^/*][^*]*\*+)*/)*ROLLBACK\s+(TRANSACTION\s+)?TO\s`)

// runGuarded calls update with a proxy of tx that runs no statement after a failed one,
// and returns that failure even if update ignores it.
// It replaces commitVeto for a driver without a commit hook, such as a tracing wrapper.
func runGuarded(ctx context.Context, tx *sql.Tx, update func(*sql.Tx) error) error {
	guard := &transactionGuard{tx: tx}
	db := sql.OpenDB(guard)
	defer db.Close()
	proxy, err := db.BeginTx(context.WithoutCancel(ctx), nil) // The cancellation of ctx ends tx.
	if err != nil {
		return err
	}
	defer proxy.Rollback()
	if err := update(proxy); err != nil {
		return err
	}
	return proxy.Commit()
}

// transactionGuard is a driver whose only connection forwards statements to tx.
// database/sql serializes the calls of a connection, its statements and its rows.
type transactionGuard struct {
	tx  *sql.Tx
	err error // The first failure.
}

func (g *transactionGuard) Driver() driver.Driver                        { return g }
func (g *transactionGuard) Open(string) (driver.Conn, error)             { return g, nil }
func (g *transactionGuard) Connect(context.Context) (driver.Conn, error) { return g, nil }
func (g *transactionGuard) Begin() (driver.Tx, error)                    { return g, nil }
func (g *transactionGuard) Commit() error                                { return g.err }
func (g *transactionGuard) Rollback() error                              { return nil }
func (g *transactionGuard) Close() error                                 { return nil }

// CheckNamedValue leaves the conversion of arguments to the driver of g.tx.
func (g *transactionGuard) CheckNamedValue(*driver.NamedValue) error { return nil }

func (g *transactionGuard) Prepare(query string) (driver.Stmt, error) {
	prepared, err := g.tx.Prepare(query)
	return &guardedStatement{g, prepared, query}, g.recordError(err)
}

func (g *transactionGuard) recordError(err error) error {
	g.err = cmp.Or(g.err, err)
	return err
}

type guardedStatement struct {
	guard    *transactionGuard
	prepared *sql.Stmt
	query    string
}

func (s *guardedStatement) NumInput() int                              { return -1 }
func (s *guardedStatement) Close() error                               { return s.prepared.Close() }
func (s *guardedStatement) Exec([]driver.Value) (driver.Result, error) { return nil, driver.ErrSkip }
func (s *guardedStatement) Query([]driver.Value) (driver.Rows, error)  { return nil, driver.ErrSkip }

func (s *guardedStatement) ExecContext(ctx context.Context, values []driver.NamedValue) (driver.Result, error) {
	return runStatement(s.guard, s.query, func() (sql.Result, error) { return s.prepared.ExecContext(ctx, convertArguments(values)...) })
}

func (s *guardedStatement) QueryContext(ctx context.Context, values []driver.NamedValue) (driver.Rows, error) {
	return s.guard.openRows(ctx, s.query, func(ctx context.Context) (*sql.Rows, error) {
		return s.prepared.QueryContext(ctx, convertArguments(values)...)
	})
}

// ExecContext and QueryContext bypass Prepare, because g.tx retains each prepared statement until it ends.
func (g *transactionGuard) ExecContext(ctx context.Context, query string, values []driver.NamedValue) (driver.Result, error) {
	return runStatement(g, query, func() (sql.Result, error) { return g.tx.ExecContext(ctx, query, convertArguments(values)...) })
}

func (g *transactionGuard) QueryContext(ctx context.Context, query string, values []driver.NamedValue) (driver.Rows, error) {
	return g.openRows(ctx, query, func(ctx context.Context) (*sql.Rows, error) {
		return g.tx.QueryContext(ctx, query, convertArguments(values)...)
	})
}

// runStatement allows only ROLLBACK TO after a failure, as PostgreSQL does. Its success
// proves that the transaction is still open, because a full rollback deletes all savepoints.
func runStatement[Result any](g *transactionGuard, query string, execute func() (Result, error)) (result Result, err error) {
	if g.err != nil && !savepointRollbackPattern.MatchString(query) {
		return result, fmt.Errorf("an earlier statement of the transaction failed: %w", g.err)
	}
	if result, err = execute(); err == nil {
		g.err = nil
	}
	return result, g.recordError(err)
}

func convertArguments(values []driver.NamedValue) []any {
	arguments := make([]any, len(values))
	for index, value := range values {
		arguments[index] = sql.Named(value.Name, value.Value) // An empty name is positional.
	}
	return arguments
}

// openRows lets ctx interrupt only the start of the query. Later, database/sql closes the rows, which is no failure.
func (g *transactionGuard) openRows(ctx context.Context, query string, execute func(context.Context) (*sql.Rows, error)) (driver.Rows, error) {
	queryContext, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer context.AfterFunc(ctx, cancel)()
	rows, err := runStatement(g, query, func() (*sql.Rows, error) { return execute(queryContext) })
	if err != nil {
		return nil, err
	}
	columns, err := rows.ColumnTypes()
	return &guardedRows{g, rows, columns}, g.recordError(err)
}

type guardedRows struct {
	guard   *transactionGuard
	rows    *sql.Rows
	columns []*sql.ColumnType
}

func (r *guardedRows) Columns() (names []string) {
	for _, column := range r.columns {
		names = append(names, column.Name())
	}
	return names
}

func (r *guardedRows) ColumnTypeDatabaseTypeName(index int) string {
	return r.columns[index].DatabaseTypeName()
}

func (r *guardedRows) Next(values []driver.Value) error {
	if r.guard.err != nil { // Some drivers run a statement only when its first row is read.
		return r.guard.err
	} else if !r.rows.Next() {
		return cmp.Or(r.guard.recordError(r.rows.Err()), io.EOF)
	}
	destinations := make([]any, len(values))
	for index := range values {
		destinations[index] = (*any)(&values[index])
	}
	return r.guard.recordError(r.rows.Scan(destinations...))
}

func (r *guardedRows) Close() error {
	return r.guard.recordError(cmp.Or(r.rows.Close(), r.rows.Err()))
}
