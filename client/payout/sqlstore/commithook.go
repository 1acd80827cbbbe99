package sqlstore

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"reflect"
	"sync/atomic"
)

var errEndedEarlier = errors.New("an earlier statement has ended the transaction, as happens if the disk is full")

// commitVeto makes SQLite turn each commit on one connection into a rollback, until runVetoed has succeeded.
//
// SQLite rolls a transaction back by itself after errors such as a full disk. database/sql
// does not notice, so each later statement on the *sql.Tx would be committed on its own.
type commitVeto struct {
	isLifted, hasRefused atomic.Bool
}

// installCommitVeto returns nil if the driver of connection has no commit hook. Otherwise the caller must call removeCommitHook.
func installCommitVeto(connection *sql.Conn) (veto *commitVeto, err error) {
	err = connection.Raw(func(driverConnection any) error {
		if register := findHookMethod(driverConnection); register.IsValid() {
			veto = &commitVeto{}
			hookType := register.Type().In(0)
			register.Call([]reflect.Value{reflect.MakeFunc(hookType, func([]reflect.Value) []reflect.Value {
				result := reflect.New(hookType.Out(0)).Elem()
				if !veto.isLifted.Load() {
					veto.hasRefused.Store(true)
					result.SetInt(1)
				}
				return []reflect.Value{result}
			})})
		}
		return nil
	})
	return veto, err
}

// removeCommitHook fails only for a connection that database/sql has discarded.
func removeCommitHook(connection *sql.Conn) {
	connection.Raw(func(driverConnection any) error {
		register := findHookMethod(driverConnection)
		register.Call([]reflect.Value{reflect.Zero(register.Type().In(0))})
		return nil
	})
}

// findHookMethod needs reflection, because this package imports no driver, and the hook's type
// differs: a named func() int32 in modernc.org/sqlite, and func() int in github.com/mattn/go-sqlite3.
func findHookMethod(driverConnection any) reflect.Value {
	method := reflect.ValueOf(driverConnection).MethodByName("RegisterCommitHook")
	if method.IsValid() && method.Type().NumIn() == 1 {
		if hookType := method.Type().In(0); hookType.ConvertibleTo(reflect.TypeFor[func() int32]()) || hookType.ConvertibleTo(reflect.TypeFor[func() int]()) {
			return method
		}
	}
	return reflect.Value{}
}

// runVetoed calls update, and lifts the veto if tx is still the transaction that it was before.
func (v *commitVeto) runVetoed(ctx context.Context, tx *sql.Tx, update func(*sql.Tx) error) error {
	if _, err := tx.ExecContext(ctx, "SAVEPOINT petrel_transaction"); err != nil {
		return err
	} else if err := update(tx); err != nil && v.hasRefused.Load() {
		return fmt.Errorf("%w: %w", errEndedEarlier, err)
	} else if err != nil {
		return err
	} else if _, err := tx.ExecContext(ctx, "RELEASE petrel_transaction"); err != nil { // A full rollback deletes all savepoints.
		return fmt.Errorf("%w: %w", errEndedEarlier, err)
	}
	v.isLifted.Store(true)
	return nil
}
