package store

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"petrel.example/petrel/internal/machine"
)

// runScript runs a shell script in the parent of the data directory.
func runScript(t *testing.T, directory, script string) {
	t.Helper()
	command := exec.Command("sh", "-ec", script)
	command.Dir = filepath.Dir(directory)
	if output, err := command.CombinedOutput(); err != nil {
		t.Fatalf("%s: %v: %s", script, err, output)
	}
}

func commitRecord(t *testing.T, directory string, options Options, index int) {
	t.Helper()
	store, err := Open(directory, options)
	requireNoError(t, err)
	requireNoError(t, errors.Join(store.MarkRecovered(), store.Apply([]machine.Write{newRecord(index)}), store.Close()))
}

// The backup is made while the store is open, and lacks only one commit.
func TestRestoreInPlaceIsALoss(t *testing.T) {
	for name, script := range map[string]string{
		"overwrite":              "cp -a backup/. data",
		"overwrite and delete":   `cp -R backup/. data; for path in data/* data/state/*; do test -e "backup/${path#data/}" || rm -r "$path"; done`,
		"replace the database":   "rm -r data/state; cp -a backup/. data",
		"only the database":      "rm -r data/state; cp -a backup/state data",
		"only the database file": "cp backup/state/* data/state",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			directory := createDirectory(t)
			store, err := Open(directory, Options{})
			requireNoError(t, err)
			store.pebble.TestOnlyWaitForCleaning()
			runScript(t, directory, "cp -a data backup")
			requireNoError(t, errors.Join(store.Apply([]machine.Write{newRecord(recordCount)}), store.Close()))
			runScript(t, directory, script)
			for range 2 {
				store, err := Open(directory, Options{})
				requireNoError(t, err)
				if count := len(readRecords(t, store.database)); store.GetLoss() == LossNone || count != recordCount {
					t.Errorf("loss %q with %d records, expected a loss with %d", store.GetLoss(), count, recordCount)
				}
				requireNoError(t, store.Close())
			}
			commitRecord(t, directory, Options{}, recordCount)
			checkOpen(t, directory, Options{}, LossNone, recordCount+1)
		})
	}
}

func TestEarlierDataDirectoryIsALoss(t *testing.T) {
	directory := createDirectory(t)
	options := Options{LastUsedPath: directory + ".last"}
	checkOpen(t, directory, options, LossNone, recordCount)
	runScript(t, directory, "mv data unmounted")
	commitRecord(t, directory, options, 0)
	runScript(t, directory, "rm -r data; mv unmounted data")
	checkOpen(t, directory, options, LossCopied, recordCount)
	checkOpen(t, directory, Options{LastUsedPath: options.LastUsedPath, IsTrusted: true}, LossNone, recordCount)
	checkOpen(t, directory, options, LossNone, recordCount)
}

func TestCurrentDataIsNoLoss(t *testing.T) {
	for name, script := range map[string]string{
		"power loss undoes renames": "mv data/commit-* data/commit-3",
		"backup":                    "cp -a data backup",
		"changed permissions":       "chmod -R g+rX data",
	} {
		t.Run(name, func(t *testing.T) {
			directory := createDirectory(t)
			if file, _ := statOrigin(directory); file.birthNanoseconds == 0 && name == "changed permissions" {
				t.Skip("needs a file system with birth times")
			}
			runScript(t, directory, script)
			checkOpen(t, directory, Options{}, LossNone, recordCount)
			commitRecord(t, directory, Options{}, recordCount)
			checkOpen(t, directory, Options{}, LossNone, recordCount+1)
		})
	}
}

// The fixture is from an operator of release 0.3.0 that was killed with a table, a log and pending receipts.
func TestDirectoryOfRelease030OpensWhole(t *testing.T) {
	checkFixtureOpensWhole(t, "testdata/data-0.3.0.tar.gz", "data", 3, 24)
}

// Each release has read the expected number of records from its fixtures.
func TestDirectoriesOfReleases010And020OpenWhole(t *testing.T) {
	checkFixtureOpensWhole(t, "../testing/faulttest/testdata/cluster-0.1.0.tar.gz", "operator-1/data", 1, 20)
	checkFixtureOpensWhole(t, "../testing/opstest/testdata/format-1.tar.gz", "operator-1/data", 1, 19)
	checkFixtureOpensWhole(t, "../testing/opstest/testdata/format-2.tar.gz", "operator-1/data", 2, 17)
}

// checkFixtureOpensWhole opens the data directory at name in an archive as an upgrade in place does, without IsTrusted.
func checkFixtureOpensWhole(t *testing.T, archivePath, name string, version byte, fixtureRecordCount int) {
	root := t.TempDir()
	directory := filepath.Join(root, name)
	requireNoError(t, exec.Command("tar", "-C", root, "-xzf", archivePath).Run())

	// Unpacking changes the inodes and birth times in the identity, but not its version and length.
	path := filepath.Join(directory, identityName)
	identity, err := os.ReadFile(path)
	requireNoError(t, err)
	content, _ := stripChecksum(identity)
	if content[3] != version {
		t.Fatalf("%s has version %d, expected %d", archivePath, content[3], version)
	}
	for index, name := range []string{directory, path} {
		file, err := statOrigin(name)
		requireNoError(t, err)
		copy(content[4+16*index:], appendOrigin(nil, file.inode, file.birthNanoseconds))
	}
	requireNoError(t, os.WriteFile(path, appendChecksum(content), 0))

	options := Options{LastUsedPath: directory + ".last"}
	checkOpen(t, directory, options, LossNone, fixtureRecordCount)
	commitRecord(t, directory, options, 0)
	checkOpen(t, directory, options, LossNone, fixtureRecordCount+1)
}

func TestRecoveryDoesNotMarkADirectoryThatWasMountedMeanwhile(t *testing.T) {
	directory := createDirectory(t)
	runScript(t, directory, "cp -a data unmounted; rm -r data")
	store, err := Open(directory, Options{})
	requireNoError(t, err)
	runScript(t, directory, "mv data hidden; mv unmounted data")
	if err := store.MarkRecovered(); !store.IsReplaced() || !errors.Is(err, errReplaced) {
		t.Errorf("MarkRecovered: %v, expected errReplaced", err)
	}
	requireNoError(t, store.Close())
	checkOpen(t, directory, Options{}, LossCopied, recordCount)
}

// Each backup has more commits than the database that the recovery has left.
func TestDatabaseFromBeforeARecoveryIsALoss(t *testing.T) {
	for _, lossScript := range []string{"rm -r data", "rm -r data; mv first data"} {
		directory := createDirectory(t)
		runScript(t, directory, "cp -a data first")
		for index := range 2 {
			commitRecord(t, directory, Options{}, recordCount+index)
		}
		runScript(t, directory, "cp -a data backup; "+lossScript)
		commitRecord(t, directory, Options{}, 0)
		runScript(t, directory, "rm -r data/state; cp -a backup/state data")
		checkOpen(t, directory, Options{}, LossRestored, recordCount+2)
	}
}
