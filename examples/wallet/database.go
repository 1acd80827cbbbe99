package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"os"
	"sync"

	"github.com/cockroachdb/pebble/v2"
)

// database stores JSON values. Any store with serializable, durable transactions
// can replace it. Only one process at a time can open its directory.
type database struct {
	store *pebble.DB
	mutex sync.Mutex // Serializes transactions.
}

// errorLogger drops Pebble's progress messages.
type errorLogger struct{ pebble.Logger }

func (errorLogger) Infof(string, ...any) {}

func openDatabase(directory string) (*database, error) {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	store, err := pebble.Open(directory, &pebble.Options{Logger: errorLogger{pebble.DefaultLogger}})
	return &database{store: store}, err
}

// runTransaction commits all writes of update or none. When it returns nil, they
// and everything that update has read are on disk.
func (d *database) runTransaction(update func(*transaction) error) error {
	tx := &transaction{batch: d.store.NewIndexedBatch()}
	defer tx.batch.Close()
	d.mutex.Lock()
	err := update(tx)
	if err = cmp.Or(tx.err, err); err == nil {
		err = tx.batch.Commit(pebble.NoSync)
	}
	d.mutex.Unlock()
	if err != nil {
		return err
	}
	return d.store.LogData(nil, pebble.Sync) // Outside the mutex, concurrent transactions share one sync.
}

// readValue leaves destination unchanged if key does not exist.
func (d *database) readValue(key string, destination any) error {
	return d.runTransaction(func(tx *transaction) error {
		tx.readValue(key, destination)
		return nil
	})
}

func (d *database) writeValue(key string, value any) error {
	return d.runTransaction(func(tx *transaction) error {
		tx.writeValue(key, value)
		return nil
	})
}

// transaction sees its own writes. Any error of its methods aborts it.
type transaction struct {
	batch *pebble.Batch
	err   error
}

func (t *transaction) readValue(key string, destination any) (isFound bool) {
	encoded, closer, err := t.batch.Get([]byte(key))
	if errors.Is(err, pebble.ErrNotFound) {
		return false
	} else if err == nil {
		err = errors.Join(json.Unmarshal(encoded, destination), closer.Close())
	}
	t.err = cmp.Or(t.err, err)
	return true
}

func (t *transaction) writeValue(key string, value any) {
	encoded, err := json.Marshal(value)
	t.err = cmp.Or(t.err, err, t.batch.Set([]byte(key), encoded, nil))
}

func (t *transaction) deleteValue(key string) {
	t.err = cmp.Or(t.err, t.batch.Delete([]byte(key), nil))
}

// addToCounter returns the new value.
func (t *transaction) addToCounter(key string, increment int) (value int) {
	t.readValue(key, &value)
	t.writeValue(key, value+increment)
	return value + increment
}

// listSuffixes returns the keys that start with prefix, without it.
func (t *transaction) listSuffixes(prefix string) (suffixes []string) {
	iterator, err := t.batch.NewIter(&pebble.IterOptions{LowerBound: []byte(prefix), UpperBound: []byte(prefix + "\xff")})
	if err == nil {
		for iterator.First(); iterator.Valid(); iterator.Next() {
			suffixes = append(suffixes, string(iterator.Key()[len(prefix):]))
		}
		err = iterator.Close()
	}
	t.err = cmp.Or(t.err, err)
	return suffixes
}
