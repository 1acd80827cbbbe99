// Package sqlfault makes one statement on a real database fail.
package sqlfault

import (
	"context"
	"database/sql"
	"database/sql/driver"
	"sync/atomic"
	"testing"

	"modernc.org/sqlite"
)

// The statements that an Injector can run in place of another.
const (
	// FailStatement violates a constraint. In SQLite, the transaction stays open.
	FailStatement = "INSERT INTO injected_faults VALUES (NULL)"
	// FailTransaction makes SQLite roll the transaction back, as a full disk or an I/O error does.
	FailTransaction = "INSERT OR ROLLBACK INTO injected_faults VALUES (NULL)"
)

// Injector replaces one of the statements that are run through DB.
type Injector struct {
	DB                      *sql.DB
	driver                  driver.Driver
	dataSource, replacement string
	remainingCount          atomic.Int64 // The statement that takes it to 0 is replaced.
}

// Open returns an injector that has no fault scheduled. replacement is one of the constants.
func Open(t *testing.T, base driver.Driver, dataSource, replacement string) *Injector {
	injector := &Injector{driver: base, dataSource: dataSource, replacement: replacement}
	injector.DB = sql.OpenDB(injector)
	t.Cleanup(func() { injector.DB.Close() })
	if _, err := injector.DB.Exec("CREATE TABLE IF NOT EXISTS injected_faults (value INTEGER NOT NULL)"); err != nil {
		t.Fatal(err)
	}
	return injector
}

// FailEachStatement runs operation with a failure in its first statement, then in its second, and
// so on, and calls checkUnchanged after each. The last run has no failure, and must succeed.
func (i *Injector) FailEachStatement(t *testing.T, operation func() error, checkUnchanged func()) {
	t.Helper()
	for number := int64(1); ; number++ {
		i.remainingCount.Store(number)
		err := operation()
		if wasInjected := i.remainingCount.Swap(0) <= 0; wasInjected != (err != nil) || (!wasInjected && number == 1) {
			t.Fatalf("statement %d: failure injected: %t, error: %v", number, wasInjected, err)
		} else if !wasInjected {
			return
		}
		if checkUnchanged(); t.Failed() {
			t.Fatalf("the failure of statement %d changed the database", number)
		}
	}
}

// Driver implements driver.Connector.
func (i *Injector) Driver() driver.Driver { return i.driver }

// Connect implements driver.Connector.
func (i *Injector) Connect(context.Context) (driver.Conn, error) {
	base, err := i.driver.Open(i.dataSource)
	if err != nil {
		return nil, err
	}
	wrapped := connection{base.(baseConnection), i}
	if hooks, hasHooks := base.(sqlite.HookRegisterer); hasHooks {
		return hookedConnection{wrapped, hooks}, nil
	}
	return wrapped, nil
}

type hookedConnection struct {
	connection
	sqlite.HookRegisterer
}

type baseConnection interface {
	driver.Conn
	driver.ConnBeginTx
	driver.ExecerContext
	driver.QueryerContext
}

type connection struct {
	baseConnection
	injector *Injector
}

func (c connection) selectStatement(ctx context.Context, query string, values []driver.NamedValue) (context.Context, string, []driver.NamedValue) {
	if c.injector.remainingCount.Add(-1) == 0 {
		return ctx, c.injector.replacement, nil
	}
	return ctx, query, values
}

func (c connection) ExecContext(ctx context.Context, query string, values []driver.NamedValue) (driver.Result, error) {
	return c.baseConnection.ExecContext(c.selectStatement(ctx, query, values))
}

func (c connection) QueryContext(ctx context.Context, query string, values []driver.NamedValue) (driver.Rows, error) {
	return c.baseConnection.QueryContext(c.selectStatement(ctx, query, values))
}
