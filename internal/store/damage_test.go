package store

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"petrel.example/petrel/internal/machine"
)

func TestTableThatTheManifestLosesIsDamage(t *testing.T) {
	directory := createDirectory(t)
	commitRecord(t, directory, Options{}, recordCount) // Opening flushes the earlier commits to a table.
	paths, _ := filepath.Glob(filepath.Join(directory, databaseName, "MANIFEST-*"))
	content, err := os.ReadFile(slices.Max(paths))
	requireNoError(t, err)
	content[len(content)-20] ^= 1
	requireNoError(t, os.WriteFile(slices.Max(paths), content, 0))
	checkOpen(t, directory, Options{}, LossDamaged, 0)
}

// Each opening flushes a table. A scan does not open all of them, but a later read or compaction does.
func TestAnyZeroedTableIsDamage(t *testing.T) {
	for seed := range uint64(13) {
		random, directory := rand.New(rand.NewPCG(seed, 0)), createDirectory(t)
		for range 2 + random.IntN(4) {
			store, err := Open(directory, Options{})
			requireNoError(t, err)
			for range random.IntN(5) {
				write := machine.Write{Key: fmt.Sprintf("%c/%d/", "amz"[random.IntN(3)], random.IntN(2))}
				if write.IsPrefixDelete = random.IntN(2) == 0; !write.IsPrefixDelete {
					write.Key, write.Value = write.Key+"x", []byte{1}
				}
				requireNoError(t, store.Apply([]machine.Write{write}))
			}
			requireNoError(t, store.Close())
		}
		paths, _ := filepath.Glob(filepath.Join(directory, databaseName, "*.sst"))
		path := paths[random.IntN(len(paths))]
		content, err := os.ReadFile(path)
		requireNoError(t, err)
		requireNoError(t, os.WriteFile(path, make([]byte, len(content)), 0))
		checkOpen(t, directory, Options{}, LossDamaged, 0)
	}
}

func TestMissingOlderLogIsDamage(t *testing.T) {
	directory := createDirectory(t)
	store, err := Open(directory, Options{})
	requireNoError(t, err)
	for index := range 8 { // The first memtables are small, and each one has its own log.
		requireNoError(t, store.Apply([]machine.Write{{Key: newRecord(recordCount + index).Key, Value: make([]byte, 256<<10)}}))
	}
	requireNoError(t, store.Close())
	paths, _ := filepath.Glob(filepath.Join(directory, databaseName, "*.log"))
	requireNoError(t, os.Remove(paths[len(paths)-2]))
	checkOpen(t, directory, Options{}, LossDamaged, 0)
}

// newFailingFilesystem returns EIO from each operation that shouldFail accepts.
func newFailingFilesystem(shouldFail func(errorfs.Op) bool) vfs.FS {
	return errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if shouldFail(operation) {
			return syscall.EIO
		}
		return nil
	}))
}

func TestWriteErrorAtOpenDiscardsNothing(t *testing.T) {
	for name, kind := range map[string]errorfs.OpKind{"create": errorfs.OpCreate, "write": errorfs.OpFileWrite, "sync": errorfs.OpFileSync} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			directory := createDirectory(t)
			_, err := openStore(newFailingFilesystem(func(operation errorfs.Op) bool { return operation.Kind == kind }), directory, Options{})
			if !errors.Is(err, syscall.EIO) {
				t.Fatalf("Open: %v, expected EIO", err)
			}
			quarantined, _ := filepath.Glob(filepath.Join(directory, "*", counterName))
			if _, err := os.Stat(filepath.Join(directory, lossName)); err == nil || !slices.Equal(quarantined, []string{filepath.Join(directory, databaseName, counterName)}) {
				t.Errorf("a loss is recorded: %t; databases: %v", err == nil, quarantined)
			}
		})
	}
}

func TestDatabaseReturnsWhenReadErrorsEnd(t *testing.T) {
	for _, name := range []string{".sst", ".log", "MANIFEST", "OPTIONS", counterName} {
		for _, isRecoveredFirst := range []bool{false, true} {
			directory := createDirectory(t)
			commitRecord(t, directory, Options{}, recordCount)
			var isRepaired atomic.Bool
			store, err := openStore(newFailingFilesystem(func(operation errorfs.Op) bool {
				_, err := os.Stat(filepath.Join(directory, unreadableName))
				isOldFile := err != nil || strings.Contains(operation.Path, unreadableName)
				isRead := operation.Kind == errorfs.OpFileRead || operation.Kind == errorfs.OpFileReadAt
				return !isRepaired.Load() && isOldFile && isRead && strings.Contains(operation.Path, name)
			}), directory, Options{})
			requireNoError(t, err)
			for range 2 * recordCount {
				requireNoError(t, store.Apply([]machine.Write{newRecord(0)}))
			}
			if store.GetLoss() != LossUnreadable || store.IsReadableAgain() {
				t.Fatalf("%s: loss %q, expected %q until the errors end", name, store.GetLoss(), LossUnreadable)
			}
			expectedCount := recordCount + 1
			if isRecoveredFirst {
				requireNoError(t, store.MarkRecovered())
				expectedCount = 1
			}
			if isRepaired.Store(true); store.IsReadableAgain() == isRecoveredFirst {
				t.Errorf("%s: IsReadableAgain is %t", name, isRecoveredFirst)
			}
			requireNoError(t, store.Close())
			checkOpen(t, directory, Options{}, LossNone, expectedCount)
		}
	}
}

func TestDamagedMetadataOfTheFileSystemIsALoss(t *testing.T) {
	directory := createDirectory(t)
	store, err := openStore(errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if _, err := os.Stat(filepath.Join(directory, unreadableName)); err != nil && operation.Kind == errorfs.OpOpen {
			return errDamagedMetadata
		}
		return nil
	})), directory, Options{})
	requireNoError(t, err)
	if store.GetLoss() != LossUnreadable {
		t.Errorf("loss %q, expected %q", store.GetLoss(), LossUnreadable)
	}
	requireNoError(t, store.Close())
	checkOpen(t, directory, Options{}, LossNone, recordCount)
}
