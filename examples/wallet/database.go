package main

import (
	"cmp"
	"context"
	"database/sql"
	"encoding/json"
	"errors"
	"net/url"
	"os"
	"path/filepath"

	"github.com/gofrs/flock"
	_ "modernc.org/sqlite"

	"petrel.example/petrel/client/payout/sqlstore"
)

// database is a SQLite file with the tables of package sqlstore, and one table of JSON
// values that stands for a wallet's own schema. The back end and the payout worker share one.
type database struct {
	*sqlstore.Outbox
	connections *sql.DB
}

func openDatabase(ctx context.Context, directory string) (*database, error) {
	if _, err := os.Stat(filepath.Join(directory, "LOCK")); err == nil {
		return nil, errors.New("the -data directory is from release 0.2.0 or earlier; finish its withdrawals with that release, and pass a new one")
	} else if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	// SQLite does not wait if two processes switch a new file to write-ahead logging at once.
	lock := flock.New(filepath.Join(directory, "open.lock"))
	if err := lock.Lock(); err != nil {
		return nil, err
	}
	defer lock.Close()
	connections, err := sql.Open("sqlite", "file:"+url.PathEscape(filepath.Join(directory, "wallet.db"))+"?_pragma=busy_timeout(60000)&_pragma=journal_mode(WAL)")
	if err != nil {
		return nil, err
	}
	if _, err := connections.ExecContext(ctx, "CREATE TABLE IF NOT EXISTS records (key TEXT PRIMARY KEY, value TEXT NOT NULL)"); err != nil {
		return nil, err
	}
	store, err := sqlstore.OpenOutbox(ctx, connections, sqlstore.SQLite)
	return &database{store, connections}, err
}

// updateRecords commits all writes of update or none.
func (d *database) updateRecords(ctx context.Context, update func(*transaction) error) error {
	return d.RunTransaction(ctx, func(sqlTx *sql.Tx) error {
		tx := &transaction{Tx: sqlTx}
		err := update(tx)
		return cmp.Or(tx.err, err)
	})
}

// transaction keeps the first error of its methods, and must then be rolled back.
// Package sqlstore lets no statement be committed on its own after a failed one.
type transaction struct {
	*sql.Tx
	err error
}

// readValue leaves destination unchanged if key does not exist.
func (t *transaction) readValue(key string, destination any) (isFound bool) {
	var encoded []byte
	err := t.QueryRow("SELECT value FROM records WHERE key = $1", key).Scan(&encoded)
	if errors.Is(err, sql.ErrNoRows) {
		return false
	}
	t.err = cmp.Or(t.err, err, json.Unmarshal(encoded, destination))
	return true
}

func (t *transaction) writeValue(key string, value any) {
	encoded, encodeErr := json.Marshal(value)
	_, err := t.Exec("INSERT OR REPLACE INTO records VALUES ($1, $2)", key, string(encoded))
	t.err = cmp.Or(t.err, encodeErr, err)
}

func (t *transaction) deleteValue(key string) {
	_, err := t.Exec("DELETE FROM records WHERE key = $1", key)
	t.err = cmp.Or(t.err, err)
}

// addToCounter returns the new value.
func (t *transaction) addToCounter(key string, increment int) (value int) {
	t.readValue(key, &value)
	t.writeValue(key, value+increment)
	return value + increment
}

// listKeys returns the keys that start with prefix.
func (t *transaction) listKeys(prefix string) (keys []string) {
	var encoded []byte
	err := t.QueryRow("SELECT json_group_array(key) FROM records WHERE key >= $1 AND key < $2", prefix, prefix+"\U0010ffff").Scan(&encoded)
	t.err = cmp.Or(t.err, err, json.Unmarshal(encoded, &keys))
	return keys
}
