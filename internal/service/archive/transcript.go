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
func (p *publisher) prepareTranscript(draft publish.Draft) error {
	digest := draft.GetDigest()
	if p.prepared.round == draft.Round && p.prepared.digest == digest && p.archive.checkPresence(draft.Round, p.prepared.files) == nil {
		return nil
	}
	if _, err := p.readTranscriptRecord(draft.Round); !isDamage(err) {
		return err
	}
	p.prepared = preparedFiles{}
	directory := p.archive.directory.getRoundDirectory(draft.Round)
	if err := durable.MakeDirectory(directory, directoryMode); err != nil {
		return err
	}
	files, err := p.archive.config.WriteInputFiles(draft.Round, digest, directory)
	if err == nil {
		p.prepared = preparedFiles{draft.Round, digest, files}
	}
	return err
}

// readTranscriptRecord returns the record of round if the disk has the transcript that
// it lists. It finds out whether syncTranscript was interrupted.
func (p *publisher) readTranscriptRecord(round uint64) (*record, error) {
	stored, err := p.archive.records.readRecord(round)
	if err != nil {
		return nil, err
	}
	entry, _ := stored.findFile(protocol.RecordsFile)
	return stored, cmp.Or(p.archive.checkPresence(round, stored.Files), CheckFile(p.archive.directory.getFilePath(round, protocol.RecordsFile), entry))
}

func checkSameHeader(stored *record, header protocol.Header) error {
	if stored.Round.Header != header {
		return fmt.Errorf("the archive holds header %s for round %d, expected %s", stored.Round.HeaderHash, header.Round, header.Hash())
	}
	return nil
}

func (p *publisher) writeTranscript(job publish.WriteTranscript) error {
	if stored, err := p.readTranscriptRecord(job.Round); err == nil {
		return errors.Join(checkSameHeader(stored, job.Header), p.archive.directory.syncTranscript(job.Round))
	} else if !isDamage(err) {
		return err
	}
	if err := p.prepareTranscript(job.Draft); err != nil {
		return err
	}
	staged := newRecord(job.Header)
	staged.Files, staged.IsEndorsed = slices.Clone(p.prepared.files), true
	if err := p.archive.directory.removeUnlistedFiles(staged); err != nil {
		return err
	}
	directory := p.archive.directory.getRoundDirectory(job.Round)
	var mixed CascadeFiles
	var err error
	if job.Count == 0 {
		err = p.archive.directory.addFile(staged, protocol.OutputsFile, nil)
	} else {
		mixed, err = p.archive.config.LinkCascadeFiles(job.Round, directory)
	}
	if err != nil {
		return err
	}
	staged.Files = append(staged.Files, mixed.Files...)
	configuration, err := protocol.RestoreConfiguration(p.archive.config.Network, job.Amendments)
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
	if err := p.archive.directory.addFile(staged, protocol.RecordsFile, records.Encode()); err != nil {
		return err
	}
	staged.TranscriptVersion = records.Version
	recordPath := p.archive.directory.getFilePath(job.Round, recordName)
	if err := writeEnvelope(recordPath, staged, durable.WriteUnsynced); err != nil {
		return err
	}
	if err := p.archive.directory.syncTranscript(job.Round); err != nil {
		// A second sync can succeed although the data is gone, so the retry must write again.
		return errors.Join(err, os.Remove(recordPath))
	}
	return nil
}
