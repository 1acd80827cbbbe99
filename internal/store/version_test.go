package store

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
)

// setVersion4 rewrites the identity of directory as release 0.4.0 has it. The other files have the same format.
func setVersion4(t *testing.T, directory string) {
	path := filepath.Join(directory, identityName)
	identity, err := computeIdentity(path, 4)
	requireNoError(t, errors.Join(err, os.WriteFile(path, identity, 0)))
}

func requireVersion5(t *testing.T, directory string) {
	t.Helper()
	if _, version, err := checkIdentity(directory); version != 5 {
		t.Fatalf("version %d with error %v, expected 5", version, err)
	}
}

func TestVersion4OpensWholeAndIsRaised(t *testing.T) {
	directory := createDirectory(t)
	options := Options{LastUsedPath: directory + ".last"}
	setVersion4(t, directory)
	checkOpen(t, directory, options, LossNone, recordCount)
	requireVersion5(t, directory)
	commitRecord(t, directory, options, recordCount)
	checkOpen(t, directory, options, LossNone, recordCount+1)
}

// A recovering operator already stores batches on its workers.
func TestCopyOfVersion4IsRaisedAndStaysALoss(t *testing.T) {
	original, directory := createDirectory(t), filepath.Join(t.TempDir(), "data")
	setVersion4(t, original)
	requireNoError(t, os.CopyFS(directory, os.DirFS(original)))
	for range 2 {
		checkOpen(t, directory, Options{}, LossCopied, recordCount)
		requireVersion5(t, directory)
	}
	checkOpen(t, directory, Options{IsTrusted: true}, LossNone, recordCount)
}

// The other database has as many commits, so only the origins of the commit tag tell them apart.
func TestVersion4WithAnotherDatabaseIsALoss(t *testing.T) {
	directory := createDirectory(t)
	setVersion4(t, directory)
	path := filepath.Join(directory, databaseName)
	requireNoError(t, os.RemoveAll(path))
	requireNoError(t, os.Rename(filepath.Join(createDirectory(t), databaseName), path))
	checkOpen(t, directory, Options{}, LossRestored, recordCount)
	requireVersion5(t, directory)
}
