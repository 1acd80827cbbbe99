package store

import (
	"errors"
	"os"
	"syscall"
	"testing"

	"petrel.example/petrel/internal/machine"
)

// rollBackScript keeps the inodes that the identity covers, as a snapshot of the volume does.
const rollBackScript = "rm -r data/state; mv snapshot/state data; mv data/commit-* data/$(basename snapshot/commit-*)"

func TestSnapshotOfTheDataVolumeIsALoss(t *testing.T) {
	for _, isKilled := range []bool{false, true} {
		directory := createDirectory(t)
		options := Options{LastUsedPath: directory + ".last"}
		checkOpen(t, directory, options, LossNone, recordCount)
		runScript(t, directory, "cp -a data snapshot")
		store, err := Open(directory, options)
		requireNoError(t, err)
		requireNoError(t, store.Apply([]machine.Write{newRecord(recordCount)}))
		if isKilled {
			store.UpdateLastUsed()
			requireNoError(t, errors.Join(store.close(), store.lock.Close()))
		} else {
			requireNoError(t, store.Close())
		}
		runScript(t, directory, rollBackScript)
		checkOpen(t, directory, options, LossRestored, recordCount)
		commitRecord(t, directory, options, 0)
		checkOpen(t, directory, options, LossNone, recordCount)
	}
}

func TestLaggingOrTornLastUsedFileIsNoLoss(t *testing.T) {
	for _, script := range []string{"cp earlier data.last", ": >data.last", "head -c 20 earlier >data.last", "head -c 56 /dev/zero >data.last", "echo >>data.last"} {
		directory := createDirectory(t)
		options := Options{LastUsedPath: directory + ".last"}
		checkOpen(t, directory, options, LossNone, recordCount)
		runScript(t, directory, "cp data.last earlier")
		commitRecord(t, directory, options, recordCount)
		runScript(t, directory, script)
		checkOpen(t, directory, options, LossNone, recordCount+1)
		if _, commitCount, err := (&lastUsedFile{path: options.LastUsedPath}).compareDirectory(directory); err != nil || commitCount != recordCount+1 {
			t.Errorf("%s: the file has %d commits and error %v after Open, expected %d", script, commitCount, err, recordCount+1)
		}
	}
}

func TestFailedWriteOfTheLastUsedFileIsNoLoss(t *testing.T) {
	directory := createDirectory(t)
	options := Options{LastUsedPath: directory + ".last"}
	checkOpen(t, directory, options, LossNone, recordCount)
	runScript(t, directory, "mv data unmounted")

	store, err := Open(directory, options)
	requireNoError(t, err)
	store.lastUsed.openFile = func(path string, flags int, mode os.FileMode) (*os.File, error) { return nil, syscall.EROFS }
	requireNoError(t, errors.Join(store.MarkRecovered(), store.Apply([]machine.Write{newRecord(0)}), store.Close()))
	checkOpen(t, directory, options, LossNone, 1)

	runScript(t, directory, "rm -r data; mv unmounted data")
	checkOpen(t, directory, options, LossCopied, recordCount)
}

// A kill before the last step of MarkRecovered precedes every signature, so the data must still count as lost.
func TestInterruptedMarkRecoveredIsRepeated(t *testing.T) {
	directory := createDirectory(t)
	options := Options{LastUsedPath: directory + ".last"}
	checkOpen(t, directory, options, LossNone, recordCount)
	runScript(t, directory, "mv data original; cp -a original data")
	store, err := Open(directory, options)
	requireNoError(t, err)
	requireNoError(t, errors.Join(renewIdentity(directory, store.database), store.Close()))
	checkOpen(t, directory, options, LossCopied, recordCount)
	commitRecord(t, directory, options, recordCount)
	checkOpen(t, directory, options, LossNone, recordCount+1)
}

func TestLastUsedFileFromABackupIsNoLoss(t *testing.T) {
	directory := createDirectory(t)
	options := Options{LastUsedPath: directory + ".last"}
	checkOpen(t, directory, options, LossNone, recordCount)
	runScript(t, directory, "cp -a data.last backup; rm -r data")
	commitRecord(t, directory, options, 0)
	runScript(t, directory, "mv backup data.last")
	checkOpen(t, directory, options, LossNone, 1)
}
