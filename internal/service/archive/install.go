package archive

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"petrel.example/petrel/internal/platform/durable"
	"petrel.example/petrel/protocol"
	"petrel.example/petrel/verify"
)

// VerifiedTranscript describes another operator's transcript, all of whose proofs a machine of this one has verified.
type VerifiedTranscript struct {
	HeaderHash protocol.Hash
	Version    int
	Files      []protocol.ManifestEntry
	Shufflers  []int
	// Publisher has signed the manifest.
	Publisher        protocol.Signature
	HeaderSignatures []protocol.Signature
	// HasNewLists says that the round gets its input IDs and outputs from this transcript.
	HasNewLists bool
}

// NewVerifiedTranscript returns what the archive needs of report.
func NewVerifiedTranscript(report *verify.Report) VerifiedTranscript {
	return VerifiedTranscript{
		HeaderHash: report.Header.HeaderHash, Version: report.Manifest.Version, Files: report.Manifest.Files,
		Shufflers: report.Shufflers, Publisher: report.Manifest.Signature, HeaderSignatures: report.Header.Signatures,
	}
}

// ListNewFiles omits the files that a round has before its transcript is fetched.
func (t VerifiedTranscript) ListNewFiles() []protocol.ManifestEntry {
	return slices.DeleteFunc(slices.Clone(t.Files), func(entry protocol.ManifestEntry) bool {
		return isList(entry.Name) && !t.HasNewLists || entry.Name == protocol.HeaderFile
	})
}

// CreateIncomingDirectory returns a new directory from which files can be renamed into a
// round's. The caller removes it, or else the next Open does.
func (a *Archive) CreateIncomingDirectory() (string, error) {
	return CreateDirectoryIn(a.directory.getPath(incomingName))
}

// CreateDirectoryIn returns a new directory in parent, which need not exist.
func CreateDirectoryIn(parent string) (string, error) {
	if err := os.MkdirAll(parent, directoryMode); err != nil {
		return "", err
	}
	return os.MkdirTemp(parent, "")
}

// CopyFile puts a synced copy of a file of round into directory. It fails unless that file matches entry.
func (a *Archive) CopyFile(round uint64, entry protocol.ManifestEntry, directory string) error {
	path := a.directory.getFilePath(round, entry.Name)
	if err := CheckFile(path, entry); err != nil {
		return err
	}
	return durable.LinkOrCopy(path, filepath.Join(directory, entry.Name))
}

// IsInBucket reports whether round has been moved to the bucket. It then has no file in the Storage.
func (a *Archive) IsInBucket(round uint64) bool { return a.readBucket(round) != nil }

// InstallTranscript moves the synced files of transcript from an incoming directory into the
// published round, under this operator's manifest if it is in that round's roster.
func (a *Archive) InstallTranscript(round uint64, transcript VerifiedTranscript, directory string) error {
	err := a.replaceTranscript(round, transcript, func(*record) error {
		for _, entry := range transcript.Files {
			if err := os.Rename(filepath.Join(directory, entry.Name), a.directory.getFilePath(round, entry.Name)); err != nil {
				return err
			}
		}
		return nil
	})
	if err == nil {
		a.storageWriter.moveToStorage(round, transcript.Files...)
	}
	return err
}

// InstallStoredTranscript is InstallTranscript once a machine of the Storage has all of transcript.ListNewFiles.
func (a *Archive) InstallStoredTranscript(round uint64, transcript VerifiedTranscript) error {
	if stored, err := a.records.readRecord(round); err != nil {
		return err
	} else if err := transcript.checkHeader(stored); err != nil {
		return err
	}
	files := transcript.ListNewFiles()
	if err := a.addWholeFiles(round, files); err != nil {
		return err
	}
	err := a.replaceTranscript(round, transcript, func(stored *record) error {
		if a.findBucket(stored) != nil {
			return errRecordChanged
		}
		return nil
	})
	if err == nil {
		a.storageWriter.removeUnusedStorage(round)
		a.storageWriter.copies.addRound(round)
	}
	return err
}

// addWholeFiles makes files, which one machine of the Storage has, replace those of round with their names.
func (a *Archive) addWholeFiles(round uint64, files []protocol.ManifestEntry) error {
	defer a.storageWriter.lockStorage(round).Unlock()
	if err := a.config.Storage.AddWholeFiles(round, files); err != nil {
		return err
	}
	for _, entry := range files {
		var err error
		if path := a.directory.getFilePath(round, entry.Name); slices.Contains(coordinatorFiles, entry.Name) {
			err = a.copyFromStorage(round, entry, path)
		} else {
			err = os.RemoveAll(path)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (a *Archive) copyFromStorage(round uint64, entry protocol.ManifestEntry, path string) error {
	stored, err := a.config.Storage.Open(round, entry.Name)
	if err != nil {
		return err
	}
	file, err := new(Checker).Open(stored, entry, func() {})
	if err != nil {
		return err
	}
	return errors.Join(durable.WriteStream(path, file, fileMode), file.Close())
}

func (t VerifiedTranscript) checkHeader(stored *record) error {
	if stored.Round.HeaderHash != t.HeaderHash {
		return fmt.Errorf("the transcript has header %s, expected %s", t.HeaderHash, stored.Round.HeaderHash)
	}
	return nil
}

// replaceTranscript makes the record of round list transcript, once prepare has returned nil.
func (a *Archive) replaceTranscript(round uint64, transcript VerifiedTranscript, prepare func(*record) error) error {
	return a.records.updateRecord(round, func(stored *record) error {
		if err := transcript.checkHeader(stored); err != nil {
			return err
		} else if err := prepare(stored); err != nil {
			return err
		}
		stored.HasUnusedObjects = stored.Bucket != ""
		if err := a.manifests.setTranscript(stored, transcript); err != nil {
			return err
		}
		return a.directory.removeUnlistedFiles(stored)
	})
}
