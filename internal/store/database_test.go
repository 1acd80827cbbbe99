package store

import (
	"errors"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"petrel.example/petrel/internal/machine"
)

// The file system is cloned before each of its write operations, with none, some
// or all of the unsynced data and directory entries.
func TestPowerLossAtEachWrite(t *testing.T) {
	type crash struct {
		filesystem     *vfs.MemFS
		confirmedCount int
	}
	var (
		mutex          sync.Mutex
		crashes        []crash
		confirmedCount atomic.Int64
	)
	memory := vfs.NewCrashableMem()
	random := rand.New(rand.NewPCG(1, 2))
	filesystem := errorfs.Wrap(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			mutex.Lock()
			defer mutex.Unlock()
			count := int(confirmedCount.Load())
			for _, percent := range []int{0, 50, 100} {
				crashes = append(crashes, crash{memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: random}), count})
			}
		}
		return nil
	}))
	for session := range 2 {
		d, err := openDatabase(filesystem, "data/state", session == 0)
		requireNoError(t, err)
		for commit := range 6 {
			index := 2 * int(confirmedCount.Load())
			requireNoError(t, d.Apply([]machine.Write{newRecord(index), {Key: newRecord(index + 1).Key, Value: make([]byte, 40_000)}}))
			confirmedCount.Add(1)
			if commit == 2 {
				requireNoError(t, d.pebble.Flush())
			}
		}
		requireNoError(t, d.close())
	}

	for index, crash := range crashes {
		if crash.confirmedCount == 0 {
			continue // Create writes the identity only after the database is complete.
		}
		d, err := openDatabase(crash.filesystem, "data/state", false)
		if err != nil {
			t.Fatalf("crash %d of %d: %v", index, len(crashes), err)
		}
		if count := len(readRecords(t, d)); count != 2*crash.confirmedCount && count != 2*crash.confirmedCount+2 {
			t.Fatalf("crash %d: %d records after %d confirmed commits of two", index, count, crash.confirmedCount)
		}
		requireNoError(t, d.close())
	}
	t.Logf("checked %d crash states", len(crashes))
}

// A failed write loses the commit, and a failed sync leaves it in the file.
func TestWriteErrorIsSticky(t *testing.T) {
	for name, failingKind := range map[string]errorfs.OpKind{
		"log write": errorfs.OpFileWrite, "log sync": errorfs.OpFileSyncData, "counter write": errorfs.OpFileWriteAt,
	} {
		t.Run(name, func(t *testing.T) {
			var isFull atomic.Bool
			memory := vfs.NewCrashableMem()
			d, err := openDatabase(errorfs.Wrap(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if isFull.Load() && operation.Kind == failingKind {
					return syscall.ENOSPC
				}
				return nil
			})), "state", true)
			requireNoError(t, err)
			requireNoError(t, d.Apply([]machine.Write{newRecord(0)}))

			isFull.Store(true)
			for index := 1; index <= 2; index++ {
				if err := d.Apply([]machine.Write{newRecord(index)}); !errors.Is(err, ErrFailed) || !errors.Is(err, syscall.ENOSPC) {
					t.Fatalf("Apply %d: %v", index, err)
				}
				isFull.Store(false)
			}
			if err := d.Apply(nil); !errors.Is(err, ErrFailed) {
				t.Errorf("Apply without writes: %v", err)
			}
			if err := d.close(); !errors.Is(err, ErrFailed) {
				t.Errorf("close: %v", err)
			}

			d, err = openDatabase(memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(1, 2))}), "state", false)
			requireNoError(t, err)
			if records := readRecords(t, d); records[newRecord(0).Key] == "" || records[newRecord(2).Key] != "" {
				t.Errorf("records after restart: %v", records)
			}
			requireNoError(t, d.close())
		})
	}
}

func TestEnvironmentErrorIsNotDamage(t *testing.T) {
	for _, errno := range []syscall.Errno{syscall.ENOSPC, syscall.EACCES, syscall.EMFILE} {
		memory := vfs.NewMem()
		d, err := openDatabase(memory, "state", true)
		requireNoError(t, err)
		requireNoError(t, errors.Join(d.Apply([]machine.Write{newRecord(0)}), d.close()))
		_, err = openDatabase(errorfs.Wrap(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpCreate {
				return errno
			}
			return nil
		})), "state", false)
		if !errors.Is(err, errno) || isDamage(err) {
			t.Errorf("open with %v: error %v, damage %t", errno, err, isDamage(err))
		}
	}
}

func TestReadErrorIsDamage(t *testing.T) {
	for _, name := range []string{".sst", ".log", "MANIFEST", "OPTIONS", counterName} {
		t.Run(name, func(t *testing.T) {
			var isFailing atomic.Bool
			filesystem := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
				isRead := operation.Kind == errorfs.OpFileRead || operation.Kind == errorfs.OpFileReadAt
				if isFailing.Load() && isRead && strings.Contains(operation.Path, name) {
					return syscall.EIO
				}
				return nil
			}))
			d, err := openDatabase(filesystem, "state", true)
			requireNoError(t, err)
			requireNoError(t, errors.Join(d.Apply([]machine.Write{newRecord(0)}), d.pebble.Flush(), d.Apply([]machine.Write{newRecord(1)})))
			isFailing.Store(true)
			// A running operator must restart and recover, not repeat the read for ever.
			if _, err := d.Get(newRecord(0).Key); errors.Is(err, ErrFailed) != (name == ".sst") {
				t.Errorf("Get of a flushed record: %v", err)
			}
			requireNoError(t, d.pebble.Close())
			if _, err := openDatabase(filesystem, "state", false); !isDamage(err) {
				t.Errorf("open: %v, expected damage", err)
			}
		})
	}
}
