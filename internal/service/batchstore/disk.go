// Package batchstore keeps the bodies of batches on the disks of a pool's workers. The coordinator's store
// has their headers and IDs, and the bodies that its own process has verified.
//
// A body is synced on two workers, its holders, before the coordinator learns of it. No record names the
// holders: each layout asks its workers what they have, which also detects an empty or an old disk.
package batchstore

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/store"
	"petrel.example/petrel/protocol"
)

const bodyPrefix = "body/"

// Key names a body. It precedes the header of a new batch, and batches with equal bodies share it.
type Key struct {
	_        struct{} `cbor:",toarray"`
	Label    uint64
	BodyHash protocol.Hash
}

// NewKey returns the key of the body of header.
func NewKey(header protocol.BatchHeader) Key { return Key{Label: header.Label, BodyHash: header.Body} }

func formatLabelPrefix(label uint64) string { return fmt.Sprintf("%s%d/", bodyPrefix, label) }

func (k Key) format() string { return formatLabelPrefix(k.Label) + k.BodyHash.String() }

func parseKey(text string) (key Key, err error) {
	label, hash, _ := strings.Cut(strings.TrimPrefix(text, bodyPrefix), "/")
	if key.Label, err = strconv.ParseUint(label, 10, 64); err == nil {
		err = key.BodyHash.UnmarshalText([]byte(hash))
	}
	return key, err
}

// Body is the concatenated submissions of a batch.
type Body struct {
	_    struct{} `cbor:",toarray"`
	Key  Key
	Data []byte
}

// Disk is one worker's bodies. It is safe for concurrent use.
type Disk struct {
	records       *store.Store
	reportFailure func(error)

	// writeMutex keeps keys consistent with records.
	writeMutex sync.Mutex
	mutex      sync.Mutex // It guards the rest.
	keys       map[Key]struct{}
	// nextCommit collects the bodies that arrive during a sync, or is nil.
	nextCommit *commit
}

// commit is the bodies of one sync. Disk.writeMutex guards isDone and err.
type commit struct {
	bodies []Body
	isDone bool
	err    error
}

// OpenDisk opens or creates directory. Damaged data counts as none. After a call of
// reportFailure the disk returns no body, so its worker must leave the layout.
func OpenDisk(directory string, reportFailure func(error)) (*Disk, error) {
	if err := store.Create(directory); err != nil {
		return nil, err
	}
	records, err := store.Open(directory, store.Options{IsTrusted: true})
	if err != nil {
		return nil, err
	}
	d := &Disk{records: records, reportFailure: reportFailure, keys: map[Key]struct{}{}}
	err = records.Scan(bodyPrefix, func(text string, _ []byte) error {
		key, err := parseKey(text)
		d.keys[key] = struct{}{}
		return err
	})
	if err == nil {
		err = records.MarkRecovered() // The coordinator finds out what is missing.
	}
	if err != nil {
		records.Close()
		return nil, err
	}
	return d, nil
}

// Close releases the directory.
func (d *Disk) Close() error { return d.records.Close() }

// applyWrites needs writeMutex.
func (d *Disk) applyWrites(writes []machine.Write, updateKeys func()) error {
	if err := d.records.Apply(writes); err != nil {
		d.reportFailure(fmt.Errorf("store batches: %w", err))
		return err
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	updateKeys()
	return nil
}

// putBodies returns once bodies are synced. The calls that arrive during one sync share the next.
func (d *Disk) putBodies(bodies []Body) error {
	d.mutex.Lock()
	d.nextCommit = cmp.Or(d.nextCommit, new(commit))
	joined := d.nextCommit
	joined.bodies = append(joined.bodies, bodies...)
	d.mutex.Unlock()

	d.writeMutex.Lock()
	defer d.writeMutex.Unlock()
	if !joined.isDone {
		d.mutex.Lock()
		d.nextCommit = nil
		d.mutex.Unlock()
		joined.isDone, joined.err = true, d.writeBodies(joined.bodies)
	}
	return joined.err
}

func (d *Disk) writeBodies(bodies []Body) error {
	writes := make([]machine.Write, len(bodies))
	for index, body := range bodies {
		writes[index] = machine.Write{Key: body.Key.format(), Value: body.Data}
	}
	return d.applyWrites(writes, func() {
		for _, body := range bodies {
			d.keys[body.Key] = struct{}{}
		}
	})
}

// DeleteLabelsBelow is the only deletion. Deleting an unused body could hit an equal one that has been acked.
func (d *Disk) DeleteLabelsBelow(firstLabel uint64) error {
	d.writeMutex.Lock()
	defer d.writeMutex.Unlock()
	var writes []machine.Write
	isDeleted := map[uint64]bool{}
	for _, key := range d.listKeys() {
		if key.Label < firstLabel && !isDeleted[key.Label] {
			isDeleted[key.Label], writes = true, append(writes, machine.Write{Key: formatLabelPrefix(key.Label), IsPrefixDelete: true})
		}
	}
	return d.applyWrites(writes, func() {
		maps.DeleteFunc(d.keys, func(key Key, _ struct{}) bool { return isDeleted[key.Label] })
	})
}

func (d *Disk) readBody(key Key) ([]byte, error) {
	body, err := d.records.Get(key.format())
	if errors.Is(err, store.ErrFailed) {
		d.reportFailure(fmt.Errorf("read a batch: %w", err))
	}
	return body, err
}

func (d *Disk) listKeys() []Key {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return slices.Collect(maps.Keys(d.keys))
}
