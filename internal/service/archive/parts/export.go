package parts

import (
	"context"
	"errors"
	"os"
	"path/filepath"

	"petrel.example/petrel/internal/peer/bulk"
	"petrel.example/petrel/internal/platform/durable"
	"petrel.example/petrel/internal/platform/extent"
	"petrel.example/petrel/internal/pool"
	"petrel.example/petrel/protocol"
)

// This file moves the files of a running round into the archive.

// Target says where a worker puts its bytes of one file.
type Target struct {
	Round uint64
	Name  string // Of the part.
	// Path replaces both for the coordinator's own process, which has the whole file.
	Path string
}

// Collect adds the file of entry to the transcript of round in directory. The worker at each index of ranges
// holds those bytes, and export makes it call Store.Export. Once Collect returns nil, all bytes are synced,
// and the caller syncs directory.
func Collect(
	ctx context.Context, layout *pool.Layout, round uint64, directory string, entry protocol.ManifestEntry,
	ranges []extent.Set, export func(ctx context.Context, index int, target Target) error,
) error {
	if layout.IsSingleProcess() {
		return export(ctx, 0, Target{Path: filepath.Join(directory, entry.Name)})
	}
	d := descriptor{Version: descriptorVersion, Size: entry.Size}
	for _, extents := range ranges {
		if len(extents) > 0 {
			d.Parts = append(d.Parts, newPart(entry, extents))
		}
	}
	// The last task writes the descriptor. It counts only once the round's record lists the file.
	_, err := pool.RunTasks(ctx, len(ranges)+1, func(ctx context.Context, index int) (_ pool.Empty, err error) {
		if index == len(ranges) {
			err = errors.Join(os.RemoveAll(filepath.Join(directory, entry.Name)), writeDescriptor(directory, entry.Name, d))
		} else if len(ranges[index]) > 0 {
			err = export(ctx, index, Target{Round: round, Name: newPart(entry, ranges[index]).Name})
		}
		return pool.Empty{}, err
	})
	return err
}

// Export puts a synced copy of the complete file at target. That is normally a hard link.
func (s Store) Export(target Target, file *bulk.File) error {
	if target.Path != "" {
		return file.Export(target.Path)
	}
	directory, path := s.getPath(target.Round, ""), s.getPath(target.Round, target.Name)
	// An earlier attempt may have left a copy whose sync has failed.
	if err := errors.Join(durable.MakeDirectory(directory, directoryMode), os.RemoveAll(path)); err != nil {
		return err
	}
	if err := file.Export(path); err != nil {
		return err
	}
	return durable.SyncDirectory(directory)
}
