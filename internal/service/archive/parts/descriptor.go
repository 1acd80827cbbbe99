// Package parts keeps the files of archived rounds on the workers of a pool. It implements archive.Storage.
//
// A part is some extents of one file, concatenated. The package owns these entries of the data directories:
//
//	rounds/N/.parts/NAME   on the coordinator: the descriptor, which lists the parts of the file NAME
//	parts/N/NAME.DIGEST    on a worker: one part
//	parts/.incoming/       on a worker: downloads that are not verified yet
//
// No descriptor names a worker. The coordinator asks all of them and its own data directory,
// so a part may be moved to any of those. Each part is on two of them. A single process creates neither entry.
package parts

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"

	"petrel.example/petrel/internal/platform/durable"
	"petrel.example/petrel/internal/platform/extent"
	"petrel.example/petrel/internal/service/archive"
	"petrel.example/petrel/protocol"
)

const (
	descriptorVersion = 1
	directoryMode     = 0o755
	fileMode          = 0o644
)

// descriptor lists the parts of a file. It needs no checksum, since every read is checked against the file's hash.
type descriptor struct {
	Version int    `json:"version"`
	Size    int64  `json:"size"`
	Parts   []part `json:"parts"`
}

type part struct {
	Name string `json:"name"`
	// Bounds has the start and the end of each extent.
	Bounds [][2]int64 `json:"extents"`
}

// newPart returns a part whose name depends on its content, so that no other bytes can replace it.
func newPart(entry protocol.ManifestEntry, extents extent.Set) (p part) {
	for _, e := range extents {
		p.Bounds = append(p.Bounds, [2]int64{e.Start, e.End})
	}
	digest := sha256.Sum256(fmt.Append(entry.Hash[:], p.Bounds))
	p.Name = fmt.Sprintf("%s.%x", entry.Name, digest[:8])
	return p
}

func (p part) getExtents() (extents extent.Set) {
	for _, bounds := range p.Bounds {
		extents = extents.Add(extent.Extent{Start: bounds[0], End: bounds[1]})
	}
	return extents
}

// checkCoverage returns nil if the parts have each byte of the file exactly once.
func (d descriptor) checkCoverage() error {
	var union extent.Set
	var totalSize int64
	for _, p := range d.Parts {
		for _, e := range p.getExtents() {
			union, totalSize = union.Add(e), totalSize+e.GetSize()
		}
	}
	if totalSize != d.Size || union.GetSize() != d.Size || !union.Contains(extent.Extent{End: d.Size}) {
		return fmt.Errorf("the parts have %d bytes, expected each of %d once", totalSize, d.Size)
	}
	return nil
}

func getDescriptorPath(roundDirectory, name string) string {
	return filepath.Join(roundDirectory, archive.StorageName, name)
}

// writeDescriptor stores and syncs the descriptor of the named file.
func writeDescriptor(roundDirectory, name string, d descriptor) error {
	if err := d.checkCoverage(); err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	text, err := json.Marshal(d)
	if err != nil {
		return err
	}
	path := getDescriptorPath(roundDirectory, name)
	if err := durable.MakeDirectory(filepath.Dir(path), directoryMode); err != nil {
		return err
	}
	return durable.WriteFile(path, text, fileMode)
}

func readDescriptor(roundDirectory, name string) (descriptor, error) {
	path := getDescriptorPath(roundDirectory, name)
	text, err := os.ReadFile(path)
	if err != nil {
		return descriptor{}, err
	}
	d, err := parseDescriptor(text)
	if err != nil {
		return d, fmt.Errorf("%s: %w", path, err)
	}
	return d, nil
}

func parseDescriptor(text []byte) (d descriptor, err error) {
	if err := json.Unmarshal(text, &d); err != nil {
		return d, err
	} else if d.Version > descriptorVersion {
		return d, fmt.Errorf("%w: %w %d", archive.ErrUnreachable, protocol.ErrUnsupportedVersion, d.Version)
	}
	return d, d.checkCoverage()
}
