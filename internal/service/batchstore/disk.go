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
	"os"
	"path/filepath"
	"slices"
	"sync"

	"petrel.example/petrel/internal/platform/durable"
	"petrel.example/petrel/internal/store"
	"petrel.example/petrel/protocol"
)

// Key names a body. It precedes the header of a new batch, and batches with equal bodies share it.
type Key struct {
	_        struct{} `cbor:",toarray"`
	Label    uint64
	BodyHash protocol.Hash
}

// NewKey returns the key of the body of header.
func NewKey(header protocol.BatchHeader) Key { return Key{Label: header.Label, BodyHash: header.Body} }

// Body is the concatenated submissions of a batch.
type Body struct {
	_    struct{} `cbor:",toarray"`
	Key  Key
	Data []byte
}

// Disk is one worker's bodies, each written once to an append-only file of its label. It is safe for concurrent use.
type Disk struct {
	directory     string
	reportFailure func(error)

	writeMutex sync.Mutex // It guards the next four.
	segments   []*segment
	// appended has the segments that this process has created, by label.
	appended map[uint64]*segment
	buffer   []byte
	// writeErr is final, because a sync that follows a failed one can succeed without the data.
	writeErr error

	mutex     sync.Mutex // It guards the rest.
	locations map[Key]location
	// nextCommit collects the bodies that arrive during a sync, or is nil.
	nextCommit *commit
}

// commit is the bodies of one sync. Disk.writeMutex guards isDone and err.
type commit struct {
	bodies []Body
	isDone bool
	err    error
}

// OpenDisk opens or creates directory. Damaged data counts as none, and the coordinator finds out what
// is missing. After a call of reportFailure, the worker must leave the layout.
func OpenDisk(directory string, reportFailure func(error)) (*Disk, error) {
	if err := cmp.Or(durable.MakeDirectory(directory, 0o700), store.CheckFreeSpace(directory)); err != nil {
		return nil, err
	}
	entries, err := os.ReadDir(directory)
	if err != nil {
		return nil, err
	}
	d := &Disk{
		directory: directory, reportFailure: reportFailure, appended: map[uint64]*segment{}, locations: map[Key]location{},
	}
	paths := []string{directory}
	for _, entry := range entries {
		if label, isSegment := parseSegmentName(entry.Name()); isSegment {
			file, err := os.Open(filepath.Join(directory, entry.Name()))
			if err != nil {
				return nil, errors.Join(err, d.Close())
			}
			opened := &segment{File: file, label: label}
			opened.scanRecords(d.locations)
			d.segments, paths = append(d.segments, opened), append(paths, file.Name())
		}
	}
	// The previous process may have ended between a write and its sync.
	if err := durable.SyncPaths(paths...); err != nil {
		return nil, errors.Join(err, d.Close())
	}
	return d, nil
}

// Close makes all later writes and reads fail.
func (d *Disk) Close() (err error) {
	d.writeMutex.Lock()
	defer d.writeMutex.Unlock()
	for _, opened := range d.segments {
		err = errors.Join(err, opened.Close())
	}
	d.segments, d.writeErr = nil, os.ErrClosed
	return err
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

// writeBodies needs writeMutex.
func (d *Disk) writeBodies(bodies []Body) error {
	byLabel := map[uint64][]Body{}
	for _, body := range bodies {
		if _, isStored := d.findLocation(body.Key); !isStored {
			byLabel[body.Key.Label] = append(byLabel[body.Key.Label], body)
		}
	}
	for label, added := range byLabel {
		if d.writeErr != nil {
			break
		}
		if d.writeErr = d.appendBodies(label, added); d.writeErr != nil {
			d.reportFailure(fmt.Errorf("store batches: %w", d.writeErr))
		}
	}
	return d.writeErr
}

func (d *Disk) appendBodies(label uint64, bodies []Body) error {
	if d.appended[label] == nil {
		created, err := createSegment(d.directory, label)
		if err != nil {
			return err
		}
		d.appended[label], d.segments = created, append(d.segments, created)
	}
	target, added := d.appended[label], make(map[Key]location, len(bodies))
	for _, body := range bodies {
		d.buffer = appendRecord(d.buffer[:0], body)
		if _, err := target.Write(d.buffer); err != nil {
			return err
		}
		added[body.Key] = location{target, target.size, len(d.buffer)}
		target.size += int64(len(d.buffer))
	}
	if err := target.Sync(); err != nil {
		return err
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	maps.Copy(d.locations, added)
	return nil
}

// DeleteLabelsBelow is the only deletion. Deleting an unused body could hit an equal one that has been acked.
func (d *Disk) DeleteLabelsBelow(firstLabel uint64) (err error) {
	// Freeing the blocks of a large file takes long, so no write waits for it.
	for _, deleted := range d.takeSegmentsBelow(firstLabel) {
		err = errors.Join(err, os.Remove(deleted.Name()), deleted.Close())
	}
	if err != nil {
		d.reportFailure(fmt.Errorf("delete batches: %w", err))
	}
	return err
}

func (d *Disk) takeSegmentsBelow(firstLabel uint64) (taken []*segment) {
	d.writeMutex.Lock()
	defer d.writeMutex.Unlock()
	d.segments = slices.DeleteFunc(d.segments, func(opened *segment) bool {
		if opened.label < firstLabel {
			taken = append(taken, opened)
			delete(d.appended, opened.label)
		}
		return opened.label < firstLabel
	})
	d.mutex.Lock()
	defer d.mutex.Unlock()
	maps.DeleteFunc(d.locations, func(key Key, _ location) bool { return key.Label < firstLabel })
	return taken
}

func (d *Disk) findLocation(key Key) (found location, isStored bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	found, isStored = d.locations[key]
	return found, isStored
}

func (d *Disk) readBody(key Key) ([]byte, error) {
	found, isStored := d.findLocation(key)
	if !isStored {
		return nil, fmt.Errorf("body %s of label %d: %w", key.BodyHash, key.Label, store.ErrNotFound)
	}
	body, err := found.readBody()
	if err != nil && !errors.Is(err, os.ErrClosed) { // A deletion closes the file.
		d.reportFailure(fmt.Errorf("read a batch: %w", err))
	}
	return body, err
}

func (d *Disk) listKeys() []Key {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return slices.Collect(maps.Keys(d.locations))
}
