package parts

import (
	"context"
	"os"
	"path/filepath"

	"petrel.example/petrel/internal/platform/durable"
	"petrel.example/petrel/internal/platform/extent"
	"petrel.example/petrel/internal/pool"
	"petrel.example/petrel/internal/service/archive"
	"petrel.example/petrel/internal/store"
	"petrel.example/petrel/protocol"
)

// This file adds the files that one worker has downloaded, each as a single part.

func (s Store) getIncomingPath() string { return filepath.Join(s.DataPath, DirectoryName, ".incoming") }

// CreateIncomingDirectory returns a new directory for InstallFiles.
func (s Store) CreateIncomingDirectory() (string, error) {
	return archive.CreateDirectoryIn(s.getIncomingPath())
}

// RemoveIncomingDirectories deletes all results of CreateIncomingDirectory.
func (s Store) RemoveIncomingDirectories() error { return os.RemoveAll(s.getIncomingPath()) }

// GetBackfillBytes returns the space that downloads may use.
func (s Store) GetBackfillBytes() (uint64, error) {
	freeBytes, err := store.GetFreeBytes(s.DataPath)
	return max(freeBytes, minFreeBytes) - minFreeBytes, err
}

// newWholeDescriptor has one part, or none for an empty file.
func newWholeDescriptor(entry protocol.ManifestEntry) descriptor {
	d := descriptor{Version: descriptorVersion, Size: entry.Size}
	if entry.Size > 0 {
		d.Parts = []part{newPart(entry, extent.NewSet(0, entry.Size))}
	}
	return d
}

// InstallFiles turns the synced files of an incoming directory into parts of round. Storage.AddWholeFiles must follow.
func (s Store) InstallFiles(round uint64, directory string, files []protocol.ManifestEntry) error {
	if err := durable.MakeDirectory(s.getPath(round, ""), directoryMode); err != nil {
		return err
	}
	for _, entry := range files {
		for _, p := range newWholeDescriptor(entry).Parts {
			if err := os.Rename(filepath.Join(directory, entry.Name), s.getPath(round, p.Name)); err != nil {
				return err
			}
		}
	}
	return durable.SyncDirectory(s.getPath(round, ""))
}

// AddWholeFiles implements archive.Storage.
func (s *Storage) AddWholeFiles(round uint64, files []protocol.ManifestEntry) error {
	l := s.listParts(round)
	for _, entry := range files {
		if _, err := s.openParts(round, newWholeDescriptor(entry), l); err != nil {
			return err
		}
	}
	_, err := pool.RunTasks(context.Background(), len(files), func(_ context.Context, i int) (pool.Empty, error) {
		return pool.Empty{}, writeDescriptor(s.getRoundDirectory(round), files[i].Name, newWholeDescriptor(files[i]))
	})
	return err
}
