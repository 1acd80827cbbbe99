package store

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"petrel.example/petrel/internal/platform/durable"
)

// The commit tag is the directory commit-N, which is renamed after commit N and holds one
// empty file that is never changed. A backup has the tag under a name that no longer exists, so
// every restore tool must create that file again, and the identity no longer matches it.
//
// The rename is not synced. After power loss N can be below the database's count, but not above.
const (
	commitTagPrefix = "commit-"
	originName      = "origin"
)

func getCommitTagPath(directory string, commitCount uint64) string {
	return filepath.Join(directory, commitTagPrefix+strconv.FormatUint(commitCount, 10))
}

// listCommitTags returns the counts of the tags in directory, in ascending order.
// There are several after a restore that deleted nothing.
func listCommitTags(directory string) (commitCounts []uint64, err error) {
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		digits, isTag := strings.CutPrefix(entry.Name(), commitTagPrefix)
		if commitCount, err := strconv.ParseUint(digits, 10, 64); isTag && err == nil {
			commitCounts = append(commitCounts, commitCount)
		}
	}
	slices.Sort(commitCounts)
	return commitCounts, err
}

// replaceCommitTags deletes all tags in directory, and creates a synced one for commitCount.
func replaceCommitTags(directory string, commitCount uint64) error {
	oldCounts, err := listCommitTags(directory)
	for _, oldCount := range oldCounts {
		err = errors.Join(err, os.RemoveAll(getCommitTagPath(directory, oldCount)))
	}
	if err != nil {
		return err
	}
	path := getCommitTagPath(directory, commitCount)
	if err := durable.MakeDirectory(path, 0o700); err != nil {
		return err
	}
	if err := os.WriteFile(filepath.Join(path, originName), nil, 0o600); err != nil {
		return err
	}
	return durable.SyncPaths(filepath.Join(path, originName), path)
}

// commitTag is the tag of an open data directory.
type commitTag struct {
	directory   string
	commitCount uint64
}

func (t *commitTag) setCommitCount(commitCount uint64) error {
	oldPath := getCommitTagPath(t.directory, t.commitCount)
	t.commitCount = commitCount
	return os.Rename(oldPath, getCommitTagPath(t.directory, commitCount))
}

// openCommitTag records a loss if the database is older than the tag or the file at
// Options.LastUsedPath. Without any loss, it has each commit rename the tag.
func (s *Store) openCommitTag(needsIdentity bool) error {
	taggedCounts, err := listCommitTags(s.directory)
	if err != nil || s.loss != LossNone {
		return err
	}
	_, lastUsedCount, err := s.lastUsed.compareDirectory(s.directory)
	if err != nil {
		return err
	}
	taggedCount := slices.Max(append(taggedCounts, 0))
	if max(taggedCount, lastUsedCount) > s.commitCount {
		return s.recordLoss(LossRestored)
	} else if needsIdentity {
		return s.markCurrent()
	}
	if isTagged, err := isTaggedDatabase(s.directory, s.database); err != nil {
		return err
	} else if !isTagged {
		return s.recordLoss(LossRestored)
	}
	return s.attachCommitTag(taggedCount)
}

// markCurrent gives the directory an identity that matches its present files.
func (s *Store) markCurrent() error {
	s.commitMutex.Lock()
	defer s.commitMutex.Unlock()
	if s.IsReplaced() {
		return errReplaced
	}
	if err := renewIdentity(s.directory, s.database); s.IsReplaced() {
		// The other directory may have got an identity that it does not deserve.
		return errors.Join(errReplaced, durable.WriteFile(s.getPath(lossName), []byte(LossRestored), 0o600))
	} else if err != nil {
		return err
	}
	return s.attachCommitTag(s.commitCount)
}

func (s *Store) attachCommitTag(taggedCount uint64) error {
	s.tag = &commitTag{s.directory, taggedCount}
	return s.lastUsed.attachDirectory(s.directory, s.commitCount)
}
