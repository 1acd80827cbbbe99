package transcript

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"petrel.example/petrel/internal/download"
	"petrel.example/petrel/internal/platform/durable"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

// prepareDirectory removes the files of an earlier export that manifest does not list, and makes
// manifest the pending one. At every instant, a manifest in the directory lists each exported file.
func (e *export) prepareDirectory(manifest protocol.Manifest) error {
	directory := e.files.Directory
	exportedNames, err := e.listExportedNames(manifest.Round)
	if err != nil {
		return err
	}
	e.files.RetainFiles(manifest.Files)
	for _, file := range manifest.Files {
		path := filepath.Join(directory, file.Name)
		if _, err := os.Lstat(path); err == nil && !slices.Contains(exportedNames, file.Name) &&
			!e.files.ResumeFile(file) {
			return fmt.Errorf("the transcript would replace %s, which no manifest in that directory lists: %w", path,
				fs.ErrExist)
		}
	}
	if err := durable.MakeDirectory(filepath.Join(directory, download.PartialDirectory), 0o755); err != nil {
		return err
	}
	pendingPath := filepath.Join(directory, pendingManifestFile)
	if err := os.Rename(filepath.Join(directory, protocol.ManifestFile), pendingPath); err != nil &&
		!errors.Is(err, fs.ErrNotExist) {
		return err
	}
	for _, name := range exportedNames {
		if _, isListed := manifest.FindFile(name); isListed {
			continue
		} else if err := os.Remove(filepath.Join(directory, name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return durable.WriteUnsynced(pendingPath, manifest.Encode(), 0o644)
}

// listExportedNames returns the transcript files that the manifests in the directory list.
// It refuses the finished export of another round.
func (e *export) listExportedNames(round uint64) (names []string, err error) {
	for _, name := range []string{protocol.ManifestFile, pendingManifestFile} {
		text, err := os.ReadFile(filepath.Join(e.files.Directory, name))
		if errors.Is(err, fs.ErrNotExist) {
			continue
		} else if err != nil {
			return nil, err
		}
		earlier, err := protocol.ParseManifest(e.fetcher.view.Network(), text)
		if name == protocol.ManifestFile && (err != nil || earlier.Round != round) {
			return nil, fmt.Errorf("%s holds a %s that is not for round %d of this network: %w", e.files.Directory,
				name, round, fs.ErrExist)
		}
		for _, file := range earlier.Files {
			if roundrecord.IsTranscriptFileName(file.Name) {
				names = append(names, file.Name)
			}
		}
	}
	return names, nil
}

// syncFiles removes the files after a failure. The kernel reports a write error only once, and
// keeps the data in its cache, so another attempt would accept files that are not on the disk.
func (e *export) syncFiles(manifest protocol.Manifest) error {
	directory := e.files.Directory
	if directory == "" || e.options.IsTemporary {
		return nil
	}
	var paths []string
	for _, file := range manifest.Files {
		paths = append(paths, filepath.Join(directory, file.Name))
	}
	paths = append(paths, filepath.Join(directory, pendingManifestFile))
	err := durable.SyncPaths(append(paths, directory)...)
	if err != nil {
		for _, path := range paths {
			os.Remove(path)
		}
	}
	return e.files.MarkLocalFailure(err)
}

func (e *export) publishManifest() error {
	directory := e.files.Directory
	if directory == "" {
		return nil
	}
	err := os.Rename(filepath.Join(directory, pendingManifestFile), filepath.Join(directory, protocol.ManifestFile))
	if err != nil || e.options.IsTemporary {
		return err
	}
	return durable.SyncDirectory(directory)
}
