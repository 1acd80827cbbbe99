package sqlstore

import (
	"database/sql"
	"errors"
	"fmt"
	"reflect"
	"sync/atomic"
)

var (
	errEndedEarlier = errors.New("an earlier statement has ended the transaction, as happens if the disk is full")
	errMissingHooks = errors.New("the SQLite driver lacks RegisterCommitHook or RegisterRollbackHook; " +
		"pass a *sql.DB of modernc.org/sqlite or github.com/mattn/go-sqlite3, without a wrapper")
)

// commitVeto makes SQLite turn each commit on one connection into a rollback, until its update has succeeded.
//
// SQLite rolls a transaction back by itself after errors such as a full disk. database/sql
// does not notice, so each later statement on the *sql.Tx would be committed on its own.
type commitVeto struct {
	isLifted, hasRefused, hasRolledBack atomic.Bool
}

// installCommitVeto sets the hooks of connection. After a success, the caller must call removeHooks.
func installCommitVeto(connection *sql.Conn) (veto *commitVeto, err error) {
	err = connection.Raw(func(driverConnection any) error {
		registerCommit, registerRollback := findHookMethods(driverConnection)
		if !registerCommit.IsValid() || !registerRollback.IsValid() {
			return errMissingHooks
		}
		veto = &commitVeto{}
		hookType := registerCommit.Type().In(0)
		registerCommit.Call([]reflect.Value{reflect.MakeFunc(hookType, func([]reflect.Value) []reflect.Value {
			result := reflect.New(hookType.Out(0)).Elem()
			if !veto.isLifted.Load() || veto.hasRolledBack.Load() {
				veto.hasRefused.Store(true)
				result.SetInt(1)
			}
			return []reflect.Value{result}
		})})
		registerRollback.Call([]reflect.Value{reflect.ValueOf(func() { veto.hasRolledBack.Store(true) })})
		return nil
	})
	return veto, err
}

// removeHooks fails only for a connection that database/sql has discarded.
func removeHooks(connection *sql.Conn) {
	connection.Raw(func(driverConnection any) error {
		registerCommit, registerRollback := findHookMethods(driverConnection)
		for _, register := range []reflect.Value{registerCommit, registerRollback} {
			register.Call([]reflect.Value{reflect.Zero(register.Type().In(0))})
		}
		return nil
	})
}

// findHookMethods needs reflection, because this package imports no driver, and the commit hook's type
// differs: a named func() int32 in modernc.org/sqlite, and func() int in github.com/mattn/go-sqlite3.
func findHookMethods(driverConnection any) (registerCommit, registerRollback reflect.Value) {
	findMethod := func(name string, hookTypes ...reflect.Type) reflect.Value {
		method := reflect.ValueOf(driverConnection).MethodByName(name)
		for _, hookType := range hookTypes {
			if method.IsValid() && method.Type().NumIn() == 1 && hookType.AssignableTo(method.Type().In(0)) && method.Type().In(0).Kind() == reflect.Func {
				return method
			}
		}
		return reflect.Value{}
	}
	return findMethod("RegisterCommitHook", reflect.TypeFor[func() int32](), reflect.TypeFor[func() int]()), findMethod("RegisterRollbackHook", reflect.TypeFor[func()]())
}

// wrapUpdate returns update, followed by the lift of the veto if tx is still the transaction that it was before.
// A savepoint could show that too, but SQLite would copy each changed page to a temporary file,
// and refuse its release while rows are open.
func (v *commitVeto) wrapUpdate(update func(*sql.Tx) error) func(*sql.Tx) error {
	return func(tx *sql.Tx) error {
		if err := update(tx); err != nil && v.hasRefused.Load() {
			return fmt.Errorf("%w: %w", errEndedEarlier, err)
		} else if err != nil {
			return err
		} else if v.hasRolledBack.Load() {
			return errEndedEarlier
		}
		v.isLifted.Store(true)
		return nil
	}
}
