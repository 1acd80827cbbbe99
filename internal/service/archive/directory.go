package archive

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"petrel.example/petrel/internal/platform/durable"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

// dataDirectory is the path of a data directory.
type dataDirectory string

func (d dataDirectory) getPath(names ...string) string {
	return filepath.Join(string(d), filepath.Join(names...))
}

// GetRoundDirectory returns the directory of round in the data directory dataPath.
func GetRoundDirectory(dataPath string, round uint64) string {
	return filepath.Join(dataPath, RoundsName, strconv.FormatUint(round, 10))
}

func (d dataDirectory) getRoundDirectory(round uint64) string {
	return GetRoundDirectory(string(d), round)
}

func (d dataDirectory) getFilePath(round uint64, name string) string {
	return filepath.Join(d.getRoundDirectory(round), name)
}

// listExternalFiles returns those of files that the directory of round lacks.
func (d dataDirectory) listExternalFiles(
	round uint64, files []protocol.ManifestEntry,
) (names []string, size int64, err error) {
	entries, err := os.ReadDir(d.getRoundDirectory(round))
	for _, file := range files {
		if !slices.ContainsFunc(entries, func(entry fs.DirEntry) bool { return entry.Name() == file.Name }) {
			names, size = append(names, file.Name), size+file.Size
		}
	}
	return names, size, err
}

// syncTranscript syncs the records file, the record and all directory entries at
// once. The other files are synced by whoever wrote them. Nothing is signed before
// it returns, so a crash may keep any subset.
func (d dataDirectory) syncTranscript(round uint64) error {
	return durable.SyncPaths(d.getFilePath(round, protocol.RecordsFile), d.getFilePath(round, recordName), d.getRoundDirectory(round))
}

// addFile writes a file without syncing it, and lists it in stored.
func (d dataDirectory) addFile(stored *record, name string, content []byte) error {
	path := d.getFilePath(stored.Round.Round, name)
	stored.setFile(roundrecord.NewManifestEntry(name, content))
	if !slices.Contains(stored.unsyncedPaths, path) {
		stored.unsyncedPaths = append(stored.unsyncedPaths, path)
	}
	return durable.WriteUnsynced(path, content, fileMode)
}

// removeUnlistedFiles deletes the files in the round's directory that stored does not list.
func (d dataDirectory) removeUnlistedFiles(stored *record) error {
	entries, err := os.ReadDir(d.getRoundDirectory(stored.Round.Round))
	for _, entry := range entries {
		isKept := slices.Contains([]string{recordName, StorageName, InputIndexName}, entry.Name())
		if !isKept && !stored.hasFile(entry.Name()) {
			err = errors.Join(err, os.Remove(d.getFilePath(stored.Round.Round, entry.Name())))
		}
	}
	return err
}

func (d dataDirectory) listRoundDirectories() RoundSet {
	directory, err := os.Open(d.getPath(RoundsName))
	if err != nil {
		return nil
	}
	defer directory.Close()
	names, _ := directory.Readdirnames(0) // A round that an error hides is inspected.
	var rounds []uint64
	for _, name := range names {
		if round, err := strconv.ParseUint(name, 10, 62); err == nil {
			rounds = append(rounds, round)
		}
	}
	slices.Sort(rounds)
	return NewRoundSet(rounds...)
}
