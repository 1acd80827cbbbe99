package archive

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"slices"

	"petrel.example/petrel/internal/machine/publish"
	"petrel.example/petrel/internal/platform/durable"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

// preparedFiles are the synced input files of the round that is being mixed.
type preparedFiles struct {
	round  uint64
	digest protocol.Hash
	files  []protocol.ManifestEntry
}

// prepareTranscript writes the input files. It leaves a transcript from before
// a restart as it is, because a header signature may rest on it.
func (a *Archive) prepareTranscript(draft publish.Draft) error {
	digest := draft.GetDigest()
	if a.prepared.round == draft.Round && a.prepared.digest == digest && a.checkPresence(draft.Round, a.prepared.files) == nil {
		return nil
	}
	if _, err := a.readTranscriptRecord(draft.Round); !isDamage(err) {
		return err
	}
	a.prepared = preparedFiles{}
	directory := a.getRoundDirectory(draft.Round)
	if err := durable.MakeDirectory(directory, directoryMode); err != nil {
		return err
	}
	files, err := a.config.WriteInputFiles(draft.Round, digest, directory)
	if err == nil {
		a.prepared = preparedFiles{draft.Round, digest, files}
	}
	return err
}

// readTranscriptRecord returns the record of round if the disk has the transcript that
// it lists. It finds out whether syncTranscript was interrupted.
func (a *Archive) readTranscriptRecord(round uint64) (*record, error) {
	stored, err := a.readRecord(round)
	if err != nil {
		return nil, err
	}
	entry, _ := stored.findFile(protocol.RecordsFile)
	return stored, cmp.Or(a.checkPresence(round, stored.Files), CheckFile(a.getFilePath(round, protocol.RecordsFile), entry))
}

// syncTranscript syncs the records file, the record and all directory entries at
// once. The other files are synced by whoever wrote them. Nothing is signed before
// it returns, so a crash may keep any subset.
func (a *Archive) syncTranscript(round uint64) error {
	return durable.SyncPaths(a.getFilePath(round, protocol.RecordsFile), a.getFilePath(round, recordName), a.getRoundDirectory(round))
}

func checkSameHeader(stored *record, header protocol.Header) error {
	if stored.Round.Header != header {
		return fmt.Errorf("the archive holds header %s for round %d, expected %s", stored.Round.HeaderHash, header.Round, header.Hash())
	}
	return nil
}

func (a *Archive) writeTranscript(job publish.WriteTranscript) error {
	if stored, err := a.readTranscriptRecord(job.Round); err == nil {
		return errors.Join(checkSameHeader(stored, job.Header), a.syncTranscript(job.Round))
	} else if !isDamage(err) {
		return err
	}
	if err := a.prepareTranscript(job.Draft); err != nil {
		return err
	}
	staged := newRecord(job.Header)
	staged.Files, staged.IsEndorsed = slices.Clone(a.prepared.files), true
	if err := a.removeUnlistedFiles(staged); err != nil {
		return err
	}
	directory := a.getRoundDirectory(job.Round)
	var mixed CascadeFiles
	var err error
	if job.Count == 0 {
		err = a.addFile(staged, protocol.OutputsFile, nil)
	} else {
		mixed, err = a.config.LinkCascadeFiles(job.Round, directory)
	}
	if err != nil {
		return err
	}
	staged.Files = append(staged.Files, mixed.Files...)
	configuration, err := protocol.RestoreConfiguration(a.config.Network, job.Amendments)
	if err != nil {
		return err
	}
	var previous *protocol.SignedHeader
	if job.Round > 1 {
		previous = &job.Previous
	}
	records := roundrecord.NewTranscriptRecords(configuration, previous, job.PreviousDecision, job.Decision)
	records.Mix = mixed.Mix
	if roundrecord.NeedsJointKey(job.Header) {
		records.Key = job.JointKey
	}
	staged.Round.Shufflers = append(staged.Round.Shufflers, records.ListShufflers()...)
	if err := a.addFile(staged, protocol.RecordsFile, records.Encode()); err != nil {
		return err
	}
	staged.TranscriptVersion = records.Version
	recordPath := a.getFilePath(job.Round, recordName)
	if err := writeEnvelope(recordPath, staged, durable.WriteUnsynced); err != nil {
		return err
	}
	if err := a.syncTranscript(job.Round); err != nil {
		// A second sync can succeed although the data is gone, so the retry must write again.
		return errors.Join(err, os.Remove(recordPath))
	}
	return nil
}

// addFile writes a file without syncing it, and lists it in stored.
func (a *Archive) addFile(stored *record, name string, content []byte) error {
	path := a.getFilePath(stored.Round.Round, name)
	stored.setFile(roundrecord.NewManifestEntry(name, content))
	if !slices.Contains(stored.unsyncedPaths, path) {
		stored.unsyncedPaths = append(stored.unsyncedPaths, path)
	}
	return durable.WriteUnsynced(path, content, fileMode)
}

// removeUnlistedFiles deletes the files in the round's directory that stored does not list.
func (a *Archive) removeUnlistedFiles(stored *record) error {
	entries, err := os.ReadDir(a.getRoundDirectory(stored.Round.Round))
	for _, entry := range entries {
		isKept := slices.Contains([]string{recordName, StorageName, InputIndexName}, entry.Name())
		if !isKept && !stored.hasFile(entry.Name()) {
			err = errors.Join(err, os.Remove(a.getFilePath(stored.Round.Round, entry.Name())))
		}
	}
	return err
}

// addManifest completes a transcript with the certified header and this operator's manifest.
func (a *Archive) addManifest(stored *record) error {
	stored.removeFile(protocol.ManifestFile)
	if err := a.addFile(stored, protocol.HeaderFile, stored.Round.SignedHeader.Encode()); err != nil {
		return err
	}
	manifest := roundrecord.NewManifest(a.config.Network, stored.Round.Round, stored.Files)
	manifest.Version = max(stored.TranscriptVersion, 1)
	if signer := a.findSigner(manifest.Round); signer != nil {
		manifest.Signature = signer.Sign(manifest.Statement())
	} else if err := a.config.Network.ForRound(manifest.Round).Verify(manifest.Statement(), stored.Publisher); err != nil {
		return fmt.Errorf("the publisher's manifest does not list these files: %w", err)
	} else {
		manifest.Signature = stored.Publisher
	}
	return a.addFile(stored, protocol.ManifestFile, manifest.Encode())
}

// findSigner returns nil if this operator is not in the roster of round.
func (a *Archive) findSigner(round uint64) roundrecord.Signer {
	if round < a.config.Network.GetFirstLabel() {
		return a.config.FindEarlierSigner(round)
	}
	return a.config.Signer
}

func (a *Archive) isOwnManifest(manifest protocol.Manifest) bool {
	signer := a.findSigner(manifest.Round)
	return signer != nil && signer.Sign(manifest.Statement()) == manifest.Signature
}

// setTranscript makes stored list transcript, and completes it with a manifest.
func (a *Archive) setTranscript(stored *record, transcript VerifiedTranscript) error {
	stored.Files, stored.TranscriptVersion = slices.Clone(transcript.Files), transcript.Version
	if stored.Round.Shufflers = transcript.Shufflers; a.findSigner(stored.Round.Round) == nil {
		// The manifest covers the header's signatures, which differ between publishers.
		stored.Publisher, stored.Round.Signatures = transcript.Publisher, transcript.HeaderSignatures
	}
	return a.addManifest(stored)
}
