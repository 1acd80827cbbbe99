package store

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"petrel.example/petrel/internal/platform/durable"
)

// computeIdentity returns the content that the identity file at path must have:
//
//	u32be(version) || inode and birth time of the directory and of the file || SHA-256 of all that
//
// Copying changes both pairs. Replacing only the directory's entries changes the second.
func computeIdentity(path string, version uint32) ([]byte, error) {
	identity := binary.BigEndian.AppendUint32(nil, version)
	for _, name := range []string{filepath.Dir(path), path} {
		inode, birthNanoseconds, err := statOrigin(name)
		if err != nil {
			return nil, fmt.Errorf("stat %s: %w", name, err)
		}
		identity = binary.BigEndian.AppendUint64(identity, inode)
		identity = binary.BigEndian.AppendUint64(identity, uint64(birthNanoseconds))
	}
	return appendChecksum(identity), nil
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

// checkIdentity compares directory with its identity file, and raises the version of a matching one.
func checkIdentity(directory string) (Loss, error) {
	path := filepath.Join(directory, identityName)
	recorded, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return LossMissing, nil
	} else if isUnreadable(err) {
		return LossDamaged, nil
	} else if err != nil {
		return LossNone, err
	}
	content, ok := stripChecksum(recorded)
	if !ok || len(content) < 4 {
		return LossDamaged, nil
	}
	version := binary.BigEndian.Uint32(content)
	if version < 1 || version > FormatVersion {
		return LossNone, fmt.Errorf("%w %d, expected 1 to %d", ErrFormatVersion, version, FormatVersion)
	}
	switch expected, err := computeIdentity(path, version); {
	case err != nil:
		return LossNone, err
	case !bytes.Equal(recorded, expected):
		return LossCopied, nil
	case version < FormatVersion:
		return LossNone, writeIdentity(directory)
	}
	return LossNone, nil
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
