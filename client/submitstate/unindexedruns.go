package submitstate

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"go.etcd.io/bbolt"

	"petrel.example/petrel/protocol"
)

// A state file that is older than the payload index holds no hash of a single payload, so any
// new job may be an edited retry of its run. Such runs block new jobs while a retry is likely.
const (
	// unindexedRunsKey maps to their concatenated input digests. It is shorter than a PayloadKey.
	unindexedRunsKey   = "unindexed-runs"
	maxUnindexedRunAge = 7 * 24 * time.Hour
)

// recordUnindexedRuns lists the state files of directory that await a retry, and the rounds of the latest ones, in a
// new index.
func recordUnindexedRuns(transaction *bbolt.Tx, directory string) error {
	entries, err := os.ReadDir(directory)
	if err != nil {
		return err
	}
	var digests []byte
	writeTimes := map[string]time.Time{}
	for _, entry := range entries {
		var digest protocol.Hash
		if name, isState := strings.CutSuffix(entry.Name(), ".state"); !isState ||
			digest.UnmarshalText([]byte(name)) != nil {
			continue
		}
		path := filepath.Join(directory, entry.Name())
		if info, err := os.Stat(path); err == nil {
			writeTimes[path] = info.ModTime()
		}
		if isAwaiting, err := isAwaitingRetry(path); err != nil {
			return err
		} else if isAwaiting {
			digests = append(digests, digest[:]...)
		}
	}
	bucket, err := transaction.CreateBucket([]byte(payloadIndexBucket))
	if err != nil {
		return err
	}
	paths := slices.SortedFunc(maps.Keys(writeTimes), func(a, b string) int {
		return writeTimes[b].Compare(writeTimes[a])
	})
	return errors.Join(bucket.Put([]byte(unindexedRunsKey), digests), recordUnreadRounds(bucket, paths))
}

// isAwaitingRetry reports whether the state file at path holds a recent run that encrypted payloads and lacks a
// receipt.
func isAwaitingRetry(path string) (bool, error) {
	if info, err := os.Stat(path); err == nil && time.Since(info.ModTime()) > maxUnindexedRunAge {
		return false, nil
	}
	state, err := Load(path, func(Header) bool { return true })
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return false, nil
	case errors.Is(err, ErrInvalidState):
		return true, nil
	case err != nil:
		return false, err
	}
	return len(state.Receipts) < len(state.Submissions) && !state.IsConcluded && state.hasEncryptedPayloads(), nil
}

// hasEncryptedPayloads reports whether the run's job had Payloads, as opposed to Submissions.
func (s *State) hasEncryptedPayloads() bool {
	return len(s.Submissions) > 0 && s.InputDigest != Job{Submissions: s.Submissions}.ComputeDigest(s.NetworkID)
}

// checkUnindexedRuns refuses the job if it can be an edited retry of an unindexed run.
// Otherwise it returns the value of unindexedRunsKey for the index that includes the job.
func (u *indexUpdate) checkUnindexedRuns(bucket *bbolt.Bucket) (remaining []byte, err error) {
	for encoded := range slices.Chunk(bucket.Get([]byte(unindexedRunsKey)), len(u.inputDigest)) {
		digest := protocol.Hash(encoded)
		if digest == u.inputDigest && u.outputRound == 0 {
			continue
		}
		relation, err := u.getRelation(digest)
		if err != nil {
			return nil, err
		} else if relation == jobUnrelated || relation == jobRepeatable {
			remaining = append(remaining, encoded...)
			continue
		}
		path := u.job.FormatStatePath(digest)
		if isAwaiting, err := isAwaitingRetry(path); err != nil {
			return nil, err
		} else if isAwaiting {
			return nil, fmt.Errorf("%s: %w: it holds an unfinished run of an earlier release, whose payloads cannot be compared with these; "+
				"run its input unchanged once, or delete the file if no later input repeats its payloads", path, ErrInvalidState)
		}
	}
	return remaining, nil
}
