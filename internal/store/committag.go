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
