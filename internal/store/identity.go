package store

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2"

	"petrel.example/petrel/internal/platform/durable"
)

// firstTaggedVersion is the first format version with a commit tag.
const firstTaggedVersion = 4

// origin holds the attributes of a file that no copy can set.
type origin struct {
	inode             uint64
	birthNanoseconds  int64 // 0 on a file system that does not record it.
	changeNanoseconds int64
}

// computeIdentity returns the content that the identity file at path must have:
//
//	u32be(version) || inode and birth time of the directory and of the file || readTagOrigins || SHA-256 of all that
//
// Copying changes both pairs. Replacing only the directory's entries changes the second.
func computeIdentity(path string, version uint32) ([]byte, error) {
	identity := binary.BigEndian.AppendUint32(nil, version)
	for _, name := range []string{filepath.Dir(path), path} {
		file, err := statOrigin(name)
		if err != nil {
			return nil, fmt.Errorf("stat %s: %w", name, err)
		}
		identity = appendOrigin(identity, file.inode, file.birthNanoseconds)
	}
	if version < firstTaggedVersion {
		return appendChecksum(identity), nil
	}
	origins, err := readTagOrigins(filepath.Dir(path))
	return appendChecksum(append(identity, origins...)), err
}

// readTagOrigins returns the inode and birth time of the file in each commit tag. Inode
// numbers are reused, so the change time stands in for a birth time that is not recorded.
func readTagOrigins(directory string) (origins []byte, err error) {
	commitCounts, err := listCommitTags(directory)
	for _, commitCount := range commitCounts {
		path := filepath.Join(getCommitTagPath(directory, commitCount), originName)
		file, err := statOrigin(path)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, fmt.Errorf("stat %s: %w", path, err)
		}
		origins = appendOrigin(origins, file.inode, cmp.Or(file.birthNanoseconds, file.changeNanoseconds))
	}
	return origins, err
}

func appendOrigin(data []byte, inode uint64, nanoseconds int64) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(data, inode), uint64(nanoseconds))
}

// renewIdentity declares that directory is current, with the present state of its database d.
func renewIdentity(directory string, d *database) error {
	if err := replaceCommitTags(directory, d.commitCount); err != nil {
		return err
	}
	origins, err := readTagOrigins(directory)
	if err != nil {
		return err
	}
	if err := d.runIfUsable(func() error { return d.pebble.Set([]byte(tagOriginsKey), origins, pebble.Sync) }); err != nil {
		return err
	}
	return writeIdentity(directory)
}

// isTaggedDatabase reports whether d has had the latest renewIdentity of directory. The
// commit count of another database says nothing, because a recovery lowers the tag's.
func isTaggedDatabase(directory string, d *database) (bool, error) {
	recorded, err := d.Get(tagOriginsKey)
	if err != nil && !errors.Is(err, ErrNotFound) {
		return false, err
	}
	origins, err := readTagOrigins(directory)
	return bytes.Equal(recorded, origins), err
}

// writeIdentity atomically replaces the identity file. The file is created before
// its content is known, and the rename keeps its inode.
func writeIdentity(directory string) error {
	path := filepath.Join(directory, identityName)
	file, err := os.OpenFile(path+".tmp", os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	identity, err := computeIdentity(file.Name(), FormatVersion)
	if err == nil {
		_, err = file.Write(identity)
	}
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := os.Rename(file.Name(), path); err != nil {
		return err
	}
	return durable.SyncDirectory(directory)
}

// raiseVersion atomically gives the identity file FormatVersion, and keeps the result of checkIdentity.
// It leaves a matching identity without a commit tag to renewIdentity.
func raiseVersion(directory string) error {
	loss, version, err := checkIdentity(directory)
	switch {
	case err != nil:
		return err
	case loss == LossCopied:
		mismatching := appendChecksum(binary.BigEndian.AppendUint32(nil, FormatVersion))
		return durable.WriteFile(filepath.Join(directory, identityName), mismatching, 0o600)
	case version >= firstTaggedVersion:
		return writeIdentity(directory)
	}
	return nil
}

// checkIdentity compares directory with its identity file, and returns that file's version, or 0.
func checkIdentity(directory string) (_ Loss, version uint32, err error) {
	path := filepath.Join(directory, identityName)
	recorded, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return LossMissing, 0, nil
	} else if err != nil {
		return LossNone, 0, err
	}
	content, ok := stripChecksum(recorded)
	if !ok || len(content) < 4 {
		return LossDamaged, 0, nil
	}
	version = binary.BigEndian.Uint32(content)
	if version < 1 || version > FormatVersion {
		return LossNone, 0, fmt.Errorf("%w %d, expected 1 to %d", ErrFormatVersion, version, FormatVersion)
	}
	expected, err := computeIdentity(path, version)
	if err == nil && !bytes.Equal(recorded, expected) {
		return LossCopied, version, nil
	}
	return LossNone, version, err
}

func appendChecksum(content []byte) []byte {
	checksum := sha256.Sum256(content)
	return append(content, checksum[:]...)
}

// stripChecksum reverses appendChecksum. It returns false if the checksum is wrong.
func stripChecksum(data []byte) ([]byte, bool) {
	if len(data) < sha256.Size {
		return nil, false
	}
	checksum := sha256.Sum256(data[:len(data)-sha256.Size])
	return bytes.CutSuffix(data, checksum[:])
}
