package submitstate

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
	"sync"
	"time"

	"go.etcd.io/bbolt"

	"petrel.example/petrel/internal/platform/durable"
	"petrel.example/petrel/protocol"
)

const (
	// payloadIndexFile is a bbolt database in Job.StateDirectory. Its bucket maps the truncated
	// hash of a payload to the concatenated input digests of the jobs that may hold the payload.
	payloadIndexFile   = "payloads.index"
	payloadIndexBucket = "jobs-by-payload-v1"
	payloadKeySize     = 16
	indexLockTimeout   = time.Minute
)

// jobRelation is what an earlier job in the index means for a new job that shares a payload with it.
type jobRelation int

const (
	jobAbsent      jobRelation = iota // It has no state file, so it sent nothing or the user has discarded it.
	jobUnrelated                      // It is for another chain of networks.
	jobRepeatable                     // The new job may repeat its payloads.
	jobConflicting                    // The new job may not.
)

// RepeatedPayloadsError refuses a job that shares payloads with an earlier, different
// job in Job.StateDirectory. It wraps ErrInvalidState. Nothing was encrypted or sent.
type RepeatedPayloadsError struct {
	Indexes   []int  // The sorted indexes in Job.Payloads, from 0.
	StatePath string // The state file of one of the earlier jobs.
}

// Error counts the payloads.
func (e *RepeatedPayloadsError) Error() string {
	return fmt.Sprintf("%d of the payloads were already submitted as part of another input, whose state file is %s",
		len(e.Indexes), e.StatePath)
}

// Unwrap returns ErrInvalidState.
func (e *RepeatedPayloadsError) Unwrap() error { return ErrInvalidState }

// indexUpdate adds the payloads of one job to the index, unless an earlier job conflicts.
type indexUpdate struct {
	job         Job
	inputDigest protocol.Hash
	getRelation func(inputDigest protocol.Hash) (jobRelation, error)
	// latestHeader, if set, is that of the open network. The update needs each unreadRound up to it.
	latestHeader protocol.Header
	// chainIDs, if set, lists the networks whose files an unindexed run can have used.
	chainIDs []protocol.Hash
	// outputRound, if set, says that job holds the outputs of that round instead of the run's own payloads.
	outputRound uint64

	entries []indexEntry
	err     error
}

// PayloadKey is the truncated hash by which the index knows a payload.
type PayloadKey [payloadKeySize]byte

// ComputePayloadKey returns the key of payload in the index.
func ComputePayloadKey(payload *protocol.Payload) PayloadKey {
	hash := sha256.Sum256(payload[:])
	return PayloadKey(hash[:])
}

type indexEntry struct {
	key          PayloadKey
	payloadIndex int
}

// indexWriter lets the concurrent jobs of one process share a transaction, and so its syncs.
type indexWriter struct {
	transactionMutex, queueMutex sync.Mutex
	queue                        []*indexUpdate
}

var indexWriters sync.Map // From the path of an index to its *indexWriter.

// commitUpdate returns once the update is synced or refused.
func (u *indexUpdate) commitUpdate() error {
	u.entries = make([]indexEntry, len(u.job.Payloads))
	for index := range u.entries {
		u.entries[index] = indexEntry{ComputePayloadKey(&u.job.Payloads[index]), index}
	}
	// bbolt splits nodes only at the commit, so unsorted insertion takes quadratic time.
	slices.SortFunc(u.entries, func(a, b indexEntry) int { return bytes.Compare(a.key[:], b.key[:]) })

	path := filepath.Join(u.job.StateDirectory, payloadIndexFile)
	stored, _ := indexWriters.LoadOrStore(path, new(indexWriter))
	writer := stored.(*indexWriter)
	writer.queueMutex.Lock()
	writer.queue = append(writer.queue, u)
	writer.queueMutex.Unlock()

	writer.transactionMutex.Lock()
	defer writer.transactionMutex.Unlock()
	writer.queueMutex.Lock()
	var updates []*indexUpdate
	if slices.Contains(writer.queue, u) { // Otherwise an earlier transaction has included it.
		updates, writer.queue = writer.queue, nil
	}
	writer.queueMutex.Unlock()
	if len(updates) == 0 {
		return u.err
	}
	if err := commitIndexUpdates(path, updates); err != nil {
		for _, update := range updates {
			update.err = fmt.Errorf("payload index %s: %w", path, err)
		}
	}
	return u.err
}

func commitIndexUpdates(path string, updates []*indexUpdate) (err error) {
	// bbolt reports a damaged page by a panic, and a truncated file by a fault in its memory map.
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("the file is damaged: %v", cause)
		}
	}()
	if err := createMissingIndex(path); err != nil {
		return err
	}
	database, err := bbolt.Open(path, 0o600,
		&bbolt.Options{Timeout: indexLockTimeout, FreelistType: bbolt.FreelistMapType})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, database.Close()) }()
	return database.Update(func(transaction *bbolt.Tx) error {
		bucket, err := transaction.CreateBucketIfNotExists([]byte(payloadIndexBucket))
		for _, update := range updates {
			if err == nil {
				err = update.applyTo(bucket)
			}
		}
		return err
	})
}

// createMissingIndex is atomic. bbolt would leave a file that never opens after a crash or on a full disk.
func createMissingIndex(path string) error {
	ctx, cancel := context.WithTimeout(context.Background(), indexLockTimeout)
	defer cancel()
	lock, err := Lock(ctx, path)
	if err != nil {
		return err
	}
	defer lock.Close()
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	temporaryPath := path + ".new"
	if err := os.RemoveAll(temporaryPath); err != nil {
		return err
	}
	database, err := bbolt.Open(temporaryPath, 0o600, nil)
	if err != nil {
		return err
	}
	err = database.Update(func(transaction *bbolt.Tx) error {
		return recordUnindexedRuns(transaction, filepath.Dir(path))
	})
	if err := errors.Join(err, database.Close()); err != nil {
		return err
	}
	return errors.Join(os.Rename(temporaryPath, path), durable.SyncDirectory(filepath.Dir(path)))
}

// applyTo sets u.err and changes nothing if the job is refused. It returns only errors of the database.
func (u *indexUpdate) applyTo(bucket *bbolt.Bucket) error {
	relations, conflict := map[protocol.Hash]jobRelation{u.inputDigest: jobAbsent}, &RepeatedPayloadsError{}
	values := make([][]byte, len(u.entries))
	for i := range u.entries {
		values[i] = u.inputDigest[:]
		hasRepeatable := false
		for encoded := range slices.Chunk(bucket.Get(u.entries[i].key[:]), len(u.inputDigest)) {
			digest := protocol.Hash(encoded)
			if _, isKnown := relations[digest]; !isKnown {
				if relations[digest], u.err = u.getRelation(digest); u.err != nil {
					return nil
				}
			}
			relation := relations[digest]
			if relation == jobConflicting {
				conflict.Indexes, conflict.StatePath = append(conflict.Indexes,
					u.entries[i].payloadIndex), cmp.Or(conflict.StatePath, u.job.FormatStatePath(digest))
				break
			}
			// One repeatable job stays, because the new job can still fail before it has a state file.
			if relation == jobUnrelated || (relation == jobRepeatable && !hasRepeatable) {
				values[i], hasRepeatable = slices.Concat(values[i], encoded), hasRepeatable || relation == jobRepeatable
			}
		}
	}
	slices.Sort(conflict.Indexes)
	if len(conflict.Indexes) > 0 {
		u.err = conflict
		return nil
	}
	var unindexedRuns, unreadRounds []byte
	if unindexedRuns, u.err = u.checkUnindexedRuns(bucket); u.err != nil {
		return nil
	} else if unreadRounds, u.err = u.checkUnreadRounds(bucket); u.err != nil {
		return nil
	}
	for i := range u.entries {
		if err := bucket.Put(u.entries[i].key[:], values[i]); err != nil {
			return err
		}
	}
	return errors.Join(bucket.Put([]byte(unindexedRunsKey), unindexedRuns),
		bucket.Put([]byte(unreadRoundsKey), unreadRounds))
}
