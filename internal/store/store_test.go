package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"testing"

	"petrel.example/petrel/internal/machine"
)

const recordCount = 20

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newRecord(index int) machine.Write {
	return machine.Write{Key: fmt.Sprintf("test/%04d", index), Value: fmt.Appendf(nil, "<value of record %04d>", index)}
}

func readRecords(t *testing.T, d *database) map[string]string {
	t.Helper()
	records := map[string]string{}
	requireNoError(t, d.Load(func(key string, value []byte) error {
		records[key] = string(value)
		return nil
	}))
	return records
}

// createDirectory returns a closed data directory with recordCount commits in its log.
func createDirectory(t *testing.T) string {
	directory := filepath.Join(t.TempDir(), "data")
	requireNoError(t, Create(directory))
	store, err := Open(directory, Options{})
	requireNoError(t, err)
	for index := range recordCount {
		requireNoError(t, store.Apply([]machine.Write{newRecord(index)}))
	}
	requireNoError(t, store.Close())
	return directory
}

func checkOpen(t *testing.T, directory string, options Options, expectedLoss Loss, expectedCount int) {
	t.Helper()
	store, err := Open(directory, options)
	requireNoError(t, err)
	if count := len(readRecords(t, store.database)); store.GetLoss() != expectedLoss || count != expectedCount {
		t.Fatalf("loss %q with %d records, expected %q with %d", store.GetLoss(), count, expectedLoss, expectedCount)
	}
	requireNoError(t, store.Close())
}

// flipBit flips one bit of the stored value of record index in the files that match pattern.
func flipBit(t *testing.T, directory, pattern string, index int) {
	paths, _ := filepath.Glob(filepath.Join(directory, databaseName, pattern))
	for _, path := range paths {
		content, err := os.ReadFile(path)
		requireNoError(t, err)
		if offset := bytes.Index(content, newRecord(index).Value); offset >= 0 {
			content[offset] ^= 1
			requireNoError(t, os.WriteFile(path, content, 0o600))
			return
		}
	}
	t.Fatalf("no %s file contains record %d", pattern, index)
}

func TestWritesApplyInOrder(t *testing.T) {
	store, err := Open(t.TempDir(), Options{})
	requireNoError(t, err)
	requireNoError(t, store.Apply([]machine.Write{
		{Key: "a/1", Value: []byte("deleted")}, {Key: "a0", Value: []byte("kept")}, {Key: "a", Value: []byte("old")},
		{Key: "a/", IsPrefixDelete: true}, {Key: "a/2", Value: []byte("later")}, {Key: "a", Value: []byte("new")},
	}))
	expected := map[string]string{"a0": "kept", "a/2": "later", "a": "new"}
	if records := readRecords(t, store.database); !maps.Equal(records, expected) {
		t.Errorf("records %v, expected %v", records, expected)
	}
	if _, err := store.Get("a/1"); !errors.Is(err, ErrNotFound) {
		t.Errorf("Get of a deleted key: %v", err)
	}
	if freeBytes, err := GetFreeBytes(store.directory); err != nil || freeBytes == 0 {
		t.Errorf("GetFreeBytes: %d, %v", freeBytes, err)
	}
	requireNoError(t, store.Close())
	if _, err := store.Get("a"); !errors.Is(err, ErrClosed) {
		t.Errorf("Get after Close: %v", err)
	}
}

func TestLossIsReportedUntilRecovered(t *testing.T) {
	type testCase struct {
		options       Options
		modify        func(t *testing.T, directory string)
		expectedLoss  Loss
		expectedCount int
	}
	removeEntry := func(name string) func(*testing.T, string) {
		return func(t *testing.T, directory string) { requireNoError(t, os.RemoveAll(filepath.Join(directory, name))) }
	}
	restoreCopy := func(deletedNames ...string) func(*testing.T, string) {
		return func(t *testing.T, directory string) {
			backup := t.TempDir()
			requireNoError(t, os.CopyFS(backup, os.DirFS(directory)))
			for _, name := range deletedNames {
				requireNoError(t, os.Rename(filepath.Join(directory, name), filepath.Join(t.TempDir(), "deleted")))
			}
			requireNoError(t, os.CopyFS(directory, os.DirFS(backup)))
		}
	}
	cases := map[string]testCase{
		"intact":            {Options{}, func(t *testing.T, directory string) { requireNoError(t, Create(directory)) }, LossNone, recordCount},
		"deleted directory": {Options{}, removeEntry(""), LossMissing, 0},
		"deleted database":  {Options{IsTrusted: true}, removeEntry(databaseName), LossMissing, 0},
		"deleted identity":  {Options{}, removeEntry(identityName), LossMissing, recordCount},
		"copied directory":  {Options{}, restoreCopy(""), LossCopied, recordCount},
		"copied entries":    {Options{}, restoreCopy(lockName, identityName, databaseName, getCommitTagPath("", recordCount)), LossCopied, recordCount},
		"trusted copy":      {Options{IsTrusted: true}, restoreCopy(""), LossNone, recordCount},
		"declared restore":  {Options{IsRestored: true}, func(*testing.T, string) {}, LossRestored, recordCount},
		"damaged identity": {Options{}, func(t *testing.T, directory string) {
			requireNoError(t, os.Truncate(filepath.Join(directory, identityName), 40))
		}, LossDamaged, recordCount},
		"deleted log": {Options{}, func(t *testing.T, directory string) {
			paths, _ := filepath.Glob(filepath.Join(directory, databaseName, "*.log"))
			for _, path := range paths {
				requireNoError(t, os.Remove(path))
			}
		}, LossDamaged, 0},
	}
	for _, index := range []int{0, recordCount / 2, recordCount - 1} {
		cases[fmt.Sprint("flipped bit in log record ", index)] = testCase{Options{}, func(t *testing.T, directory string) {
			flipBit(t, directory, "*.log", index)
		}, LossDamaged, 0}
		cases[fmt.Sprint("flipped bit in table record ", index)] = testCase{Options{}, func(t *testing.T, directory string) {
			checkOpen(t, directory, Options{}, LossNone, recordCount) // Opening flushes the log to a table.
			flipBit(t, directory, "*.sst", index)
		}, LossDamaged, 0}
	}
	for name, test := range cases {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			directory := createDirectory(t)
			test.modify(t, directory)
			checkOpen(t, directory, test.options, test.expectedLoss, test.expectedCount)
			checkOpen(t, directory, Options{}, test.expectedLoss, test.expectedCount)
			quarantined, _ := filepath.Glob(filepath.Join(directory, "damaged-*", counterName))
			if isExpected := test.expectedLoss == LossDamaged && test.expectedCount == 0; isExpected != (len(quarantined) == 1) {
				t.Errorf("quarantined databases: %v", quarantined)
			}

			store, err := Open(directory, Options{})
			requireNoError(t, err)
			requireNoError(t, errors.Join(store.MarkRecovered(), store.Close()))
			checkOpen(t, directory, Options{}, LossNone, test.expectedCount)
		})
	}
}

func TestSecondOpenIsRefused(t *testing.T) {
	directory := createDirectory(t)
	store, err := Open(directory, Options{})
	requireNoError(t, err)
	if _, err := Open(directory, Options{IsRestored: true}); !errors.Is(err, ErrLocked) {
		t.Errorf("second Open: %v", err)
	}
	requireNoError(t, store.Close())
	checkOpen(t, directory, Options{}, LossNone, recordCount)
}

func TestOtherFormatVersionIsRefused(t *testing.T) {
	directory := createDirectory(t)
	identity := appendChecksum(binary.BigEndian.AppendUint32(nil, FormatVersion+1))
	requireNoError(t, os.WriteFile(filepath.Join(directory, identityName), identity, 0o600))
	if _, err := Open(directory, Options{}); !errors.Is(err, ErrFormatVersion) {
		t.Errorf("Open: %v", err)
	}
}

func FuzzCheckIdentity(f *testing.F) {
	f.Add([]byte{}, false)
	f.Add([]byte{0, 0}, true)
	f.Add([]byte{0, 0, 0, FormatVersion, 7}, true)
	directory := f.TempDir()
	f.Fuzz(func(t *testing.T, content []byte, hasChecksum bool) {
		if hasChecksum {
			content = appendChecksum(bytes.Clone(content))
		}
		requireNoError(t, os.WriteFile(filepath.Join(directory, identityName), content, 0o600))
		if loss, _, err := checkIdentity(directory); loss == LossNone && !errors.Is(err, ErrFormatVersion) {
			t.Errorf("identity %x was accepted: %v", content, err)
		}
	})
}

func TestEarlierVersionsOpenIntactAndAreRaised(t *testing.T) {
	checkVersionIsRaised(t, 1) // Release 0.1.0.
	checkVersionIsRaised(t, 2) // Release 0.2.0.
}

func checkVersionIsRaised(t *testing.T, version uint32) {
	directory := t.TempDir()
	requireNoError(t, Create(directory))
	path := filepath.Join(directory, identityName)
	identity, err := computeIdentity(path, version)
	requireNoError(t, errors.Join(err, os.WriteFile(path, identity, 0)))
	for range 2 {
		store, err := Open(directory, Options{})
		requireNoError(t, err)
		requireNoError(t, store.Close())
		if recorded, _ := os.ReadFile(path); store.GetLoss() != LossNone || recorded[3] != FormatVersion || FormatVersion <= version {
			t.Errorf("loss %q and identity %x, expected no loss and version %d, above %d", store.GetLoss(), recorded, FormatVersion, version)
		}
	}
}
